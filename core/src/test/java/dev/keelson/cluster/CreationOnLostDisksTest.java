package dev.keelson.cluster;

import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No partition is created on disks that are gone already. */
class CreationOnLostDisksTest {
  @ParameterizedTest
  @CsvSource({"5,2,3", "8,2,3", "4,1,1", "33,1,1", "50,20,3"})
  void streamThatIsCreatedBeforeAnyoneHasNoticedGetsItsLeaders(int nodes, int lost, int replicas) {
    assertAllAreLed(nodes, lost, replicas);
  }

  @Test
  void streamThatIsPlacedOnThemByHandIsRefusedUntilTheyAreBack() {
    var cluster = Simulation.ofNodes(5);
    List<SimNode> lost = cluster.nodes().subList(3, 5);
    lost.forEach(SimNode::wipe);
    var topic = new NewTopic("scans", 1, 3, TopicSettings.DEFAULT, List.of(List.of(1, 4, 5)));

    assertThat(cluster.submit(new Command.CreateTopics(List.of(topic))))
        .isEqualTo(new CommandResult.Unavailable());

    lost.forEach(SimNode::start);
    cluster.withTopics(List.of(topic));
  }

  private static void assertAllAreLed(int nodes, int lostCount, int replicas) {
    var cluster = Simulation.setup(nodes).shards(1).start();
    List<SimNode> lost = cluster.nodes().subList(nodes - lostCount, nodes);
    cluster.runFor(seconds(1));
    lost.forEach(SimNode::cutPower);
    lost.forEach(SimNode::wipe);

    var topic = new NewTopic("scans", 2 * nodes, replicas, TopicSettings.DEFAULT);
    cluster.submit(new Command.CreateTopics(List.of(topic)));
    lost.forEach(SimNode::start);
    cluster.runFor(seconds(10));

    assertThat(requireNonNull(cluster.metadata().topic("scans")).partitionIds())
        .filteredOn(id -> cluster.currentLeaderOf(id) == null)
        .as("partitions with no leader")
        .isEmpty();
  }
}
