package dev.keelson.store.engine;

import dev.keelson.loop.ShardLoop;
import dev.keelson.loop.Slices;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.disk.DiskWorkers;
import dev.keelson.store.disk.FreeSpace;
import dev.keelson.store.log.DiskLog;
import dev.keelson.store.log.LogChanges;
import dev.keelson.store.log.LogState;
import dev.keelson.store.log.StoreContents;
import dev.keelson.store.log.Tail;
import dev.keelson.store.segment.Bodies;
import dev.keelson.store.segment.Packing;
import dev.keelson.store.segment.Segment;
import dev.keelson.store.segment.SegmentFiles;
import dev.keelson.store.wal.WalMemory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * One shard's part in a flush. It goes through the shard's awake logs in small steps, and has the
 * entries that are committed and durable appended to segments, without syncing them.
 */
final class ShardFlusher {
  private static final int CHUNKS_PER_STEP = 2;
  private static final int LOGS_PER_STEP = 32;
  private static final int PAUSES_PER_INTERVAL = 1000;

  /** In a hurry steps are this much longer, so that less time goes in waiting for the shard. */
  private static final int HURRIED_STEP_FACTOR = 4;

  /** How far flushing is behind. Any loop may ask. */
  interface Pace {
    boolean isHurried();

    /** How many of the flush threads the shards should share. */
    int threads();
  }

  /**
   * @param entryBytes how much was written, before any packing
   * @param isComplete false if the disk had no room for some of the entries
   * @param mayWait whether larger blocks would shrink better, and no log's limits would show a
   *     delay
   */
  record Result(
      List<Segment.Growth> written,
      long entryBytes,
      boolean isComplete,
      int visitedLogs,
      boolean mayWait) {}

  /** Entries of one log on their way to the end of {@code segment}. */
  private record Write(
      DiskLog log, LogState state, Segment segment, Bodies bodies, long bytes, boolean hasMore) {}

  private final ShardLoop loop;
  private final StoreSettings settings;
  private final List<DiskWorkers.Worker> workers;
  private final IntFunction<ByteBuffer> bufferOfThread;
  private final WalMemory memory;
  private final StoreContents contents;
  private final SegmentFiles files;
  private final FreeSpace space;
  private final Pace pace;

  ShardFlusher(
      ShardLoop loop,
      StoreSettings settings,
      List<DiskWorkers.Worker> workers,
      IntFunction<ByteBuffer> bufferOfThread,
      WalMemory memory,
      StoreContents contents,
      SegmentFiles files,
      FreeSpace space,
      Pace pace) {
    this.loop = loop;
    this.settings = settings;
    this.workers = workers;
    this.bufferOfThread = bufferOfThread;
    this.memory = memory;
    this.contents = contents;
    this.files = files;
    this.space = space;
    this.pace = pace;
  }

  /** Flushes what lies before {@code targetPosition}, and unless {@code isPartial} what follows. */
  void flush(long targetPosition, boolean isPartial, Consumer<Result> done) {
    long limitPosition = isPartial ? targetPosition : Long.MAX_VALUE;
    new Flush(
            contents.changes().awakeLogs(),
            Map.of(),
            contents.packing(),
            targetPosition,
            limitPosition,
            done)
        .step();
  }

  /** Flushes what a checkpoint has just captured, but for tails that cost it less than a write. */
  void flushCaptured(@Nullable Packing packing, Consumer<Result> done) {
    var tails = new LinkedHashMap<DiskLog, LogChanges<DiskLog>.CapturedTail>();
    Slices.forEach(
        loop,
        contents.changes().takeCapturedTails(),
        tail -> {
          if (tail.log().state().unflushedBytes() >= settings.smallTailBytes()) {
            tails.put(tail.log(), tail);
          }
        },
        () ->
            new Flush(tails.keySet(), tails, packing, Long.MAX_VALUE, Long.MAX_VALUE, done).step());
  }

  /**
   * Stops using the write-ahead log's memory before {@code position}. Entries that are appended
   * during the walk lie beyond it. {@code done} gets the bytes that the logs now hold on the heap.
   */
  void evictBefore(long position, Consumer<Long> done) {
    long[] onHeap = {0};
    Slices.forEach(
        loop,
        contents.changes().awakeLogs(),
        log ->
            onHeap[0] +=
                log.state().tail().evictBefore(position, log.state().flushedIndex(), memory.view()),
        () -> done.accept(onHeap[0]));
  }

  private final class Flush {
    private final long targetPosition;
    private final long limitPosition;
    private final Consumer<Result> done;
    private final Deque<DiskLog> left;
    private final Map<DiskLog, LogChanges<DiskLog>.CapturedTail> captured;
    private final @Nullable Packing packing;
    private final List<Segment.Growth> written = new ArrayList<>();
    private long entryBytes;
    private boolean mayWait;

    /**
     * What logs hold for which there was no inode. While that is little it waits on the heap and in
     * checkpoints, as uncommitted entries do, so that the other logs go on.
     */
    private long bytesWithoutFiles;

    /**
     * An append says only that earlier entries have committed, and a start holds the others on the
     * heap and in checkpoints. So a write of more than this is followed by a record of its commit.
     */
    private final long unrecordedBytes =
        Math.min(settings.chunkBytes(), heapShareBytes() / Math.max(1, contents.logs().size()));

