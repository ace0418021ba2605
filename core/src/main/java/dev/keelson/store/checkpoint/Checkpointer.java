package dev.keelson.store.checkpoint;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.Slices;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.disk.BinarySearch;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.DiskWorkers;
import dev.keelson.store.disk.FreeSpace;
import dev.keelson.store.log.DiskLog;
import dev.keelson.store.log.LogState;
import dev.keelson.store.log.StoreContents;
import dev.keelson.store.segment.Segment;
import dev.keelson.store.segment.SegmentFiles;
import dev.keelson.store.wal.Wal;
import dev.keelson.store.wal.WalFrame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Bounds the write-ahead log, and so the time that a start takes. A checkpoint collects snapshots,
 * applies retention, records the store at one position, syncs the segments that this refers to, and
 * only then lets log files and dropped segments go.
 */
public final class Checkpointer {
  private static final int FLUSHES_BETWEEN_CHECKPOINTS = 30;
  private static final int SNAPSHOTS_PER_CYCLE = 16;
  private static final int SNAPSHOT_BYTES_PER_CYCLE = 64 << 10;

  /** A crash forgets the time in service since the last checkpoint, which delays retention. */
  private static final long MAX_IDLE_NANOS = Nanos.seconds(3_600);

  /** A segment is synced early once it has this much waiting, so that no single sync is long. */
  private static final int UNSYNCED_CHUNKS = 4;

  private static final int MAX_EARLY_SYNCS = 2;

  /**
   * Segments are written back at this multiple of the write-ahead log's rate: just fast enough for
   * a checkpoint to end before the next is due. A volume with a cap on throughput must carry this
   * pace and the log together, or the log's syncs wait.
   */
  private static final double TIMES_LOG_RATE = 1.2;

  private static final long SLOWEST_BYTES_PER_SECOND = 16 << 20;

  /** Appends are held back once a checkpoint is late by this many of the shortest distances. */
  private static final int MAX_CHECKPOINTS_BEHIND = 7;

  /**
   * A checkpoint costs its drafts and a sync for each segment that has grown. The next waits until
   * the log has grown by this multiple of that cost, up to a limit that bounds the time a start
   * takes.
   */
  private static final int DISTANCE_PER_COST = 16;

  private static final int MAX_DISTANCE_FACTOR = 8;
  private static final int LOG_PER_UNFLUSHED = 16;

  /** Checkpoints that are this far apart in time are cheap enough, whatever each costs. */
  private static final int RECENT_FLUSH_INTERVALS = 2;

  /** What the sync of one segment counts for in that cost, as a fraction of a large write. */
  private static final int SYNCS_PER_CHUNK = 16;

  /**
   * A checkpoint that waits for its segments to be synced, and what waits for it. That can take a
   * minute, so its contents, which are large on a crowded node, are not kept.
   */
  private record Pending(
      long position,
      long costBytes,
      WalFrame.Place replayFrom,
      Queue<Segment> discarded,
      List<Runnable> waiters) {}

  private final Loop loop;
  private final Disk disk;
  private final StoreSettings settings;
  private final DiskWorkers workers;
  private final Wal wal;
  private final StoreContents contents;
  private final FreeSpace space;
  private final CheckpointFiles files;
  private final SegmentFiles segmentFiles;
  private final Map<String, Long> unsyncedFrom = new LinkedHashMap<>();

  /** The segments that the running checkpoint has yet to sync, and from which byte. */
  private final SequencedMap<String, Long> awaitedFrom = new LinkedHashMap<>();

  private final Set<String> syncingEarly = new HashSet<>();
  private final List<Runnable> waiters = new ArrayList<>();
  private boolean running;
  private long cutPosition;
  private long cutNanos;
  private long earlierCutPosition;
  private long earlierCutNanos;
  private long committedPosition;
  private long dueNanos;
  private long distanceBytes;

  /**
   * The longest recent distance. It falls slowly, so that log files are not deleted and made again.
   */
  private long longestDistanceBytes;

