package dev.keelson.peer.identity;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import dev.keelson.store.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows which of this node's replicas are <i>in doubt</i>: they may have been rolled back, and have
 * yet to compare their logs with the other voters'. A start that is not {@link Store#continuity
 * clean} puts every replica in doubt, even those that the node has forgotten and will be given
 * again. A clean start leaves each as it was.
 *
 * <p>What the disk said at a start that was not clean is kept as a {@link Past}. A {@link StopMarks
 * stop mark} shows that it still holds, and {@link Absences} build on it.
 *
 * <p>After any start the node also waits briefly for the peers that it can reach, since one of them
 * may remember writes that the disk has lost.
 */
public final class RestartWait {
  /** The default for the longest wait. */
  public static final long NO_LIMIT = Long.MAX_VALUE;

  /**
   * The replicas that are not in doubt.
   *
   * @param above a slot that was given at a later version of the metadata has no past that the node
   *     could have forgotten
   * @param generations for each partition, the generation that was found sound
   */
  public record Trust(long above, Map<Long, Long> generations) {
    private static final Trust NONE = new Trust(Long.MAX_VALUE, Map.of());

    public boolean covers(long partitionId, long generation) {
      return generation > above || generations.getOrDefault(partitionId, -1L) == generation;
    }

    private Encoder write(Encoder out) {
      return out.bits(above)
          .list(
              generations.entrySet().stream().filter(each -> each.getValue() <= above).toList(),
              each -> out.number(each.getKey()).number(each.getValue()));
    }

    private static Trust read(Decoder in) {
      var trust = new Trust(in.bits(), new TreeMap<>());
      in.list(() -> Map.entry(in.number(), in.number()))
          .forEach(each -> trust.generations.put(each.getKey(), each.getValue()));
      return trust;
    }
  }

  /**
   * The wait at one moment, for the shards.
   *
   * @param hasWaitedForReachablePeers whether every reachable peer has had time to open a link.
   *     Until then no replica takes part.
   * @param hasWaitedForCallers whether nodes that this one does not know of have had that time too
   * @param isOverIfAlone whether the limit has passed, if time with no link is counted too. That is
   *     for an only voter, which needs no link.
   * @param trust the replicas that need compare no logs
   */
  public record Progress(
      boolean hasWaitedForReachablePeers,
      boolean hasWaitedForCallers,
      boolean isOverIfAlone,
      Trust trust,
      List<Past> pasts) {
    /**
     * Whether the disk shows that the replica was not in doubt at some time since this run began.
     */
    public boolean wasTrustedSince(long run, long partitionId, long generation) {
      return pasts.stream()
          .anyMatch(past -> past.lastRun >= run && past.trust.covers(partitionId, generation));
    }
  }

  /** The trust with which an earlier continuity ended, in the run of this number. */
  public record Past(Trust trust, List<Long> continuities, long lastRun) {}

  /** Long enough for every peer within reach to open a link. */
  static final long REACHABLE_PEERS_NANOS = Nanos.seconds(1);

  private static final Logger LOG = LoggerFactory.getLogger(RestartWait.class);
  private static final String NOTE = "trusted-replicas";
  private static final String PAST_NOTE = "past-trust";
  private static final long EVERY_SLOT = -1;
  private static final int CONTINUITIES_KEPT = 32;
  private static final int PASTS_KEPT = 4;

  private final Loop loop;
  private final Store store;
  private final long limitNanos;
  private final long startedAtNanos;
  private final Map<Long, Long> trusted = new TreeMap<>();
  private Trust trust = Trust.NONE;

  /** Oldest first. The last came just before the present continuities. */
  private List<Past> pasts = List.of();

  /** The present continuity, after those that it is known to follow with nothing lost. */
  private List<Long> continuities = List.of();

  /** Every continuity that this disk has had. */
  private List<Long> ancestors = List.of();

