package dev.keelson.store.engine;

import dev.keelson.loop.Loop;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.checkpoint.Checkpointer;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.DiskWorkers;
import dev.keelson.store.disk.FreeSpace;
import dev.keelson.store.log.StoreContents;
import dev.keelson.store.segment.Packing;
import dev.keelson.store.segment.SegmentFiles;
import dev.keelson.store.wal.Wal;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Frees the write-ahead log's memory, from the control loop. A flush has each {@link ShardFlusher}
 * move its entries to segments. It then releases the oldest memory, and begins a checkpoint if one
 * is due. Only this class releases memory, so the jobs that it waits for can read that in place.
 *
 * <p>The shards share one flush thread, and pause between their steps. The further flushing falls
 * behind the write-ahead log, the more threads join in.
 */
final class SegmentFlusher implements ShardFlusher.Pace, Checkpointer.Flusher {
  /** An entry can be in the write-ahead log, in both checkpoints and in both their drafts. */
  private static final int COPIES_UNTIL_COMMITTED = 5;

  /** How often a full disk is looked at between two flushes. */
  private static final int LOOKS_PER_INTERVAL = 8;

  /**
   * The timer skips one interval for each so many logs that a flush visits. See
   * journal/large-metadata.md.
   */
  private static final int LOGS_PER_INTERVAL = 10_000;

  /**
   * A block of one event shrinks to 0.8 of it, and one of sixteen to 0.3. So while many logs grow
   * slowly, the timer skips up to so many intervals. See journal/store-packing.md.
   */
  private static final int MAX_INTERVALS_FOR_BLOCKS = 7;

  /** Fewer slow logs take too little room to matter. */
  private static final int MANY_LOGS = 32;

  private final Loop loop;
  private final StoreSettings settings;
  private final Disk disk;
  private final List<ShardFlusher> shards;
  private final Wal wal;
  private final Checkpointer checkpointer;
  private final FreeSpace space;

  /** Each is made and used by one flush thread alone. */
  private final @Nullable ByteBuffer[] buffers = new ByteBuffer[DiskWorkers.FLUSH_THREADS];

  private boolean running;
  private boolean watchesForRoom;
  private boolean wasComplete;
  private int visitedLogs;
  private int intervalsToSkip;
  private int intervalsForBlocks;
  private int writtenLogs;
  private long startedAtNanos;
  private long releasedAtNanos;
  private long targetPosition;

  /** Whether a checkpoint waits for this flush, or the last flush has only just been made. */
  private volatile boolean beganInHurry;

  private volatile long flushedPosition;
  private volatile long heapBytes;
  private volatile long offHeapBytes;

  SegmentFlusher(
      Loop loop,
      Disk disk,
      StoreSettings settings,
      DiskWorkers workers,
      Wal wal,
      List<StoreContents> contents,
      FreeSpace space,
      Checkpointer checkpointer) {
    this.loop = loop;
    this.settings = settings;
    this.disk = disk;
    this.wal = wal;
    this.space = space;
    this.checkpointer = checkpointer;
    this.flushedPosition = wal.end();
    var files = new SegmentFiles(disk, settings);
    this.shards =
        loop.loops().shards().stream()
            .map(
                shard ->
                    new ShardFlusher(
                        shard,
                        settings,
                        workers.reportingTo(shard).flush,
                        this::bufferOf,
                        wal.memory(),
                        contents.get(shard.index()),
                        files,
                        space,
                        this))
            .toList();
  }

  private ByteBuffer bufferOf(int thread) {
    ByteBuffer buffer = buffers[thread];
    if (buffer == null) {
      buffer = disk.allocate(settings.chunkBytes());
      buffers[thread] = buffer;
    }
    return buffer;
  }

  /**
   * Starts the timer at a random phase, so that nodes which start together do not all flush at the
   * same moment.
   */
  void start(boolean hasRecoveredLogs) {
    long periodNanos = settings.flushIntervalNanos();
    loop.schedule(
        loop.random().nextLong(periodNanos), () -> loop.every(periodNanos, this::onInterval));
    wal.onSync(_ -> flushIfNeeded());
    if (hasRecoveredLogs) {
      // Recovery has written segments that no snapshot covers, so take a checkpoint soon. By the
      // next cycle the logs have owners, which supply the snapshots.
      loop.schedule(0, () -> checkpointNow(() -> {}));
    }
  }

