package dev.keelson.cluster.recovery;

import static dev.keelson.cluster.Operator.partOf;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.Recoveries;
import dev.keelson.cluster.Recoveries.Outcome;
import dev.keelson.cluster.Recoveries.Scope;
import dev.keelson.cluster.RecoveryPlan;
import dev.keelson.cluster.RecoveryPlan.Loss;
import dev.keelson.cluster.RecoveryPlan.Obstacle;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.raft.Raft;
import dev.keelson.sim.Setup;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.checks.WatchedLog;
import dev.keelson.sim.clients.Publish;
import dev.keelson.store.disk.SimDisk.Kind;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Partitions that have lost their majority. The simulator fails any run in which a log forks. */
class RecoveryTest {
  private Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private Operator operator = new Operator(cluster);
  private SimNode survivor = cluster.node(3);
  private List<SimNode> others = List.of(cluster.node(1), cluster.node(2));

  @Test
  void twoOfThreeDisksAreLost() {
    saveEverywhere("parcel 1");
    others.forEach(SimNode::wipe);
    others.forEach(SimNode::start);
    cluster.runFor(seconds(5));
    assertThat(cluster.currentLeaderOf(partitionId())).isNull();
    assertThat(survivor.replicas().waiting().needRecovery()).isEqualTo(2);

    RecoveryPlan plan = operator.recover(cluster.node(1));

    assertThat(plan.partitions()).hasSize(2);
    assertThat(partOf(plan, "scans"))
        .isEqualTo(
            new RecoveryPlan.Partition(
                "scans",
                0,
                3,
                1,
                1,
                Loss.UNKNOWN,
                List.of(),
                List.of(1, 2),
                placement().replicas(),
                2));
    operator.save("scans", "parcel 2");
    operator.awaitWhole();
    survivor.crash();
    assertThat(cluster.withStream("returns").readAll("scans"))
        .containsExactly("parcel 1", "parcel 2");
  }

  @Test
  void foldersThatWereAllMovedLoseNothingAndCopyNothing() {
    for (int i = 0; i < 200; i++) {
      operator.save("scans", "x".repeat(10_000));
    }
    moveEveryFolder();
    long sentBefore = sentBytes();

    RecoveryPlan plan = operator.recover(survivor);
    operator.awaitWhole();

    assertThat(plan.partitions()).hasSize(2).allMatch(each -> each.loss() == Loss.NONE_KNOWN);
    assertThat(sentBytes() - sentBefore).isLessThan(200_000);
    assertThat(cluster.readAll("scans")).hasSize(200);
  }

  /** The two that are left hold one vote of the old voters, or of the new. */
  @Test
  void lossIsUnknownIfTheMissingReplicasMayHaveFinishedASwap() {
    cluster = Simulation.ofNodes(4).withStream("scans");
    operator = new Operator(cluster);
    cluster.runFor(seconds(5));
    SimNode leader = cluster.leaderOf("scans");
    List<SimNode> behind = cluster.followersOf("scans");
    Raft raft = requireNonNull(leader.core().raftOf(partitionId()));
    cluster.submit(leader, new Command.DrainNode(behind.getFirst().id()));
    cluster.await("the swap", () -> raft.membership().swapping());
    cluster.await("the swap's end", () -> !raft.membership().swapping());
    behind.forEach(SimNode::crash);
    operator.save("scans", "parcel 1");
    cluster.nodes().stream().filter(node -> !behind.contains(node)).forEach(SimNode::crash);
    behind.forEach(SimNode::start);
    cluster.runFor(seconds(10));

    RecoveryPlan.Partition planned = partOf(operator.plan(behind.getLast()), "scans");

    assertThat(planned.endOffset()).isZero();
    assertThat(planned.loss()).isEqualTo(Loss.UNKNOWN);
  }

  @Test
  void aChangeThatIsOnlyInTheControllersLogIsKept() {
    cluster.runFor(seconds(2));
    cluster.withStream("first").withStream("last");
    operator.save("last", "parcel 1");
    moveEveryFolder();
    assertThat(cluster.nodes()).allMatch(node -> node.metadata().topic("last") == null);

    operator.recover(survivor);
    cluster.runFor(seconds(1));
    operator.recover(survivor);

    assertThat(cluster.readAll("last")).containsExactly("parcel 1");
  }