  /** The recorded start, if it is none of those: it may only be older than all that are kept. */
  private List<Long> recordedStranger = List.of();

  private long waitedNanos;
  private long reachableWaitEndsNanos = Long.MAX_VALUE;
  private boolean waitedForReachablePeers;
  private boolean unsaved;
  private boolean saving;

  /** Its notes must come before that of this {@code run}, in the write-ahead log. */
  RestartWait(Loop loop, Store store, long run, long limitNanos) {
    this.loop = loop;
    this.store = store;
    this.limitNanos = limitNanos;
    startedAtNanos = loop.nanos();
    if (store.hasNewIncarnation()) {
      onNewIncarnation();
    } else {
      recover(run - 1);
    }
    trusted.putAll(trust.generations);
    if (!trustsNewSlots()) {
      LOG.info(
          "Nothing on this machine shows that the data volume has not gone back, as after any"
              + " reboot. Each replica takes part once its peers have shown that, or made up for it.");
    }
  }

  private void recover(long lastRun) {
    Decoder in = note(PAST_NOTE);
    if (in != null) {
      ancestors = in.list(in::bits);
      continuities = in.list(in::bits);
      pasts = readPasts(in);
    }
    in = note(NOTE);
    long last = in == null ? continuity() : in.bits();
    Trust found = in == null ? Trust.NONE : Trust.read(in);
    if (last == continuity()) {
      trust = found;
    }
    if (isUnbrokenSince(continuity())) {
      return;
    }
    if (!isUnbrokenSince(last)) { // A release that keeps no past has run since.
      continuities = List.of(last);
      pasts = List.of();
    }
    var kept =
        new ArrayList<>(pasts.subList(Math.max(0, pasts.size() - PASTS_KEPT + 1), pasts.size()));
    for (Past older : kept) {
      older
          .trust
          .generations
          .entrySet()
          .removeIf(each -> found.covers(each.getKey(), each.getValue()));
    }
    kept.add(new Past(found, continuities, lastRun));
    pasts = List.copyOf(kept);
    ancestors = joined(ancestors, List.of(last, continuity()));
    continuities = List.of(continuity());
    writeAll();
  }

  private static List<Past> readPasts(Decoder in) {
    return in.end(in.list(() -> new Past(Trust.read(in), in.list(in::bits), in.number())));
  }

  private @Nullable Decoder note(String key) {
    byte[] note = store.note(key);
    return note == null ? null : new Decoder(ByteBuffer.wrap(note));
  }

  private static List<Long> joined(List<Long> earlier, List<Long> later) {
    List<Long> all = Stream.concat(earlier.stream(), later.stream()).distinct().toList();
    return all.subList(Math.max(0, all.size() - CONTINUITIES_KEPT), all.size());
  }

  public boolean hasWaitedForReachablePeers() {
    return waitedForReachablePeers;
  }

  public Progress progress() {
    return new Progress(
        waitedForReachablePeers,
        loop.nanos() > reachableWaitEndsNanos,
        loop.nanos() - startedAtNanos >= limitNanos,
        trust,
        pasts);
  }

  /** A replica is no longer in doubt. */
  public void trust(long partitionId, long generation) {
    if (generation <= trust.above) {
      trusted.put(partitionId, generation);
      unsaved = true;
    }
  }

  /** See {@link Store#continuity}. */
  public long continuity() {
    return store.continuity();
  }

  /** Whether the disk is known to have lost nothing since it had this continuity. */
  boolean isUnbrokenSince(long continuity) {
    return continuities.contains(continuity);
  }

  public boolean trustsNewSlots() {
    return trust.above != Long.MAX_VALUE;
  }

  /** Whether this node can have forgotten nothing of what began at this version of the metadata. */
  boolean remembersAllSince(long version) {
    return version > trust.above;
  }

  long remembersAbove() {
    return trust.above;
  }

  boolean trustsAny() {
    return trustsNewSlots() || !trusted.isEmpty();
  }

