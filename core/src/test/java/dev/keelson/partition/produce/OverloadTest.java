package dev.keelson.partition.produce;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.Setup;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimProducer;
import dev.keelson.store.Store;
import dev.keelson.store.StoreSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** More is offered than can be saved. The simulator checks the bounds on memory all along. */
@Tag("long")
class OverloadTest {
  private static final int STREAMS = 18;

  @Test
  void slowDisksMakeProducersWaitAndRefuseNobody() {
    assertOnlyWaiting(millis(300), 20_000);
  }

  @Test
  void disksThatTakeSecondsMakeProducersWaitAndRefuseNobody() {
    assertOnlyWaiting(millis(1_500), 20_000);
  }

  @Test
  void largeMessagesStarveNoPartition() {
    assertOnlyWaiting(millis(300), 100_000);
  }

  /**
   * A write waits for between one sync and two, so each disk is now over half a second and now
   * under. That must not make a leader that waits for credit blame its own.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void leaderWhoseDiskIsAsSlowAsItsFollowersDoesNotStepDown(long seed) {
    assertOnlyWaiting(Simulation.setup(3).seed(seed), millis(300), 200_000);
  }

  @Test
  void onePartitionFillsAnEighthOfAFrozenStoreAndAllTogetherNoMoreThanAllOfIt() {
    var cluster = Simulation.setup(1).unansweredBytes(64 << 20).start().withStreams("s", STREAMS);
    Store store = cluster.node(1).store();
    cluster.node(1).disk().freeze();

    for (int stream = 0; stream < STREAMS; stream++) {
      long before = store.appendedPosition();
      for (int message = 0; message < 30; message++) {
        cluster.publish("s" + stream, "x".repeat(10_000));
      }
      cluster.runFor(millis(1));
      assertThat(store.appendedPosition() - before).isLessThan(store.capacityBytes() / 7);
    }

    assertThat(store.appendedPosition() - store.durablePosition())
        .isLessThan(store.capacityBytes() + 20_000);
  }

  private static void assertOnlyWaiting(long syncNanos, int messageBytes) {
    assertOnlyWaiting(Simulation.setup(3), syncNanos, messageBytes);
  }

  private static void assertOnlyWaiting(Setup setup, long syncNanos, int messageBytes) {
    var cluster = setup.store(OverloadTest::store).start().withStreams("s", STREAMS);
    List<String> names = IntStream.range(0, STREAMS).mapToObj(i -> "s" + i).toList();
    cluster.runFor(seconds(1));
    cluster.nodes().forEach(node -> node.disk().setSyncNanos(syncNanos));
    var producers = new ArrayList<SimProducer>();
    for (String name : names) {
      // A simulated producer checks for congestion once for a whole window; a real listener checks
      // for each request.
      int window = Math.max(1, 100_000 / messageBytes);
      producers.add(cluster.producer(name).window(window).sendSteadily(10, messageBytes));
      producers.add(cluster.producer(name).window(window).sendSteadily(10, messageBytes));
    }

    cluster.runFor(seconds(30));

    long savedBytes = producers.stream().mapToLong(p -> p.timings().size()).sum() * messageBytes;
    long leastBytes = seconds(30) / syncNanos * (512 << 10);
    assertThat(savedBytes).as("half a MiB for each sync").isGreaterThan(leastBytes);
    assertThat(producers).allMatch(producer -> producer.errors() == 0, "see no error");
    assertThat(names).allMatch(name -> cluster.electionsOf(name) == 1, "keep their leaders");
  }

  /** Each new log file costs syncs, so the usual tiny ones would be all that these tests saw. */
  private static StoreSettings store(int node) {
    return new StoreSettings(
        node, 4 << 20, 16 << 10, 4 << 20, 4 << 20, 4 << 10, 4 << 20, 12 << 20, seconds(2));
  }
}