  private long retentionCheckedNanos;

  public Checkpointer(
      Loop loop,
      Disk disk,
      StoreSettings settings,
      DiskWorkers workers,
      Wal wal,
      StoreContents contents,
      FreeSpace space,
      CheckpointFiles files) {
    this.loop = loop;
    this.disk = disk;
    this.settings = settings;
    this.workers = workers;
    this.wal = wal;
    this.contents = contents;
    this.space = space;
    this.files = files;
    this.segmentFiles = new SegmentFiles(disk, settings);
    this.cutPosition = wal.end();
    this.cutNanos = loop.nanos();
    this.earlierCutPosition = cutPosition;
    this.earlierCutNanos = cutNanos;
    this.committedPosition = wal.end();
    this.distanceBytes = settings.checkpointBytes();
    this.retentionCheckedNanos = cutNanos;
  }

  /** How much more the log may grow before a checkpoint must finish. */
  public long roomBytes() {
    long maxBytes =
        settings.memoryBytes()
            + distanceBytes
            + MAX_CHECKPOINTS_BEHIND * settings.checkpointBytes();
    return maxBytes - (wal.end() - committedPosition);
  }

  /** True if a checkpoint should begin without waiting for the next timed flush. */
  public boolean isUrgent() {
    return !running && (!waiters.isEmpty() || hasGrownEnough());
  }

  private boolean hasGrownEnough() {
    boolean isRecent =
        loop.nanos() - cutNanos < RECENT_FLUSH_INTERVALS * settings.flushIntervalNanos();
    return wal.end() - cutPosition >= (isRecent ? distanceBytes : settings.checkpointBytes());
  }

  /**
   * Whether to flush again first. A checkpoint holds, twice, every entry that is not in a segment,
   * and writing many of those would put flushing still further behind. The wait ends, because the
   * log either grows or stops adding to the backlog.
   */
  public boolean shouldWait(long unflushedBytes) {
    return unflushedBytes
        > Math.max(2 * settings.checkpointBytes(), wal.end() - cutPosition) / LOG_PER_UNFLUSHED;
  }

  public void request(Runnable whenDurable) {
    waiters.add(whenDurable);
  }

  /**
   * Records that {@code bytes} were appended to a segment, and syncs it early if much is waiting.
   * The maintenance thread keeps its order, so an early sync is over before any later checkpoint is
   * committed.
   */
  public void written(Segment segment, long bytes) {
    String name = segment.fileName();
    long from = unsyncedFrom.computeIfAbsent(name, _ -> segment.bytes() - bytes);
    long limit =
        Math.min((long) UNSYNCED_CHUNKS * settings.chunkBytes(), settings.segmentBytes() / 2);
    if (segment.bytes() - from >= limit
        && syncingEarly.size() < MAX_EARLY_SYNCS
        && syncingEarly.add(name)) {
      unsyncedFrom.remove(name);
      syncPaced(name, from, () -> syncingEarly.remove(name));
    }
  }

  /**
   * A sync also sends what the segment has gained since it was asked for. Later syncs start beyond
   * that, or they would spend their pace on bytes that are on the device already.
   */
  private void syncPaced(String name, long from, Runnable then) {
    long bytesPerSecond = paceBytesPerSecond();
    workers.maintenance.call(
        () -> disk.syncPaced(name, from, bytesPerSecond),
        sentBytes -> {
          unsyncedFrom.computeIfPresent(name, (_, next) -> Math.max(next, sentBytes));
          awaitedFrom.computeIfPresent(name, (_, next) -> Math.max(next, sentBytes));
          then.run();
        });
  }

