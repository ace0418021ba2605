package dev.keelson.store.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.Nanos;
import dev.keelson.sim.Scheduler;
import dev.keelson.sim.SimLoop;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.DiskWorkers;
import dev.keelson.store.disk.SimDisk;
import dev.keelson.store.segment.Segment;
import dev.keelson.store.segment.Segment.Point;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SegmentSyncerTest implements SegmentSyncer.Pace {
  private final Scheduler scheduler = new Scheduler(1);
  private final SimLoop loop = new SimLoop(scheduler);
  private final SimDisk disk = new SimDisk(loop);
  private final SegmentSyncer syncer =
      new SegmentSyncer(
          disk, SimDisk.settings(1, 1 << 20), DiskWorkers.open(disk.queues(), loop, _ -> {}), this);

  @Test
  void flushesDoNotPileUpBehindAStuckMaintenanceThread() {
    disk.freeze();
    var earlier = new WeakReference<>(grow(0));
    grow(100);

    System.gc();

    assertThat(earlier.get()).isNull();
    var synced = new ArrayList<Integer>();
    syncer.syncAllBut(List.of(), Map.of(), synced::add);
    disk.thaw();
    scheduler.runFor(Nanos.seconds(1));
    assertThat(synced).containsExactly(1);
  }

  private Segment grow(long fromBytes) {
    var segment =
        new Segment(1, 0, new Point(0, 1, 0, 0), new Point(fromBytes + 100, 2, 1, 0), 0, 0, null);
    syncer.written(List.of(new Segment.Growth(segment, fromBytes)));
    return segment;
  }

  @Override
  public long bytesPerSecond() {
    return Long.MAX_VALUE;
  }

  @Override
  public long pieceBytes() {
    return Disk.OPERATION_BYTES;
  }

  @Override
  public boolean isHurried() {
    return false;
  }

  @Override
  public boolean isSaturated() {
    return false;
  }

  @Override
  public double packedShare() {
    return 1;
  }

  @Override
  public long durablePosition() {
    return 0;
  }
}