  /**
   * A process of this incarnation and another continuity has started, after this version of the
   * metadata. An operator who vouches for this start from now on vouches for that one too.
   *
   * @return whether that process has done something that this disk knows nothing of
   */
  boolean onOtherStart(long continuity, long afterVersion) {
    if (isUnbrokenSince(continuity)) {
      return false;
    }
    if (ancestors.contains(continuity)) {
      return wasRecordedBy(afterVersion);
    }
    recordedStranger = List.of(continuity);
    if (pasts.stream().anyMatch(past -> afterVersion >= past.trust.above)) {
      pasts = List.of();
      writeAll();
    }
    return true;
  }

  /**
   * Whether the metadata had this disk's start by this version, so that any start after it is a
   * clone's. With a limit on the wait a node may trust slots with no record, so it cannot tell.
   */
  public boolean wasRecordedBy(long version) {
    return version >= trust.above && limitNanos == NO_LIMIT;
  }

  /** Every later version of the metadata was made after this process had started. */
  public void trustSlotsAbove(long version) {
    if (version < trust.above) {
      trust = new Trust(version, trust.generations);
      trusted.values().removeIf(generation -> generation > version);
      unsaved = true;
    }
  }

  /** The disk has all that it had when this run stopped. Returns whether that was news. */
  boolean onReachedStopOf(long run) {
    if (pasts.isEmpty() || pasts.getLast().lastRun != run) {
      return false;
    }
    Past past = pasts.getLast();
    past.trust.generations.forEach(trusted::putIfAbsent);
    trust = new Trust(Math.min(trust.above, past.trust.above), new TreeMap<>(trusted));
    continuities = joined(past.continuities, continuities);
    pasts = pasts.subList(0, pasts.size() - 1);
    writeAll();
    return true;
  }

  /** The operator says, by a command or by a limit on the wait, that the disk has not gone back. */
  void vouch() {
    if (trust.above != EVERY_SLOT) {
      trustAll();
    }
  }

  private void trustAll() {
    trust = new Trust(EVERY_SLOT, Map.of());
    continuities = joined(ancestors, recordedStranger);
    pasts = List.of();
    writeAll();
  }

  /** Under a new incarnation the node has promised nothing, so there is nothing to wait for. */
  void onNewIncarnation() {
    waitedForReachablePeers = true;
    ancestors = List.of(continuity());
    trustAll();
  }

  /** Called once links can be opened. */
  void begin() {
    reachableWaitEndsNanos = loop.nanos() + REACHABLE_PEERS_NANOS;
  }

  /**
   * Time in which this node is paused or has no link does not count toward the limit, because an
   * absent peer could not have reached it then.
   */
  public void tick(long awakeNanos, List<Integer> linked, Set<Integer> wanted) {
    waitedNanos += linked.isEmpty() ? 0 : awakeNanos;
    boolean allLinked = !linked.isEmpty() && linked.size() == wanted.size();
    waitedForReachablePeers |= allLinked || loop.nanos() > reachableWaitEndsNanos;
    if (waitedNanos >= limitNanos) {
      vouch();
    }
    // Nothing waits for this write: if it is lost, the next start only compares logs again.
    if (unsaved && !saving) {
      write();
    }
  }

  private void writeAll() {
    var out = new Encoder();
    out.list(ancestors, out::bits).list(continuities, out::bits);
    out.list(
        pasts,
        past -> past.trust.write(out).list(past.continuities, out::bits).number(past.lastRun));
    store.putNote(PAST_NOTE, out.end().toArray(), () -> {});
    write();
  }

  private void write() {
    write(() -> {});
  }

  void write(Runnable whenDurable) {
    Encoder out = new Trust(trust.above, trusted).write(new Encoder().bits(continuity()));
    unsaved = false;
    saving = true;
    store.putNote(
        NOTE,
        out.end().toArray(),
        () -> {
          saving = false;
          whenDurable.run();
        });
  }
}
