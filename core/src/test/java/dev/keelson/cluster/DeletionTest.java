package dev.keelson.cluster;

import static dev.keelson.cluster.Stories.DONE;
import static dev.keelson.cluster.Stories.createTopic;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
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
import dev.keelson.sim.Setup;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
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

  /** To that node this is the same as a controller that is down, when it must serve. */
  @Test
  @KnownBug(id = "J10", failsWith = "the publish is acknowledged")
  void cutOffNodeAcknowledgesNothingOnceItsStreamsDeletionIsPending() {
    var alone = new Command.NewTopic("alone", 1, 1, TopicSettings.DEFAULT, List.of(List.of(3)));
    Simulation three = Simulation.ofNodes(3).withTopics(List.of(alone));
    three.runFor(seconds(3));
    var id = requireNonNull(three.metadata().topic("alone")).id();
    three.node(3).host().isolate();
    three.runFor(seconds(3));
    three.submit(three.node(1), new Command.DeleteTopics(List.of(id)));

    var publish =
        new Publish(
            three, requireNonNull(three.node(3).metadata().topic(id)).partitionId(0), null, 1);
    publish.send(three.node(3), List.of(new byte[1]));
    three.runFor(seconds(3));

    assertThat(publish.isSaved()).as("the publish is acknowledged").isFalse();
  }

  @Test
  void oneReplicaThatIsAwayHoldsTheNameUntilItIsSaidToBeDead() {
    SimNode away = holders.getFirst();
    assertThat(submit(new Command.DeclareDead(away.id())))
        .isEqualTo(new CommandResult.Decided(List.of(Verdict.NODE_IS_UP)));
    away.cutPower();

    delete();
    assertThat(createAgain()).isEqualTo(REFUSED);
    assertThat(awaited()).containsExactly(away.id());

    assertThat(submit(new Command.DeclareDead(away.id()))).isEqualTo(DONE);
    assertThat(createAgain()).isEqualTo(DONE);
  }

  @Test
  void wordThatANodeIsDeadHoldsUntilItReturns() {
    SimNode node = cluster.node(9);
    node.cutPower();
    cluster.runFor(seconds(5));
    submit(new Command.DeclareDead(9));
    revoke();
    assertThat(awaitedForAccounts()).isEmpty();

    node.start();
    cluster.awaitReady();
    node.cutPower();
    cluster.runFor(seconds(5));
    revoke();
    assertThat(awaitedForAccounts()).containsExactly(9);
  }

  @Test
  void wordThatANodeIsDeadOutlastsARestartOfTheOthers() {
    cluster.node(9).cutPower();
    cluster.runFor(seconds(5));
    submit(new Command.DeclareDead(9));

    cluster.nodes().subList(0, 8).forEach(SimNode::leave);
    cluster.await("the stops", () -> cluster.nodes().stream().noneMatch(SimNode::isRunning));
    cluster.nodes().subList(0, 8).forEach(SimNode::start);
    cluster.runFor(seconds(30));
    revoke();

    assertThat(awaitedForAccounts()).isEmpty();
  }

  @Test
  void onlyReplicaThatWasSaidToBeDeadDoesNotHoldTheName() {
    cluster.withTopics(
        List.of(new Command.NewTopic("alone", 1, 1, TopicSettings.DEFAULT, List.of(List.of(9)))));
    cluster.node(9).cutPower();
    cluster.runFor(seconds(5));
    submit(new Command.DeclareDead(9));

    submit(
        new Command.DeleteTopics(List.of(requireNonNull(cluster.metadata().topic("alone")).id())));

    assertThat(submit(createTopic("alone"))).isEqualTo(DONE);
  }

  @Test
  void nodeThatHoldsOnlyGroupsHoldsTheName() {
    int coordinator =
        cluster.nodes().stream()
            .skip(3)
            .filter(node -> !holders.contains(node))
            .findFirst()
            .orElseThrow()
            .id();
    var settings = new TopicSettings(-1, -1, 1 << 20, true);
    var groups = new Command.NewTopic(Topic.GROUPS, 1, 1, settings, List.of(List.of(coordinator)));
    assertThat(submit(new Command.CreateTopics(List.of(groups)))).isEqualTo(DONE);
    cutOff(List.of(cluster.node(coordinator)));

    delete();

    assertThat(createAgain()).isEqualTo(REFUSED);
    assertThat(awaited()).containsExactly(coordinator);
  }

  @Test
  void leaderThatWasPausedWhileItsReplicaMovedHoldsTheName() {
    SimNode paused = cluster.leaderOf(topic.name());
    paused.pause();
    cluster.runFor(seconds(5));
    var nodes = holders.stream().map(node -> node.equals(paused) ? 1 : node.id()).toList();
    submit(new Command.Reassign(List.of(new Command.Reassignment(topic.partitionId(0), nodes))));
    cluster.await(
        "the move",
        () ->
            !requireNonNull(cluster.node(1).metadata().placement(topic.partitionId(0))).isMoving());

    delete();
    assertThat(createAgain()).isEqualTo(REFUSED);

    paused.resume();
    cluster.runFor(seconds(5));
    assertThat(createAgain()).isEqualTo(DONE);
  }

  @Test
  void replacementDoesNotSpeakForTheProcessThatItReplaced() {
    SimNode old = holders.getFirst();
    cutOff(List.of(old));
    cluster.runFor(seconds(3));
    delete();
    cluster.network().host(Setup.peerAddress(20)).cutTo(old.host());
    old.host().cutTo(cluster.network().host(Setup.peerAddress(20)));
    SimNode replacement = cluster.replaceOnMachine(old, 20);
    cluster.await(
        "the replacement", () -> replacement.isRunning() && replacement.core().cluster().isReady());

    assertThat(createAgain()).isEqualTo(REFUSED);
    revoke();
    assertThat(awaited()).containsExactly(PendingDeletions.predecessorOf(old.id()));
    assertThat(awaitedForAccounts()).isEqualTo(awaited());

    assertThat(submit(new Command.DeclareDead(old.id()))).isEqualTo(DONE);
    assertThat(createAgain()).isEqualTo(DONE);
    assertThat(awaitedForAccounts()).isEmpty();
  }

  @Test
  void nodeThatHasSavedItsRemovalIsNotWaitedFor() {
    submit(new Command.DrainNode(9));
    cluster.await("the drain", () -> cluster.node(1).metadata().partitionsOn(9) == 0);
    assertThat(submit(new Command.RemoveNode(9))).isEqualTo(DONE);
    cluster.runFor(seconds(1));
    cluster.node(9).cutPower();

    revoke();

    assertThat(awaitedForAccounts()).isEmpty();
  }

  @Test
  void revocationWaitsForEveryNodesDisk() {
    cluster.node(9).disk().freeze();
    revoke();
    assertThat(cluster.node(9).metadata().value("u/eve/1")).isNull();
    assertThat(awaitedForAccounts()).containsExactly(9);

    cluster.node(9).disk().thaw();
    cluster.runFor(seconds(2));
    assertThat(awaitedForAccounts()).isEmpty();
  }

  private void revoke() {
    submit(new Command.PutValue("u/eve/1", ByteBuffer.allocate(1), false));
    assertThat(submit(new Command.DeleteValue("u/eve/1"))).isEqualTo(DONE);
    cluster.runFor(seconds(2));
  }

  private Set<Integer> awaited() {
    return cluster.node(1).metadata().pendingDeletions().awaitedFor(topic.name(), Long.MAX_VALUE);
  }

  private Set<Integer> awaitedForAccounts() {
    return cluster.node(1).metadata().pendingDeletions().awaitedForAccounts(Long.MAX_VALUE);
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
  void nameIsHeldAcrossARestartAndARemovalUntilTheNodesAreSaidToBeDead() {
    holders.forEach(SimNode::cutPower);
    delete();
    cluster.runFor(seconds(1));
    cluster.nodes().subList(0, 3).forEach(SimNode::cutPower);
    cluster.nodes().subList(0, 3).forEach(SimNode::start);
    cluster.runFor(seconds(5));
    assertThat(createAgain()).isEqualTo(REFUSED);

    var others = cluster.metadata().topics().stream().map(Topic::id).toList();
    submit(new Command.DeleteTopics(others));
    for (SimNode dead : holders) {
      assertThat(submit(new Command.DrainNode(dead.id()))).isEqualTo(DONE);
      assertThat(submit(new Command.RemoveNode(dead.id()))).isEqualTo(DONE);
    }
    for (SimNode dead : holders) {
      assertThat(createAgain()).isEqualTo(REFUSED);
      assertThat(submit(new Command.DeclareDead(dead.id()))).isEqualTo(DONE);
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
    int snapshotBytes = rig.snapshot().remaining();

    rig.submit(new Command.DeleteTopics(List.of(requireNonNull(rig.metadata().topic(name)).id())));

    assertThat(rig.metadata().sizeBytes()).isLessThan(beforeBytes);
    assertThat(rig.snapshot().remaining()).isLessThan(snapshotBytes);
  }

  @Test
  void onlyReplicaHoldsTheNameByItselfAndASnapshotSaysSo() {
    var rig = new ControllerRig(3);
    rig.submit(
        new Command.CreateTopics(
            List.of(new Command.NewTopic("one", 1, 1, TopicSettings.DEFAULT))));
    Topic one = requireNonNull(rig.metadata().topic("one"));
    int holder = requireNonNull(rig.metadata().placement(one.partitionId(0))).preferredLeader();
    int incarnation = requireNonNull(rig.metadata().node(holder)).incarnation();
    long before = rig.cache.version();
    rig.submit(new Command.DeleteTopics(List.of(one.id())));
    rig.cache.replace(
        ((MetadataUpdate.Snapshot) MetadataUpdate.decode(rig.snapshot())).toMetadata());

    rig.decide(
        new ControllerRequest.Checkpointed(
            holder, before, incarnation, ControllerRequest.Ends.UNKNOWN));
    assertThat(rig.decide(rig.firstSending(createTopic("one"))))
        .containsExactly(new ControllerReply.NotNow());

    rig.decide(
        new ControllerRequest.Checkpointed(
            holder, rig.cache.version(), incarnation, ControllerRequest.Ends.UNKNOWN));
    assertThat(rig.submit(createTopic("one"))).containsExactly(Verdict.DONE);
  }
}
