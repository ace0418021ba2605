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

/**
 * Frees memory. A sweep goes through all logs in small steps, moving what is committed and durable
 * to segments; then it releases the oldest memory, and begins a checkpoint if one is due. It never
 * waits for a sync, and only it releases memory, so its own jobs can read memory in place.
 */
final class SegmentFlusher {
  private static final int CHUNKS_PER_STEP = 2;
  private static final int LOGS_PER_STEP = 32;
  private static final int PAUSES_PER_SWEEP = 1000;

  /** Entries of one log on their way to the end of {@code segment}. */
  private record Spill(
      DiskLog log, LogState state, Segment segment, List<ByteBuffer> bodies, long bytes) {
    /** The segment and its index may each begin a block. */
    long diskBytes() {
      return bytes + 2 * FreeSpace.BLOCK_BYTES;
    }
  }

  private final Loop loop;
  private final StoreSettings settings;
  private final DiskWorkers.Worker worker;
  private final Wal wal;
  private final StoreContents catalog;
  private final SegmentFiles files;
  private final Checkpointer checkpointer;
  private final FreeSpace space;
  private final ByteBuffer buffer;
  private final Deque<DiskLog> left = new ArrayDeque<>();
  private boolean running;
  private long sweptPosition;
  private long targetPosition;
  private long heapBytes;

  SegmentFlusher(
      Loop loop,
      Disk disk,
      StoreSettings settings,
      DiskWorkers workers,
      Wal wal,
      StoreContents catalog,
      FreeSpace space) {
    this.loop = loop;
    this.settings = settings;
    this.worker = workers.spill;
    this.wal = wal;
    this.catalog = catalog;
    this.space = space;
    this.files = new SegmentFiles(disk, settings);
    this.checkpointer = new Checkpointer(loop, disk, settings, workers, wal, catalog, space);
    this.buffer = disk.allocate(settings.chunkBytes());
    this.sweptPosition = wal.end();
  }

  /** Nodes that start together should not all sweep at the same moment. */
  void start() {
    long periodNanos = settings.sweepNanos();
    loop.schedule(loop.random().nextLong(periodNanos), () -> loop.every(periodNanos, this::sweep));
    wal.onSync(_ -> sweepIfPressed());
    if (!catalog.logs.isEmpty()) {
      // Recovery has written segments that no snapshot covers. By the next cycle there are owners.
      loop.schedule(0, () -> checkpointNow(() -> {}));
    }
  }

  /**
   * Entries that wait on the heap for a commit count for half the memory at most, so that
   * partitions with no majority cannot stop the others.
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
    sweep();
  }

  private void sweepIfPressed() {
    if (wal.durable().position() - sweptPosition >= settings.memoryBytes() / 8
        || checkpointer.isUrgent()) {
      sweep();
    }
  }

  private void sweep() {
    if (!running) {
      running = true;
      targetPosition = wal.durable().position();
      left.addAll(catalog.logs.values());
      space.refresh(this::step);
    }
  }

  private void step() {
    List<Spill> spills = planStep();
    if (spills.isEmpty() && !left.isEmpty()) {
      loop.schedule(0, this::step);
    } else if (spills.isEmpty()) {
      release();
    } else if (space.claim(spills.stream().mapToLong(Spill::diskBytes).sum())) {
      long nowMillis = catalog.clock.millis();
      worker.call(() -> write(spills, nowMillis), grown -> onWritten(spills, grown));
    } else {
      left.clear();
      checkpointIfDue();
    }
  }

  private void checkpointIfDue() {
    checkpointer.beginIfDue(this::finish, this::sweepIfPressed);
  }

  private List<Spill> planStep() {
    List<Spill> spills = new ArrayList<>();
    long budgetBytes = (long) CHUNKS_PER_STEP * settings.chunkBytes();
    int visits = Slices.ITEMS_PER_CYCLE;
    while (!left.isEmpty() && budgetBytes > 0 && spills.size() < LOGS_PER_STEP && visits-- > 0) {
      DiskLog log = left.remove();
      LogState state = log.state();
      Tail tail = state.tail();
      long first = state.spilledIndex() + 1;
      if (first > log.spillableIndex()) {
        continue;
      }
      Segment segment = segmentFor(log);
      long room = log.retention().roomIn(segment, settings.segmentBytes(), catalog.clock.millis());
      long limit = Math.min(budgetBytes, room);
      long next = first;
      long bytes = 0;
      do {
        bytes += Segment.RECORD_HEADER_BYTES + tail.length(next++);
      } while (bytes < limit && next <= log.spillableIndex());
      budgetBytes -= bytes;
      List<ByteBuffer> bodies = tail.bodies(first, next - 1, wal.memory().view());
      spills.add(new Spill(log, state, segment, bodies, bytes));
      if (next <= log.spillableIndex() && tail.position(next) < targetPosition) {
        left.addFirst(log);
        break;
      }
    }
    return spills;
  }

  private Segment segmentFor(DiskLog log) {
    LogState state = log.state();
    long nowMillis = catalog.clock.millis();
    Segment last = state.segmentAt(state.spilledIndex());
    if (last != null
        && last.serial() >= catalog.firstNewSegmentSerial
        && log.retention().roomIn(last, settings.segmentBytes(), nowMillis) > 0) {
      return last;
    }
    return state.nextSegment(catalog.nextSegmentSerial++, nowMillis);
  }

  private List<Segment> write(List<Spill> spills, long nowMillis) throws IOException {
    List<Segment> grown = new ArrayList<>();
    for (Spill spill : spills) {
      grown.add(files.append(spill.segment(), spill.bodies(), buffer, nowMillis));
    }
    return grown;
  }

  private void onWritten(List<Spill> spills, List<Segment> grown) {
    for (int i = 0; i < spills.size(); i++) {
      Spill spill = spills.get(i);
      Segment segment = grown.get(i);
      if (spill.log().state() == spill.state()) {
        spill.state().spilled(segment);
        checkpointer.written(segment, segment.bytes() - spill.segment().bytes());
      } else {
        catalog.discarded.add(segment);
      }
    }
    boolean pressed = roomBytes() < settings.memoryBytes() / 2 || checkpointer.isUrgent();
    loop.schedule(pressed ? 0 : settings.sweepNanos() / PAUSES_PER_SWEEP, this::step);
  }

  /**
   * About one sweep's worth stays cached, for followers and consumers that are a little behind. The
   * cache gives way to entries that wait for a commit. Together they could leave less room than it
   * takes to bring on the next sweep, and every partition would then wait for the timer.
   */
  private void release() {
    long capacity = settings.memoryBytes();
    long keptBytes = Math.clamp(targetPosition - sweptPosition, capacity / 16, capacity / 4);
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
    sweptPosition = targetPosition;
    checkpointIfDue();
  }

  /** Entries that are appended during the walk lie beyond the position that is released. */
  private void releaseAllBut(long keptBytes, Runnable then) {
    WalMemory memory = wal.memory();
    long position = Math.max(memory.start(), targetPosition - keptBytes);
    long[] onHeap = {0};
    Slices.forEach(
        loop,
        catalog.logs.values(),
        log ->
            onHeap[0] +=
                log.state().tail().vacate(position, log.state().spilledIndex(), memory.view()),
        () -> {
          heapBytes = onHeap[0];
          memory.release(position);
          then.run();
        });
  }

  /** A sweep that was short of disk space leaves its cause in place, and must not spin on it. */
  private void finish() {
    running = false;
    if (!space.wasShort()) {
      sweepIfPressed();
    }
  }
}
