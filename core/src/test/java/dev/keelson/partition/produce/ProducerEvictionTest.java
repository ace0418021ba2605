package dev.keelson.partition.produce;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.partition.Outcome;
import dev.keelson.partition.host.ReplicaHost;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish;
import dev.keelson.sim.clients.Publish.Sequence;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nodes with room for 100 producers in all. */
class ProducerEvictionTest {
  private final Simulation cluster =
      Simulation.setup(3).maxProducers(100).start().withStreams("s", 3);

  @Test
  void onePartitionMayUseAllTheRoomThatOthersLeave() {
    publishOnceFromEach("s0", 90);
    publishOnceFromEach("s1", 10);

    assertThat(rememberedOn(cluster.node(1))).containsExactly(90, 10, 0);
  }

  @Test
  void partitionsWithTheMostProducersForgetTheSameOnEveryReplica() {
    publishOnceFromEach("s0", 200);
    publishOnceFromEach("s1", 60);
    publishOnceFromEach("s2", 10);

    for (SimNode node : cluster.nodes()) {
      assertThat(rememberedOn(node)).containsExactly(45, 45, 10);
    }
    cluster.nodes().forEach(SimNode::cutPower);
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(5));

    assertThat(rememberedOn(cluster.node(2))).containsExactly(45, 45, 10);
    assertThat(first("s0", 156).outcome()).isEqualTo(new Outcome.Duplicate(155));
    assertThat(first("s2", 1).outcome()).isEqualTo(new Outcome.Duplicate(0));
  }

  @Test
  void followerThatIsShortOfRoomAsksTheLeader() {
    var lopsided = Simulation.setup(2).maxProducers(100).start().withStream("shared");
    lopsided.withStream("a", 1).withStream("b", 1).withStream("c", 1);
    SimNode follower = lopsided.followersOf("shared").getFirst();
    String own =
        List.of("a", "b", "c").stream()
            .filter(name -> follower.equals(lopsided.leaderOf(name)))
            .findFirst()
            .orElseThrow();

    publishOnceFromEach(lopsided, "shared", 90);
    publishOnceFromEach(lopsided, own, 30);

    assertThat(remembered(lopsided.leaderOf("shared"), lopsided.partitionOf("shared")))
        .isEqualTo(70);
  }

  private void publishOnceFromEach(String name, int producers) {
    publishOnceFromEach(cluster, name, producers);
  }

  private static void publishOnceFromEach(Simulation cluster, String name, int producers) {
    for (int producer = 1; producer <= producers; producer++) {
      cluster.publish(cluster.leaderOf(name), name, new Sequence(producer, 0, 0), "hello");
    }
    cluster.runFor(seconds(1));
  }

  private Publish first(String name, int producer) {
    var publish = cluster.publish(cluster.leaderOf(name), name, new Sequence(producer, 0, 0), "hi");
    cluster.runFor(millis(20));
    return publish;
  }

  private List<Integer> rememberedOn(SimNode node) {
    return IntStream.range(0, 3)
        .mapToObj(i -> remembered(node, cluster.partitionOf("s" + i)))
        .toList();
  }

  private static int remembered(SimNode node, long partitionId) {
    var replicas = (ReplicaHost) node.core().replicaManager();
    return requireNonNull(replicas.replica(partitionId)).state().producerCount();
  }
}
