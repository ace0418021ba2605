package dev.keelson.cluster.gossip;

import static dev.keelson.cluster.Stories.running;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Stories;
import dev.keelson.cluster.member.ClusterMember;
import dev.keelson.peer.health.DiskReport.Fitness;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

class GossipTest {
  private final Simulation cluster = Simulation.ofNodes(24).withStreams("s", 48);
  private final SimNode victim = cluster.node(17);

  @Test
  void everyNodeHearsOfANewLeaderWithinMilliseconds() {
    cluster.runFor(seconds(1));
    long partitionId = cluster.partitionOf("s0");
    cluster.leaderOf(partitionId).crash();

    int successor = cluster.leaderOf(partitionId).id();
    cluster.runFor(millis(10));

    assertThat(views()).allMatch(v -> requireNonNull(v.leaderOf(partitionId)).node() == successor);
  }

  @Test
  void aDeathAndAReturnAreKnownEverywhere() {
    victim.cutPower();
    cluster.runFor(millis(2500));
    assertThat(views()).noneMatch(view -> view.isUp(victim.id()));

    victim.start();
    cluster.runFor(seconds(1));
    assertThat(views()).allMatch(view -> view.isUp(victim.id()));
  }

  @Test
  void aNodeThatWasCutOffAndSuspectsEverybodyMisleadsNobody() {
    victim.host().isolate();
    cluster.runFor(seconds(10));
    victim.host().rejoin();

    for (int step = 0; step < 300; step++) {
      cluster.runFor(millis(10));
      for (Cluster view : views()) {
        assertThat(cluster.nodes())
            .allMatch(n -> view.isUp(n.id()) || n.equals(victim) || view.self() == victim.id());
      }
    }
    assertThat(cluster.nodes()).allMatch(n -> views().stream().allMatch(v -> v.isUp(n.id())));
  }

  @Test
  void aNodeThatStoodStillDoesNotBelieveASuspicionThatWasAnsweredMeanwhile() {
    cluster.runFor(seconds(1));
    SimNode controller = Stories.controllerOf(cluster);
    victim.pause();
    cluster.runFor(millis(1250));
    controller.pause();
    victim.resume();
    cluster.runFor(seconds(3));

    controller.resume();

    for (int step = 0; step < 1000; step++) {
      assertThat(controller.core().cluster().isUp(victim.id())).isTrue();
      cluster.runFor(millis(1));
    }
  }

  @Test
  void oneBrokenLinkIsNotADeath() {
    cluster.runFor(seconds(12));
    SimNode neighbour = cluster.node(victim.core().peers().up().getLast());
    neighbour.host().cutTo(victim.host());

    for (int step = 0; step < 100; step++) {
      cluster.runFor(millis(50));
      assertThat(views()).allMatch(view -> view.isUp(victim.id()) && view.isUp(neighbour.id()));
    }
  }

  @Test
  void aSlowDiskIsKnownEverywhere() {
    Stories.load(cluster, 5);
    victim.disk().freeze();

    cluster.runFor(seconds(4));

    assertThat(views())
        .allMatch(view -> ((ClusterMember) view).fitnessOf(victim.id()) == Fitness.SLOW);
  }

  @Test
  void twoSlowDisksOfThreeAreKnownToBeSlowUntilTheyRecover() {
    var three = Simulation.ofNodes(3).withStream("scans");
    var health = (ClusterMember) three.node(1).core().cluster();
    three.node(2).disk().freeze();
    three.node(3).disk().setSyncNanos(seconds(2));

    three.runFor(seconds(4));
    assertThat(List.of(1, 2, 3)).filteredOn(health::isSlow).containsExactly(2, 3);

    three.node(2).disk().thaw();
    three.node(3).disk().setSyncNanos(millis(1));
    three.runFor(seconds(10));
    assertThat(List.of(1, 2, 3)).noneMatch(health::isSlow);
  }

  @Test
  void aNodeThatReturnsIsReadyOnlyWhenItHasCaughtUp() {
    victim.crash();
    cluster.runFor(seconds(3));
    cluster.withStreams("later", 200);
    long version = cluster.metadata().version();

    victim.start();
    Cluster view = victim.core().cluster();
    cluster.runUntil(view::isReady, seconds(5));

    assertThat(view.metadata().version()).isEqualTo(version);
    assertThat(view.metadata().placements())
        .allMatch(placement -> requireNonNull(view.leaderOf(placement.partitionId())).epoch() > 0);
  }

  private List<Cluster> views() {
    return running(cluster).stream().map(node -> node.core().cluster()).toList();
  }
}
