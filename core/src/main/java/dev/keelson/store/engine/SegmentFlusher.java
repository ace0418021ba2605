package dev.keelson.store.engine;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Slices;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.checkpoint.Checkpointer;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.DiskWorkers;
import dev.keelson.store.disk.FreeSpace;
import dev.keelson.store.log.DiskLog;
import dev.keelson.store.log.LogState;
import dev.keelson.store.log.StoreContents;
import dev.keelson.store.log.Tail;
import dev.keelson.store.segment.Bodies;
import dev.keelson.store.segment.Segment;
import dev.keelson.store.segment.SegmentFiles;
import dev.keelson.store.wal.Wal;
import dev.keelson.store.wal.WalMemory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Frees the write-ahead log's memory. A flush goes through all logs in small steps, and appends the
 * entries that are committed and durable to segments, without syncing them. It then releases the
 * oldest memory, and begins a checkpoint if one is due. Only this class releases memory, so its own
 * disk jobs can read that memory in place.
 *
 * <p>One thread takes the steps, with pauses between them. The further flushing falls behind the
 * write-ahead log, the more threads join in, each with logs of its own.
 */
final class SegmentFlusher {
  private static final int CHUNKS_PER_STEP = 2;
  private static final int LOGS_PER_STEP = 32;
  private static final int PAUSES_PER_INTERVAL = 1000;

  /** In a hurry steps are this much longer, so that less time goes in waiting for the loop. */
  private static final int HURRIED_STEP_FACTOR = 4;

  /** One thread's part in a flush: a chain of steps, which ends when no log is left. */
  private final class Chain {
    final DiskWorkers.Worker worker;
    boolean active;

    /** Made and used by the chain's thread alone. */
    private @Nullable ByteBuffer buffer;

    Chain(DiskWorkers.Worker worker) {
      this.worker = worker;
    }

    List<Segment> write(List<Write> writes, long nowMillis) throws IOException {
      if (buffer == null) {
        buffer = disk.allocate(settings.chunkBytes());
      }
      List<Segment> grown = new ArrayList<>(writes.size());
      for (Write write : writes) {
        grown.add(files.append(write.segment(), write.bodies(), buffer, nowMillis));
      }
      return grown;
    }
  }

  /** Entries of one log on their way to the end of {@code segment}. */
  private record Write(
      DiskLog log, LogState state, Segment segment, Bodies bodies, long bytes, boolean hasMore) {
    /** The segment and its index may each begin a block. */
    long diskBytes() {
      return bytes + 2 * FreeSpace.BLOCK_BYTES;
    }
  }

  private final Loop loop;
  private final StoreSettings settings;
  private final Disk disk;
  private final List<Chain> chains;
  private final Wal wal;
  private final StoreContents contents;
  private final SegmentFiles files;
  private final Checkpointer checkpointer;
  private final FreeSpace space;

  private final Deque<DiskLog> left = new ArrayDeque<>();
  private final long flushBytes;
  private boolean running;
  private boolean outOfSpace;
  private boolean isPartial;
  private long startedAtNanos;

  /** Whether the last flush began so recently that small steps would mean too many pauses. */
  private boolean followsClosely;

  private long flushedPosition;
  private long targetPosition;
  private long heapBytes;

  SegmentFlusher(
      Loop loop,
      Disk disk,
      StoreSettings settings,
      List<DiskWorkers.Worker> workers,
      Wal wal,
      StoreContents contents,
      FreeSpace space,
      Checkpointer checkpointer) {
    this.loop = loop;
    this.settings = settings;
    this.disk = disk;
    this.chains = workers.stream().map(Chain::new).toList();
    this.wal = wal;
    this.contents = contents;
    this.space = space;
    this.files = new SegmentFiles(disk, settings);
    this.checkpointer = checkpointer;

    this.flushBytes = Math.min(settings.memoryBytes() / 8, settings.checkpointBytes());
    this.flushedPosition = wal.end();
  }

