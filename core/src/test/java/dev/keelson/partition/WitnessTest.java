package dev.keelson.partition;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.partition.ReplicaManager.CONTROLLER_PARTITION;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.Recoveries.Vouched;
import dev.keelson.cluster.controller.OutRecords;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.raft.Raft;
import dev.keelson.sim.Setup;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.store.disk.SimDisk;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The suspect reboots while the stale node is down, and somebody can speak for its disk. */
@Tag("long")
class WitnessTest extends OnePartition {
  @Test
  void orderlyRebootsBesideADeadNodeStopNothing() {
    stale.cutPower();
    cluster.runFor(seconds(1));

    for (SimNode node : List.of(suspect, leader, suspect, suspect)) {
      stopAndSwitchOff(node);
      node.start();
      assertWritesWithin(seconds(3));
    }

    assertThat(cluster.currentLeaderOf(CONTROLLER_PARTITION)).isNotNull();
    stale.start();
    new Operator(cluster).awaitWhole();
  }

  /** The link is down when the stop looks for a holder, or is cut once it has found one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stallOfTheOnlyOtherNodeDuringAStopStillLeavesAWitness(boolean isFoundFirst) {
    stale.cutPower();
    cluster.runFor(seconds(1));
    if (isFoundFirst) {
      suspect.leave();
      cluster.await("the close", () -> !suspect.core().peers().isUp(leader.id()));
      leader.host().isolate();
      cluster.after(seconds(7), leader.host()::rejoin);
    } else {
      leader.pause();
      cluster.runFor(seconds(1));
      suspect.leave();
      cluster.after(seconds(4), leader::resume);
    }
    cluster.await("the stop", () -> !suspect.isRunning());
    suspect.cutPower();

    suspect.start();

    assertWritesWithin(seconds(8));
  }

  @Test
  void slowLastSyncStillLeavesAWitness() {
    stale.cutPower();
    cluster.runFor(seconds(1));
    suspect.disk().freeze();
    cluster.after(seconds(9), suspect.disk()::thaw);
    stopAndSwitchOff(suspect);

    suspect.start();

    assertWritesWithin(seconds(3));
  }

  @Test
  void lastNodeToBeStoppedWaitsForNoWitness() {
    stop(stale);
    stop(leader);
    long beganNanos = cluster.nanos();

    stop(suspect);

    assertThat(cluster.nanos() - beganNanos).isLessThan(seconds(4));
  }

  @Test
  void holderOfAMarkStillHasItAfterAKill() {
    stale.cutPower();
    cluster.runFor(seconds(1));
    stopAndSwitchOff(suspect);
    leader.restart();

    suspect.start();

    assertWritesWithin(seconds(3));
  }

  @Test
  void stopWhileAllAreUpNeedsNoParticularPeerAfterwards() {
    for (SimNode dies : List.of(leader, stale)) {
      stop(suspect);
      dies.crash();
      suspect.start();
      assertWritesWithin(seconds(3));
      dies.start();
      new Operator(cluster).awaitWhole();
    }
  }

  @Test
  void nodeWhoseDiskIsFrozenAtItsStopKeepsItsOwnMark() {
    stale.cutPower();
    cluster.runFor(seconds(1));
    suspect.disk().freeze();
    suspect.leave();
    cluster.runFor(seconds(10));
    suspect.crash();
    suspect.disk().thaw();

    suspect.start();

    assertWritesWithin(seconds(3));
  }

  @Test
  void stopMarkDoesNotVouchForAnEarlierStateOfTheDisk() {
    stale.crash();
    cluster.runFor(seconds(2));
    SimDisk.Backup backup = suspect.disk().backup();
    saveParcelVia(leader);
    stopAndSwitchOff(suspect);

    suspect.restartOnSnapshot(backup);
    cluster.await("its link", () -> leader.isLinkedToProcess(suspect.processId()));
    leader.crash();
    stale.start();

    assertNoLeaderUntilTheStartOf(leader);
  }

  @Test
  void originalOfAStoppedNodeWaitsOnceItsCloneHasUsedTheMark() {
    stale.crash();
    cluster.runFor(seconds(1));
    stop(suspect);
    SimDisk.Backup original = suspect.disk().backup();
    suspect.restartOnSnapshot(original);
    assertWritesWithin(seconds(3));
    leader.crash();
    suspect.crash();

    suspect.tamper(disk -> disk.revertWithMemoryTo(original));
    suspect.start();
    stale.start();

    assertNoLeaderUntilTheStartOf(leader);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void powerCutsBesideANodeThatIsOutStopNothing(int cutsInARow) {
    formAwayFromTheController();

    for (SimNode node : List.of(suspect, leader, suspect)) {
      for (int cut = 0; cut < cutsInARow; cut++) {
        cluster.runFor(millis(100));
        node.cutPower();
        node.start();
      }
      assertWritesWithin(seconds(3));
    }
  }

  @Test
  void powerCutDoesNotStopAStreamThatWasCreatedDuringTheAbsence() {
    formAwayFromTheController();
    cluster.withTopics(List.of(topicOn("later", List.of(4, 5, 6))));
    cluster.runFor(millis(100));

    suspect.cutPower();
    suspect.start();

    assertThat(cluster.runUntil(() -> !suspect.replicas().isAnyInDoubt(), seconds(3))).isTrue();
  }

  /** Node 7 shares the vote of node 6, which is out, when the power fails. */
  @ParameterizedTest
  @ValueSource(ints = {4, 5, 7})
  void powerCutInTheMiddleOfARebuildStopsNothing(int victim) {
    formAwayFromTheController();
    cluster.addNode();
    cluster.runFor(seconds(5));
    saveParcelVia(leader);
    var move =
        new Command.Reassign(List.of(new Command.Reassignment(partitionId(), List.of(4, 5, 7))));
    List.of(4, 5, 7).forEach(id -> cluster.node(id).disk().setSyncNanos(millis(30)));
    cluster.submit(move);
    cluster.await("the swap", () -> isSwapping(leader));
    long swapIndex = requireNonNull(leader.log(partitionId())).lastIndex();
    cluster.await(
        "the swap's entry",
        () -> requireNonNull(leader.log(partitionId())).durableIndex() >= swapIndex);

    cluster.node(victim).cutPower();
    cluster.node(victim).start();

    assertWritesWithin(seconds(5));
    cluster.await("the rebuild", () -> cluster.metadata().partitionsOn(stale.id()) == 0);
  }