  /**
   * The pace for syncing segments: a little above the rate at which the write-ahead log has grown
   * since the last checkpoint but one. It rises while a checkpoint keeps the next one waiting.
   */
  private long paceBytesPerSecond() {
    double seconds = Math.max(1, (loop.nanos() - earlierCutNanos) / 1e9);
    double lateness = running ? Math.max(1, (wal.end() - cutPosition) / (double) distanceBytes) : 1;
    long pace = (long) (TIMES_LOG_RATE * lateness * (wal.end() - earlierCutPosition) / seconds);
    return isFallingBehind() ? Disk.UNPACED : Math.max(SLOWEST_BYTES_PER_SECOND, pace);
  }

  private boolean isFallingBehind() {
    // The longest distances belong to rates at which a late checkpoint would soon hold appends
    // back.
    long lateBytes =
        Math.min(2 * distanceBytes, MAX_DISTANCE_FACTOR / 2 * settings.checkpointBytes());
    return (running && wal.end() - cutPosition > lateBytes)
        || roomBytes() < settings.memoryBytes() + settings.checkpointBytes();
  }

  /**
   * Called at the end of each flush. Until {@code resume} runs, the caller must neither flush, so
   * that every snapshot covers its log's segments, nor release memory, which the draft is written
   * from. If a checkpoint begins, {@code whenOver} runs once it is durable.
   */
  public void beginIfDue(Runnable resume, Runnable whenOver) {
    if (running) {
      resume.run();
    } else if (isDue()) {
      begin(resume, whenOver);
    } else if (!isTimeForRetention()) {
      resume.run();
    } else {
      retentionCheckedNanos = loop.nanos();
      boolean[] found = {false};
      Slices.forEach(
          loop,
          contents.logs(),
          log -> found[0] |= hasSegmentsToDrop(log),
          () -> {
            if (found[0]) {
              begin(resume, whenOver);
            } else {
              resume.run();
            }
          });
    }
  }

  private void begin(Runnable resume, Runnable whenOver) {
    long draftBytes = CheckpointFiles.estimateBytes(contents);
    if (!space.claim(draftBytes)) {
      resume.run();
      return;
    }
    running = true;
    takeSnapshots(new ArrayDeque<>(contents.logs()), () -> draft(draftBytes, resume, whenOver));
  }

  private boolean isDue() {
    return isUrgent()
        || contents.hasDiscarded()
        || loop.nanos() >= dueNanos + MAX_IDLE_NANOS
        || (loop.nanos() >= dueNanos && wal.end() > cutPosition);
  }

  /**
   * Among thousands of logs some segment has always just expired, and a busy node flushes many
   * times a second. So retention alone causes checkpoints the less often, the more they cost.
   */
  private boolean isTimeForRetention() {
    long gapNanos =
        settings.flushIntervalNanos() / 2 * (distanceBytes / settings.checkpointBytes());
    return space.isFull() || loop.nanos() - Math.max(cutNanos, retentionCheckedNanos) >= gapNanos;
  }

  private boolean hasSegmentsToDrop(DiskLog log) {
    return log.state().hasFoundNewBase()
        || log.retention().droppable(log.state(), contents.serviceMillis()) > 0;
  }

  private void takeSnapshots(Queue<DiskLog> left, Runnable then) {
    int count = 0;
    long bytes = 0;
    int visits = Slices.ITEMS_PER_CYCLE;
    while (!left.isEmpty()
        && count < SNAPSHOTS_PER_CYCLE
        && bytes < SNAPSHOT_BYTES_PER_CYCLE
        && visits-- > 0) {
      int size = left.remove().refreshSnapshot();
      count += size > 0 ? 1 : 0;
      bytes += size;
    }
    loop.schedule(0, left.isEmpty() ? then : () -> takeSnapshots(left, then));
  }

  private void draft(long draftBytes, Runnable resume, Runnable whenOver) {
    Checkpoint checkpoint = cut();
    Pending pending = takePending(checkpoint, draftBytes);
    workers
        .flush
        .getFirst()
        .run(
            () -> files.writeDraft(checkpoint),
            () -> {
              syncSegments(pending, whenOver);
              resume.run();
            });
  }

