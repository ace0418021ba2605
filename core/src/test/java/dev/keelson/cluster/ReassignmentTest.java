package dev.keelson.cluster;

import static dev.keelson.cluster.Stories.DONE;
import static dev.keelson.cluster.Stories.awaitNoMoves;
import static dev.keelson.cluster.Stories.ledBy;
import static dev.keelson.cluster.Stories.load;
import static dev.keelson.cluster.Stories.stopAndExpectAllSaved;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("long")
class ReassignmentTest {
  @Test
  void aBalancedHealthyClusterMovesNothingThroughARollingRestart() {
    var cluster = Simulation.ofNodes(6).withStreams("s", 50);
    awaitNoMoves(cluster);
    var before = cluster.metadata().placements().stream().map(Placement::allSlots).toList();

    for (SimNode node : cluster.nodes()) {
      node.crash();
      cluster.runFor(seconds(5));
      node.start();
      cluster.runFor(seconds(5));
    }
    awaitNoMoves(cluster);

    assertThat(cluster.metadata().placements().stream().map(Placement::allSlots)).isEqualTo(before);
  }

  @Test
  void aNewNodeTakesItsShareUnderLoadWithNoFailedPublish() {
    var cluster = Simulation.ofNodes(5).withStreams("s", 60);
    var producers = load(cluster, 5);
    cluster.runFor(seconds(2));

    SimNode newcomer = cluster.addNode();
    awaitNoMoves(cluster);

    assertThat(cluster.metadata().partitionsOn(newcomer.id())).isEqualTo(30);
    assertThat(ledBy(cluster, newcomer)).isBetween(9L, 11L);
    stopAndExpectAllSaved(cluster, producers);
    assertThat(producers).allMatch(producer -> producer.errors() == 0);
  }

  @Test
  void theControllersOwnNodeIsDrainedAndRemovedUnderLoad() {
    var cluster = Simulation.ofNodes(6).withStreams("s", 60);
    var producers = load(cluster, 5);
    cluster.runFor(seconds(2));
    SimNode leaver = Stories.controllerOf(cluster);

    assertThat(cluster.submit(new Command.DrainNode(leaver.id()))).isEqualTo(DONE);
    awaitNoMoves(cluster);

    assertThat(leaver.store().logs()).isEmpty();
    assertThat(cluster.submit(new Command.RemoveNode(leaver.id()))).isEqualTo(DONE);
    cluster.runFor(seconds(5));
    assertThat(cluster.metadata().nodes()).hasSize(5);
    stopAndExpectAllSaved(cluster, producers);
    assertThat(producers).allMatch(producer -> producer.errors() == 0);
  }

  /** It knows no neighbour, so it cannot answer the old suspicion until one of them has called. */
  @ParameterizedTest
  @ValueSource(ints = {0, 30, 60, 90, 120, 150, 180, 210, 240})
  void aNodeThatWasGivenUpReturnsWithAnEmptyDiskAtAnyMoment(int delayMillis) {
    var cluster = Simulation.setup(4).rebuildAfterNanos(seconds(3)).start();
    SimNode absentee = cluster.node(4);
    absentee.wipe();
    cluster.runFor(seconds(10) + millis(delayMillis));
    assertThat(requireNonNull(cluster.metadata().node(4)).state()).isEqualTo(Node.State.AWAY);

    absentee.start();
    cluster.runFor(seconds(2));

    assertThat(absentee.core().cluster().isReady()).isTrue();
  }

  @Test
  void aNodeThatStaysAwayIsRebuiltElsewhereAndTakesItsShareOnReturn() {
    var cluster = Simulation.setup(6).rebuildAfterNanos(seconds(8)).start().withStreams("s", 60);
    var producers = load(cluster, 3);
    cluster.runFor(seconds(2));
    SimNode absentee = cluster.node(2);

    absentee.cutPower();
    cluster.runFor(seconds(8));
    assertThat(cluster.metadata().placements()).noneMatch(Placement::isMoving);
    awaitNoMoves(cluster);
    assertThat(cluster.metadata().partitionsOn(absentee.id())).isZero();

    absentee.start();
    awaitNoMoves(cluster);
    assertThat(absentee.store().logs()).hasSize(30);
    stopAndExpectAllSaved(cluster, producers);
  }