  /**
   * How much more may be appended. Entries that wait on the heap for a commit count for half the
   * memory at most, so that partitions with no majority cannot stop the others. Any loop may ask.
   */
  long roomBytes() {
    long capacity = settings.memoryBytes();
    long used = wal.end() - wal.memory().start() + Math.min(heapBytes, capacity / 2);
    return Math.max(0, Math.min(capacity - used, checkpointer.roomBytes()));
  }

  long bytesForMessages() {
    return Math.max(0, space.bytesForMessages() - checkpointer.bytesToReplay());
  }

  long bytesForLastMessages() {
    long spareBytes = space.freeBytes() - checkpointer.bytesToStart();
    return Math.max(bytesForMessages(), spareBytes / COPIES_UNTIL_COMMITTED);
  }

  long bytesForState() {
    return Math.max(0, space.bytesForState() - checkpointer.bytesToReplay());
  }

  long offHeapBytes() {
    return offHeapBytes;
  }

  void setOffHeapBytes(long bytes) {
    offHeapBytes = bytes;
  }

  long heapBytes() {
    return heapBytes;
  }

  /** Runs {@code done} once a checkpoint of everything written so far is durable. */
  void checkpointNow(Runnable done) {
    checkpointer.request(done);
    beganInHurry = true;
    flush();
  }

  /**
   * How much starts a flush. A flush opens and writes a file for each log, so the more logs there
   * are the less often it should come. The distance between checkpoints grows for the same reason.
   */
  private long flushBytes() {
    return Math.min(settings.memoryBytes() / 8, checkpointer.distanceBytes());
  }

  /** Only a flush notes that the disk has filled, and that must not wait. */
  private void onInterval() {
    boolean waitsForBlocks =
        intervalsForBlocks-- > 0
            && !space.isNearlyFull()
            && wal.durable().position() - flushedPosition
                < (long) writtenLogs * settings.blockBytes();
    if ((intervalsToSkip == 0 && !waitsForBlocks) || space.isFull()) {
      flush();
      return;
    }
    intervalsToSkip = Math.max(0, intervalsToSkip - 1);
    space.peek(
        isFull -> {
          if (isFull) {
            flush();
          }
        });
  }

  @Override
  public void flushIfNeeded() {
    long waitingBytes = wal.durable().position() - flushedPosition;
    // The segments can take their share of a saturated volume only if they have something to send.
    boolean feedsSyncs =
        checkpointer.isSaturated()
            && waitingBytes
                > (long) visitedLogs * Disk.OPERATION_BYTES / 4 + 4 * wal.window().sentBytes();
    if (waitingBytes >= flushBytes() || feedsSyncs || checkpointer.isUrgent()) {
      flush();
    }
    wal.reportPromptlyAt(running ? Long.MAX_VALUE : flushedPosition + flushBytes());
  }

  private void flush() {
    if (!running) {
      running = true;
      // Memory comes back only as a flush ends, so a long one would stop all appends meanwhile.
      targetPosition =
          Math.min(wal.durable().position(), flushedPosition + settings.memoryBytes() / 4);
      long target = targetPosition;
      boolean isPartial = target < wal.durable().position();
      beganInHurry =
          checkpointer.isUrgent()
              || (backlog() >= 1
                  && loop.nanos() - startedAtNanos < settings.flushIntervalNanos() / 4);
      startedAtNanos = loop.nanos();
      space.refresh(
          () -> {
            watchForRoom();
            loop.loops()
                .askShards(
                    (shard, reply) -> shards.get(shard.index()).flush(target, isPartial, reply),
                    this::onFlushed);
          });
    }
  }

  /** Only a flush reads the free space, and publishes must not wait for the next that is due. */
  private void watchForRoom() {
    if (space.isFull() && !watchesForRoom) {
      watchesForRoom = true;
      loop.schedule(
          settings.flushIntervalNanos() / LOOKS_PER_INTERVAL, () -> space.peek(this::onPeeked));
    }
  }

  private void onPeeked(boolean isStillFull) {
    watchesForRoom = false;
    if (!isStillFull) {
      flush();
    }
    watchForRoom();
  }

  /** How much is durable and not yet flushed, in units of the amount that starts a flush. */
  private double backlog() {
    return (wal.durable().position() - flushedPosition) / (double) flushBytes();
  }

  @Override
  public boolean isHurried() {
    return beganInHurry || backlog() > 1.25 || roomBytes() < settings.memoryBytes() / 2;
  }

  /** The second thread joins at a backlog of 1.25, and another at each quarter beyond that. */
  @Override
  public int threads() {
    return Math.clamp(1 + (long) (4 * (backlog() - 1)), 1, DiskWorkers.FLUSH_THREADS);
  }

