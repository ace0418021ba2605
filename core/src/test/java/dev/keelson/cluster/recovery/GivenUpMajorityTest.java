package dev.keelson.cluster.recovery;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.Recoveries.Scope;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 2 and 3 are given up by a recovery, and return while those that know of it are away. */
class GivenUpMajorityTest {
  private Simulation cluster;
  private List<SimNode> old;
  private List<SimNode> others;

  GivenUpMajorityTest() {
    form(5);
  }

  @Test
  void majorityThatWasKilledSavesNothingUntilItHasHeardTheOthers() {
    recoverAfter(SimNode::crash);
    assertSavesNothingAfter(SimNode::start);
  }

  @Test
  void majorityThatWasPausedSavesNothingUntilItHasHeardTheOthers() {
    recoverAfter(SimNode::pause);
    assertSavesNothingAfter(SimNode::resume);
  }

  @Test
  void majorityThatHasRebootedWaitsEvenForALoneSurvivor() {
    form(3);
    recoverAfter(SimNode::cutPower);
    assertSavesNothingAfter(SimNode::start);
  }

  /** They see just what two nodes see that crash while the third is dead, and those must serve. */
  @Test
  void majorityThatWasKilledAndMissesOnlyTheSurvivorLosesNothingThatItAcknowledges() {
    form(3);
    recoverAfter(SimNode::crash);

    assertNothingAcknowledgedIsMissingAfter(SimNode::start);
  }

  @Test
  void recoveryThatAPeerHasToldOfIsNotForgottenWithTheLink() {
    recoverAfter(SimNode::crash);
    SimNode teller = others.getFirst();
    others.stream().skip(1).forEach(SimNode::pause);
    teller.blockDataConnections();
    old.forEach(SimNode::start);
    cluster.await(
        "the links", () -> old.stream().allMatch(n -> n.core().peers().isUp(teller.id())));
    cluster.runFor(millis(200));

    assertSavesNothingAfter(_ -> {});
  }