  /** A partition on both nodes has a majority of nodes up, but not of votes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void partitionsWithNoLeaderDoNotHoldUpTheRepairOfOthers(boolean hasRepairBegun) {
    var cluster =
        Simulation.setup(5)
            .withoutSpares()
            .rebuildAfterNanos(seconds(8))
            .start()
            .withStreams("s", 160);
    Metadata before = cluster.metadata();
    List<Integer> controllers =
        requireNonNull(before.placement(Cluster.CONTROLLER_PARTITION)).replicas();
    int emptied = controllers.getLast();
    SimNode dead =
        cluster.nodes().stream()
            .filter(node -> !controllers.contains(node.id()))
            .findFirst()
            .orElseThrow();

    dead.cutPower();
    if (hasRepairBegun) {
      cluster.runFor(seconds(8));
      cluster.await(
          "a move", () -> cluster.metadata().placements().stream().anyMatch(Placement::isMoving));
    }
    cluster.node(emptied).wipe();
    cluster.node(emptied).start();
    cluster.runFor(seconds(90));

    List<Placement> left =
        cluster.metadata().placements().stream()
            .filter(placement -> placement.slotOf(dead.id()) != null)
            .toList();
    assertThat(left)
        .isNotEmpty()
        .allMatch(one -> cluster.currentLeaderOf(one.partitionId()) == null);

    new Operator(cluster).recover(cluster.node(controllers.getFirst()));
    cluster.runFor(seconds(60));
    assertThat(cluster.metadata().partitionsOn(dead.id())).isZero();
  }

  @Test
  void sevenMovesWithNoLeaderDoNotLeaveARepairOnlyOneTurn() {
    var stuck =
        new Command.NewTopic(
            "a", 7, 3, TopicSettings.DEFAULT, Collections.nCopies(7, List.of(1, 4, 5)));
    var sound =
        new Command.NewTopic(
            "b", 300, 3, TopicSettings.DEFAULT, Collections.nCopies(300, List.of(1, 2, 5)));
    var cluster =
        Simulation.setup(5).rebuildAfterNanos(seconds(8)).start().withTopics(List.of(stuck, sound));

    cluster.node(5).cutPower();
    cluster.node(4).wipe();
    cluster.node(4).start();
    cluster.runFor(seconds(100));

    assertThat(cluster.metadata().partitionsOn(5)).isLessThanOrEqualTo(7);
  }

  @Test
  void aMoveToANodeThatDiesIsMadeAgainElsewhere() {
    var cluster = Simulation.setup(4).rebuildAfterNanos(seconds(5)).start().withStreams("s", 20);
    var producers = load(cluster, 5);
    SimNode newcomer = cluster.addNode();
    cluster.await("a move", () -> cluster.metadata().partitionsOn(newcomer.id()) > 0);

    newcomer.cutPower();
    awaitNoMoves(cluster);

    assertThat(cluster.metadata().partitionsOn(newcomer.id())).isZero();
    stopAndExpectAllSaved(cluster, producers);
  }

  @Test
  void aDrainThatIsUndoneHalfwayLosesNothing() {
    var cluster = Simulation.ofNodes(4).withStreams("s", 24);
    var producers = load(cluster, 5);
    cluster.node(4).disk().freeze();
    cluster.submit(new Command.DrainNode(4));
    cluster.await("some to move", () -> cluster.metadata().partitionsOn(4) < 12);

    cluster.submit(new Command.ResumeNode(4));
    cluster.runFor(seconds(8));
    cluster.node(4).cutPower();
    cluster.node(4).disk().thaw();
    cluster.node(4).start();
    awaitNoMoves(cluster);

    assertThat(cluster.node(4).store().logs()).hasSize(18);
    stopAndExpectAllSaved(cluster, producers);
  }

  @Test
  void aClusterFoundedByOneNodeGrowsAControllerThatSurvivesIt() {
    var cluster = Simulation.setup(4).seedNodes(1).start();
    awaitNoMoves(cluster);
    assertThat(requireNonNull(cluster.metadata().placement(0)).slots()).hasSize(3);

    cluster.node(1).cutPower();

    assertThat(cluster.submit(Stories.createTopic("scans"))).isEqualTo(DONE);
  }

  @Test
  void aClusterOutlivesAllItsFoundersAndStillTakesNewNodes() {
    var cluster = Simulation.ofNodes(6).withStreams("s", 12);
    var producers = load(cluster, 5);
    List<SimNode> founders = List.copyOf(cluster.nodes().subList(0, 3));
    founders.forEach(node -> cluster.submit(new Command.DrainNode(node.id())));
    awaitNoMoves(cluster);
    for (SimNode node : founders) {
      assertThat(cluster.submit(new Command.RemoveNode(node.id()))).isEqualTo(DONE);
      node.cutPower();
    }

    cluster.useSeedsFrom(4);
    SimNode newcomer = cluster.addNode();

    assertThat(cluster.runUntil(newcomer.core().cluster()::isReady, seconds(1))).isTrue();
    stopAndExpectAllSaved(cluster, producers);
  }

  @Test
  void aNewNodeWhoseDiskFreezesForGoodCanBeDrainedAgain() {
    var cluster = Simulation.ofNodes(4).withStreams("s", 40);
    var producers = load(cluster, 5);
    SimNode newcomer = cluster.addNode();
    cluster.await("a move", () -> cluster.metadata().partitionsOn(newcomer.id()) > 0);
    newcomer.disk().freeze();
    cluster.runFor(seconds(10));

    assertThat(cluster.submit(new Command.DrainNode(newcomer.id()))).isEqualTo(DONE);
    awaitNoMoves(cluster);

    assertThat(cluster.metadata().partitionsOn(newcomer.id())).isZero();
    stopAndExpectAllSaved(cluster, producers);
  }
}
