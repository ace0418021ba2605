package dev.keelson.cluster;

import static dev.keelson.cluster.Stories.DONE;
import static dev.keelson.cluster.Stories.awaitNoMoves;
import static dev.keelson.cluster.Stories.load;
import static dev.keelson.cluster.Stories.stopAndExpectAllSaved;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.sim.Setup;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimProducer;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rebuilds, drains, moves and deletions of a partition whose spare votes. */
@Tag("long")
class SparesAndMovesTest {
  /** A stream with history, one of whose followers has died and is covered. */
  private static final class Scene {
    final Simulation cluster;
    final Cover cover;
    final List<SimProducer> producers;
    final SimNode leader;
    final SimNode other;
    final SimNode dead;
    final SimNode spare;

    Scene(Setup setup) {
      cluster = setup.start().withStream("scans");
      cover = new Cover(cluster);
      new Operator(cluster).save("scans", "the first");
      producers = load(cluster, 20);
      cluster.runFor(seconds(10));
      leader = cluster.leaderOf("scans");
      other = cluster.followersOf("scans").getFirst();
      dead = cluster.followersOf("scans").getLast();
      dead.cutPower();
      cover.awaitVotersOff(dead);
      spare = cover.spareOf("scans");
    }

    CommandResult moveTo(SimNode... nodes) {
      List<Integer> ids = List.of(nodes).stream().map(SimNode::id).toList();
      return cluster.submit(
          new Command.Reassign(
              List.of(new Command.Reassignment(cluster.partitionOf("scans"), ids))));
    }

    SimNode freeNode() {
      return cluster.nodes().stream()
          .filter(node -> cover.placementOf("scans").slotOf(node.id()) == null)
          .findFirst()
          .orElseThrow();
    }

    void expectWholeReplicas() {
      cover.awaitNoSpares();
      awaitNoMoves(cluster);
      stopAndExpectAllSaved(cluster, producers);
      assertThat(cluster.replicasOf("scans"))
          .hasSize(3)
          .allMatch(
              node -> requireNonNull(node.log(cluster.partitionOf("scans"))).startOffset() == 0);
      assertThat(cluster.readAll("scans")).startsWith("the first");
    }
  }

