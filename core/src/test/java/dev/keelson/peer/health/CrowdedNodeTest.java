package dev.keelson.peer.health;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.peer.node.Links;
import dev.keelson.sim.Simulation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The node is only told that it holds so many replicas, since making them would take a minute. */
class CrowdedNodeTest {
  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");

  @ParameterizedTest
  @CsvSource({"2000, 75, 225", "62500, 350, 500", "1000000, 700, 900"})
  void theMoreReplicasANodeHoldsTheLongerItsPeerMayStandStill(
      int replicas, long stillUpMillis, long downMillis) {
    cluster.runFor(seconds(25));
    var links = (Links) cluster.node(1).core().peers();
    links.setReplicas(replicas);

    cluster.node(2).pause();

    cluster.runFor(millis(stillUpMillis));
    assertThat(links.isUp(2)).isTrue();
    cluster.runFor(millis(downMillis - stillUpMillis));
    assertThat(links.isUp(2)).isFalse();
  }
}
