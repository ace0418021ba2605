package dev.keelson.sim.faults;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import org.junit.jupiter.api.Test;

/** The check of progress excuses a node only while the restart rule may make it wait. */
class FaultsInForceTest {
  private final Simulation cluster = Simulation.ofNodes(3);
  private final FaultsInForce faults = new FaultsInForce(cluster);
  private final SimNode restarted = cluster.node(1);

  @Test
  void nodeThatRebootsIsExcusedUntilItHasHeardEveryPeer() {
    observeFor(5);
    cluster.node(2).pause();
    restarted.cutPower();
    restarted.start();
    observeFor(5);
    assertThat(faults.mayAwaitAbsentNodes(restarted)).isTrue();

    cluster.node(2).resume();
    observeFor(6);
    cluster.node(2).pause();
    observeFor(1);

    assertThat(faults.mayAwaitAbsentNodes(restarted)).isFalse();
  }

  @Test
  void processThatRestartsIsNotExcusedForOneAbsentPeer() {
    observeFor(5);

    cluster.node(2).crash();
    cluster.node(3).restart();
    restarted.restart();
    observeFor(1);

    assertThat(faults.mayAwaitAbsentNodes(restarted)).isFalse();
  }

  private void observeFor(int seconds) {
    for (int i = 0; i < seconds; i++) {
      faults.observe();
      cluster.runFor(seconds(1));
    }
  }
}