    Flush(
        Collection<DiskLog> logs,
        Map<DiskLog, LogChanges<DiskLog>.CapturedTail> captured,
        @Nullable Packing packing,
        long targetPosition,
        long limitPosition,
        Consumer<Result> done) {
      this.left = new ArrayDeque<>(logs);
      this.captured = captured;
      this.packing = packing;
      this.mayWait = packing != null;
      this.targetPosition = targetPosition;
      this.limitPosition = limitPosition;
      this.done = done;
    }

    void step() {
      List<Write> writes = plan(pace.isHurried() ? HURRIED_STEP_FACTOR : 1);
      if (writes.isEmpty() && !left.isEmpty()) {
        loop.schedule(0, this::step);
      } else if (writes.isEmpty()
          || !space.claim(writes.stream().mapToLong(this::diskBytes).sum())) {
        boolean isComplete = writes.isEmpty() && bytesWithoutFiles <= heapShareBytes();
        done.accept(
            new Result(
                written, entryBytes, isComplete, contents.changes().awakeLogs().size(), mayWait));
      } else {
        writes.forEach(write -> write.state().beginFlush());
        long nowMillis = contents.serviceMillis();
        int thread = loop.index() % pace.threads();
        workers
            .get(thread)
            .call(
                () -> write(writes, bufferOfThread.apply(thread), nowMillis),
                grown -> onWritten(writes, grown));
      }
    }

    /** The segment and its index may each begin a block of the file system. */
    private long diskBytes(Write write) {
      return (write.segment().isPacked() ? files.mostFileBytes(write.bytes()) : write.bytes())
          + 2 * FreeSpace.BLOCK_BYTES;
    }

    private List<Write> plan(int factor) {
      List<Write> writes = new ArrayList<>();
      long budgetBytes = (long) factor * CHUNKS_PER_STEP * settings.chunkBytes();
      int visits = Slices.ITEMS_PER_CYCLE;
      while (!left.isEmpty()
          && budgetBytes > 0
          && writes.size() < factor * LOGS_PER_STEP
          && visits-- > 0) {
        DiskLog log = left.remove();
        LogState state = log.state();
        mayWait &= !log.retention().hasShortLimit();
        Tail tail = state.tail();
        long first = state.flushedIndex() + 1;
        long last = flushableIndex(log);
        if (first > last || tail.position(first) >= limitPosition || state.needsNoFile()) {
          continue;
        }
        Segment segment = segmentFor(log, packing);
        long room =
            log.retention()
                .roomIn(state, segment, settings.segmentBytes(), contents.serviceMillis());
        long limit = Math.min(budgetBytes, room);
        long next = first;
        long bytes = 0;
        do {
          bytes += Segment.RECORD_HEADER_BYTES + tail.length(next++);
        } while (bytes < limit && next <= last && tail.position(next) < limitPosition);
        if (!space.claimFiles(files.newFiles(segment, bytes))) {
          bytesWithoutFiles += state.unflushedBytes();
          continue;
        }
        budgetBytes -= bytes;
        Bodies bodies = tail.bodies(first, next - 1, memory.view());
        boolean hasMore = next <= last && tail.position(next) < targetPosition;
        writes.add(new Write(log, state, segment, bodies, bytes, hasMore));
      }
      return writes;
    }

    private long flushableIndex(DiskLog log) {
      var tail = captured.get(log);
      return Math.min(log.flushableIndex(), tail == null ? Long.MAX_VALUE : tail.flushableIndex());
    }

    private void onWritten(List<Write> writes, List<@Nullable Segment> grown) {
      for (int i = 0; i < writes.size(); i++) {
        Write write = writes.get(i);
        Segment segment = grown.get(i);
        if (write.log().state() != write.state()) {
          contents.discard(List.of(segment == null ? write.segment() : segment));
        } else if (segment == null) {
          write.state().giveUpFlush();
        } else {
          var tail = captured.get(write.log());
          if (tail != null) {
            tail.flushed(segment);
          }
          entryBytes += write.bytes();
          write.state().flushed(segment);
          written.add(new Segment.Growth(segment, write.segment().fileBytes()));
          if (write.bytes() > unrecordedBytes || write.log().retention().hasShortLimit()) {
            write.log().recordCommit();
          }
        }
        if (write.hasMore() || segment == null) {
          left.addFirst(write.log());
        }
      }
      if (pace.isHurried() || left.isEmpty()) {
        step();
      } else {
        // All the shards flush at once, so each pauses for that much longer.
        int shards = loop.loops().shards().size();
        loop.schedule(shards * settings.flushIntervalNanos() / PAUSES_PER_INTERVAL, this::step);
      }
    }
  }

  /** How much of the shard's committed entries may have to be held on the heap. */
  private long heapShareBytes() {
    return settings.memoryBytes() / 4 / loop.loops().shards().size();
  }

  /** Runs on a flush thread. */
  private List<@Nullable Segment> write(List<Write> writes, ByteBuffer buffer, long nowMillis)
      throws IOException {
    List<@Nullable Segment> grown = new ArrayList<>(writes.size());
    for (Write write : writes) {
      grown.add(files.tryAppend(write.segment(), write.bodies(), buffer, nowMillis));
    }
    return grown;
  }

  private Segment segmentFor(DiskLog log, @Nullable Packing packing) {
    LogState state = log.state();
    long nowMillis = contents.serviceMillis();
    Segment last = state.segmentAt(state.flushedIndex());
    if (last != null
        && !state.isSealed()
        && (last.isPacked() || packing == null)
        && log.retention().roomIn(state, last, settings.segmentBytes(), nowMillis) > 0) {
      return last;
    }
    return state.nextSegment(contents.takeSegmentSerial(), nowMillis, packing);
  }
}
