package dev.keelson.peer.identity;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

class BootstrapTest {
  private final Simulation cluster = Simulation.ofNodes(6).withStreams("s", 12);
  private final long clusterId = cluster.metadata().clusterId();

  @Test
  void onlySeedThatIsWipedRejoinsItsCluster() {
    var cluster = Simulation.setup(4).seedNodes(1).start();
    cluster.runFor(seconds(30));
    long id = cluster.metadata().clusterId();

    cluster.node(1).wipe();
    cluster.runFor(seconds(5));
    cluster.node(1).start();
    cluster.runFor(seconds(30));

    assertThat(cluster.node(1).metadata().clusterId()).isEqualTo(id);
  }

  @Test
  void anEmptyNodeIgnoresAClusterThatCallsForTheLastOccupantOfItsMachine() {
    SimNode machine = cluster.node(6);
    machine.wipe();
    cluster.useSeedsFrom(20);

    machine.start();
    cluster.runFor(seconds(30));

    assertThat(machine.metadata().clusterId()).isZero();
  }

  @Test
  void anEmptyNodeIgnoresACallForAnotherIdEvenIfTheSeedsAreTheSame() {
    cluster.nodes().subList(0, 3).forEach(SimNode::cutPower);
    cluster.node(6).crash();

    SimNode newcomer = cluster.addNodeOnMachine(6);
    cluster.runFor(seconds(30));

    assertThat(newcomer.metadata().clusterId()).isZero();
  }

  @Test
  void aWipedSeedOrMemberRejoinsWhileEveryOtherSeedIsDown() {
    cluster.node(2).cutPower();
    cluster.node(3).crash();

    for (SimNode node : List.of(cluster.node(1), cluster.node(5))) {
      node.wipe();
      cluster.node(1).crash();
      node.start();
      cluster.runFor(seconds(2));

      assertThat(node.metadata().clusterId()).isEqualTo(clusterId);
      assertThat(node.metadata().nodes()).hasSize(6);
    }
  }

  @Test
  void aWipedFirstSeedThatHearsFromNobodyFoundsNothing() {
    cluster.nodes().forEach(SimNode::crash);
    SimNode first = cluster.node(1);
    first.wipe();

    first.start();
    cluster.runFor(seconds(60));
    assertThat(first.metadata().clusterId()).isZero();

    cluster.nodes().forEach(SimNode::start);
    cluster.awaitReady();
    assertThat(first.metadata().clusterId()).isEqualTo(clusterId);
  }

  @Test
  void newNodesJoinWhicheverSeedIsSilent() {
    for (SimNode seed : List.copyOf(cluster.nodes().subList(0, 3))) {
      seed.pause();
      var newcomers = List.of(cluster.addNode(), cluster.addNode(), cluster.addNode());

      cluster.runFor(seconds(12));

      assertThat(newcomers).allMatch(node -> node.core().cluster().isReady());
      seed.resume();
    }
  }
}
