package dev.keelson.store.log;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.Pace;
import dev.keelson.loop.Slices;
import dev.keelson.raft.Entry;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.disk.DiskWorkers;
import dev.keelson.store.disk.FreeSpace;
import dev.keelson.store.segment.EntryBody;
import dev.keelson.store.segment.Segment;
import dev.keelson.store.segment.Segment.Point;
import dev.keelson.store.segment.SegmentFiles;
import dev.keelson.store.wal.WalRecord;
import dev.keelson.store.wal.WalWindow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds damage in segments before a reader does, by reading them in rounds, and keeps reporting the
 * damage until it has been repaired. It rebuilds damaged indexes as it goes. Each shard has one,
 * and they take turns.
 *
 * <p>A round takes an hour at most, if the node's {@link Pace} allows. On a node that holds more
 * than the slowest rate reads in that time, it takes only some of each log's segments: enough that
 * each is read within the time for which its log keeps messages, and at least weekly.
 */
public final class Scrubber {
  private static final int CHUNKS_PER_STEP = 2;
  private static final int STEPS_PER_INTERVAL = 8;
  private static final int URGENT_STEPS_PER_INTERVAL = 200;
  public static final int INTERVALS_BETWEEN_ROUNDS = 15;
  private static final int INTERVALS_BETWEEN_REMINDERS = 3;

  private static final int INTERVALS_PER_ROUND = 1_800;
  private static final int MAX_ROUNDS_PER_LOG = 128;

  /** A step shares its thread with syncs, and may be this much longer to make up for them. */
  private static final int MAX_STEP_FACTOR = 8;

  /** On a saturated volume each read waits its turn, and the segments' syncs lose theirs. */
  private static final int INTERVALS_BETWEEN_SATURATED_STEPS = 5;

  private record LogSegment(DiskLog log, Segment segment) {}

  /** Writes to the write-ahead log, and calls back on the shard once that is durable. */
  public interface Announcer {
    void announce(WalRecord.Repair repair, Runnable whenDurable);
  }

  private final Loop loop;
  private final Announcer announcer;
  private final DiskWorkers.Worker worker;
  private final SegmentFiles files;
  private final StoreContents contents;
  private final FreeSpace space;
  private final WalWindow window;
  private final long stepBytes;
  private final long flushIntervalNanos;
  private final Set<Long> awaitingReminder = new HashSet<>();
  private final Set<Long> rebuilding = new HashSet<>();

  /**
   * The fraction of the way through the segments at which rounds begin. It is drawn at each start,
   * because a node that restarts often might otherwise never reach its last segments.
   */
  private final double rotation;

  private long round;

  public Scrubber(
      Loop loop,
      StoreSettings settings,
      DiskWorkers.Worker worker,
      SegmentFiles files,
      StoreContents contents,
      FreeSpace space,
      WalWindow window,
      Announcer announcer) {
    this.announcer = announcer;
    this.window = window;
    this.loop = loop;
    this.worker = worker;
    this.rotation = loop.random().nextDouble();
    this.round = (long) (rotation * Integer.MAX_VALUE);
    this.files = files;
    this.contents = contents;
    this.space = space;
    this.stepBytes = (long) CHUNKS_PER_STEP * settings.chunkBytes();
    this.flushIntervalNanos = settings.flushIntervalNanos();
  }

  /**
   * Checks at once for files that are short or missing, which needs no reading. A round can take
   * days.
   */
  public void checkLengths() {
    List<LogSegment> items = allSegments();
    if (!items.isEmpty()) {
      worker.call(
          () -> items.stream().filter(item -> files.isShort(item.segment())).toList(),
          found ->
              found.forEach(
                  at -> checkUrgently(at.log(), at.segment(), at.segment().start(), () -> {})));
    }
  }

  private List<LogSegment> allSegments() {
    List<LogSegment> items = new ArrayList<>();
    for (DiskLog log : contents.logs()) {
      log.state().allSegments().forEach(segment -> items.add(new LogSegment(log, segment)));
    }
    return items;
  }