  /** Some of them have no neighbour among the two nodes that are left. */
  @ParameterizedTest
  @ValueSource(ints = {5, 7, 9, 16})
  void nodesThatHearAllTheirOwnNeighboursDoNotAssureThemThatNothingHasHappened(int nodes) {
    form(nodes);
    others = List.of(cluster.node(1), cluster.node(nodes));
    old = cluster.nodes().stream().filter(node -> !others.contains(node)).toList();

    recoverAfter(SimNode::crash);

    assertSavesNothingAfter(SimNode::start);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 9, 30})
  void clusterThatRestartsWithoutOneNodeServesAtOnce(int nodes) {
    form(nodes);
    cluster.nodes().forEach(SimNode::crash);

    cluster.nodes().stream().skip(1).forEach(SimNode::start);
    cluster.runFor(seconds(2));

    assertThat(cluster.currentLeaderOf(Cluster.CONTROLLER_PARTITION)).isNotNull();
    assertThat(cluster.currentLeaderOf(cluster.partitionOf("scans"))).isNotNull();
  }

  /** It knows of no peer but the one that has called it, and so has heard them all. */
  @Test
  void emptyNodeDoesNotAssureThemThatNothingHasHappened() {
    recoverAfter(SimNode::crash);
    SimNode emptied = cluster.node(4);
    emptied.wipe();
    others = List.of(cluster.node(1), cluster.node(5));

    assertSavesNothingAfter(
        node -> {
          node.start();
          emptied.start();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void survivorThatRestartsOrStandsStillDoesNotWaitForThem(boolean restarts) {
    form(3);
    new Operator(cluster).save("scans", "parcel 1");
    recoverAfter(SimNode::crash);
    SimNode survivor = others.getFirst();

    if (restarts) {
      survivor.restart();
    } else {
      survivor.pause();
      cluster.runFor(seconds(2));
      survivor.resume();
    }
    cluster.runFor(seconds(2));

    assertThat(survivor.replicas().waiting().awaitedNodes()).isEmpty();
    assertThat(survivor.leadership(Cluster.CONTROLLER_PARTITION)).isNotNull();
    assertThat(cluster.readAll("scans")).containsExactly("parcel 1");
  }

  @Test
  void onceTheyHaveRejoinedTheyAreWaitedForAgain() {
    recoverAfter(SimNode::crash);
    old.forEach(SimNode::start);
    new Operator(cluster).awaitWhole();

    cluster.nodes().forEach(SimNode::crash);
    others.forEach(SimNode::start);
    cluster.runFor(seconds(3));

    assertThat(others.getFirst().replicas().waiting().awaitedNodes()).containsExactly(2, 3);
  }

  /** Nodes 4 and 5 gave up nodes 2 and 3, which have returned since, and have given them up. */
  @Test
  void nodesThatWereOnceGivenUpMayBeTheSurvivorsCompany() {
    recoverAfter(SimNode::crash);
    List<SimNode> returning = old;
    old = List.of(cluster.node(4), cluster.node(5));
    others = List.of(cluster.node(1), cluster.node(2), cluster.node(3));
    old.forEach(SimNode::crash);
    returning.forEach(SimNode::start);
    recoverAfter(SimNode::crash);

    assertSavesNothingAfter(SimNode::start);
  }

  @Test
  void recoveryOfOneStreamGivesUpOnlyTheNodesThatItsPlanNames() {
    var scans = new NewTopic("scans", 1, 3, TopicSettings.DEFAULT, List.of(List.of(2, 3, 5)));
    var pair = new NewTopic("pair", 1, 2, TopicSettings.DEFAULT, List.of(List.of(3, 4)));
    cluster = Simulation.ofNodes(5).withTopics(List.of(scans, pair));
    old = cluster.nodes().subList(0, 3);
    others = cluster.nodes().subList(3, 5);
    cluster.runFor(seconds(3));
    others.forEach(SimNode::crash);
    cluster.runFor(seconds(3));
    var plan = new Operator(cluster).recover(cluster.node(1), new Scope("pair", null));
    assertThat(plan.absent()).containsExactly(4);
    cluster.runFor(seconds(3));

    old.forEach(SimNode::crash);
    old.forEach(SimNode::start);
    cluster.runFor(seconds(3));

    assertThat(cluster.node(2).replicas().waiting().awaitedNodes()).contains(5);
  }

  @Test
  void nodeThatTheyHadReplacedMayBeTheSurvivorsCompany() {
    var scans = new NewTopic("scans", 1, 3, TopicSettings.DEFAULT, List.of(List.of(2, 3, 4)));
    cluster = Simulation.setup(5).rebuildAfterNanos(seconds(5)).start().withTopics(List.of(scans));
    old = cluster.nodes().subList(0, 3);
    others = cluster.nodes().subList(3, 5);
    cluster.node(5).crash();
    cluster.runFor(seconds(40));
    old.forEach(SimNode::crash);
    cluster.node(5).start();
    recoverAfter(SimNode::crash);

    assertSavesNothingAfter(SimNode::start);
  }

  /** They see just what a cluster sees that restarts long after it has replaced two dead nodes. */
  @Test
  void majorityThatMissesOnlyNodesThatItHadReplacedLosesNothingThatItAcknowledges() {
    var scans = new NewTopic("scans", 1, 3, TopicSettings.DEFAULT, List.of(List.of(2, 4, 5)));
    cluster = Simulation.setup(5).rebuildAfterNanos(seconds(5)).start().withTopics(List.of(scans));
    old = cluster.nodes().subList(0, 3);
    others = cluster.nodes().subList(3, 5);
    for (SimNode away : others) {
      away.crash();
      cluster.runFor(seconds(40));
    }
    old.forEach(SimNode::crash);
    others.forEach(SimNode::start);
    recoverAfter(SimNode::crash);

    assertNothingAcknowledgedIsMissingAfter(SimNode::start);
  }

  @Test
  void operatorCanGiveUpNodesThatARestartedMajorityWaitsFor() {
    cluster.nodes().forEach(SimNode::crash);
    old.forEach(SimNode::start);
    cluster.runFor(seconds(5));
    assertThat(old.getFirst().replicas().waiting().awaitedNodes()).contains(1);

    new Operator(cluster).recover(old.getFirst());

    cluster.runFor(seconds(3));
    new Operator(cluster).save("scans", "parcel 1");
  }

  private void form(int nodes) {
    var scans = new NewTopic("scans", 1, 3, TopicSettings.DEFAULT, List.of(List.of(2, 3, 1)));
    cluster = Simulation.ofNodes(nodes).withTopics(List.of(scans));
    old = List.of(cluster.node(2), cluster.node(3));
    others = cluster.nodes().stream().filter(node -> !old.contains(node)).toList();
    cluster.runFor(seconds(3));
  }

  private void recoverAfter(Consumer<SimNode> stop) {
    old.forEach(stop);
    cluster.runFor(seconds(3));
    new Operator(cluster).recover(others.getFirst());
    cluster.runFor(seconds(3));
  }

  private void assertNothingAcknowledgedIsMissingAfter(Consumer<SimNode> comeBack) {
    cluster.history.mayHaveRivals = true;
    others.forEach(SimNode::pause);
    old.forEach(comeBack);
    var acknowledged = new ArrayList<String>();
    for (int i = 0; i < 20; i++) {
      Publish publish = cluster.publish(old.get(i % 2), "scans", "parcel " + i);
      cluster.runFor(seconds(2));
      if (publish.isSaved()) {
        acknowledged.add("parcel " + i);
      }
    }
    others.forEach(SimNode::resume);
    cluster.network().heal();
    var operator = new Operator(cluster);
    operator.awaitWhole();
    operator.save("scans", "the end");

    assertThat(acknowledged).isNotEmpty();
    assertThat(operator.readWithReturned("scans"))
        .containsAll(acknowledged)
        .doesNotHaveDuplicates();
  }

  private void assertSavesNothingAfter(Consumer<SimNode> comeBack) {
    others.forEach(SimNode::pause);
    old.forEach(comeBack);
    for (int tries = 0; tries < 20; tries++) {
      Publish publish = cluster.publish(old.get(tries % 2), "scans", "doomed");
      cluster.runFor(seconds(2));
      assertThat(publish.isSaved()).as("the doomed message is saved").isFalse();
    }

    others.forEach(SimNode::resume);
    cluster.network().heal();
    new Operator(cluster).awaitWhole();
  }
}
