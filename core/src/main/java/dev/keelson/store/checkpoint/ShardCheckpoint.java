package dev.keelson.store.checkpoint;

import dev.keelson.loop.ShardLoop;
import dev.keelson.loop.Slices;
import dev.keelson.store.log.DiskLog;
import dev.keelson.store.log.LogState;
import dev.keelson.store.log.StoreContents;
import dev.keelson.store.segment.Segment;
import dev.keelson.store.wal.WalMemory;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/** One shard's steps in a checkpoint, which the {@link Checkpointer} asks for by message. */
final class ShardCheckpoint {
  private static final int SNAPSHOTS_PER_CYCLE = 16;
  private static final int SNAPSHOT_BYTES_PER_CYCLE = 64 << 10;

  /** The shard's logs at the checkpoint's position, and the segments that they no longer hold. */
  record Part(List<LogState.Image> logs, List<Segment> discarded) {}

  private final ShardLoop loop;
  private final StoreContents contents;
  private final WalMemory memory;

  ShardCheckpoint(ShardLoop loop, StoreContents contents, WalMemory memory) {
    this.loop = loop;
    this.contents = contents;
    this.memory = memory;
  }

  /** Finds out whether a checkpoint would let files go. */
  void hasFilesToFree(boolean checkRetention, Consumer<Boolean> done) {
    boolean[] found = {contents.hasDiscarded()};
    Slices.forEach(
        loop,
        checkRetention && !found[0] ? contents.logs() : List.<DiskLog>of(),
        log -> found[0] |= log.hasSegmentsToDrop(),
        () -> done.accept(found[0]));
  }

  /**
   * Takes snapshots and applies retention. {@code done} gets about the size of the shard's part.
   */
  void prepare(Consumer<Long> done) {
    prepare(new ArrayDeque<>(contents.logs()), 0, done);
  }

  private void prepare(Queue<DiskLog> left, long bytesSoFar, Consumer<Long> done) {
    int snapshots = 0;
    long snapshotBytes = 0;
    long bytes = bytesSoFar;
    int visits = Slices.ITEMS_PER_CYCLE;
    while (!left.isEmpty()
        && snapshots < SNAPSHOTS_PER_CYCLE
        && snapshotBytes < SNAPSHOT_BYTES_PER_CYCLE
        && visits-- > 0) {
      DiskLog log = left.remove();
      int size = log.refreshSnapshot();
      snapshots += size > 0 ? 1 : 0;
      snapshotBytes += size;
      log.dropExpired();
      LogState state = log.state();
      bytes += state.unflushedBytes() + state.snapshot().state().length;
      bytes += 64L * (2 + state.allSegments().size());
    }
    long total = bytes;
    if (left.isEmpty()) {
      done.accept(total);
    } else {
      loop.schedule(0, () -> prepare(left, total, done));
    }
  }

  /** This can be called in the middle of an append, so it changes no log. */
  Part capture() {
    WalMemory.View view = memory.view();
    List<LogState.Image> images =
        contents.logs().stream().map(log -> log.state().image(view)).toList();
    contents.setHistoryHeapBytes(images.stream().mapToLong(LogState.Image::historyHeapBytes).sum());
    return new Part(images, contents.takeDiscarded());
  }
}