  private Checkpoint cut() {
    List<LogState.Image> images = new ArrayList<>();
    for (DiskLog log : contents.logs()) {
      LogState state = log.state();
      contents.discard(state.dropSuperseded());
      contents.discard(state.moveToNewBase());
      List<Segment> segments = state.segments();
      long covered = state.snapshot().index();
      int inSnapshot =
          state.retained().segments().size()
              + BinarySearch.last(segments.size(), i -> segments.get(i).lastIndex() <= covered)
              + 1;
      int droppable = log.retention().droppable(state, contents.serviceMillis());
      contents.discard(state.dropOldest(Math.min(droppable, inSnapshot)));
      images.add(state.image(wal.memory().view()));
    }
    earlierCutPosition = cutPosition;
    earlierCutNanos = cutNanos;
    cutPosition = wal.end();
    cutNanos = loop.nanos();
    dueNanos = loop.nanos() + FLUSHES_BETWEEN_CHECKPOINTS * settings.flushIntervalNanos();
    return new Checkpoint(
        contents.incarnation(),
        cutPosition,
        wal.salt(),
        settings.walFileBytes(),
        wal.durable(),
        contents.nextSegmentSerial(),
        contents.serviceMillis(),
        new TreeMap<>(contents.notes()),
        images);
  }

  private Pending takePending(Checkpoint checkpoint, long draftBytes) {
    List<Segment> discarded = contents.takeDiscarded();
    discarded.forEach(segment -> unsyncedFrom.remove(segment.fileName()));
    Pending pending =
        new Pending(
            checkpoint.position(),
            draftBytes + (long) unsyncedFrom.size() * settings.chunkBytes() / SYNCS_PER_CHUNK,
            checkpoint.replayFrom(),
            new ArrayDeque<>(discarded),
            List.copyOf(waiters));
    awaitedFrom.putAll(unsyncedFrom);
    unsyncedFrom.clear();
    waiters.clear();
    return pending;
  }

  /**
   * Syncs the checkpoint's segments, and then commits it. They go one at a time and paced, so that
   * the write-ahead log's syncs are hardly delayed, unless the checkpoint is late or a caller waits
   * for it.
   */
  private void syncSegments(Pending pending, Runnable whenOver) {
    if (awaitedFrom.isEmpty()) {
      wal.whenDurable(
          () -> workers.maintenance.run(files::commit, () -> finish(pending, whenOver)));
      return;
    }
    boolean hurried = isFallingBehind() || !waiters.isEmpty() || !pending.waiters().isEmpty();
    Runnable next = () -> syncSegments(pending, whenOver);
    if (hurried) {
      List<String> names = awaitedFrom.keySet().stream().limit(Disk.MAX_SYNCS_TOGETHER).toList();
      names.forEach(awaitedFrom::remove);
      workers.maintenance.run(() -> disk.syncTogether(names), next);
    } else {
      Map.Entry<String, Long> first = awaitedFrom.pollFirstEntry();
      syncPaced(first.getKey(), first.getValue(), next);
    }
  }

  private void finish(Pending pending, Runnable whenOver) {
    running = false;
    long lastDistanceBytes = pending.position() - committedPosition;
    committedPosition = pending.position();
    distanceBytes =
        Math.clamp(
            DISTANCE_PER_COST * pending.costBytes(),
            settings.checkpointBytes(),
            MAX_DISTANCE_FACTOR * settings.checkpointBytes());
    longestDistanceBytes =
        Math.max(Math.max(distanceBytes, lastDistanceBytes), longestDistanceBytes * 7 / 8);
    wal.files()
        .recycleBefore(
            pending.replayFrom().file(),
            space.isFull() ? settings.checkpointBytes() : longestDistanceBytes * 3 / 2);
    delete(pending.discarded());
    pending.waiters().forEach(Runnable::run);
    whenOver.run();
  }

  private void delete(Queue<Segment> segments) {
    Segment segment = segments.poll();
    if (segment != null) {
      workers.maintenance.run(() -> segmentFiles.delete(segment), () -> delete(segments));
    }
  }
}
