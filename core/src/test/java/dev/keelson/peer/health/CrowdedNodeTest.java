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

  @ParameterizedTest
  @CsvSource({"2000, 2, true", "62500, 2, false", "62500, 5, true"})
  void theMoreReplicasANodeHoldsTheMorePausesItTakesToMakeItSick(
      int replicas, int pauses, boolean isSick) {
    cluster.runFor(seconds(25));
    var links = (Links) cluster.node(1).core().peers();
    links.setReplicas(replicas);
    // Its peers must keep their links to it in every case.
    cluster.nodes().stream()
        .skip(1)
        .forEach(peer -> ((Links) peer.core().peers()).setReplicas(62_500));

    for (int pause = 0; pause < pauses; pause++) {
      cluster.node(1).pause();
      cluster.runFor(millis(160));
      cluster.node(1).resume();
      cluster.runFor(millis(700));
    }

    assertThat(links.sickness()).isEqualTo(isSick ? Sickness.STALLING : null);
  }
}