  /**
   * Node 7 has rebooted since node 6 went out, and so does not shut it out. The two elect node 7
   * with the first leader's vote, of which the witness knows nothing.
   */
  @Test
  void diskThatWentBackToBeforeASwapWaitsForTheNewcomer() {
    formAwayFromTheController(
        Simulation.setup(7).smallController().withoutSpares(), () -> cluster.node(7).cutPower());
    SimNode newcomer = cluster.node(7);
    newcomer.start();
    cluster.runFor(seconds(3));
    cluster.submit(
        new Command.Reassign(List.of(new Command.Reassignment(partitionId(), List.of(4, 5, 7)))));
    suspect.host().setLagNanos(millis(5));
    cluster.await("the learner", () -> raftOf(leader).committedMembership().members().size() == 4);
    SimDisk.Backup beforeTheSwap = leader.disk().backup();
    controllers().forEach(node -> node.host().isolate());
    cluster.await("the swap", () -> isSwapping(leader));
    suspect.crash();
    cluster.await("the newcomer to have the swap", () -> isSwapping(newcomer));
    stale.cutFrom(leader);
    stale.start();
    leader.restart();
    cluster.runFor(seconds(5));
    saveParcelVia(newcomer);
    List.of(leader, stale, newcomer).forEach(SimNode::crash);

    controllers().forEach(node -> node.host().rejoin());
    leader.restartOnSnapshot(beforeTheSwap);
    suspect.start();

    assertNoLeaderUntilTheStartOf(newcomer);
  }

  @Test
  void powerCutDoesNotStopFiveReplicasOfWhichTwoAreOut() {
    cluster = Simulation.ofNodes(8).withTopics(List.of(topicOn("scans", List.of(4, 5, 6, 7, 8))));
    suspect = cluster.node(5);
    cluster.runFor(seconds(2));
    cluster.node(7).cutPower();
    cluster.node(8).cutPower();
    cluster.runFor(seconds(2));

    suspect.cutPower();
    suspect.start();

    assertWritesWithin(seconds(3));
  }

  @Test
  void zoneThatIsDownAndAPowerCutLeaveEveryPartitionWithALeader() {
    cluster = Simulation.setup(9).racks(3).start().withStreams("s", 60);
    cluster.runFor(seconds(10));
    cluster.rackOf(cluster.leaderOf(CONTROLLER_PARTITION)).forEach(SimNode::cutPower);
    cluster.runFor(seconds(2));
    List<Integer> controllers = cluster.votersOf(CONTROLLER_PARTITION).getFirst();
    SimNode node =
        cluster.nodes().stream()
            .filter(any -> any.isRunning() && !controllers.contains(any.id()))
            .findFirst()
            .orElseThrow();

    node.cutPower();
    node.start();
    cluster.runFor(seconds(3));

    assertThat(cluster.metadata().placements())
        .allMatch(placement -> cluster.currentLeaderOf(placement.partitionId()) != null);
  }