  /** Does the shard's part of a round. */
  public void scrub(Runnable done) {
    double[] bytes = {0};
    Slices.forEach(
        loop,
        contents.logs(),
        log -> log.state().allSegments().forEach(segment -> bytes[0] += bytesOf(segment)),
        () -> scrubPartOf(bytes[0], done));
  }

  private void scrubPartOf(double allBytes, Runnable done) {
    long turnNanos = INTERVALS_PER_ROUND * flushIntervalNanos / loop.loops().shards().size();
    double slowestBytesPerNano = stepBytes * STEPS_PER_INTERVAL / (double) flushIntervalNanos;
    long roundsAtSlowest = (long) Math.ceil(allBytes / slowestBytesPerNano / (double) turnNanos);
    round++;
    List<LogSegment> items = new ArrayList<>();
    double[] bytes = {0};
    Slices.forEach(
        loop,
        contents.logs(),
        log -> {
          // With a power of two, a segment keeps its turn while the number changes.
          long rounds =
              Long.highestOneBit(
                  Math.clamp(
                      Math.min(roundsWithinLifeOf(log), roundsAtSlowest), 1, MAX_ROUNDS_PER_LOG));
          for (Segment segment : log.state().allSegments()) {
            if ((segment.serial() + round) % rounds == 0) {
              items.add(new LogSegment(log, segment));
              bytes[0] += bytesOf(segment);
            }
          }
        },
        () -> {
          Collections.rotate(items, (int) (rotation * items.size()));
          double bytesPerNano = Math.max(slowestBytesPerNano, bytes[0] / (double) turnNanos);
          scrub(new ArrayDeque<>(items), new Steps(bytesPerNano), done);
        });
  }

  private double bytesOf(Segment segment) {
    return (double) Math.max(stepBytes, segment.bytes());
  }

  /**
   * The age of a log's oldest message shows how long it keeps them, whichever limit ends that. A
   * fifth is left for rounds that run late.
   */
  private long roundsWithinLifeOf(DiskLog log) {
    long ageMillis =
        log.serviceMillis()
            - Math.min(log.serviceMillis(), log.ages().begunMillis(log.startOffset()));
    return ageMillis * 4 / 5 / Nanos.toMillis(INTERVALS_PER_ROUND * flushIntervalNanos);
  }

  private void scrub(Queue<LogSegment> left, Steps steps, Runnable done) {
    for (LogSegment item = left.poll(); item != null; item = left.poll()) {
      Segment segment = item.log().state().latest(item.segment());
      if (segment != null) {
        check(item.log(), segment, segment.start(), steps, () -> scrub(left, steps, done));
        return;
      }
    }
    done.run();
  }

  /** The sizes of a round's steps, and the pauses between them, that keep to a rate. */
  private final class Steps {
    private final Pace pace = loop.loops().headroom().scrub;
    private final double bytesPerNano;
    private long dueNanos = loop.nanos();

    Steps(double bytesPerNano) {
      this.bytesPerNano = bytesPerNano;
    }

    long nextBytes() {
      if (window.isSaturated(loop.nanos())) {
        return stepBytes;
      }
      long owedBytes = (long) (bytesPerNano * (double) (loop.nanos() - dueNanos));
      long allowedBytes = pace.bytesIn(flushIntervalNanos / STEPS_PER_INTERVAL);
      return Math.clamp(Math.min(owedBytes, allowedBytes), stepBytes, MAX_STEP_FACTOR * stepBytes);
    }

    /** A small segment counts as a whole step, so that thousands of them are no burst of opens. */
    long pauseNanosAfter(long bytes) {
      dueNanos += (long) ((double) Math.max(bytes, stepBytes) / bytesPerNano);
      pace.spend(bytes, loop.nanos());
      if (window.isSaturated(loop.nanos())) {
        dueNanos =
            Math.max(
                dueNanos, loop.nanos() + INTERVALS_BETWEEN_SATURATED_STEPS * flushIntervalNanos);
      }
      return Math.max(dueNanos - loop.nanos(), pace.delayNanos(loop.nanos()));
    }
  }

  void rebuildIndex(DiskLog log, Segment segment) {
    if (rebuilding.add(segment.serial())) {
      checkUrgently(log, segment, segment.start(), () -> rebuilding.remove(segment.serial()));
    }
  }

