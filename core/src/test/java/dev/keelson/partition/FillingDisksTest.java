package dev.keelson.partition;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.sim.Setup;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimProducer;
import dev.keelson.store.StoreSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A load fills disks of random sizes, while nodes crash, lose power and have slow disks. No node
 * may stop or fail to start for lack of room, and a shorter retention must mend it all. More seeds:
 * -Dfilling.seeds=N.
 */
@Tag("long")
class FillingDisksTest {
  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("filling.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nodesKeepTheRoomToRunToStartAndToDelete(long seed) {
    Simulation cluster = Simulation.setup(3).seed(seed).start().withStream("a").withStream("b");
    RandomGenerator random = cluster.scheduler.newRandom();
    for (SimNode node : cluster.nodes()) {
      node.disk().setCapacityBytes(random.nextLong(3 << 20, 8 << 20));
    }
    var first = cluster.producer("a").sendSteadily(random.nextInt(20, 150), 4_000);
    var second = cluster.producer("b").sendSteadily(random.nextInt(5, 40), 20_000);

    for (int faults = 0; faults < 15; faults++) {
      SimNode node = cluster.node(random.nextInt(1, 4));
      switch (random.nextInt(5)) {
        case 0 -> node.crash();
        case 1 -> node.cutPower();
        case 2 -> cluster.nodes().forEach(SimNode::crash);
        case 3 -> node.disk().setSyncNanos(millis(random.nextInt(20, 500)));
        default -> {}
      }
      List<SimNode> running = cluster.nodes().stream().filter(SimNode::isRunning).toList();
      cluster.runFor(millis(random.nextInt(2_000)));
      assertThat(running).allMatch(SimNode::isRunning, "has not stopped");

      node.disk().setSyncNanos(millis(2));
      cluster.nodes().forEach(SimNode::start);
      cluster.runFor(millis(random.nextInt(2_000)));
      assertThat(cluster.nodes()).allMatch(SimNode::isRunning, "has started");
    }
    first.stop();
    second.stop();
    cluster.runFor(seconds(10));

    for (String name : List.of("a", "b")) {
      var id = requireNonNull(cluster.metadata().topic(name)).id();
      cluster.submit(new Command.AlterSettings(id, null, 50_000L, null));
    }
    cluster.runFor(seconds(30));
    cluster.await("the refused publishes", () -> first.unsaved() + second.unsaved() == 0);
    cluster.await("room", () -> cluster.nodes().stream().noneMatch(node -> node.store().isFull()));
    assertThat(cluster.nodes()).allMatch(SimNode::isRunning);
  }

  /** As on a real disk, the store's memory fills only a few files of the write-ahead log. */
  private static StoreSettings withLargerFiles(int node) {
    return new StoreSettings(
        node,
        1 << 20,
        4 << 10,
        128 << 10,
        64 << 10,
        2 << 10,
        128 << 10,
        (2 << 20) + (128 << 10),
        millis(200));
  }

  /** Here there are more partitions, inodes run out too, and nodes die while they start. */
  @ParameterizedTest
  @MethodSource("seeds")
  void nodesKeepTheRoomToRunWithManyPartitionsAndHardFaults(long seed) {
    Setup setup = Simulation.setup(seed % 2 == 0 ? 3 : 5).seed(seed);
    Simulation cluster = setup.store(FillingDisksTest::withLargerFiles).start();
    RandomGenerator random = cluster.scheduler.newRandom();
    int streams = random.nextInt(3, 12);
    cluster.withStreams("s", streams);
    for (SimNode node : cluster.nodes()) {
      node.disk().setCapacityBytes(random.nextLong(5 << 20, 10 << 20));
    }
    var producers = new ArrayList<SimProducer>();
    while (producers.size() < streams) {
      int bytes = 500 << random.nextInt(6);
      double perSecond = Math.min(50, random.nextDouble(100_000, 900_000) / streams / bytes);
      producers.add(cluster.producer("s" + producers.size()).sendSteadily(perSecond, bytes));
    }

    for (int faults = 0; faults < 25; faults++) {
      SimNode node = cluster.node(random.nextInt(cluster.nodes().size()) + 1);
      switch (random.nextInt(9)) {
        case 0 -> node.crash();
        case 1 -> cluster.nodes().forEach(SimNode::cutPower);
        case 2 -> cluster.nodes().forEach(SimNode::crash);
        case 3 -> node.disk().setSyncNanos(millis(random.nextInt(20, 500)));
        case 4 -> node.disk().freeze();
        case 5 -> cluster.cutOff(List.of(node));
        case 6 -> {
          node.crash();
          node.startAndFail(random.nextInt(400), random.nextBoolean());
        }
        case 7 -> node.disk().setCapacityFiles(node.disk().list().size() + random.nextInt(20, 100));
        default -> {}
      }
      cluster.runFor(millis(random.nextInt(2_000)));

      node.disk().thaw();
      node.disk().setCapacityFiles(Long.MAX_VALUE);
      node.disk().setSyncNanos(millis(2));
      cluster.network().heal();
      assertThat(cluster.nodes()).extracting(SimNode::exitReason).containsOnlyNulls();
      cluster.nodes().forEach(SimNode::start);
      cluster.runFor(millis(random.nextInt(2_000)));
      assertThat(cluster.nodes()).extracting(SimNode::exitReason).containsOnlyNulls();
    }
    producers.forEach(SimProducer::stop);

    for (int stream = 0; stream < streams; stream++) {
      var id = requireNonNull(cluster.metadata().topic("s" + stream)).id();
      cluster.submit(new Command.AlterSettings(id, null, 20_000L, null));
    }
    cluster.await(
        "the refused publishes", () -> producers.stream().allMatch(p -> p.unsaved() == 0));
    cluster.await("room", () -> cluster.nodes().stream().noneMatch(node -> node.store().isFull()));
    assertThat(cluster.nodes()).allMatch(SimNode::isRunning);
  }
}
