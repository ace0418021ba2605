package dev.keelson.cluster;

import static dev.keelson.cluster.Stories.DONE;
import static dev.keelson.cluster.Stories.awaitNoMoves;
import static dev.keelson.cluster.Stories.load;
import static dev.keelson.cluster.Stories.stopAndExpectAllSaved;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlacedByHandTest {
  private final Simulation cluster =
      Simulation.setup(6).rebuildAfterNanos(seconds(8)).restartWaitNanos(seconds(30)).start();

  private void createOn(int partitions, List<Integer> nodes) {
    cluster.withTopics(
        List.of(
            new NewTopic(
                "scans",
                partitions,
                nodes.size(),
                TopicSettings.DEFAULT,
                Collections.nCopies(partitions, nodes))));
  }

  private long partitionId() {
    return cluster.partitionOf("scans");
  }

  private Placement placement() {
    return requireNonNull(cluster.metadata().placement(partitionId()));
  }

  private Verdict reassign(List<Integer> nodes) {
    var command = new Command.Reassign(List.of(new Command.Reassignment(partitionId(), nodes)));
    return ((CommandResult.Decided) cluster.submit(command)).verdict();
  }

  private void awaitArrivalAt(List<Integer> nodes) {
    cluster.await("the move to end", () -> !placement().isMoving());
    assertThat(cluster.votersOf(partitionId()))
        .allSatisfy(voters -> assertThat(voters).containsExactlyInAnyOrderElementsOf(nodes));
    assertThat(placement().replicas()).isEqualTo(nodes);
  }

  @Test
  void balancingLeavesThemAloneUntilTheyAreUnpinned() {
    createOn(30, List.of(6, 5, 4));
    cluster.addNode();
    awaitNoMoves(cluster);
    assertThat(Stories.partitionsOf(cluster))
        .allMatch(placed -> placed.replicas().equals(List.of(6, 5, 4)));

    cluster.submit(new Command.Unpin(requireNonNull(cluster.metadata().topic("scans")).id()));
    awaitNoMoves(cluster);

    assertThat(cluster.metadata().partitionsOn(7)).isBetween(10, 16);
  }

  @Test
  void partitionMovesGrowsAndShrinksUnderLoadWithNoFailedPublish() {
    createOn(1, List.of(1));
    var producers = load(cluster, 100);

    for (List<Integer> nodes :
        List.of(
            List.of(1, 2, 3),
            List.of(4, 5, 6),
            List.of(6, 4, 5),
            List.of(1, 2, 3, 4, 5),
            List.of(6),
            List.of(2, 3),
            List.of(3))) {
      assertThat(reassign(nodes)).isEqualTo(Verdict.DONE);
      awaitArrivalAt(nodes);
      cluster.await(
          "the first to lead",
          () -> cluster.node(nodes.getFirst()).leadership(partitionId()) != null);
    }

    stopAndExpectAllSaved(cluster, producers);
    assertThat(producers).allMatch(producer -> producer.errors() == 0);
  }

  @Test
  void moveThatCannotFinishIsCancelled() {
    createOn(1, List.of(1, 2, 3));
    var producers = load(cluster, 100);
    cluster.node(5).disk().freeze();
    reassign(List.of(1, 4, 5));
    reassign(List.of(1, 2, 3, 4, 5));
    cluster.runFor(seconds(5));
    assertThat(placement().joining()).containsExactly(4, 5);

    assertThat(reassign(List.of())).isEqualTo(Verdict.DONE);

    assertThat(reassign(List.of())).isEqualTo(Verdict.NOT_MOVING);
    awaitArrivalAt(List.of(1, 2, 3));
    stopAndExpectAllSaved(cluster, producers);
  }

  @Test
  void onlyTheReplicaOnANodeThatIsDrainedOrGoneIsReplaced() {
    createOn(1, List.of(4, 5, 6));
    var producers = load(cluster, 20);

    assertThat(cluster.submit(new Command.DrainNode(5))).isEqualTo(DONE);
    awaitNoMoves(cluster);
    assertThat(placement().replicas()).hasSize(3).startsWith(4).endsWith(6).doesNotContain(5);

    int substitute = placement().replicas().get(1);
    cluster.node(6).cutPower();
    cluster.runFor(seconds(10));
    awaitNoMoves(cluster);

    assertThat(placement().replicas()).hasSize(3).startsWith(4, substitute).doesNotContain(5, 6);
    assertThat(placement().pinned()).isTrue();
    stopAndExpectAllSaved(cluster, producers);
  }

  @Test
  void impossibleAssignmentsAreRefused() {
    createOn(1, List.of(1, 2, 3));
    Topic topic = requireNonNull(cluster.metadata().topic("scans"));
    cluster.submit(new Command.DrainNode(6));
    cluster.submit(
        new Command.AlterSettings(
            topic.id(), List.of(SettingEdit.set(TopicSetting.MIN_INSYNC_REPLICAS, 2))));

    for (List<Integer> nodes :
        List.of(List.of(1, 1, 2), List.of(1, 2, 9), List.of(1, 2, 6), List.of(1))) {
      assertThat(reassign(nodes)).isEqualTo(Verdict.INVALID_ASSIGNMENT);
      assertThat(cluster.submit(new Command.AddPartitions(topic.id(), 2, List.of(nodes), false)))
          .isEqualTo(new CommandResult.Decided(List.of(Verdict.INVALID_ASSIGNMENT)));
    }
    assertThat(placement().replicas()).containsExactly(1, 2, 3);
  }

  @Test
  void partitionCannotGrowSoWideThatADrainCouldNotFinish() {
    createOn(1, List.of(4, 5, 6));
    cluster.submit(new Command.DrainNode(6));

    assertThat(reassign(List.of(1, 2, 3, 4, 5, 6))).isEqualTo(Verdict.NOT_ENOUGH_NODES);
  }

  @Test
  void onlyVoterThatRestartsAloneDuringAMoveWaitsNoLongerThanTheRestartWait() {
    createOn(1, List.of(4));
    cluster.node(5).disk().freeze();
    reassign(List.of(4, 5));
    cluster.runFor(seconds(2));
    long partitionId = partitionId();
    cluster.nodes().forEach(SimNode::cutPower);

    cluster.node(4).start();

    cluster.runFor(seconds(29));
    assertThat(cluster.node(4).leadership(partitionId)).isNull();
    cluster.runFor(seconds(3));
    assertThat(cluster.node(4).leadership(partitionId)).isNotNull();
  }
}