  /**
   * Starts the timer at a random phase, so that nodes which start together do not all flush at the
   * same moment.
   */
  void start() {
    long periodNanos = settings.flushIntervalNanos();
    loop.schedule(loop.random().nextLong(periodNanos), () -> loop.every(periodNanos, this::flush));
    wal.onSync(_ -> flushIfNeeded());
    if (!contents.logs().isEmpty()) {
      // Recovery has written segments that no snapshot covers, so take a checkpoint soon. By the
      // next cycle the logs have owners, which supply the snapshots.
      loop.schedule(0, () -> checkpointNow(() -> {}));
    }
  }

  /**
   * How much more may be appended. Entries that wait on the heap for a commit count for half the
   * memory at most, so that partitions with no majority cannot stop the others.
   */
  long roomBytes() {
    long capacity = settings.memoryBytes();
    long used = wal.end() - wal.memory().start() + Math.min(heapBytes, capacity / 2);
    return Math.max(0, Math.min(capacity - used, checkpointer.roomBytes()));
  }

  long heapBytes() {
    return heapBytes;
  }

  /** Runs {@code done} once a checkpoint of everything written so far is durable. */
  void checkpointNow(Runnable done) {
    checkpointer.request(done);
    flush();
  }

  private void flushIfNeeded() {
    if (wal.durable().position() - flushedPosition >= flushBytes || checkpointer.isUrgent()) {
      flush();
    }
  }

  private void flush() {
    if (!running) {
      running = true;
      // Memory comes back only as a flush ends, so a long one would stop all appends meanwhile.
      targetPosition =
          Math.min(wal.durable().position(), flushedPosition + settings.memoryBytes() / 4);
      isPartial = targetPosition < wal.durable().position();
      followsClosely =
          backlog() >= 1 && loop.nanos() - startedAtNanos < settings.flushIntervalNanos() / 4;
      startedAtNanos = loop.nanos();
      left.addAll(contents.logs());
      outOfSpace = false;
      space.refresh(() -> step(chains.getFirst()));
    }
  }

  /** How much is durable and not yet flushed, in units of the amount that starts a flush. */
  private double backlog() {
    return (wal.durable().position() - flushedPosition) / (double) flushBytes;
  }

  private boolean isHurried() {
    return followsClosely
        || backlog() > 1.25
        || roomBytes() < settings.memoryBytes() / 2
        || checkpointer.isUrgent();
  }

  private void step(Chain chain) {
    chain.active = true;
    List<Write> writes = outOfSpace ? List.of() : planStep(isHurried() ? HURRIED_STEP_FACTOR : 1);
    outOfSpace |=
        !writes.isEmpty() && !space.claim(writes.stream().mapToLong(Write::diskBytes).sum());
    if (outOfSpace || (writes.isEmpty() && left.isEmpty())) {
      end(chain);
    } else if (writes.isEmpty()) {
      loop.schedule(0, () -> step(chain));
    } else {
      writes.forEach(write -> write.state().beginFlush());
      long nowMillis = contents.serviceMillis();
      chain.worker.call(
          () -> chain.write(writes, nowMillis), grown -> onWritten(chain, writes, grown));
      addChainIfBehind();
    }
  }

  /** The second chain joins at a backlog of 1.25, and another at each quarter beyond that. */
  private void addChainIfBehind() {
    for (int i = 0; i < chains.size() && i <= 4 * (backlog() - 1) && !left.isEmpty(); i++) {
      if (!chains.get(i).active) {
        step(chains.get(i));
        return;
      }
    }
  }

  private void end(Chain chain) {
    chain.active = false;
    if (chains.stream().anyMatch(other -> other.active)) {
      return;
    }
    left.clear();
    if (outOfSpace) {
      checkpointIfDue();
    } else {
      release();
    }
  }

  private void checkpointIfDue() {
    checkpointer.beginIfDue(this::finish, this::flushIfNeeded);
  }