  @Override
  public void flushCaptured(@Nullable Packing packing, Runnable done) {
    loop.loops()
        .<ShardFlusher.Result>askShards(
            (shard, reply) -> shards.get(shard.index()).flushCaptured(packing, reply),
            results -> {
              reportWritten(results);
              done.run();
            });
  }

  private void reportWritten(List<ShardFlusher.Result> results) {
    checkpointer.written(
        results.stream().flatMap(each -> each.written().stream()).toList(),
        results.stream().mapToLong(ShardFlusher.Result::entryBytes).sum());
  }

  private void onFlushed(List<ShardFlusher.Result> results) {
    reportWritten(results);
    wasComplete = results.stream().allMatch(ShardFlusher.Result::isComplete);
    visitedLogs = results.stream().mapToInt(ShardFlusher.Result::visitedLogs).sum();
    intervalsToSkip = wasComplete ? visitedLogs / LOGS_PER_INTERVAL : 0;
    writtenLogs = results.stream().mapToInt(each -> each.written().size()).sum();
    boolean mayWait = wasComplete && results.stream().allMatch(ShardFlusher.Result::mayWait);
    intervalsForBlocks = mayWait && writtenLogs >= MANY_LOGS ? MAX_INTERVALS_FOR_BLOCKS : 0;
    if (wasComplete) {
      release();
    } else {
      checkpointIfDue();
    }
  }

  private void checkpointIfDue() {
    checkpointer.beginIfDue(this);
  }

  /**
   * Releases the oldest memory. A sixteenth of it stays cached, for followers and consumers that
   * are a little behind, or as much as was just flushed, up to the shortest distance between
   * checkpoints. Less is kept if many entries wait on the heap for a commit: the two together could
   * leave less room than it takes to trigger the next flush, and every partition would then wait
   * for the timer.
   */
  private void release() {
    long capacity = settings.memoryBytes();
    long flushedBytes = Math.min(targetPosition - flushedPosition, settings.checkpointBytes());
    long usualBytes = Math.clamp(flushedBytes, capacity / 16, capacity / 4);
    long keptBytes =
        turnsOverQuickly()
            ? Math.max(usualBytes, Math.min(capacity * 3 / 8, settings.checkpointBytes()))
            : usualBytes;
    releasedAtNanos = loop.nanos();
    releaseAllBut(
        keptBytes,
        () -> {
          if (keptBytes + heapBytes > capacity / 2) {
            releaseAllBut(capacity / 16, this::onReleased);
          } else {
            onReleased();
          }
        });
  }

  /**
   * Whether all the memory would fill in a quarter of an interval. It then cannot hide a slow disk
   * anyway, and more is kept, since followers that are a few milliseconds behind would otherwise be
   * served from segments. See journal/cpu-of-a-byte.md.
   */
  private boolean turnsOverQuickly() {
    double share = (targetPosition - flushedPosition) / (double) settings.memoryBytes();
    return loop.nanos() - releasedAtNanos < share * (double) settings.flushIntervalNanos() / 4;
  }

  private void onReleased() {
    flushedPosition = targetPosition;
    if (!checkpointer.shouldWait(wal.end() - flushedPosition)) {
      checkpointIfDue();
    } else if (wal.durable().position() > flushedPosition) {
      resume();
    } else {
      // Another flush would find nothing new. The next sync starts one.
      running = false;
    }
  }

  /**
   * A consumer's shard reads other shards' entries in place, within one task. So once no log refers
   * to the memory any more, the tasks that are running then must end before it is used again.
   */
  private void releaseAllBut(long keptBytes, Runnable then) {
    long position = Math.max(wal.memory().start(), targetPosition - keptBytes);
    loop.loops()
        .<Long>askShards(
            (shard, reply) -> shards.get(shard.index()).evictBefore(position, reply),
            onHeap ->
                loop.loops()
                    .afterPresentTasks(
                        () -> {
                          heapBytes = onHeap.stream().mapToLong(Long::longValue).sum();
                          setOffHeapBytes(Math.min(offHeapBytes, heapBytes));
                          wal.memory().release(position);
                          then.run();
                        }));
  }

  /**
   * Ends a flush, and starts the next if it is needed already. A flush that lacked disk space has
   * freed nothing, so it waits for the timer rather than spin.
   */
  @Override
  public void resume() {
    running = false;
    if (wasComplete && !space.wasShort()) {
      flushIfNeeded();
    }
  }
}