  /** With four nodes, the whole replica can only be on the spare's node. */
  @ParameterizedTest
  @ValueSource(ints = {4, 7})
  void rebuildLeavesThreeLiveVotersThroughout(int nodes) {
    var scene = new Scene(Simulation.setup(nodes).rebuildAfterNanos(seconds(20)));
    Simulation cluster = scene.cluster;
    long partitionId = cluster.partitionOf("scans");

    cluster.await(
        "the rebuild",
        () -> {
          assertThat(cluster.votersOf(partitionId))
              .allMatch(voters -> voters.size() >= 3 && !voters.contains(scene.dead.id()));
          return scene.cover.placementOf("scans").slotOf(scene.dead.id()) == null;
        });

    scene.expectWholeReplicas();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void deadReplicaIsRebuiltBesideASlowOne(int racks) {
    Setup setup = Simulation.setup(9).rebuildAfterNanos(seconds(30));
    var scene = new Scene(racks == 0 ? setup : setup.racks(racks));
    Simulation cluster = scene.cluster;
    long partitionId = cluster.partitionOf("scans");
    scene.other.disk().setSyncNanos(seconds(2));

    cluster.runFor(seconds(60));

    scene.cover.awaitVotersOff(scene.dead, scene.other);
    assertThat(cluster.replicasOf("scans"))
        .doesNotContain(scene.dead)
        .allMatch(node -> requireNonNull(node.log(partitionId)).startOffset() == 0);
    scene.other.disk().setSyncNanos(millis(1));
    scene.expectWholeReplicas();
  }

  /** More moves than may be under way at once cannot end while the disk is slow. */
  @Test
  void everyDeadReplicaIsRebuiltBesideASlowOne() {
    List<List<Integer>> byHand = Collections.nCopies(700, List.of(1, 4, 5));
    Simulation cluster =
        Simulation.setup(5)
            .rebuildAfterNanos(seconds(20))
            .start()
            .withTopics(
                List.of(new NewTopic("scans", byHand.size(), 3, TopicSettings.DEFAULT, byHand)));
    cluster.runFor(seconds(10));

    cluster.node(4).disk().setSyncNanos(seconds(2));
    cluster.runFor(seconds(15));
    cluster.node(5).cutPower();
    cluster.runFor(seconds(100));

    assertThat(Stories.partitionsOf(cluster))
        .filteredOn(placement -> placement.replicas().contains(5))
        .size()
        .isZero();
  }

  @Test
  void deadNodeIsDrainedAndRemoved() {
    var scene = new Scene(Simulation.setup(6));

    assertThat(scene.cluster.submit(new Command.DrainNode(scene.dead.id()))).isEqualTo(DONE);

    scene.expectWholeReplicas();
    assertThat(scene.cluster.submit(new Command.RemoveNode(scene.dead.id()))).isEqualTo(DONE);
  }

  @Test
  void soundNodeIsDrainedWhileAnotherStaysFrozen() {
    Simulation cluster = Simulation.ofNodes(6).withStream("scans");
    load(cluster, 20);
    cluster.runFor(seconds(10));
    SimNode frozen = cluster.followersOf("scans").getFirst();
    SimNode sound = cluster.followersOf("scans").getLast();
    frozen.disk().freeze();
    new Cover(cluster).awaitVotersOff(frozen);

    assertThat(cluster.submit(new Command.DrainNode(sound.id()))).isEqualTo(DONE);
    cluster.runFor(seconds(90));

    assertThat(cluster.metadata().partitionsOn(sound.id()))
        .as("replicas left on the drained node")
        .isZero();
  }

  @Test
  void nodeIsDrainedThoughItsOnlyTargetIsSlow() {
    var placed = List.of(List.of(1, 2, 3));
    Simulation cluster =
        Simulation.ofNodes(4)
            .withTopics(
                List.of(new Command.NewTopic("scans", 1, 3, TopicSettings.DEFAULT, placed)));
    load(cluster, 10);
    cluster.node(4).disk().setSyncNanos(seconds(2));
    cluster.runFor(seconds(15));

    assertThat(cluster.submit(new Command.DrainNode(3))).isEqualTo(DONE);
    cluster.runFor(seconds(120));

    assertThat(cluster.metadata().partitionsOn(3)).as("replicas left on the drained node").isZero();
  }

  @Test
  @KnownBug(id = "DR9", failsWith = "replicas left on the drained node")
  void nodeIsDrainedThoughBothItsTargetsAreSlow() {
    var placed = List.of(List.of(1, 2, 3));
    Simulation cluster =
        Simulation.ofNodes(5)
            .withTopics(List.of(new NewTopic("scans", 1, 3, TopicSettings.DEFAULT, placed)));
    load(cluster, 10);
    List.of(4, 5).forEach(id -> cluster.node(id).disk().setSyncNanos(seconds(2)));
    cluster.runFor(seconds(15));

    assertThat(cluster.submit(new Command.DrainNode(3))).isEqualTo(DONE);
    cluster.runFor(seconds(120));

    assertThat(cluster.metadata().partitionsOn(3)).as("replicas left on the drained node").isZero();
  }

  /** The messages that it lacks would be left on two disks. */
  @Test
  void drainWaitsForAnOnlyTargetThatIsFarBehind() {
    var placed = List.of(List.of(1, 2, 3));
    Simulation cluster =
        Simulation.ofNodes(4)
            .withTopics(List.of(new NewTopic("scans", 1, 3, TopicSettings.DEFAULT, placed)));
    load(cluster, 10);
    cluster.node(4).disk().setSyncNanos(seconds(15));
    cluster.runFor(seconds(15));

    assertThat(cluster.submit(new Command.DrainNode(3))).isEqualTo(DONE);
    cluster.runFor(seconds(120));

    assertThat(cluster.votersOf(cluster.partitionOf("scans")))
        .allSatisfy(voters -> assertThat(voters).containsExactlyInAnyOrder(1, 2, 3));
  }

  /** No other node can have the spare. With syncs of 15 s, two disks alone would have the log. */
  @ParameterizedTest
  @CsvSource({"300, 0", "2000, 0", "15000, 1"})
  void drainedSpareGivesItsVoteBackToASlowReplicaThatKeepsPace(int syncMillis, int left) {
    var placed = List.of(List.of(1, 2, 3));
    Simulation cluster =
        Simulation.ofNodes(4)
            .withTopics(List.of(new NewTopic("scans", 1, 3, TopicSettings.DEFAULT, placed)));
    load(cluster, 10);
    cluster.node(3).disk().setSyncNanos(millis(syncMillis));
    new Cover(cluster).awaitVotersOff(cluster.node(3));

    assertThat(cluster.submit(new Command.DrainNode(4))).isEqualTo(DONE);
    cluster.runFor(seconds(120));

    assertThat(cluster.metadata().partitionsOn(4))
        .as("replicas left on the drained node")
        .isEqualTo(left);
  }

  @Test
  void sparesNodeIsRemovedOnlyOnceAnotherSpareVotes() {
    var scene = new Scene(Simulation.setup(7));
    Simulation cluster = scene.cluster;

    assertThat(cluster.submit(new Command.DrainNode(scene.spare.id()))).isEqualTo(DONE);
    assertThat(cluster.submit(new Command.RemoveNode(scene.spare.id())))
        .isEqualTo(new CommandResult.Decided(List.of(Verdict.NOT_DRAINED)));
    assertThat(scene.moveTo(scene.leader, scene.other, scene.spare))
        .isEqualTo(new CommandResult.Decided(List.of(Verdict.INVALID_ASSIGNMENT)));

    scene.cover.awaitVotersOff(scene.dead, scene.spare);
    cluster.await("the drain", () -> cluster.metadata().partitionsOn(scene.spare.id()) == 0);
    assertThat(cluster.submit(new Command.RemoveNode(scene.spare.id()))).isEqualTo(DONE);
    stopAndExpectAllSaved(cluster, scene.producers);
  }

  @Test
  void moveByHandToTheSparesNodeMakesItWhole() {
    var scene = new Scene(Simulation.setup(6));

    assertThat(scene.moveTo(scene.spare, scene.leader, scene.other)).isEqualTo(DONE);

    scene.expectWholeReplicas();
    assertThat(scene.cluster.replicasOf("scans")).contains(scene.spare);
  }

  @Test
  void noWholeLogIsDeletedWhileASlotMayLackWhatTheSpareLacks() {
    var scene = new Scene(Simulation.setup(6));
    Simulation cluster = scene.cluster;

    assertThat(scene.moveTo(scene.leader, scene.freeNode(), scene.dead)).isEqualTo(DONE);
    long partitionId = cluster.partitionOf("scans");
    cluster.await(
        "the spare's copy",
        () -> {
          assertThat(scene.other.log(partitionId)).isNotNull();
          assertThat(scene.cover.placementOf("scans").slotOf(scene.other.id())).isNotNull();
          return requireNonNull(scene.spare.log(partitionId)).startOffset() == 0;
        });

    scene.dead.start();
    scene.expectWholeReplicas();
    assertThat(scene.cover.placementOf("scans").slotOf(scene.other.id())).isNull();
  }

  @Test
  void soundNodeIsDrainedWhileAnotherStaysSlow() {
    Simulation cluster = Simulation.ofNodes(7).withStreams("s", 14);
    List<SimProducer> producers = load(cluster, 10);
    cluster.runFor(seconds(10));
    SimNode slow = cluster.followersOf("s0").getFirst();
    SimNode sound = cluster.followersOf("s0").getLast();
    slow.disk().setSyncNanos(seconds(2));
    new Cover(cluster).awaitVotersOff(slow);

    assertThat(cluster.submit(new Command.DrainNode(sound.id()))).isEqualTo(DONE);

    Stories.awaitCoarsely(
        cluster, "the drain", () -> cluster.metadata().partitionsOn(sound.id()) == 0);
    new Cover(cluster).awaitVotersOff(slow, sound);
    stopAndExpectAllSaved(cluster, producers);
  }

  @Test
  void deletionWaitsForTheSpare() {
    var scene = new Scene(Simulation.setup(7));
    Simulation cluster = scene.cluster;
    stopAndExpectAllSaved(cluster, scene.producers);
    var topic = requireNonNull(cluster.metadata().topic("scans"));
    scene.spare.pause();

    Stories.submitAndCarryOn(scene.leader, new Command.DeleteTopics(List.of(topic.id()), true));
    cluster.runFor(seconds(5));

    assertThat(cluster.metadata().pendingDeletions().awaitedFor("scans", Long.MAX_VALUE))
        .containsExactlyInAnyOrder(scene.dead.id(), scene.spare.id());
    assertThat(cluster.metadata().hasSpares()).isFalse();
    assertThat(cluster.metadata().coveredNodes()).isEmpty();
  }
}