  /** A log is out of {@link #left} while it is being written, so no two chains write one log. */
  private List<Write> planStep(int factor) {
    List<Write> writes = new ArrayList<>();
    long budgetBytes = (long) factor * CHUNKS_PER_STEP * settings.chunkBytes();
    int visits = Slices.ITEMS_PER_CYCLE;
    while (!left.isEmpty()
        && budgetBytes > 0
        && writes.size() < factor * LOGS_PER_STEP
        && visits-- > 0) {
      DiskLog log = left.remove();
      LogState state = log.state();
      Tail tail = state.tail();
      long first = state.flushedIndex() + 1;
      long last = log.flushableIndex();
      if (first > last || (isPartial && tail.position(first) >= targetPosition)) {
        continue;
      }
      Segment segment = segmentFor(log);
      long room =
          log.retention().roomIn(segment, settings.segmentBytes(), contents.serviceMillis());
      long limit = Math.min(budgetBytes, room);
      long next = first;
      long bytes = 0;
      do {
        bytes += Segment.RECORD_HEADER_BYTES + tail.length(next++);
      } while (bytes < limit
          && next <= last
          && !(isPartial && tail.position(next) >= targetPosition));
      budgetBytes -= bytes;
      Bodies bodies = tail.bodies(first, next - 1, wal.memory().view());
      boolean hasMore = next <= last && tail.position(next) < targetPosition;
      writes.add(new Write(log, state, segment, bodies, bytes, hasMore));
    }
    return writes;
  }

  private Segment segmentFor(DiskLog log) {
    LogState state = log.state();
    long nowMillis = contents.serviceMillis();
    Segment last = state.segmentAt(state.flushedIndex());
    if (last != null
        && contents.isAppendable(last)
        && !state.isSealed()
        && log.retention().roomIn(last, settings.segmentBytes(), nowMillis) > 0) {
      return last;
    }
    return state.nextSegment(contents.takeSegmentSerial(), nowMillis);
  }

  private void onWritten(Chain chain, List<Write> writes, List<Segment> grown) {
    for (int i = 0; i < writes.size(); i++) {
      Write write = writes.get(i);
      Segment segment = grown.get(i);
      if (write.log().state() == write.state()) {
        write.state().flushed(segment);
        checkpointer.written(segment, segment.bytes() - write.segment().bytes());
      } else {
        contents.discard(List.of(segment));
      }
      if (write.hasMore()) {
        left.addFirst(write.log());
      }
    }
    if (isHurried() || left.isEmpty()) {
      step(chain);
    } else {
      loop.schedule(settings.flushIntervalNanos() / PAUSES_PER_INTERVAL, () -> step(chain));
    }
  }

  /**
   * Releases the oldest memory. About one flush's worth stays cached, for followers and consumers
   * that are a little behind. Less is kept if many entries wait on the heap for a commit: the two
   * together could leave less room than it takes to trigger the next flush, and every partition
   * would then wait for the timer.
   */
  private void release() {
    long capacity = settings.memoryBytes();
    long keptBytes = Math.clamp(targetPosition - flushedPosition, capacity / 16, capacity / 4);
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

  private void onReleased() {
    flushedPosition = targetPosition;
    if (!checkpointer.shouldWait(wal.end() - flushedPosition)) {
      checkpointIfDue();
    } else if (wal.durable().position() > flushedPosition) {
      finish();
    } else {
      // Another flush would find nothing new. The next sync starts one.
      running = false;
    }
  }

  /** Entries that are appended during the walk lie beyond the position that is released. */
  private void releaseAllBut(long keptBytes, Runnable then) {
    WalMemory memory = wal.memory();
    long position = Math.max(memory.start(), targetPosition - keptBytes);
    long[] onHeap = {0};
    Slices.forEach(
        loop,
        contents.logs(),
        log ->
            onHeap[0] +=
                log.state().tail().evictBefore(position, log.state().flushedIndex(), memory.view()),
        () -> {
          heapBytes = onHeap[0];
          memory.release(position);
          then.run();
        });
  }

  /**
   * Ends a flush, and starts the next if it is needed already. A flush that lacked disk space has
   * freed nothing, so it waits for the timer rather than spin.
   */
  private void finish() {
    running = false;
    if (!space.wasShort()) {
      flushIfNeeded();
    }
  }
}
