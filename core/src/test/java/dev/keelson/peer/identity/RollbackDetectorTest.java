package dev.keelson.peer.identity;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.peer.Boot;
import dev.keelson.peer.DurableMark;
import dev.keelson.sim.Scheduler;
import dev.keelson.sim.SimLoop;
import dev.keelson.store.Store;
import dev.keelson.store.disk.SimDisk;
import dev.keelson.store.engine.DiskStore;
import java.io.IOException;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RollbackDetectorTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final SimLoop loop = new SimLoop(scheduler);

  @Test
  void lowerPositionThatIsHeardLaterDoesNotExcuseALoss() throws IOException {
    DiskStore store = storeOf(1);
    var firstRun = new RollbackDetector(1, loop, store);
    loop.execute(() -> firstRun.recordBoot(() -> {}));
    scheduler.runFor(seconds(1));
    var peer = new RollbackDetector(2, loop, storeOf(2));
    DurableMark mark = peer.open(1, store.incarnation(), firstRun.boot(), () -> {});
    var secondRun = new RollbackDetector(1, loop, store);
    peer.heard(mark, store.durablePosition());
    assertThat(secondRun.provesLoss(mark)).isFalse();

    peer.heard(mark, store.durablePosition() + 1);
    peer.heard(mark, store.durablePosition());

    assertThat(secondRun.provesLoss(mark)).isTrue();
  }

  @Test
  void machineThatGoesBackTogetherWithItsMemoryIsBehindWhatItSaidInThisRun() throws IOException {
    DiskStore store = storeOf(1);
    var run = new RollbackDetector(1, loop, store);
    var mark = new DurableMark(1, store.incarnation(), run.boot(), store.durablePosition());
    assertThat(run.provesLoss(mark)).isFalse();

    mark.advanceTo(store.durablePosition() + 1);

    assertThat(run.provesLoss(mark)).isTrue();
  }

  @Test
  void runThatTheMemoHasNoRoomForIsNotedOnlyByTheDisk() throws IOException {
    var disk = new SimDisk(new SimLoop(scheduler));
    var detector = new RollbackDetector(1, loop, storeOf(1, disk));
    IntConsumer meet = node -> loop.execute(() -> detector.open(node, 7, new Boot(2, 9), () -> {}));
    disk.freeze();
    IntStream.range(0, Store.MAX_MEMO_BYTES / DurableMark.BYTES).map(i -> i + 3).forEach(meet);
    scheduler.runFor(seconds(1));
    assertThat(detector.hasNotedAllRuns()).isTrue();

    meet.accept(2);
    scheduler.runFor(seconds(1));

    assertThat(detector.hasNotedAllRuns()).isFalse();
    disk.thaw();
    scheduler.runFor(seconds(1));
    assertThat(detector.hasNotedAllRuns()).isTrue();
  }

  private DiskStore storeOf(int node) throws IOException {
    return storeOf(node, new SimDisk(new SimLoop(scheduler)));
  }

  private DiskStore storeOf(int node, SimDisk disk) throws IOException {
    return DiskStore.open(loop, disk, disk.queues(), SimDisk.settings(node, 256 << 10), _ -> {});
  }
}