  @Test
  void aDeletionThatTheRecoveryLetsThroughDoesNotInterruptIt() {
    cluster.withStream("brief").runFor(seconds(2));
    var deletion =
        new Command.DeleteTopics(List.of(requireNonNull(cluster.metadata().topic("brief")).id()));
    moveEveryFolder();
    survivor.request(
        (core, reply) -> core.cluster().submit(Operator.ACTOR, deletion, reply::accept),
        new Object(),
        _ -> {});
    cluster.runFor(seconds(1));

    operator.recover(survivor);
    operator.awaitWhole();

    assertThat(cluster.metadata().topic("brief")).isNull();
    assertThat(operator.plan(survivor).partitions()).isEmpty();
  }

  @Test
  void aPartitionThatHasItsMajorityIsLeftAlone() {
    assertThat(operator.plan(survivor).partitions()).isEmpty();

    others.forEach(SimNode::crash);
    cluster.runFor(seconds(1));
    RecoveryPlan withoutThem = operator.plan(survivor);
    others.getLast().start();
    cluster.runFor(millis(200));

    assertThat(withoutThem.partitions()).hasSize(2);
    assertThat(operator.confirm(survivor, Scope.ALL, withoutThem))
        .isEqualTo(new Recoveries.Outdated());
    assertThat(placement().recovery().version()).isZero();
  }

  @Test
  void votersThatWaitForAnAbsentNodeCanBeRecoveredWithoutIt() {
    cluster.runFor(seconds(3));
    cluster.nodes().forEach(SimNode::crash);
    others.forEach(node -> node.restartOnSnapshot(node.disk().backup()));
    cluster.runFor(seconds(2)); // They wait for the third node.

    RecoveryPlan plan = operator.recover(others.getFirst());

    assertThat(plan.partitions()).hasSize(2).allMatch(each -> each.loss() == Loss.UNKNOWN);
    cluster.runFor(seconds(3));
    operator.save("scans", "parcel 1");
  }

  @Test
  void votersThatCannotYetElectAreNotGivenUp() {
    cluster.nodes().forEach(SimNode::cutPower);
    others.getFirst().cutFrom(others.getLast());
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(2)); // Two of them wait for each other, and both answer the third.

    RecoveryPlan plan = operator.plan(survivor);

