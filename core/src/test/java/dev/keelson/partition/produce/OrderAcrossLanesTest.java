package dev.keelson.partition.produce;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.loop.Lane;
import dev.keelson.partition.Headers;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.Partitions;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Publishes with no sequence numbers keep their order, wherever on the loop each is started. */
class OrderAcrossLanesTest {
  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final long partitionId = cluster.partitionOf("scans");
  private final Map<Integer, Outcome> outcomes = new TreeMap<>();
  private int started;

  @Test
  void publishInThePartitionsLaneDoesNotOvertakeOneThatHadToQueueThere() {
    SimNode node = cluster.leaderOf("scans");
    Lane lane = node.loop().lanes().of(partitionId);

    // The second publish queues behind the first, and the third starts between the two.
    lane.post(
        () -> {
          lane.post(() -> publishInLane(node));
          publishInLane(node);
        });
    publishInLane(node);

    assertSavedInOrder(3);
  }

  @Test
  void publishThatSerialCodeForwardsDoesNotOvertakeOneThatALaneHasForwarded() {
    cluster.runFor(seconds(1));
    SimNode node = cluster.followersOf("scans").getFirst();
    Lane lane = node.loop().lanes().of(partitionId);

    lane.post(
        () -> {
          Lane.serially(() -> publishSerially(node));
          publishInLane(node);
        });

    assertSavedInOrder(2);
  }

  private void publishInLane(SimNode node) {
    int number = started++;
    node.core()
        .partitions()
        .publishInLane(
            partitionId, Partitions.NO_PRODUCER, batch(), outcome -> outcomes.put(number, outcome));
  }

  private void publishSerially(SimNode node) {
    int number = started++;
    node.core()
        .partitions()
        .publish(
            partitionId, Partitions.NO_PRODUCER, batch(), outcome -> outcomes.put(number, outcome));
  }

  private static ByteBuffer batch() {
    return Headers.batch(-1, -1, -1, 1);
  }

  private void assertSavedInOrder(int count) {
    cluster.runFor(seconds(1));
    assertThat(outcomes).hasSize(count);
    outcomes.forEach((number, outcome) -> assertThat(outcome).isEqualTo(new Outcome.Saved(number)));
  }
}
