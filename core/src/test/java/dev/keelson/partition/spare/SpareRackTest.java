package dev.keelson.partition.spare;

import static dev.keelson.cluster.Stories.stopAndExpectAllSaved;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.list;

import dev.keelson.KnownBug;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.Cover;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.Stories;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimProducer;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Who votes, with racks and without. Nodes 1 to 3 have the stream. The simulator itself fails a run
 * in which one rack gets a majority of the votes.
 */
@Tag("long")
class SpareRackTest {
  private static final String STREAM = "scans";

  private Simulation cluster = Simulation.ofNodes(1);
  private List<SimProducer> producers = List.of();

  @Test
  void rollingRestartLeavesOneVoteInEachRack() {
    start("abcab");
    cluster.node(2).crash();
    awaitVoters(1, 3, 5);
    cluster.node(2).start();
    cluster.runFor(seconds(2));

    cluster.node(3).crash();

    awaitVoters(1, 2, 3);
    assertWritesGoOnWithout(5);
    cluster.node(3).start();
    finish();
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 2_000})
  void twoSlowDisksInTurnLeaveOneVoteInEachRack(long syncMillis) {
    start("abcab");
    cluster.node(2).disk().setSyncNanos(millis(syncMillis));
    awaitVoters(1, 3, 5);
    cluster.node(2).disk().setSyncNanos(millis(1));
    cluster.runFor(seconds(3));

    cluster.node(3).disk().setSyncNanos(millis(syncMillis));

    awaitVoters(1, 2, 3);
    assertVotersStay(1, 2, 3);
    cluster.node(3).disk().setSyncNanos(millis(1));
    assertWritesGoOnWithout(2, 5);
    finish();
  }

  @Test
  void secondNodeGetsASpareInItsOwnRack() {
    start("abcabc");
    cluster.node(2).crash();
    awaitVoters(1, 3, 5);
    cluster.node(2).start();
    cluster.runFor(seconds(2));

    cluster.node(3).crash();

    awaitVoters(1, 2, 6);
    cluster.node(3).start();
    finish();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void spareOfTwoSlowDisksTakesTheVoteInItsOwnRack(int slower) {
    start("abcab");

    cluster.node(5 - slower).disk().setSyncNanos(millis(700));
    cluster.node(slower).disk().setSyncNanos(seconds(2));

    awaitVoters(1, 3, 5);
    assertVotersStay(1, 3, 5);
  }

  @Test
  void slowReplicaLeavesADeadVoterItsVoteIfItsRackHasTheSpare() {
    start("abcab");
    cluster.node(2).disk().setSyncNanos(millis(100));
    awaitVoters(1, 3, 5);

    cluster.node(3).crash();

    assertVotersStay(1, 3, 5);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6})
  void moveByHandToOtherNodesOfTheSameRacksKeepsOneVoteInEach(int lateNode) {
    start("abcabc");
    cluster.node(lateNode).pause();

    moveTo(6, 5, 4);
    cluster.runFor(seconds(1));
    cluster.node(lateNode).resume();

    awaitVoters(4, 5, 6);
    finish();
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 2_000})
  void slowReplicaTakesTheVoteOfADeadOne(long syncMillis) {
    start("abcde");
    cluster.node(3).disk().setSyncNanos(millis(syncMillis));
    new Cover(cluster).awaitVotersOff(cluster.node(3));

    cluster.node(2).crash();
    cluster.runFor(seconds(30));

    int spare = new Cover(cluster).spareOf(STREAM).id();
    assertVotersStay(1, 3, spare);
    assertThat(cluster.node(3).core().cluster().rosterOf(cluster.partitionOf(STREAM)).electorates())
        .singleElement(list(Integer.class))
        .containsExactlyInAnyOrder(1, 3, spare);
    cluster.node(3).disk().setSyncNanos(millis(1));
    assertWritesGoOnWithout(spare);
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 2_000})
  void moveToTheSparesNodeEndsBesideTheSlowDisk(long syncMillis) {
    start("abcd");
    cluster.node(2).disk().setSyncNanos(millis(syncMillis));
    awaitVoters(1, 3, 4);

    moveTo(4, 2, 3);

    cluster.await("the move", () -> !new Cover(cluster).placementOf(STREAM).isMoving());
    cluster.node(2).disk().setSyncNanos(millis(1));
    finish();
  }

  @Test
  void drainToASlowRackMateDoublesNoOtherRack() {
    cluster = Simulation.setup(6).racks(3).start().withStreams("s", 12);
    cluster.runFor(seconds(16));
    cluster.node(5).disk().setSyncNanos(seconds(2));
    for (int i = 0; i < 12; i++) {
      cluster.producer("s" + i).sendSteadily(2, 100);
    }
    cluster.runFor(seconds(4));

    cluster.submit(new Command.DrainNode(2));
    cluster.runFor(seconds(90));

    for (int i = 0; i < 12; i++) {
      List<Integer> replicas = new Cover(cluster).placementOf("s" + i).replicas();
      assertThat(replicas).map(id -> id % 3).doesNotHaveDuplicates();
    }
    cluster.node(5).disk().setSyncNanos(millis(1));
    cluster.await("the drain", () -> cluster.metadata().partitionsOn(2) == 0);
  }

  @ParameterizedTest
  @CsvSource({"30, DONE", "70, NO_CAPACITY"})
  void drainIsRefusedIfTheRackMateLacksRoom(int streams, Verdict expected) {
    cluster = Simulation.setup(6).racks(3).maxReplicas(_ -> 60).start().withStreams("s", streams);

    assertThat(cluster.submit(new Command.DrainNode(6)))
        .isEqualTo(new CommandResult.Decided(List.of(expected)));
  }

  @Test
  void streamsAreMadeThoughADeadNodesReplicasHaveFilledItsRackMate() {
    loseANodeWhoseRackMateLacksRoom();

    assertThat(cluster.submit(Stories.createTopic("new")))
        .as("a new stream")
        .isEqualTo(Stories.DONE);
    new Operator(cluster).save("new", "scan");
    assertThat(new Cover(cluster).placementOf("new").replicas())
        .map(id -> id % 3)
        .doesNotHaveDuplicates();

    cluster.node(6).start();
    cluster.await(
        "its third replica",
        () ->
            cluster.replicasOf("new").size() == 3
                && cluster.replicasOf("new").stream()
                    .allMatch(node -> node.log(cluster.partitionOf("new")) != null));
    assertThat(cluster.readAll("new")).containsExactly("scan");
  }

  @Test
  @KnownBug(id = "TL6", failsWith = "replicas left on the dead node")
  void deadNodesReplicasAreRebuiltThoughOnlyOtherRacksHaveRoom() {
    loseANodeWhoseRackMateLacksRoom();
    cluster.runFor(seconds(60));

    assertThat(cluster.metadata().partitionsOn(3)).as("replicas on its rack mate").isEqualTo(60);
    assertThat(cluster.metadata().partitionsOn(6)).as("replicas left on the dead node").isZero();
  }

  private void loseANodeWhoseRackMateLacksRoom() {
    cluster =
        Simulation.setup(6)
            .racks(3)
            .maxReplicas(_ -> 60)
            .rebuildAfterNanos(seconds(10))
            .start()
            .withStreams("s", 70);
    cluster.node(6).cutPower();
    cluster.runFor(seconds(60));
  }

  @Test
  void numberOfReplicasChangesBetweenEvenSplitsOverTwoRacks() {
    start("abab");

    for (List<Integer> nodes : List.of(List.of(1, 2), List.of(1, 2, 3, 4), List.of(1, 2))) {
      moveTo(nodes.toArray(Integer[]::new));
      cluster.await("the move", () -> !new Cover(cluster).placementOf(STREAM).isMoving());
      assertThat(cluster.votersOf(cluster.partitionOf(STREAM)).getFirst()).hasSameElementsAs(nodes);
    }
  }

  @Test
  void noSpareIsMadeThatWouldPassTheMajorityToAnotherRack() {
    start("aabb");

    cluster.node(2).crash();
    cluster.runFor(seconds(15));

    assertThat(new Cover(cluster).placementOf(STREAM).spares()).isEmpty();
  }

  /** Each letter is a node's rack. */
  private void start(String racks) {
    var topic = new NewTopic(STREAM, 1, 3, TopicSettings.DEFAULT, List.of(List.of(1, 2, 3)));
    cluster =
        Simulation.setup(racks.length())
            .racks(node -> racks.substring(node - 1, node))
            .start()
            .withTopics(List.of(topic));
    producers = List.of(cluster.producer(STREAM).sendSteadily(50, 100));
    cluster.runFor(seconds(16));
  }

  private void moveTo(Integer... nodes) {
    var move = new Command.Reassignment(cluster.partitionOf(STREAM), List.of(nodes));
    cluster.submit(new Command.Reassign(List.of(move)));
  }

  private boolean areVoters(Integer... nodes) {
    return cluster.votersOf(cluster.partitionOf(STREAM)).stream()
        .allMatch(voters -> voters.size() == 3 && voters.containsAll(List.of(nodes)));
  }

  private void awaitVoters(Integer... nodes) {
    assertThat(cluster.runUntil(() -> areVoters(nodes), seconds(20)))
        .as("the voters are %s", cluster.votersOf(cluster.partitionOf(STREAM)))
        .isTrue();
  }

  private void assertVotersStay(Integer... nodes) {
    assertThat(cluster.runUntil(() -> !areVoters(nodes), seconds(40)))
        .as("the voters become %s", cluster.votersOf(cluster.partitionOf(STREAM)))
        .isFalse();
  }

  private void assertWritesGoOnWithout(Integer... nodes) {
    List.of(nodes).forEach(node -> cluster.node(node).crash());
    cluster.runFor(seconds(3));
    assertThat(
            cluster.runUntil(
                cluster.publish(cluster.node(1), STREAM, "after")::isSaved, seconds(10)))
        .isTrue();
    List.of(nodes).forEach(node -> cluster.node(node).start());
  }

  private void finish() {
    new Cover(cluster).awaitNoSpares();
    stopAndExpectAllSaved(cluster, producers);
  }
}