  /** The witness is killed before it has saved how far the suspect had come. */
  @Test
  void diskThatWentBackDuringAnAbsenceGetsWhatItLacksFromItsWitness() {
    formAwayFromTheController();
    SimDisk.Backup backup = suspect.disk().backup();
    saveParcelVia(leader);
    leader.restart();

    suspect.restartOnSnapshot(backup);
    cluster.runFor(seconds(5));
    stale.start();
    new Operator(cluster).awaitWhole();
    leader.crash();

    assertThat(cluster.readAll("scans")).containsExactly(PARCEL);
  }

  /** The witness still takes the stale node for out. Only the controller knows better. */
  @Test
  void diskThatWentBackToBeforeAReturnWaitsForTheNodeThatReturned() {
    formAwayFromTheController();
    SimDisk.Backup backup = suspect.disk().backup();
    leader.crash();
    stale.start();
    assertWritesWithin(seconds(3));
    stale.crash();
    controllers().forEach(SimNode::pause);

    suspect.restartOnSnapshot(backup);
    leader.start();
    cluster.runFor(seconds(10));
    controllers().forEach(SimNode::resume);

    assertNoLeaderUntilTheStartOf(stale);
  }

  @Test
  void originalDoesNotServeWithTheNodeThatWasOutOnceItsCloneHasServedWithTheWitness() {
    formAwayFromTheController();
    suspect.crash();
    SimDisk.Backup original = suspect.disk().backup();
    // Only the metadata is to tell of the clone: nodes that the original meets have not met it.
    controllers().stream()
        .filter(node -> !node.equals(cluster.leaderOf(CONTROLLER_PARTITION)))
        .forEach(suspect::cutFrom);
    suspect.restartOnSnapshot(original);
    assertWritesWithin(seconds(3));
    cluster.leaderOf(CONTROLLER_PARTITION).crash();
    leader.crash();
    suspect.crash();
    cluster.network().heal();

    suspect.tamper(disk -> disk.revertWithMemoryTo(original));
    suspect.start();
    stale.start();

    assertNoLeaderUntilTheStartOf(leader);
  }

  /** Only the metadata still knows of the clone, and the controller is down. */
  @Test
  void originalDoesNotServeOnceTheWitnessOfItsCloneHasGoneBack() {
    formAwayFromTheController();
    suspect.crash();
    SimDisk.Backup original = suspect.disk().backup();
    SimDisk.Backup beforeTheClone = leader.disk().backup();
    suspect.restartOnSnapshot(original);
    assertWritesWithin(seconds(3));
    cluster.nodes().forEach(SimNode::crash);

    suspect.tamper(disk -> disk.revertWithMemoryTo(original));
    leader.restartOnSnapshot(beforeTheClone);
    suspect.start();
    stale.start();
    cluster.runFor(seconds(20));

    assertThat(leaderNow()).isNull();
    assertThat(leader.replicas().waiting().awaitedNodes()).containsExactly(1, 2, 3);
  }

  @Test
  void nodeThatWasOutCountsAgainWithNoControllerOnceBothOthersHaveSeenItReturn() {
    formAwayFromTheController();
    controllers().forEach(SimNode::crash);
    stale.start();
    cluster.runFor(seconds(2));

    leader.crash();

    assertWritesWithin(seconds(2));
  }

