package dev.keelson.peer.identity;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;
import dev.keelson.store.Store;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows which of this node's replicas are <i>in doubt</i>: they may have been rolled back, and have
 * yet to compare their logs with the other voters'. A start that is not {@link Store#continuity
 * clean} puts every replica in doubt, even those that the node has forgotten and will be given
 * again. A clean start leaves each as it was.
 *
 * <p>After any start the node also waits briefly for the peers that it can reach, since one of them
 * may remember writes that the disk has lost.
 */
public final class RestartWait {
  /** The default for the longest wait. */
  public static final long NO_LIMIT = Long.MAX_VALUE;

  /**
   * The wait at one moment, for the shards.
   *
   * @param hasWaitedForReachablePeers whether every reachable peer has had time to open a link.
   *     Until then no replica takes part.
   * @param hasWaitedForCallers whether nodes that this one does not know of have had that time too
   * @param isOverIfAlone whether the limit has passed, if time with no link is counted too. That is
   *     for an only voter, which needs no link.
   * @param trustedAbove a slot that was given at a later version of the metadata has no past that
   *     the node could have forgotten
   * @param trustedAtStart for each partition, the generation that an earlier process found sound
   */
  public record Progress(
      boolean hasWaitedForReachablePeers,
      boolean hasWaitedForCallers,
      boolean isOverIfAlone,
      long trustedAbove,
      Map<Long, Long> trustedAtStart) {
    public boolean trusts(long partitionId, long generation) {
      return generation > trustedAbove
          || trustedAtStart.getOrDefault(partitionId, -1L) == generation;
    }
  }

  /** Long enough for every peer within reach to open a link. */
  static final long REACHABLE_PEERS_NANOS = Nanos.seconds(1);

  private static final Logger LOG = LoggerFactory.getLogger(RestartWait.class);
  private static final String NOTE = "trusted-replicas";
  private static final long EVERY_SLOT = -1;

  private final Loop loop;
  private final Store store;
  private final long limitNanos;
  private final Runnable onCloneFound;
  private final long startedAtNanos;
  private final Map<Long, Long> trusted = new TreeMap<>();
  private final Map<Long, Long> trustedAtStart;
  private long trustedAbove = Long.MAX_VALUE;
  private long waitedNanos;
  private long reachableWaitEndsNanos = Long.MAX_VALUE;
  private boolean waitedForReachablePeers;
  private boolean unsaved;
  private boolean saving;

  RestartWait(Loop loop, Store store, long limitNanos, Runnable onCloneFound) {
    this.onCloneFound = onCloneFound;
    this.loop = loop;
    this.store = store;
    this.limitNanos = limitNanos;
    startedAtNanos = loop.nanos();
    byte[] note = store.note(NOTE);
    if (store.hasNewIncarnation()) {
      onNewIncarnation();
    } else if (note != null) {
      var in = new Decoder(ByteBuffer.wrap(note));
      if (in.bits() == store.continuity()) {
        trustedAbove = in.bits();
        in.list(() -> Map.entry(in.number(), in.number()))
            .forEach(each -> trusted.put(each.getKey(), each.getValue()));
      }
    }
    trustedAtStart = new TreeMap<>(trusted);
    if (trustedAbove == Long.MAX_VALUE) {
      LOG.info(
          "Nothing shows that the data volume has not gone back, as after any reboot. Each replica"
              + " takes part once it has compared its log with its partition's other voters.");
    }
  }

  public boolean hasWaitedForReachablePeers() {
    return waitedForReachablePeers;
  }

  public Progress progress() {
    return new Progress(
        waitedForReachablePeers,
        loop.nanos() > reachableWaitEndsNanos,
        loop.nanos() - startedAtNanos >= limitNanos,
        trustedAbove,
        trustedAtStart);
  }

  /** A replica is no longer in doubt. */
  public void trust(long partitionId, long generation) {
    if (generation <= trustedAbove) {
      trusted.put(partitionId, generation);
      unsaved = true;
    }
  }

  /** See {@link Store#continuity}. */
  public long continuity() {
    return store.continuity();
  }

  public boolean hasLimit() {
    return limitNanos != NO_LIMIT;
  }

  public boolean trustsNewSlots() {
    return trustedAbove != Long.MAX_VALUE;
  }

  /**
   * A process of this incarnation and another continuity has started, after this version of the
   * metadata. If this node trusted new slots by then, that was a clone, which may have used any of
   * them. With a limit on the wait a node may trust slots with no record, so it cannot tell.
   */
  public void onOtherStart(long afterVersion) {
    if (afterVersion >= trustedAbove && !hasLimit()) {
      LOG.warn(
          "Another process has run on a clone of this node's volume. Each replica that is new here"
              + " takes part once it has compared its log with its partition's other voters.");
      trustedAbove = Long.MAX_VALUE;
      write(); // Ahead of the logs of those replicas.
      onCloneFound.run();
    }
  }

  /** Every later version of the metadata was made after this process had started. */
  public void trustSlotsAbove(long version) {
    if (version < trustedAbove) {
      trustedAbove = version;
      trusted.values().removeIf(generation -> generation > version);
      unsaved = true;
    }
  }

  /** Under a new incarnation the node has promised nothing, so there is nothing to wait for. */
  void onNewIncarnation() {
    waitedForReachablePeers = true;
    trustSlotsAbove(EVERY_SLOT);
    save();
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
      trustSlotsAbove(EVERY_SLOT);
    }
    save();
  }

  /** Nothing waits for this write: if it is lost, the next start only compares logs again. */
  private void save() {
    if (unsaved && !saving) {
      write();
    }
  }

  private void write() {
    var out = new Encoder().bits(store.continuity()).bits(trustedAbove);
    out.list(trusted.entrySet(), each -> out.number(each.getKey()).number(each.getValue()));
    unsaved = false;
    saving = true;
    store.putNote(NOTE, out.end().toArray(), () -> saving = false);
  }
}
