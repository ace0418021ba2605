package dev.keelson.store.compaction;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Loops;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.PerLoop;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.DiskWorkers;
import dev.keelson.store.segment.Bodies;
import dev.keelson.store.segment.Segment;
import dev.keelson.store.segment.SegmentFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The disk thread on which all retained data is written, with its memory and its pace. Any shard
 * may give it work.
 */
public final class CleanerThread {
  /**
   * A step that took longer has met a stall of the disk. That stall is over, and a commit may be
   * waiting for the replica that is being rebuilt.
   */
  private static final long LONGEST_REST_NANOS = Nanos.millis(200);

  /** The lane in which the shards' logs take turns. It has most of the map's memory. */
  static final int MAIN_LANE = -1;

  private static final int SIDE_LANES = 4;

  /** Each side lane has one of so many parts of the map's memory. */
  private static final int MAP_PARTS = 32;

  final StoreSettings settings;

  /** A shard takes one of these for a pass that runs beside the others, and puts it back after. */
  final Queue<Integer> freeSideLanes =
      new ConcurrentLinkedQueue<>(IntStream.range(0, SIDE_LANES).boxed().toList());

  final SegmentFiles files;

  private final Loops loops;
  private final Disk disk;
  private final PerLoop<DiskWorkers.Worker> worker;

  // Made and used by the thread alone, so a node that compacts nothing never has them.
  private @Nullable ByteBuffer writeBuffer;
  private @Nullable ByteBuffer mapMemory;

  public CleanerThread(Loops loops, Disk disk, StoreSettings settings, DiskWorkers workers) {
    this.loops = loops;
    this.disk = disk;
    this.settings = settings;
    this.worker = loops.each(loop -> workers.reportingTo(loop).cleaner);
    this.files = new SegmentFiles(disk, settings);
  }

  /**
   * Runs a step, and then rests for as long as that took. So a pass takes half of one core at most,
   * and the slower the disk gets, the less is asked of it.
   */
  <T> void step(DiskWorkers.Task<T> task, Consumer<T> done) {
    Loop loop = loops.current();
    worker
        .of(loop)
        .time(
            task,
            (result, tookNanos) ->
                loop.schedule(Math.min(tookNanos, LONGEST_REST_NANOS), () -> done.accept(result)));
  }

  /** Only inside a step. The lane's earlier map can no longer be used. */
  OffsetMap newMap(int lane, long fromOffset, long toOffset) {
    if (mapMemory == null) {
      mapMemory = disk.allocate(settings.cleanerMapBytes());
    }
    int partBytes = settings.cleanerMapBytes() / MAP_PARTS;
    ByteBuffer memory =
        lane == MAIN_LANE
            ? mapMemory.slice(SIDE_LANES * partBytes, (MAP_PARTS - SIDE_LANES) * partBytes)
            : mapMemory.slice(lane * partBytes, partBytes);
    return new OffsetMap(memory, fromOffset, toOffset);
  }

  /** Only inside a step. */
  Segment append(Segment segment, List<ByteBuffer> bodies, long writtenMillis) throws IOException {
    if (writeBuffer == null) {
      writeBuffer = disk.allocate(settings.chunkBytes());
    }
    return files.append(segment, Bodies.of(bodies), writeBuffer, writtenMillis);
  }

  /** Only inside a step. */
  void sync(Segment segment) throws IOException {
    disk.syncTogether(List.of(segment.fileName()));
  }
}