  @Test
  void nodeThatReturnsWhileAReplicaAndTheControllerAreDownWaitsAndTheStatusNamesThatReplica() {
    formAwayFromTheController();
    controllers().forEach(SimNode::crash);
    leader.crash();
    stale.start();
    cluster.runFor(seconds(10));
    assertThat(leaderNow()).isNull();
    assertThat(suspect.replicas().waiting().awaitedNodes()).containsExactly(leader.id());

    controllers().forEach(SimNode::start);

    assertWritesWithin(seconds(5));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicasThatLostPowerWhileANodeWasOutNeedTheControllerThoughItReturns(boolean diesAgain) {
    formAwayFromTheController();
    cluster.nodes().forEach(SimNode::cutPower);
    List.of(leader, suspect, stale).forEach(SimNode::start);
    cluster.runFor(seconds(3));
    if (diesAgain) {
      stale.cutPower();
    }
    cluster.runFor(seconds(5));
    assertThat(leaderNow()).isNull();
    assertThat(suspect.replicas().waiting().awaitedNodes()).containsExactly(1, 2, 3);

    controllers().forEach(SimNode::start);

    assertWritesWithin(seconds(5));
  }

  @Test
  void operatorEndsTheWaitOfOneStartThroughAnyNodeAndOffsetsDoNotJump() {
    saveParcelVia(leader);
    stale.cutPower();
    suspect.cutPower();
    suspect.start();
    cluster.runFor(seconds(3));
    String earlier = suspect.core().cluster().recoveries().doubtedStart();
    suspect.cutPower();
    suspect.start();
    cluster.runFor(seconds(3));
    assertThat(vouch(leader, suspect, earlier)).isEqualTo(Vouched.OTHER_START);
    cluster.runFor(seconds(10));
    assertThat(leaderNow()).isNull();

    String start = suspect.core().cluster().recoveries().doubtedStart();
    assertThat(vouch(leader, suspect, start)).isEqualTo(Vouched.DONE);

    assertWritesWithin(seconds(2));
    assertThat(cluster.metadata().lastRecoveryVersion()).isZero();
    assertThat(cluster.readAll("scans")).containsExactly(PARCEL, PARCEL);
  }

  @Test
  void operatorsWordReachesItsNodeAcrossACutLink() {
    leader.cutFrom(suspect);
    cluster.runFor(seconds(5));

    assertThat(vouch(leader, suspect, "another")).isEqualTo(Vouched.OTHER_START);
  }

  /** The two may have been recovered on meanwhile, which only the operator can know. */
  @Test
  void operatorsWordForOneNodeFreesAControllerThatWaitsForTwoAbsentNodes() {
    cluster = Simulation.ofNodes(5);
    cluster.runFor(seconds(3));
    cluster.nodes().forEach(SimNode::crash);
    controllers().forEach(SimNode::start);
    cluster.runFor(seconds(10));
    assertThat(cluster.currentLeaderOf(CONTROLLER_PARTITION)).isNull();

    SimNode first = cluster.node(1);
    vouch(first, first, first.core().cluster().recoveries().doubtedStart());
    cluster.runFor(seconds(2));

    assertThat(cluster.currentLeaderOf(CONTROLLER_PARTITION)).isNotNull();
  }

  private Vouched vouch(SimNode via, SimNode node, String start) {
    var outcome = new ArrayList<Vouched>();
    via.<Vouched>request(
        (core, reply) -> core.cluster().recoveries().vouch(node.id(), start, reply),
        Vouched.NO_ANSWER,
        outcome::add);
    cluster.await("the answer", () -> !outcome.isEmpty());
    return outcome.getFirst();
  }

  /** The stream is on nodes 4 to 6, and node 6 has been down for two seconds. */
  private void formAwayFromTheController() {
    formAwayFromTheController(Simulation.setup(6), () -> {});
  }

  private void formAwayFromTheController(Setup setup, Runnable beforeTheAbsence) {
    cluster = setup.start();
    cluster.withTopics(List.of(topicOn("scans", List.of(4, 5, 6))));
    leader = cluster.node(4);
    suspect = cluster.node(5);
    stale = cluster.node(6);
    cluster.runFor(seconds(3));
    beforeTheAbsence.run();
    stale.crash();
    cluster.runFor(seconds(2));
    assertThat(OutRecords.in(cluster.metadata())).hasSize(1);
  }

  private List<SimNode> controllers() {
    return cluster.nodes().subList(0, 3);
  }

  private static NewTopic topicOn(String name, List<Integer> nodes) {
    return new NewTopic(name, 1, nodes.size(), TopicSettings.DEFAULT, List.of(nodes));
  }

  private void stop(SimNode node) {
    node.leave();
    cluster.await("the stop", () -> !node.isRunning());
  }

  private void stopAndSwitchOff(SimNode node) {
    stop(node);
    node.cutPower();
    cluster.runFor(millis(100));
  }

  private void assertWritesWithin(long nanos) {
    long deadlineNanos = cluster.nanos() + nanos;
    cluster.runFor(millis(500));
    assertThat(cluster.runUntil(() -> leaderNow() != null, nanos)).as("a leader").isTrue();
    saveParcelVia(suspect);
    assertThat(cluster.nanos()).isLessThan(deadlineNanos);
  }

  private void assertNoLeaderUntilTheStartOf(SimNode knowsBetter) {
    cluster.runFor(seconds(20));
    assertThat(leaderNow()).isNull();
    knowsBetter.start();
    assertThat(cluster.readAll("scans")).containsExactly(PARCEL);
  }

  private boolean isSwapping(SimNode node) {
    return raftOf(node).membership().swapping();
  }

  private Raft raftOf(SimNode node) {
    return requireNonNull(node.core().raftOf(partitionId()));
  }
}
