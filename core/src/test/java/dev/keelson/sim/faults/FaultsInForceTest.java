package dev.keelson.sim.faults;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import org.junit.jupiter.api.Test;

/** The check of progress excuses a remounted node only for peers that it cannot have heard. */
class FaultsInForceTest {
  private final Simulation cluster = Simulation.ofNodes(3);
  private final FaultsInForce faults = new FaultsInForce(cluster);
  private final SimNode remounted = cluster.node(1);

  @Test
  void nodeThatCouldNotRegisterHasNotBeenHeardThoughItWasInReach() {
    cluster.node(2).crash();
    cluster.node(3).crash();
    remountAndWait();
    SimNode newcomer = cluster.addNode();
    observeFor(5);

    newcomer.pause();
    observeFor(1);

    assertThat(faults.canHaveHeard(remounted, newcomer)).isFalse();
  }

  @Test
  void registeredNodeThatWasInReachCountsAsHeard() {
    remountAndWait();

    cluster.node(2).pause();
    observeFor(1);

    assertThat(faults.canHaveHeard(remounted, cluster.node(2))).isTrue();
  }

  private void remountAndWait() {
    remounted.cutPower();
    remounted.start();
    observeFor(5);
  }

  private void observeFor(int seconds) {
    for (int i = 0; i < seconds; i++) {
      faults.observe();
      cluster.runFor(seconds(1));
    }
  }
}