    assertThat(plan.partitions()).isEmpty();
    assertThat(plan.skipped()).isNotEmpty().allMatch(each -> each.why() == Obstacle.HAS_MAJORITY);
  }

  @Test
  void noMessageIsSavedOnTheSurvivorAloneWhileOthersAreBeingRebuilt() {
    saveEverywhere("parcel 1");
    others.forEach(SimNode::wipe);
    others.forEach(SimNode::start);
    cluster.runFor(seconds(5));
    RecoveryPlan plan = operator.plan(survivor);
    operator.begin(survivor, Scope.ALL, plan);
    cluster.leaderOf("scans");
    others.forEach(node -> node.disk().freeze());

    Publish publish = cluster.publish(survivor, "scans", "parcel 2");
    cluster.runFor(seconds(3));
    assertThat(publish.isAnswered()).isFalse();
    assertThat(survivor.replicas().waiting().stuck()).isOne();

    others.forEach(node -> node.disk().thaw());
    cluster.await("the publish", publish::isSaved);
  }

  @Test
  void noMessageIsSavedOnTheSurvivorAloneWhenNoOtherNodeIsLeft() {
    loseTheOthersAfter(() -> {});
    RecoveryPlan plan = operator.recover(survivor);

    Publish publish = cluster.publish(cluster.leaderOf("scans"), "scans", "on one disk");
    cluster.await("an answer", publish::isAnswered);

    assertThat(publish.isSaved()).isFalse();
    assertThat(partOf(plan, "scans").minCopies()).isEqualTo(2);
    assertThat(cluster.readAll("scans")).containsExactly("parcel 1");
    others.forEach(SimNode::start);
    operator.awaitWhole();
    operator.save("scans", "on a majority");
  }

  /** A majority of three voters is two. */
  @Test
  void noMessageIsSavedOnTwoDisksOfFive() {
    cluster = Simulation.ofNodes(5).withStream("scans", 5);
    operator = new Operator(cluster);
    saveEverywhere("parcel 1");
    cluster.nodes().subList(2, 5).forEach(SimNode::crash);
    cluster.runFor(seconds(3));
    operator.recover(cluster.node(1));
    cluster.node(3).start();
    cluster.runFor(seconds(10));
    cluster.followersOf("scans").stream()
        .filter(SimNode::isRunning)
        .limit(1)
        .forEach(SimNode::crash);

    Publish publish = cluster.publish(cluster.leaderOf("scans"), "scans", "on two disks");
    cluster.await("an answer", publish::isAnswered);

    assertThat(publish.isSaved()).isFalse();
    cluster.nodes().stream().filter(node -> !node.isRunning()).forEach(SimNode::start);
    operator.awaitWhole();
    operator.save("scans", "on a majority");
  }

  @Test
  void aRecoveryNeedsTheOperatorsWordForEachAbsentNode() {
    loseTheOthersAfter(() -> {});
    RecoveryPlan plan = operator.plan(survivor);

    List<Outcome> outcomes = operator.begin(survivor, Scope.ALL, plan, List.of(1));
    cluster.await("an answer", () -> !outcomes.isEmpty());

    assertThat(outcomes).containsExactly(new Recoveries.Unconfirmed(List.of(1, 2)));
    assertThat(survivor.metadata().lastRecoveryVersion()).isZero();
    assertThat(survivor.core().peers().recoveryFence().state().orderedAbove())
        .as("the recoveries that would end this node's wait for the others")
        .isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void lossIsUnknownIfAVotersNodeHasOnlyBegunToRefillItsLog() {
    saveEverywhere("parcel 1");
    SimNode leader = cluster.leaderOf("scans");
    SimNode lagging = cluster.followersOf("scans").getFirst();
    SimNode emptied = cluster.followersOf("scans").getLast();
    lagging.crash();
    for (int i = 0; i < 400; i++) {
      operator.save("scans", "x".repeat(10_000));
    }
    leader.host().setBytesPerSecond(500_000);
    lagging.start();
    cluster.await("a part", () -> endOffsetOn(lagging) > 1);
    emptied.wipe();
    emptied.start();
    cluster.await("a part", () -> endOffsetOn(emptied) > 0);
    leader.crash();
    cluster.runFor(seconds(3));

    RecoveryPlan.Partition planned = partOf(operator.plan(lagging), "scans");

    assertThat(planned.endOffset()).isLessThan(401);
    assertThat(planned.loss()).isNotEqualTo(Loss.NONE_KNOWN);
    assertThat(planned.empty()).containsExactly(emptied.id());
  }

  @Test
  void lossIsUnknownIfDamageHasCutTheLogsThatAreLeft() {
    saveEverywhere("parcel 1");
    cluster.runFor(seconds(5));
    for (int i = 0; i < 50; i++) {
      operator.save("scans", "parcel " + i + " of the last " + "x".repeat(1_000));
    }
    cluster.nodes().forEach(SimNode::crash);
    for (SimNode node : others) {
      node.tamper(disk -> Operator.damage(disk, Kind.WAL, "parcel 40 of"));
      node.start();
    }
    cluster.runFor(seconds(5));

    RecoveryPlan.Partition planned = partOf(operator.plan(others.getFirst()), "scans");

    assertThat(planned.endOffset()).isBetween(1L, 50L);
    assertThat(planned.loss()).isEqualTo(Loss.UNKNOWN);
  }

  private long endOffsetOn(SimNode node) {
    WatchedLog log = node.log(partitionId());
    return log == null ? 0 : log.endOffset();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOldMajorityThatRestartsTogetherDoesNotForkTheLog(boolean survivorSavesAlone) {
    int incarnation = others.getFirst().store().incarnation();
    loseTheOthersAfter(() -> operator.save("scans", "lost"));
    operator.recover(survivor);
    String[] saved = {"parcel 1"};
    if (survivorSavesAlone) {
      saveOnTheSurvivorAlone("parcel 2");
      saved = new String[] {"parcel 1", "parcel 2"};
      cluster.submit(survivor, reassignment(List.of(survivor.id(), 1, 2)));
    }

    survivor.host().setLagNanos(millis(100)); // Time enough to elect before the metadata comes.
    others.forEach(SimNode::start);
    for (int i = 0; i < 100; i++) {
      cluster.publish(others.getFirst(), "scans", "late");
      cluster.runFor(millis(20));
    }
    survivor.host().setLagNanos(0);
    operator.awaitWhole();

    survivor.crash();
    assertThat(cluster.readAll("scans")).startsWith(saved).doesNotContain("lost");
    assertThat(others.getFirst().store().incarnation()).isEqualTo(incarnation);
  }

  /** Their volumes have stayed mounted, so no wait after a restart holds them back. */
  @Test
  void anOldMajorityElectsNobodyWhileItFetchesTheMetadata() {
    cluster = Simulation.ofNodes(4).withStream("scans");
    operator = new Operator(cluster);
    saveEverywhere("parcel 1");
    List<SimNode> replicas = cluster.replicasOf("scans");
    List<SimNode> old = replicas.subList(0, 2);
    SimNode spare =
        cluster.nodes().stream().filter(node -> !replicas.contains(node)).findFirst().orElseThrow();
    old.forEach(SimNode::crash);
    cluster.runFor(seconds(2));
    operator.recover(spare);
    operator.save("scans", "parcel 2");
    replicas.getLast().crash();

    // The only node that knows is so far away that its metadata arrives after the others have heard
    // from every peer.
    spare.host().setLagNanos(millis(100));
    old.forEach(SimNode::start);
    cluster.await("links", () -> old.stream().allMatch(n -> n.core().peers().isUp(spare.id())));

    spare.host().setLagNanos(millis(300));

    assertThat(cluster.runUntil(() -> old.stream().anyMatch(this::leads), seconds(5))).isFalse();
    assertThat(old).allMatch(node -> node.metadata().version() == spare.metadata().version());
  }

  @Test
  void anOldMajorityElectsNobodyWhileItsReplicasWaitToBeDeleted() {
    saveEverywhere("parcel 1");
    survivor.host().isolate();
    cluster.runFor(seconds(3));
    saveEverywhere("lost");
    others.forEach(SimNode::crash);
    survivor.host().rejoin();
    operator.recover(survivor);

    survivor.host().setLagNanos(millis(50));
    others.forEach(SimNode::start);
    cluster.runFor(millis(100));
    others.forEach(node -> node.disk().freeze()); // So the metadata is never saved.

    assertThat(cluster.runUntil(() -> others.stream().anyMatch(this::leads), seconds(5))).isFalse();
    assertThat(others).allMatch(node -> node.metadata().version() == survivor.metadata().version());
  }

  @Test
  void partitionsThatWereNotRecoveredKeepWhatTheirMajorityBringsBack() {
    cluster.withStream("returns");
    loseTheOthersAfter(() -> operator.save("returns", "kept"));

    RecoveryPlan plan = operator.recover(survivor, new Scope("scans", 0));
    others.forEach(SimNode::start);
    operator.awaitWhole();

    assertThat(plan.partitions())
        .extracting(RecoveryPlan.Partition::stream)
        .containsExactly(null, "scans");
    assertThat(cluster.readAll("returns")).containsExactly("kept");
  }

  @Test
  void aReturningReplicaThatIsNotAheadKeepsItsData() {
    for (int i = 0; i < 200; i++) {
      operator.save("scans", "x".repeat(10_000));
    }
    loseTheOthersAfter(() -> {});
    operator.recover(survivor);
    long sentBefore = sentBytes();

    others.forEach(SimNode::start);
    operator.awaitWhole();

    assertThat(sentBytes() - sentBefore).isLessThan(200_000);
  }

  @Test
  void idsAndVersionsThatOnlyTheLostNodesKnewAreNotUsedAgain() {
    long[] lost = new long[2];
    loseTheOthersAfter(
        () -> {
          cluster.submit(
              cluster.node(1), new Command.CreateTopics(List.of(NewTopic.named("lost"))));
          lost[0] = requireNonNull(cluster.node(1).metadata().topic("lost")).partitionId(0);
          lost[1] = cluster.node(1).metadata().version();
        });

    operator.recover(survivor);
    cluster.withStream("new", 1);
    others.forEach(SimNode::start);
    operator.awaitWhole();

    assertThat(cluster.partitionOf("new")).isGreaterThan(lost[0]);
    assertThat(placement().slots()).allMatch(slot -> slot.generation() > lost[1]);
    assertThat(cluster.nodes())
        .allMatch(node -> requireNonNull(node.metadata().topic("lost")).partitionId(0) == lost[0]);
  }

  @Test
  void replicasThatALostChangeDeletedDoNotReturnAsEmptyVoters() {
    cluster.withStream("returns");
    operator.save("returns", "kept");
    var id = requireNonNull(cluster.metadata().topic("returns")).id();
    loseTheOthersAfter(
        () -> cluster.submit(cluster.node(1), new Command.DeleteTopics(List.of(id))));
    operator.recover(survivor, new Scope("scans", 0));

    others.forEach(node -> node.rot(_ -> {})); // They may now give up their incarnations.
    others.forEach(SimNode::start);
    cluster.runFor(seconds(10));
    assertThat(cluster.currentLeaderOf(cluster.partitionOf("returns"))).isNull();

    operator.recover(survivor);
    assertThat(cluster.readAll("returns")).containsExactly("kept");
  }

  /** The simulator fails a run in which a node with a sound disk gives up its incarnation. */
  @Test
  void replicasThatALostDeletionTookReturnAsNewMembers() {
    cluster.withStream("returns");
    saveEverywhere("returns", "kept");
    var id = requireNonNull(cluster.metadata().topic("returns")).id();
    long partitionId = cluster.partitionOf("returns");
    loseTheOthersAfter(
        () -> cluster.submit(cluster.node(1), new Command.DeleteTopics(List.of(id))));
    operator.recover(survivor, new Scope("scans", 0));
    // The topic has changed since, so its deletion is not repeated.
    cluster.submit(survivor, new Command.AddPartitions(id, 2, List.of(), false));

    others.forEach(SimNode::start);
    cluster.runFor(seconds(10));
    assertThat(cluster.currentLeaderOf(partitionId)).isNull();

    operator.recover(survivor);
    assertThat(cluster.readAll("returns")).containsExactly("kept");
  }

  /** A recovery of the controller then goes on from what the survivor had on its disk. */
  @Test
  void aSurvivorThatCrashesAsItTakesItsNewSlotKeepsItsLog() {
    cluster = Simulation.ofNodes(5);
    operator = new Operator(cluster);
    var onTheRest = new NewTopic("scans", 1, 3, TopicSettings.DEFAULT, List.of(List.of(3, 4, 5)));
    cluster.withTopics(List.of(onTheRest));
    saveEverywhere("parcel 1");
    SimNode renamed = cluster.node(5);
    long generation = requireNonNull(placement().slotOf(5)).generation();
    List.of(cluster.node(3), cluster.node(4)).forEach(SimNode::crash);
    cluster.runFor(seconds(3));
    RecoveryPlan plan = operator.plan(renamed);
    operator.begin(renamed, Scope.ALL, plan);
    // A checkpoint that has just been written keeps the next one back.
    while (requireNonNull(renamed.log(partitionId())).generation() == generation) {
      cluster.submit(renamed, new Command.PutValue("any", ByteBuffer.allocate(1), false));
    }
    cluster.runFor(millis(10));
    cluster.nodes().forEach(SimNode::crash);
    List.of(cluster.node(1), cluster.node(2)).forEach(SimNode::wipe);
    renamed.start();
    cluster.runFor(seconds(3));

    operator.recover(renamed, new Scope("none", null));
    cluster.runFor(seconds(3));

    assertThat(Operator.setAsideOn(renamed)).isEmpty();
    assertThat(cluster.readAll("scans")).containsExactly("parcel 1");
  }

  @Test
  void aChangeThatALoneSurvivorHasAnsweredOutlastsAPowerCut() {
    loseTheOthersAfter(() -> {});
    operator.recover(survivor);
    cluster.runFor(seconds(3));
    for (String key : List.of("keeps the next checkpoint back", "last")) {
      cluster.runFor(millis(20));
      cluster.submit(survivor, new Command.PutValue(key, ByteBuffer.allocate(1), false));
    }
    survivor.cutPower();
    survivor.start();
    cluster.runFor(seconds(3));

    operator.recover(survivor);

    assertThat(survivor.metadata().value("last")).isNotNull();
  }

  @Test
  void spareNodesTakeTheSlotsOfThoseThatAreGone() {
    cluster = Simulation.ofNodes(6).withStreams("s", 12);
    operator = new Operator(cluster);
    saveEverywhere("s0", "parcel 1");
    List<SimNode> replicas = cluster.replicasOf("s0");
    replicas.subList(1, 3).forEach(SimNode::cutPower);
    cluster.runFor(seconds(5));

    RecoveryPlan plan = operator.recover(replicas.getFirst());
    operator.save("s0", "parcel 2");

    assertThat(partOf(plan, "s0").replicas())
        .hasSize(3)
        .doesNotContainAnyElementsOf(plan.unreachable());
    cluster.runFor(seconds(3));
    replicas.getFirst().crash();
    assertThat(cluster.readAll("s0")).containsExactly("parcel 1", "parcel 2");
  }

  @Test
  void theControllerGoesOnFromAnotherNodesCopyIfAllItsOwnAreGone() {
    cluster = Simulation.ofNodes(6).withStream("scans");
    operator = new Operator(cluster);
    cluster.nodes().subList(0, 3).forEach(SimNode::cutPower);
    cluster.runFor(seconds(5));

    RecoveryPlan plan = operator.recover(cluster.node(6));

    assertThat(plan.partitions().getFirst().replicas()).containsExactlyInAnyOrder(4, 5, 6);
    assertThat(cluster.withStream("returns").metadata().topic("scans")).isNotNull();
  }

  @Test
  void ofTwoOperatorsAtOnceOneRecoversEachPartition() {
    saveEverywhere("parcel 1");
    moveEveryFolder();
    RecoveryPlan plan = operator.plan(survivor);

    List<Outcome> first = operator.begin(cluster.node(1), Scope.ALL, plan);
    List<Outcome> second = operator.begin(cluster.node(2), Scope.ALL, plan);
    cluster.await("both answers", () -> !first.isEmpty() && !second.isEmpty());
    operator.awaitWhole();

    assertThat(List.of(first.getFirst(), second.getFirst()))
        .filteredOn(Recoveries.Done.class::isInstance)
        .hasSize(1);
    assertThat(placement().recovery().previousVersion()).isZero();
    assertThat(cluster.readAll("scans")).containsExactly("parcel 1");
  }

  @Test
  void aLoneSurvivorWhoseWaitIsLimitedDoesNotWaitForEverAfterAReboot() {
    form(Simulation.setup(3).restartWaitNanos(seconds(30)));
    loseTheOthersAfter(() -> {});
    survivor.cutPower();
    survivor.start();
    cluster.runFor(seconds(1));
    operator.recover(survivor);
    saveOnTheSurvivorAlone("parcel 2");

    survivor.cutPower();
    survivor.start();

    assertThat(cluster.readAll("scans")).containsExactly("parcel 1", "parcel 2");
  }

  @Test
  void aLoneSurvivorThatRebootsCanBeRecoveredAgain() {
    loseTheOthersAfter(() -> {});
    survivor.cutPower();
    survivor.start();
    cluster.runFor(seconds(1));
    operator.recover(survivor);
    saveOnTheSurvivorAlone("parcel 2");

    survivor.cutPower();
    survivor.start();
    cluster.runFor(seconds(2));
    operator.recover(survivor);

    assertThat(cluster.readAll("scans")).containsExactly("parcel 1", "parcel 2");
  }

  @Test
  void aLoneSurvivorThatIsRolledBackWaitsForThoseWhoMayHaveJoinedItSince() {
    loseTheOthersAfter(() -> {});
    operator.recover(survivor);
    cluster.runFor(seconds(1));
    var snapshot = survivor.disk().syncedOnly();
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(10));
    operator.save("scans", "parcel 2");
    cluster.runFor(seconds(3));

    cluster.nodes().forEach(SimNode::crash);
    survivor.restartOnSnapshot(snapshot);
    cluster.runFor(seconds(10));
    assertThat(survivor.leadership(cluster.partitionOf("scans"))).isNull();
    cluster.nodes().forEach(SimNode::start);

    assertThat(cluster.readAll("scans")).containsExactly("parcel 1", "parcel 2");
  }

  @Test
  void aStreamWhoseOnlyDiskIsLostStartsAgainEmpty() {
    cluster.withStream("single", 1);
    operator.save("single", "lost");
    SimNode only = cluster.leaderOf("single");
    int epoch = requireNonNull(only.leadership(cluster.partitionOf("single"))).epoch();
    only.wipe();
    cluster.runFor(seconds(3));
    SimNode other = cluster.node(only.id() % 3 + 1);
    assertThat(operator.plan(other).skipped())
        .containsExactly(new RecoveryPlan.Skipped("single", 0, Obstacle.NO_REPLICA));
    only.start();
    cluster.runFor(seconds(5));

    assertThat(partOf(operator.recover(other), "single").loss()).isEqualTo(Loss.UNKNOWN);
    operator.save("single", "parcel 1");

    assertThat(cluster.readAll("single")).containsExactly("parcel 1");
    assertThat(
            requireNonNull(other.core().cluster().leaderOf(cluster.partitionOf("single"))).epoch())
        .isGreaterThan(epoch);
  }

  /** The survivor is cut off, and the others do something more before their power fails. */
  private void loseTheOthersAfter(Runnable unseen) {
    saveEverywhere("parcel 1");
    survivor.host().isolate();
    cluster.runFor(seconds(3));
    unseen.run();
    cluster.runFor(seconds(2));
    others.forEach(SimNode::cutPower);
    survivor.host().rejoin();
    cluster.runFor(seconds(1));
  }

  private void form(Setup setup) {
    cluster = setup.start().withStream("scans");
    operator = new Operator(cluster);
    survivor = cluster.node(3);
    others = cluster.nodes().subList(0, 2);
  }

  /** Only a stream that has been given one replica calls that saved. */
  private void saveOnTheSurvivorAlone(String text) {
    cluster.submit(survivor, reassignment(List.of(survivor.id())));
    saveEverywhere(text);
  }

  private Command reassignment(List<Integer> nodes) {
    return new Command.Reassign(List.of(new Command.Reassignment(partitionId(), nodes)));
  }

  private void moveEveryFolder() {
    cluster.nodes().forEach(SimNode::crash);
    cluster.nodes().forEach(node -> node.restartOnCopyOf(node.disk().backup()));
    cluster.runFor(seconds(3));
  }

  private void saveEverywhere(String text) {
    saveEverywhere("scans", text);
  }

  private void saveEverywhere(String stream, String text) {
    operator.save(stream, text);
    cluster.runFor(seconds(2));
  }

  private boolean leads(SimNode node) {
    Raft raft = node.core().raftOf(partitionId());
    return raft != null && raft.isLeader();
  }

  private long sentBytes() {
    return cluster.nodes().stream().mapToLong(node -> node.host().sentBytes()).sum();
  }

  private long partitionId() {
    return cluster.partitionOf("scans");
  }

  private Placement placement() {
    return requireNonNull(cluster.metadata().placement(partitionId()));
  }
}
