package dev.keelson.store.checkpoint;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.DiskWorkers;
import dev.keelson.store.disk.FreeSpace;
import dev.keelson.store.log.StoreContents;
import dev.keelson.store.segment.Packing;
import dev.keelson.store.segment.Segment;
import dev.keelson.store.wal.Wal;
import dev.keelson.store.wal.WalFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the write-ahead log, and so the time that a start takes. A checkpoint collects snapshots,
 * applies retention, records the store at one position, flushes what the snapshots cover, syncs the
 * segments that it refers to, and only then lets log files and dropped segments go.
 *
 * <p>It belongs to the control loop, and each shard does its part in a {@link ShardCheckpoint}.
 */
public final class Checkpointer implements SegmentSyncer.Pace {
  private static final int FLUSHES_BETWEEN_CHECKPOINTS = 30;

  /** A store that writes nothing saves its time in service only with a checkpoint. */
  private static final long MAX_IDLE_NANOS = Nanos.seconds(3_600);

  /**
   * Segments are written back at this multiple of the rate at which they grow: just fast enough for
   * a checkpoint to end before the next is due. A volume with a cap on throughput must carry this
   * pace and the log together, or the log's syncs wait.
   */
  private static final double TIMES_LOG_RATE = 1.2;

  private static final long SLOWEST_BYTES_PER_SECOND = 4 << 20;

  /** The disk carries twice the log's rate at least, so a piece delays a sync by half of this. */
  private static final double LOG_SECONDS_PER_PIECE = 0.01;

  /** Appends are held back once a checkpoint is late by this many of the shortest distances. */
  private static final int MAX_CHECKPOINTS_BEHIND = 7;

  /**
   * A checkpoint costs its drafts and a sync for each segment that has grown. The next waits until
   * the log has grown by this multiple of that cost, and for half a flush interval, up to a limit
   * that bounds the time a start takes.
   */
  private static final int DISTANCE_PER_COST = 16;

  private static final int MAX_DISTANCE_FACTOR = 8;
  private static final int LOG_PER_UNFLUSHED = 16;

  /** Checkpoints that are this far apart in time are cheap enough, unless they sync more files. */
  private static final int RECENT_FLUSH_INTERVALS = 2;

  private static final int CHEAP_SYNCS_PER_INTERVAL = 640;

  /** What the sync of one segment counts for in that cost, as a fraction of a large write. */
  private static final int SYNCS_PER_CHUNK = 16;

  /** Changes are appended to the checkpoint's files until those are this multiple of the state. */
  private static final int MAX_FILES_PER_STATE = 3;

  /**
   * A checkpoint that waits for its segments to be synced, and what waits for it. That can take a
   * minute, so its contents, which are large on a crowded node, are not kept.
   */
  private record Pending(
      long position, WalFrame.Place replayFrom, List<Segment> discarded, List<Runnable> waiters) {}

  /** Whoever moves entries to segments, as {@link #beginIfDue} needs it. */
  public interface Flusher {
    /**
     * Flushes the entries that the logs' images have and their snapshots cover, and no others.
     *
     * @param packing as it was at the cut, since the checkpoint's header has the level of that time
     */
    void flushCaptured(@Nullable Packing packing, Runnable done);

    /** Flushes and the release of memory may go on. */
    void resume();

    /** A checkpoint has ended, and the next may be due. */
    void flushIfNeeded();
  }

  private final Loop loop;
  private final StoreSettings settings;
  private final DiskWorkers workers;
  private final Wal wal;
  private final NodeRecords node;
  private final List<ShardCheckpoint> shards;
  private final FreeSpace space;
  private final CheckpointFiles files;
  private final SegmentSyncer syncer;
  private final List<Runnable> waiters = new ArrayList<>();
  private long cutNanos;

  // The maintenance thread reads these for its pace.
  private volatile boolean running;
  private volatile boolean isAwaited;
  private volatile long cutPosition;
  private volatile long earlierCutPosition;
  private volatile long earlierCutNanos;

  private volatile long committedPosition;

  /** What has lately been left of an entry's bytes in its segment. */
  private volatile double packedShare = 1;

  /** About the size of both drafts of a whole checkpoint. */
  private volatile long wholeBytes;

