package dev.keelson.store.checkpoint;

import dev.keelson.loop.Nanos;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.DiskWorkers;
import dev.keelson.store.segment.Segment;
import dev.keelson.store.segment.SegmentFiles;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Syncs the segments that have grown, and deletes those that are no longer needed. Its state
 * belongs to the maintenance thread, which goes from one step to the next without waking a loop.
 * Any loop may call it, and the calls take effect in their order.
 */
final class SegmentSyncer {
  /** A segment is synced early once it has this much waiting, so that no single sync is long. */
  private static final int UNSYNCED_CHUNKS = 4;

  private static final int MAX_EARLY_SYNCS = 2;

  /** In a hurry, at least so many segments share the wait for a sync. */
  private static final int HURRIED_FILES = 16;

  /** The segments' share of a saturated volume, as a multiple of what they grow by. */
  private static final double TIMES_GROWTH = 1.05;

  /** What is owed to the segments is forgotten beyond this multiple of a piece. */
  private static final int MAX_OWED_PIECES = 2;

  /** What one sync counts for on a volume, beside its bytes. */
  private static final int SYNC_COST_BYTES = Disk.OPERATION_BYTES / 8;

  /**
   * With no hurry, a piece delays the log's sync by a millisecond at most. Each costs a sleep and
   * several system calls, so at a high rate they grow, and do not come ever more often.
   */
  private static final int GENTLE_PIECES_PER_PIECE = 5;

  /** How quickly to sync. The maintenance thread asks before each step. */
  interface Pace {
    long bytesPerSecond();

    /** Whether a checkpoint should sync several files at once, with no pace. */
    boolean isHurried();

    /** How much may be queued at the device at a time, even in a hurry. */
    long pieceBytes();

    /** Whether the write-ahead log would take the whole volume. */
    boolean isSaturated();

    long durablePosition();

    /** The bytes that segments grow by, for each byte of the write-ahead log. */
    double packedShare();
  }

  /** The part of a segment that is known to be written, and not known to be on the device. */
  private record Unsent(long from, long to) {
    Unsent after(long sentBytes) {
      return new Unsent(Math.max(from, sentBytes), to);
    }

    long costBytes() {
      return SYNC_COST_BYTES + Math.max(0, to - from);
    }
  }

  private final Disk disk;
  private final DiskWorkers.Worker maintenance;
  private final SegmentFiles files;
  private final Pace pace;
  private final long earlyBytes;

  /** Merged by serial, so that flushes do not pile up while the maintenance thread is stuck. */
  private final SequencedMap<Long, Segment.Growth> inbox = new ConcurrentSkipListMap<>();

  /** What the next checkpoint must sync. */
  private final Map<String, Unsent> unsynced = new LinkedHashMap<>();

  /** Those of them that are to be synced before it asks. */
  private final Set<String> early = new LinkedHashSet<>();

  /** What the running checkpoint has yet to sync. */
  private final Map<String, Unsent> awaited = new LinkedHashMap<>();

  private @Nullable Runnable whenAwaitedAreSynced;
  private boolean isStepping;
  private boolean isEarlysTurn;
  private long owedBytes;
  private long owedUpToPosition;
  private long plannedCostBytes;
  private long doneCostBytes;
  private volatile double progress;

  SegmentSyncer(Disk disk, StoreSettings settings, DiskWorkers workers, Pace pace) {
    this.disk = disk;
    this.maintenance = workers.reportingTo(Runnable::run).maintenance;
    this.files = new SegmentFiles(disk, settings);
    this.pace = pace;
    this.earlyBytes =
        Math.min((long) UNSYNCED_CHUNKS * settings.chunkBytes(), settings.segmentBytes() / 2);
  }

  /** Records what a flush has written, and syncs a segment early if much of it is waiting. */
  void written(List<Segment.Growth> growths) {
    for (Segment.Growth growth : growths) {
      inbox.merge(
          growth.segment().serial(),
          growth,
          (earlier, later) -> new Segment.Growth(later.segment(), earlier.fromBytes()));
    }
    if (!growths.isEmpty()) {
      onMaintenanceThread(this::emptyInbox);
    }
  }

  private void emptyInbox() {
    while (!inbox.isEmpty()) {
      written(inbox.pollFirstEntry().getValue());
    }
    startStepping();
  }

  /**
   * On a saturated volume the segments take their share all the time, so that the log's is even.
   */
  private void written(Segment.Growth growth) {
    String name = growth.segment().fileName();
    Unsent unsent =
        unsynced.merge(
            name,
            new Unsent(growth.fromBytes(), growth.segment().fileBytes()),
            (earlier, later) -> new Unsent(earlier.from, later.to));
    long bytes = unsent.to - unsent.from;
    if (pace.isSaturated()
        ? bytes >= Disk.OPERATION_BYTES / 2
        : bytes >= earlyBytes && early.size() < MAX_EARLY_SYNCS) {
      early.add(name);
    }
  }