  void foundDamage(DiskLog log, Segment segment, Point at) {
    if (awaitingReminder.add(segment.serial())) {
      loop.schedule(
          INTERVALS_BETWEEN_REMINDERS * flushIntervalNanos,
          () -> {
            awaitingReminder.remove(segment.serial());
            checkUrgently(log, segment, at, () -> {});
          });
    }
    log.reportDamage(segment, at.index());
  }

  /** Entries that are in no segment, or are not the ones that belong there, are ignored. */
  void repair(DiskLog log, List<Entry> entries, Consumer<Boolean> done) {
    LogState state = log.state();
    Map<Segment, List<Entry>> bySegment = new LinkedHashMap<>();
    long expectedIndex = entries.isEmpty() ? 0 : entries.getFirst().index();
    for (Entry entry : entries) {
      Segment segment = state.segmentAt(entry.index());
      if (entry.index() != expectedIndex++
          || (segment != null && state.termAt(entry.index()) != entry.term())) {
        break;
      }
      if (segment != null) {
        Entry copy = EntryBody.decode(EntryBody.encode(entry, 0));
        bySegment.computeIfAbsent(segment, _ -> new ArrayList<>()).add(copy);
      }
    }
    writeInTurn(log, new ArrayDeque<>(bySegment.entrySet()), done);
  }

  /** A write that fails ends the node, so one that makes a file longer must have room. */
  private void writeInTurn(
      DiskLog log, Queue<Map.Entry<Segment, List<Entry>>> left, Consumer<Boolean> done) {
    left.removeIf(each -> log.state().latest(each.getKey()) == null);
    if (left.isEmpty()) {
      loop.schedule(0, () -> done.accept(true));
      return;
    }
    Segment segment = left.element().getKey();
    Runnable write = () -> write(log, segment, left, done);
    if (segment.isPacked()) {
      announcer.announce(new WalRecord.Repair(segment.serial()), write);
    } else {
      write.run();
    }
  }

  private void write(
      DiskLog log,
      Segment segment,
      Queue<Map.Entry<Segment, List<Entry>>> left,
      Consumer<Boolean> done) {
    if (log.state().latest(segment) == null) {
      writeInTurn(log, left, done);
      return;
    }
    List<Entry> copies = left.element().getValue();
    worker.call(
        () -> files.repair(segment, copies, this::claimRoomFor),
        written -> {
          if (written.isPresent()) {
            left.remove();
            checkUrgently(log, segment, written.get(), () -> {});
            writeInTurn(log, left, done);
          } else {
            done.accept(false);
          }
        });
  }

  private boolean claimRoomFor(long growthBytes) {
    long bytes = growthBytes + 2 * FreeSpace.BLOCK_BYTES;
    return bytes <= space.bytesForMessages() && space.claimFiles(2) && space.claim(bytes);
  }

  private void checkUrgently(DiskLog log, Segment segment, Point from, Runnable then) {
    check(log, segment, from, null, then);
  }

  /**
   * Checks up to the first damage, or the end that {@code segment} had when this began. An urgent
   * check has no {@code steps}.
   */
  private void check(
      DiskLog log, Segment segment, Point from, @Nullable Steps steps, Runnable then) {
    if (log.state().latest(segment) == null || from.position() >= segment.bytes()) {
      then.run();
      return;
    }
    long bytes = steps == null ? stepBytes : steps.nextBytes();
    worker.call(
        () -> files.check(segment, from, bytes, space.bytesForMessages() > 0),
        checked -> {
          long pauseNanos =
              steps == null
                  ? flushIntervalNanos / URGENT_STEPS_PER_INTERVAL
                  : steps.pauseNanosAfter(checked.upTo().position() - from.position());
          Segment now = log.state().latest(segment);
          if (checked.damaged() && now != null) {
            foundDamage(log, now, checked.upTo());
            loop.schedule(pauseNanos, then);
          } else {
            loop.schedule(pauseNanos, () -> check(log, segment, checked.upTo(), steps, then));
          }
        });
  }
}