  private long wholeDueNanos;
  private int lastSyncedSegments;
  private long dueNanos;
  private volatile long distanceBytes;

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
      NodeRecords node,
      List<StoreContents> contents,
      FreeSpace space,
      CheckpointFiles files) {
    this.loop = loop;
    this.settings = settings;
    this.workers = workers;
    this.wal = wal;
    this.node = node;
    this.shards =
        loop.loops().shards().stream()
            .map(shard -> new ShardCheckpoint(shard, contents.get(shard.index())))
            .toList();
    this.space = space;
    this.files = files;
    this.syncer = new SegmentSyncer(disk, settings, workers, this);
    this.cutPosition = wal.end();
    this.cutNanos = loop.nanos();
    this.earlierCutPosition = cutPosition;
    this.earlierCutNanos = cutNanos;
    this.committedPosition = wal.end();
    this.distanceBytes = settings.checkpointBytes();
    this.retentionCheckedNanos = cutNanos;
    this.wholeDueNanos = cutNanos;
  }

  /**
   * How much more the log may grow for now. A running checkpoint gives room in step with its syncs,
   * so that appends need not wait for its end. But a start may need as much free space as the log
   * that it replays, so near the reserve that is kept short. Any loop may ask.
   */
  public long roomBytes() {
    long maxBytes =
        settings.memoryBytes()
            + distanceBytes
            + MAX_CHECKPOINTS_BEHIND * settings.checkpointBytes();
    long replayableBytes =
        Math.max(settings.memoryBytes() / 2, space.freeBytes() - settings.reserveBytes() / 2);
    long earnedBytes =
        (long) (syncer.progress() * (double) Math.min(maxBytes, cutPosition - committedPosition));
    return Math.min(maxBytes + earnedBytes, replayableBytes) - bytesToReplay();
  }

  /** How much of the log a start would replay now. Any loop may ask. */
  public long bytesToReplay() {
    return wal.end() - committedPosition;
  }

  /** About how much free space a start would need now. Any loop may ask. */
  public long bytesToStart() {
    return bytesToReplay() + settings.walFileBytes() + wholeBytes;
  }

  /** True if a checkpoint should begin without waiting for the next timed flush. */
  public boolean isUrgent() {
    return !running && (!waiters.isEmpty() || hasGrownEnough());
  }

  private boolean hasGrownEnough() {
    int recentIntervals =
        Math.max(RECENT_FLUSH_INTERVALS, lastSyncedSegments / CHEAP_SYNCS_PER_INTERVAL);
    boolean isRecent = loop.nanos() - cutNanos < recentIntervals * settings.flushIntervalNanos();
    long nearReserveBytes =
        Math.max(settings.memoryBytes() / 8, (space.freeBytes() - settings.reserveBytes()) / 4);
    return wal.end() - cutPosition
        >= Math.min(nearReserveBytes, isRecent ? distanceBytes : settings.checkpointBytes());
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
    isAwaited = true;
  }

  public void makeNextWhole() {
    wholeDueNanos = loop.nanos();
  }

  /** Records what a flush has written, for the next checkpoint to sync. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the control loop writes it.
  public void written(List<Segment.Growth> growths, long entryBytes) {
    if (entryBytes > 0) {
      long fileBytes =
          growths.stream().mapToLong(each -> each.segment().fileBytes() - each.fromBytes()).sum();
      double weight = entryBytes / (double) (entryBytes + settings.checkpointBytes() / 4);
      packedShare += weight * (Math.min(1, fileBytes / (double) entryBytes) - packedShare);
    }
    syncer.written(growths);
  }

  /** How much the log grows from one checkpoint to the next, while it grows quickly. */
  public long distanceBytes() {
    return distanceBytes;
  }

  /**
   * The pace for syncing segments: a little above the rate at which they have grown since the last
   * checkpoint but one. It rises while a checkpoint keeps the next one waiting.
   */
  @Override
  public long bytesPerSecond() {
    double lateness = running ? Math.max(1, (wal.end() - cutPosition) / (double) distanceBytes) : 1;
    long pace = (long) (TIMES_LOG_RATE * lateness * segmentBytesPerSecond());
    return isFallingBehind() ? Long.MAX_VALUE : Math.max(SLOWEST_BYTES_PER_SECOND, pace);
  }

  private double segmentBytesPerSecond() {
    return packedShare * logBytesIn(Nanos.seconds(1));
  }

  /** What the log grows by in that time at its recent rate, or less. */
  private double logBytesIn(long nanos) {
    long elapsedNanos = Math.max(nanos, loop.nanos() - earlierCutNanos);
    return (double) (wal.end() - earlierCutPosition) * (double) nanos / (double) elapsedNanos;
  }

  @Override
  public long pieceBytes() {
    return isSaturated()
        ? (long) (packedShare * (double) wal.window().sentBytes())
        : Math.max(Disk.OPERATION_BYTES, (long) (LOG_SECONDS_PER_PIECE * segmentBytesPerSecond()));
  }

  @Override
  public boolean isSaturated() {
    return wal.window().isSaturated(loop.nanos());
  }

  @Override
  public double packedShare() {
    return packedShare;
  }

  @Override
  public long durablePosition() {
    return wal.durable().position();
  }

  @Override
  public boolean isHurried() {
    return isAwaited || isFallingBehind();
  }

  private boolean isFallingBehind() {
    return (running && wal.end() - cutPosition > 2 * distanceBytes)
        || roomBytes() < settings.memoryBytes() + settings.checkpointBytes();
  }

  /**
   * Called at the end of each flush. Until it may resume, the caller must neither flush unasked, so
   * that every snapshot covers its log's segments, nor release memory, which the draft is written
   * from.
   */
  public void beginIfDue(Flusher flusher) {
    if (running) {
      flusher.resume();
    } else if (isDue()) {
      begin(flusher);
    } else {
      boolean checkRetention = isTimeForRetention();
      retentionCheckedNanos = checkRetention ? loop.nanos() : retentionCheckedNanos;
      loop.loops()
          .<Boolean>askShards(
              (shard, reply) -> shards.get(shard.index()).hasFilesToFree(checkRetention, reply),
              found -> {
                if (found.contains(true)) {
                  begin(flusher);
                } else {
                  flusher.resume();
                }
              });
    }
  }

  private void begin(Flusher flusher) {
    running = true;
    loop.loops()
        .<ShardCheckpoint.Size>askShards(
            (shard, reply) -> shards.get(shard.index()).prepare(reply),
            sizes -> {
              long allBytes = sizes.stream().mapToLong(ShardCheckpoint.Size::allBytes).sum();
              long changedBytes =
                  sizes.stream().mapToLong(ShardCheckpoint.Size::changedBytes).sum();
              wholeBytes = CheckpointFiles.estimateBytes(node.notes(), allBytes);
              boolean isWhole = mustBeWhole();
              Map<String, byte[]> notes = node.copyOfNotes(isWhole);
              long draftBytes =
                  isWhole ? wholeBytes : CheckpointFiles.estimateBytes(notes, changedBytes);
              running = space.claimForCheckpoint(draftBytes, CheckpointFiles.NEW_FILES);
              if (running) {
                cut(isWhole, notes, flusher);
              } else {
                flusher.resume();
              }
            });
  }

  /** A whole checkpoint frees what the changes took, and replaces files that may have decayed. */
  private boolean mustBeWhole() {
    return !files.takesChanges(node.notes())
        || files.bytes() > MAX_FILES_PER_STATE * wholeBytes
        || loop.nanos() >= wholeDueNanos
        || space.isFull();
  }

  private boolean isDue() {
    return isUrgent()
        || loop.nanos() >= dueNanos + MAX_IDLE_NANOS
        || (loop.nanos() >= dueNanos && wal.end() > cutPosition);
  }

  /**
   * Among thousands of logs some segment has always just expired, and a busy node flushes many
   * times a second. So retention alone causes checkpoints the less often, the more they cost.
   */
  private boolean isTimeForRetention() {
    long factor = distanceBytes / settings.checkpointBytes();
    long gapNanos = settings.flushIntervalNanos() / 2 * (2 * factor - 1);
    return space.isFull() || loop.nanos() - Math.max(cutNanos, retentionCheckedNanos) >= gapNanos;
  }

  /** Records the node's own part at one position, and collects the shards' parts as of there. */
  private void cut(boolean isWhole, Map<String, byte[]> notes, Flusher flusher) {
    WalFrame.Place replayFrom = wal.durable();
    int incarnation = node.incarnation();
    Packing packing = node.packing();
    node.forgetChanges();
    wholeDueNanos = isWhole ? loop.nanos() + MAX_IDLE_NANOS : wholeDueNanos;
    List<Runnable> served = List.copyOf(waiters);
    waiters.clear();
    var parts = new ArrayList<ShardCheckpoint.Part>();
    Consumer<ShardCheckpoint.Part> collect =
        loop.loops()
            .replyHere(
                part -> {
                  parts.add(part);
                  if (parts.size() == shards.size()) {
                    List<Segment> discarded =
                        parts.stream().flatMap(each -> each.discarded().stream()).toList();
                    var pending = new Pending(cutPosition, replayFrom, discarded, served);
                    flusher.flushCaptured(
                        packing,
                        () -> {
                          var checkpoint = checkpointOf(incarnation, replayFrom, notes, parts);
                          draft(checkpoint, isWhole, pending, flusher);
                        });
                  }
                });
    earlierCutPosition = cutPosition;
    earlierCutNanos = cutNanos;
    cutPosition = wal.cut(shard -> shards.get(shard.index()).capture(isWhole, collect));
    cutNanos = loop.nanos();
    dueNanos = loop.nanos() + FLUSHES_BETWEEN_CHECKPOINTS * settings.flushIntervalNanos();
  }

  private Checkpoint checkpointOf(
      int incarnation,
      WalFrame.Place replayFrom,
      Map<String, byte[]> notes,
      List<ShardCheckpoint.Part> parts) {
    return new Checkpoint(
        incarnation,
        cutPosition,
        wal.salt(),
        settings.walFileBytes(),
        replayFrom,
        node.nextSegmentSerial().get(),
        node.clock().millis(),
        notes,
        parts.stream().flatMap(part -> part.logs().deleted().stream()).toList(),
        parts.stream().flatMap(part -> part.logs().changed().stream()).toList());
  }

  private void draft(Checkpoint checkpoint, boolean isWhole, Pending pending, Flusher flusher) {
    workers
        .flush
        .getFirst()
        .call(
            () -> files.writeDraft(checkpoint, isWhole),
            draftBytes -> {
              syncer.syncAllBut(
                  pending.discarded(),
                  files.drafts(),
                  synced -> loop.execute(() -> commit(pending, draftBytes, synced, flusher)));
              flusher.resume();
            });
  }

  private void commit(Pending pending, long draftBytes, int syncedSegments, Flusher flusher) {
    lastSyncedSegments = syncedSegments;
    long costBytes = draftBytes + (long) syncedSegments * settings.chunkBytes() / SYNCS_PER_CHUNK;
    wal.whenDurable(
        () -> workers.maintenance.run(files::commit, () -> finish(pending, costBytes, flusher)));
  }

  private void finish(Pending pending, long costBytes, Flusher flusher) {
    running = false;
    if (!files.isIntact()) {
      // These changes may have nothing to apply to, so only a whole checkpoint can free anything.
      syncer.forgetProgress();
      request(() -> release(pending));
      flusher.flushIfNeeded();
      return;
    }
    isAwaited = !waiters.isEmpty();
    long lastDistanceBytes = pending.position() - committedPosition;
    committedPosition = pending.position();
    syncer.forgetProgress();
    distanceBytes =
        Math.clamp(
            Math.max(
                DISTANCE_PER_COST * costBytes,
                (long) logBytesIn(settings.flushIntervalNanos() / 2)),
            settings.checkpointBytes(),
            MAX_DISTANCE_FACTOR * settings.checkpointBytes());
    longestDistanceBytes =
        Math.max(Math.max(distanceBytes, lastDistanceBytes), longestDistanceBytes * 7 / 8);
    wal.files()
        .recycleBefore(
            pending.replayFrom().file(),
            space.isFull() ? settings.checkpointBytes() : longestDistanceBytes * 3 / 2);
    release(pending);
    flusher.flushIfNeeded();
  }

  private void release(Pending pending) {
    syncer.delete(pending.discarded().iterator());
    pending.waiters().forEach(Runnable::run);
  }
}