  /**
   * Syncs all that has been written so far, apart from the {@code discarded} segments, and then the
   * {@code drafts} from the bytes given. {@code done} gets the number of segments, on the
   * maintenance thread.
   */
  void syncAllBut(List<Segment> discarded, Map<String, Long> drafts, IntConsumer done) {
    onMaintenanceThread(
        () -> {
          discarded.forEach(segment -> unsynced.remove(segment.fileName()));
          int count = unsynced.size();
          awaited.putAll(unsynced);
          drafts.forEach((name, from) -> awaited.put(name, new Unsent(from, from)));
          unsynced.clear();
          early.clear();
          plannedCostBytes = awaited.values().stream().mapToLong(Unsent::costBytes).sum();
          doneCostBytes = 0;
          whenAwaitedAreSynced = () -> done.accept(count);
          startStepping();
        });
  }

  /** How much of the latest {@link #syncAllBut} is done, from 0 to 1. Any loop may ask. */
  double progress() {
    return progress;
  }

  /** Only between a {@link #syncAllBut} that is done and the next. */
  void forgetProgress() {
    progress = 0;
  }

  private void startStepping() {
    if (!isStepping) {
      stepOn();
    }
  }

  /** Each step is a job of its own, so that the thread's other work gets its turns. */
  private void stepOn() {
    Runnable done = whenAwaitedAreSynced;
    if (done != null && awaited.isEmpty()) {
      whenAwaitedAreSynced = null;
      done.run();
    }
    isStepping = !awaited.isEmpty() || !early.isEmpty();
    if (isStepping) {
      maintenance.run(this::step, this::stepOn);
    }
  }

  /** Files go one at a time and paced, so that the write-ahead log's syncs are hardly delayed. */
  private void step() throws IOException {
    long position = pace.durablePosition();
    long pieceBytes = pace.pieceBytes();
    owedBytes +=
        (long) (TIMES_GROWTH * pace.packedShare() * (double) (position - owedUpToPosition));
    owedBytes = Math.min(owedBytes, MAX_OWED_PIECES * pieceBytes);
    owedUpToPosition = position;
    if (pace.isSaturated()) {
      // A device serves whoever has the most queued, so a share is taken by the size of a piece.
      long bytes = Math.max(owedBytes, Disk.OPERATION_BYTES / 8);
      int mostFiles =
          Math.clamp(bytes / SYNC_COST_BYTES, HURRIED_FILES, Disk.MAX_SYNCS_TOGETHER / 4);
      owedBytes -=
          Math.min(
              owedBytes,
              sendPiece(awaited.isEmpty() ? early : awaited.keySet(), bytes, 1, mostFiles));
    } else if (!awaited.isEmpty() && pace.isHurried()) {
      sendPiece(awaited.keySet(), pieceBytes, HURRIED_FILES, HURRIED_FILES);
    } else {
      isEarlysTurn = awaited.isEmpty() || (!isEarlysTurn && !early.isEmpty());
      long gentleBytes = Math.max(Disk.OPERATION_BYTES, pieceBytes / GENTLE_PIECES_PER_PIECE);
      long bytes = sendPiece(isEarlysTurn ? early : awaited.keySet(), gentleBytes, 1, 1);
      disk.rest(Nanos.seconds(bytes) / pace.bytesPerSecond());
    }
  }

  /**
   * Sends about so many bytes of the first files, and returns how many. Files that have no more
   * than that left are synced instead, as soon as there are {@code leastFiles} of them or no
   * others.
   */
  private long sendPiece(Set<String> names, long pieceBytes, int leastFiles, int mostFiles)
      throws IOException {
    List<String> group = new ArrayList<>();
    long bytes = 0;
    for (String name : names) {
      Unsent unsent = Objects.requireNonNull(awaited.getOrDefault(name, unsynced.get(name)));
      long from = unsent.from;
      // The file may have grown since the last report, which matters only near that report's end.
      long length =
          unsent.to - from > pieceBytes ? unsent.to : Math.max(from, files.lengthOf(name));
      if (bytes + length - from > pieceBytes) {
        if (group.size() >= leastFiles) {
          break;
        }
        long sentBytes = Math.min(length - from, pieceBytes);
        disk.send(name, from, sentBytes);
        onSent(name, from + sentBytes);
        return sentBytes;
      }
      bytes += length - from;
      group.add(name);
      if (group.size() == mostFiles) {
        break;
      }
    }
    if (!group.isEmpty()) {
      disk.syncTogether(group);
      group.forEach(this::onSynced);
    }
    return bytes;
  }

  private void onSent(String name, long sentBytes) {
    unsynced.computeIfPresent(name, (_, unsent) -> unsent.after(sentBytes));
    Unsent before = awaited.get(name);
    if (before != null) {
      awaited.put(name, before.after(sentBytes));
      noteDone(before.costBytes() - before.after(sentBytes).costBytes());
    }
  }

  /** A sync covers every write that has been reported, since only this thread takes reports. */
  private void onSynced(String name) {
    unsynced.remove(name);
    early.remove(name);
    Unsent unsent = awaited.remove(name);
    if (unsent != null) {
      noteDone(unsent.costBytes());
    }
  }

  private void noteDone(long costBytes) {
    doneCostBytes += costBytes;
    progress = (double) doneCostBytes / (double) plannedCostBytes;
  }

  /** Each segment has a job of its own, so that the thread's other work gets its turns. */
  void delete(Iterator<Segment> segments) {
    if (segments.hasNext()) {
      Segment segment = segments.next();
      maintenance.run(() -> files.delete(segment), () -> delete(segments));
    }
  }

  private void onMaintenanceThread(Runnable task) {
    maintenance.run(() -> {}, task);
  }
}
