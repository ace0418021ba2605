package dev.keelson.peer.identity;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.peer.FoundingResult;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster is founded once, on an operator's order. */
class FoundingTest {
  private static final FoundingResult CREATED = new FoundingResult.Member(true);
  private static final FoundingResult EXISTED = new FoundingResult.Member(false);

  @ParameterizedTest
  @CsvSource({"3,1", "6,3"})
  void wipedSeedsWaitForMembersThatAreAway(int nodes, int seedCount) {
    var cluster = Simulation.setup(nodes).seedNodes(seedCount).start();
    long id = cluster.metadata().clusterId();
    List<SimNode> seeds = cluster.nodes().subList(0, seedCount);
    List<SimNode> others = cluster.nodes().subList(seedCount, nodes);
    cluster.runFor(seconds(2));
    others.forEach(SimNode::pause);
    seeds.forEach(SimNode::wipe);

    seeds.forEach(SimNode::start);
    cluster.runFor(seconds(60));
    assertThat(seeds).allMatch(FoundingTest::hasNoCluster);

    others.forEach(SimNode::resume);
    cluster.runFor(seconds(5));
    assertThat(seeds).allMatch(seed -> seed.metadata().clusterId() == id);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void emptyNodesWaitForAnOrderThroughAnyOfThem(int via) {
    var cluster = Simulation.setup(4).startUnfounded();
    cluster.runFor(seconds(30));
    assertThat(cluster.nodes()).allMatch(FoundingTest::hasNoCluster);

    assertThat(cluster.init(cluster.node(via))).isEqualTo(CREATED);

    long id = cluster.awaitReady().metadata().clusterId();
    assertThat(cluster.nodes()).allMatch(node -> cluster.init(node).equals(EXISTED));
    assertThat(cluster.nodes()).allMatch(node -> node.metadata().clusterId() == id);
  }

  @Test
  void ordersThroughEveryNodeAtOnceMakeOneCluster() {
    var cluster = Simulation.setup(4).startUnfounded();

    cluster.nodes().forEach(node -> node.core().peers().found(0, _ -> {}));

    long id = cluster.awaitReady().metadata().clusterId();
    assertThat(cluster.nodes()).allMatch(node -> node.metadata().clusterId() == id);
  }

  @Test
  void orderThatLacksASeedNamesItAndLapses() {
    var cluster = Simulation.setup(3).startUnfounded();
    cluster.node(3).crash();

    assertThat(cluster.init(cluster.node(1))).asString().contains("n3:9093 does not answer");

    cluster.node(3).start();
    cluster.runFor(seconds(30));
    assertThat(cluster.nodes()).allMatch(FoundingTest::hasNoCluster);
  }

  @ParameterizedTest
  @CsvSource({"3,1,false", "3,1,true", "6,3,false", "6,3,true"})
  void orderThatIsRepeatedOnWipedSeedsFindsTheMembers(int nodes, int seedCount, boolean cutsPower) {
    for (int seed = 1; seed <= 5; seed++) {
      var cluster = Simulation.setup(nodes).seed(seed).seedNodes(seedCount).start();
      long id = cluster.metadata().clusterId();
      List<SimNode> seeds = cluster.nodes().subList(0, seedCount);
      cluster.runFor(seconds(2));
      if (cutsPower) {
        seeds.forEach(SimNode::cutPower);
      }
      seeds.forEach(SimNode::wipe);
      cluster.runFor(seconds(20) + millis(370L * seed));

      seeds.forEach(SimNode::start);

      assertThat(cluster.init(cluster.node(1))).isEqualTo(EXISTED);
      assertThat(cluster.node(1).metadata().clusterId()).isEqualTo(id);
    }
  }

  private static boolean hasNoCluster(SimNode node) {
    return node.metadata().clusterId() == 0;
  }
}
