package dev.keelson.cluster;

import static dev.keelson.cluster.Stories.DONE;
import static dev.keelson.cluster.Stories.createTopic;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.controller.ControllerReply;
import dev.keelson.cluster.controller.ControllerRequest;
import dev.keelson.cluster.controller.ControllerRig;
import dev.keelson.cluster.metadata.MetadataUpdate;
import dev.keelson.cluster.metadata.PendingDeletions;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A name is not given to a new stream while the old one could still take a message for it. */
class DeletionTest {
  private static final CommandResult REFUSED =
      new CommandResult.Decided(List.of(Verdict.BEING_DELETED));

  private final Simulation cluster = Simulation.ofNodes(9).withStreams("s", 27);

  /** None of its replicas is on one of the controller's nodes. */
  private final Topic topic =
      cluster.metadata().topics().stream()
          .filter(t -> cluster.replicasOf(t.name()).stream().allMatch(node -> node.id() > 3))
          .findFirst()
          .orElseThrow();

  private final List<SimNode> holders = cluster.replicasOf(topic.name());

  private void delete() {
    assertThat(submit(new Command.DeleteTopics(List.of(topic.id())))).isEqualTo(DONE);
  }

  private CommandResult createAgain() {
    return submit(createTopic(topic.name()));
  }

  private CommandResult submit(Command command) {
    return cluster.submit(cluster.node(1), command);
  }

  private void cutOff(List<SimNode> side) {
    for (SimNode inside : side) {
      for (SimNode outside : cluster.nodes()) {
        if (!side.contains(outside)) {
          inside.host().cutTo(outside.host());
          outside.host().cutTo(inside.host());
        }
      }
    }
  }

  @Test
  void nameCanBeUsedAgainAtOnce() {
    long beganNanos = cluster.nanos();
    delete();

    assertThat(createAgain()).isEqualTo(DONE);
    assertThat(cluster.nanos() - beganNanos).isLessThan(seconds(1));
  }

  @Test
  void oneDeadReplicaDoesNotHoldTheName() {
    holders.getFirst().cutPower();
    delete();

    assertThat(createAgain()).isEqualTo(DONE);
  }

  @Test
  void nameIsHeldWhileAMajorityHasNotHeardOfTheDeletion() {
    List<SimNode> majority = holders.subList(0, 2);
    cutOff(majority);
    delete();

    assertThat(createAgain()).isEqualTo(REFUSED);

    cluster.network().heal();
    cluster.runFor(seconds(5));
    assertThat(createAgain()).isEqualTo(DONE);
  }

  @Test
  void hearingOfItIsNotEnoughIfARestartCouldBringTheReplicaBack() {
    List<SimNode> majority = holders.subList(0, 2);
    majority.forEach(node -> node.disk().freeze());
    delete();
    cluster.runFor(millis(500));
    majority.forEach(SimNode::cutPower);

    assertThat(createAgain()).isEqualTo(REFUSED);
  }

  @Test
  void nameIsHeldAcrossARestartUntilTheDeadAreRemoved() {
    holders.forEach(SimNode::cutPower);
    delete();
    cluster.runFor(seconds(1));
    cluster.nodes().subList(0, 3).forEach(SimNode::cutPower);
    cluster.nodes().subList(0, 3).forEach(SimNode::start);
    cluster.runFor(seconds(5));
    assertThat(createAgain()).isEqualTo(REFUSED);

    var others = cluster.metadata().topics().stream().map(Topic::id).toList();
    submit(new Command.DeleteTopics(others));
    for (SimNode dead : holders.subList(0, 2)) {
      assertThat(submit(new Command.DrainNode(dead.id()))).isEqualTo(DONE);
      assertThat(submit(new Command.RemoveNode(dead.id()))).isEqualTo(DONE);
    }

    assertThat(createAgain()).isEqualTo(DONE);
  }

  @Test
  void nodeGoesOnReportingHoweverLongTheControllerIsAway() {
    List<SimNode> controllers = cluster.nodes().subList(0, 3);
    holders.forEach(node -> node.disk().freeze());
    delete();
    cluster.runFor(millis(100));
    controllers.forEach(SimNode::cutPower);
    holders.forEach(node -> node.disk().thaw());
    cluster.runFor(seconds(30));

    controllers.forEach(SimNode::start);
    cluster.runFor(seconds(5));

    assertThat(cluster.metadata().pendingDeletions().all()).isEmpty();
  }

  @Test
  void replicaThatWasMovingAwayCountsTowardAMajority() {
    List<ReplicaSlot> slots =
        List.of(new ReplicaSlot(1, 1), new ReplicaSlot(2, 1), new ReplicaSlot(3, 1));
    var pendingDeletions = new PendingDeletions();
    pendingDeletions.deleted(
        "scans", 3, new Placement(1, 1, slots, List.of(), List.of()).movedTo(List.of(1, 2, 4), 2));

    pendingDeletions.checkpointed(1, 3);
    pendingDeletions.checkpointed(4, 3);
    assertThat(pendingDeletions.of("scans")).isNotEmpty();

    pendingDeletions.checkpointed(3, 3);
    assertThat(pendingDeletions.of("scans")).isEmpty();
  }

  /** A snapshot must fit in one batch, and a deletion is never refused for want of room. */
  @Test
  void deletionNeverMakesTheMetadataLarger() {
    var rig = new ControllerRig(20);
    String name = "x".repeat(249);
    rig.submit(
        new Command.CreateTopics(
            List.of(new Command.NewTopic(name, 20, 1, TopicSettings.DEFAULT))));
    long beforeBytes = rig.metadata().sizeBytes();
    int snapshotBytes = rig.cache.snapshot().remaining();

    rig.submit(new Command.DeleteTopics(List.of(requireNonNull(rig.metadata().topic(name)).id())));

    assertThat(rig.metadata().sizeBytes()).isLessThan(beforeBytes);
    assertThat(rig.cache.snapshot().remaining()).isLessThan(snapshotBytes);
  }

  @Test
  void onlyReplicaHoldsTheNameByItselfAndASnapshotSaysSo() {
    var rig = new ControllerRig(3);
    rig.submit(
        new Command.CreateTopics(
            List.of(new Command.NewTopic("one", 1, 1, TopicSettings.DEFAULT))));
    Topic one = requireNonNull(rig.metadata().topic("one"));
    int holder = requireNonNull(rig.metadata().placement(one.partitionId(0))).preferredLeader();
    long before = rig.cache.version();
    rig.submit(new Command.DeleteTopics(List.of(one.id())));
    rig.cache.replace(
        ((MetadataUpdate.Snapshot) MetadataUpdate.decode(rig.cache.snapshot())).toMetadata());

    rig.decide(new ControllerRequest.Checkpointed(holder, before));
    assertThat(rig.decide(rig.firstSending(createTopic("one"))))
        .containsExactly(new ControllerReply.NotNow());

    rig.decide(new ControllerRequest.Checkpointed(holder, rig.cache.version()));
    assertThat(rig.submit(createTopic("one"))).containsExactly(Verdict.DONE);
  }
}
