package dev.keelson.partition;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A load fills disks of random sizes, while nodes crash, lose power and have slow disks. No node
 * may stop or fail to start for lack of room, and a shorter retention must mend it all. More seeds:
 * -Dfilling.seeds=N.
 */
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
}
