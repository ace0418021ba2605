package dev.keelson.partition;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.raft.Raft;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.store.Store;
import dev.keelson.store.disk.SimDisk;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node restarts while the only peer that could know its disk to be old is away. */
@Tag("long")
class RestartWaitTest extends OnePartition {
  private static final long LIMIT_NANOS = seconds(30);

  @Test
  void oldDiskThatOnlyAnAbsentPeerHasSeenDoesNotHelpAStaleNodeToWin() {
    rollBackBehindTheStaleNodesBack(SimNode::restartOnSnapshot);
    assertNothingIsLostIfTheLeaderReturnsAfter(seconds(300));
  }

  @Test
  void waitThatIsLimitedLastsAsLongAsTheLimit() {
    form(Simulation.setup(3).restartWaitNanos(LIMIT_NANOS));

    rollBackBehindTheStaleNodesBack(SimNode::restartOnSnapshot);
    assertNothingIsLostIfTheLeaderReturnsAfter(LIMIT_NANOS - seconds(1));
  }

  @Test
  void copiedFolderWaitsBeyondTheLimit() {
    form(Simulation.setup(3).restartWaitNanos(LIMIT_NANOS));
    rollBackBehindTheStaleNodesBack(SimNode::restartOnCopyOf);
    assertNothingIsLostIfTheLeaderReturnsAfter(3 * LIMIT_NANOS);
  }

  @Test
  void copiedFolderIsANewDiskEvenIfTheWaitIsZero() {
    form(Simulation.setup(3).restartWaitNanos(0));
    rollBackBehindTheStaleNodesBack(SimNode::restartOnCopyOf);

    assertNothingIsLostIfTheLeaderReturnsAfter(seconds(10));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ".wal"})
  void filesThatArePutBackAroundTheFingerprintAreBehindTheMark(String suffix) {
    form(Simulation.setup(3).restartWaitNanos(0));
    rollBackBehindTheStaleNodesBack(
        (node, backup) -> {
          int incarnation = node.store().incarnation();
          node.crash();
          node.tamper(disk -> disk.restoreSome(backup, name -> name.endsWith(suffix)));
          node.start();
          assertThat(node.store().incarnation()).isNotEqualTo(incarnation);
        });

    assertNothingIsLostIfTheLeaderReturnsAfter(LIMIT_NANOS - seconds(1));
  }

  @Test
  void twoRestoredFoldersDoNotVouchForEachOther() {
    form(Simulation.setup(3).restartWaitNanos(LIMIT_NANOS));
    stale.host().isolate();
    cluster.runFor(seconds(1));
    var leaders = leader.disk().backup();
    var suspects = suspect.disk().backup();
    saveParcelVia(leader);

    leader.crash();
    suspect.restartOnCopyOf(suspects);
    leader.restartOnCopyOf(leaders);
    stale.host().rejoin();
    cluster.runFor(3 * LIMIT_NANOS);

    assertThat(leaderNow()).as("no copy that is left has the parcel").isNull();
  }

  @Test
  void processesThatCrashTogetherResumeAtOnceWithTheThirdNodeGone() {
    leader.cutPower();
    cluster.runFor(seconds(5));
    stale.crash();
    suspect.crash();
    cluster.runFor(seconds(1));
    stale.start();
    suspect.start();

    assertServesWithin(millis(1_500));
  }

  /** The log's two threads may both be at work, one of them in the middle of a change of file. */
  @Test
  void crashAtAnyPointOfABusyLogLeavesTheNextStartClean() {
    cluster.producer("scans").sendSteadily(400, 4_000);
    suspect.disk().setSyncNanos(millis(10));
    long continuity = suspect.store().continuity();

    for (int crash = 0; crash < 40; crash++) {
      cluster.runFor(millis(300 + crash));
      suspect.restart();
      assertThat(suspect.store().continuity()).isEqualTo(continuity);
    }
  }

  /** To the leader this is the same as a rollback just after the commit, so no check may object. */
  @Test
  void pausedLeaderMayCountAnAcknowledgmentFromSeveralStartsBeforeARollback() {
    stale.host().isolate();
    cluster.runFor(seconds(2));
    var backup = suspect.disk().backup();
    leader.disk().setSyncNanos(millis(50));
    var publish = cluster.publish(leader, "scans", PARCEL);
    cluster.runFor(millis(20));
    leader.pause();
    leader.host().isolate();

    suspect.cutPower();
    suspect.start();
    suspect.restartOnSnapshot(backup);
    suspect.restart();
    cluster.runFor(millis(100));
    leader.resume();
    cluster.runFor(millis(10));

    assertThat(publish.isSaved()).isTrue();
    cluster.network().heal();
    assertThat(cluster.readAll("scans")).containsExactly(PARCEL);
  }

  @Test
  void crashDoesNotCutShortTheWaitThatARemountBegan() {
    form(Simulation.setup(3).restartWaitNanos(LIMIT_NANOS));
    rollBackBehindTheStaleNodesBack(SimNode::restartOnSnapshot);
    cluster.runFor(seconds(3));
    suspect.restart();

    assertNothingIsLostIfTheLeaderReturnsAfter(seconds(20));
  }

  @Test
  void peerThatWasHeardSinceTheRemountIsNotAwaitedAgainAfterACrash() {
    suspect.cutPower();
    suspect.start();
    cluster.runFor(seconds(2));
    leader.cutPower();
    suspect.restart();

    assertServesWithin(millis(1_500));
  }

  @Test
  void processThatWasDownForLongResumesAtOnceOnTheSameMount() {
    leader.cutPower();
    cluster.runFor(seconds(1));
    suspect.crash();
    cluster.runFor(seconds(60));

    suspect.start();

    assertServesWithin(seconds(2));
  }

  @Test
  void timeSpentCutOffIsNoPartOfTheWait() {
    form(Simulation.setup(3).restartWaitNanos(LIMIT_NANOS));
    rollBackBehindTheStaleNodesBack(SimNode::restartOnSnapshot);
    suspect.host().isolate();
    cluster.runFor(2 * LIMIT_NANOS);
    suspect.host().rejoin();
    assertNothingIsLostIfTheLeaderReturnsAfter(seconds(10));
  }

  @Test
  void timeSpentPausedIsNoPartOfTheWait() {
    form(Simulation.setup(3).restartWaitNanos(LIMIT_NANOS));
    rollBackBehindTheStaleNodesBack(SimNode::restartOnSnapshot);
    cluster.runFor(seconds(2));
    suspect.pause();
    cluster.runFor(2 * LIMIT_NANOS);
    suspect.resume();
    assertNothingIsLostIfTheLeaderReturnsAfter(seconds(10));
  }

  @Test
  void nodeThatRebootsWaitsThoughAPeerSawItGo() {
    form(Simulation.setup(3).restartWaitNanos(LIMIT_NANOS));
    leader.cutPower();
    cluster.runFor(seconds(2));
    suspect.cutPower();
    suspect.start();
    cluster.runFor(LIMIT_NANOS - seconds(1));

    assertThat(leaderNow()).isNull();
  }

  /** The peer is paused only very briefly, but the node was running all that time. */
  @Test
  void closedPortAfterASilenceDoesNotEndTheWait() {
    cluster.runFor(seconds(2));
    stale.host().isolate();
    var backup = suspect.disk().backup();
    saveParcelVia(leader);
    cluster.runUntil(() -> !stale.core().peers().isUp(suspect.id()), seconds(1));
    leader.pause();
    suspect.crash();
    stale.host().rejoin();
    cluster.runFor(seconds(2));

    suspect.restartOnSnapshot(backup);

    assertNothingIsLostIfTheLeaderReturnsAfter(seconds(10));
  }

  /** On waking, the peer reads old heartbeats, and then finds the port closed. */
  @Test
  void closedPortAfterAPauseDoesNotEndTheWait() {
    cluster.runFor(seconds(2));
    stale.pause();
    cluster.runFor(seconds(1));
    var backup = suspect.disk().backup();
    saveParcelVia(leader);
    cluster.runFor(seconds(2));
    leader.pause();
    suspect.crash();
    stale.resume();
    cluster.runFor(seconds(2));

    suspect.restartOnSnapshot(backup);

    assertNothingIsLostIfTheLeaderReturnsAfter(seconds(10));
  }

  @Test
  void majorityGoesOnAfterALimitedWaitWhenOneNodeNeverReturnsFromAPowerCut() {
    form(Simulation.setup(3).restartWaitNanos(LIMIT_NANOS));
    cluster.nodes().forEach(SimNode::cutPower);

    stale.start();
    suspect.start();

    assertServesWithin(LIMIT_NANOS + seconds(2));
  }

  @Test
  void nobodyWaitsWhenAllReturnFromAPowerCut() {
    cluster.nodes().forEach(SimNode::cutPower);

    cluster.nodes().forEach(SimNode::start);

    assertServesWithin(seconds(1));
  }

  /**
   * The node's own log names a voter that will never be heard, and only a leader can correct that.
   */
  @Test
  void copiedFolderRejoinsAPartitionWhoseVotersHaveChangedMeanwhile() {
    cluster = Simulation.ofNodes(5).withStream("scans", 5);
    SimNode moved = cluster.followersOf("scans").getFirst();
    SimNode wiped = cluster.followersOf("scans").getLast();
    cluster.runFor(seconds(2));
    moved.crash();
    var copy = moved.disk().backup();
    wiped.wipe();
    wiped.start();
    cluster.runFor(seconds(10));

    moved.tamper(disk -> disk.restore(copy));
    moved.start();
    cluster.runFor(seconds(20));

    assertThat(moved.core().isWaitingAfterRestart(partitionId())).isFalse();
    assertThat(cluster.leaderOf("scans").replicas().statuses())
        .flatMap(ReplicaStatus::followers)
        .allMatch(follower -> follower.backlogEntries() == 0);
  }

  /** The node's log already has the move's version, and still names the node that was to leave. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void diskThatStoppedDuringAMoveDoesNotWaitForTheNodeThatHasLeft(boolean isCopy) {
    form(Simulation.setup(5));
    SimNode leaving = stale;
    cluster.runFor(seconds(5));
    cluster.submit(leader, new Command.DrainNode(leaving.id()));
    Raft raft = Objects.requireNonNull(suspect.core().raftOf(partitionId()));
    cluster.await("the swap", () -> raft.membership().swapping());
    cluster.runFor(millis(20));
    suspect.crash();
    cluster.runFor(seconds(60));
    cluster.submit(leader, new Command.RemoveNode(leaving.id()));
    assertThat(cluster.metadata().node(leaving.id())).isNull();
    leaving.cutPower();

    restartOnNewMount(suspect, isCopy);
    cluster.runFor(seconds(20));

    assertThat(suspect.core().isWaitingAfterRestart(partitionId())).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void newcomerDoesNotWaitForAVoterThatTheSameMoveHasReplaced(boolean isCopy) {
    form(Simulation.setup(5));
    cluster.runFor(seconds(5));
    cluster.submit(leader, new Command.DrainNode(stale.id()));
    cluster.submit(leader, new Command.DrainNode(suspect.id()));
    Raft raft = Objects.requireNonNull(leader.core().raftOf(partitionId()));
    cluster.await("the first swap", () -> raft.membership().swapping());
    int first = Assignment.ReplicaSlot.nodeOf(raft.membership().successor());
    SimNode second =
        cluster.nodes().stream()
            .filter(node -> !List.of(leader, stale, suspect, cluster.node(first)).contains(node))
            .findFirst()
            .orElseThrow();
    cluster.await("its replica", () -> second.core().raftOf(partitionId()) != null);
    cluster.runFor(millis(20));

    restartOnNewMount(second, isCopy);
    cluster.runFor(seconds(20));

    assertThat(Objects.requireNonNull(cluster.metadata().placement(partitionId())).isMoving())
        .isFalse();
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, false", "true, true", "false, true"})
  void diskFromBeforeAMoveWaitsForThePeerThatItsOwnAssignmentDoesNotName(
      boolean isCopy, boolean hasSpares) {
    form(hasSpares ? Simulation.setup(4) : Simulation.setup(4).withoutSpares());
    cluster.runFor(seconds(5));
    List<SimNode> old = List.of(leader, stale);
    SimNode informedPeer =
        cluster.nodes().stream()
            .filter(n -> !old.contains(n) && n != suspect)
            .findAny()
            .orElseThrow();
    var backup = suspect.disk().backup();
    suspect.disk().freeze(); // So the old replicas hear of nothing that the copy lacks.
    cluster.submit(leader, new Command.DrainNode(leader.id()));
    cluster.runFor(seconds(20));
    assertThat(cluster.replicasOf("scans")).contains(informedPeer).doesNotContain(leader);
    old.forEach(suspect::cutFrom);
    cluster.runFor(seconds(1));
    suspect.disk().thaw();
    cluster.runFor(seconds(5));
    if (hasSpares) {
      // The peer has the suspect's vote, and must lead to give it back. So it gets the longer log.
      stale.host().isolate();
      cluster.await("a publish", cluster.publish(informedPeer, "scans", "filler")::isSaved);
      leader.crash();
      stale.host().rejoin();
      stale.cutFrom(suspect);
      cluster.await("an election", () -> leaderNow() == informedPeer);
      leader.start();
      cluster.await(
          "the suspect's vote",
          () ->
              cluster.votersOf(partitionId()).stream()
                  .allMatch(voters -> voters.contains(suspect.id())));
      cluster.runFor(seconds(1));
    }
    old.forEach(informedPeer::cutFrom);
    cluster.runFor(seconds(4));
    saveParcelVia(informedPeer);
    cluster.runFor(seconds(3));

    if (isCopy) {
      informedPeer.wipe();
      informedPeer.start();
    } else {
      informedPeer.cutPower();
    }
    suspect.crash();
    cluster.network().heal();
    cluster.runFor(seconds(3));
    suspect.host().setLagNanos(millis(30));
    suspect.tamper(isCopy ? disk -> disk.restore(backup) : disk -> disk.revertTo(backup));
    suspect.start();
    cluster.runFor(seconds(20));

    assertThat(leaderNow()).as("no copy within reach has the parcel").isNull();
  }

  @Test
  void replicaThatIsBeingRefilledDoesNotWaitForAnInitialVoterThatWasRemoved() {
    cluster = Simulation.ofNodes(5).withStreams("s", 15);
    cluster.submit(new Command.DrainNode(5));
    cluster.runFor(seconds(40));
    cluster.submit(new Command.RemoveNode(5));
    cluster.node(5).cutPower();
    cluster.runFor(seconds(5));
    SimNode refilled = cluster.node(4);
    refilled.wipe();
    refilled.start();
    cluster.await("its replicas", () -> refilled.store().logs().size() > 3);
    cluster.runFor(millis(20));

    cluster.nodes().subList(0, 4).forEach(SimNode::crash);
    cluster.nodes().subList(0, 4).forEach(SimNode::start);
    cluster.runFor(seconds(5));

    assertThat(refilled.store().logs())
        .noneMatch(log -> refilled.core().isWaitingAfterRestart(log.id()));
  }

  @Test
  void diskThatIsKnownToBeOldHasNobodyToWaitFor() {
    var copy = suspect.disk().backup();
    cluster.publish("scans", PARCEL);
    cluster.runFor(seconds(2));
    stale.cutPower();

    suspect.restartOnCopyOf(copy);
    cluster.runFor(seconds(3));

    assertThat(suspect.core().isWaitingAfterRestart(partitionId())).isFalse();
  }

  @Test
  void emptyDiskHasNobodyToWaitFor() {
    stale.cutPower();
    suspect.wipe();
    suspect.start();
    cluster.runFor(seconds(10));

    assertThat(suspect.core().raftOf(partitionId())).isNotNull();
    assertThat(suspect.core().isWaitingAfterRestart(partitionId())).isFalse();
  }

  @Test
  void replicaThatIsGivenAfterTheRebootWaitsForNobody() {
    form(Simulation.setup(5).restartWaitNanos(FOR_EVER_NANOS));
    cluster.withStream("old", 5).runFor(seconds(2));
    cluster.node(5).cutPower();
    cluster.node(3).cutPower();
    cluster.node(4).cutPower();
    cluster.node(4).start();
    cluster.runFor(seconds(3));

    cluster.withStream("new", 5).runFor(seconds(1));

    assertThat(cluster.node(4).core().isWaitingAfterRestart(cluster.partitionOf("old"))).isTrue();
    assertThat(cluster.node(4).core().isWaitingAfterRestart(cluster.partitionOf("new"))).isFalse();
  }

  /** The node's log may not name the other voters, so it cannot know which nodes it has to hear. */
  @Test
  void replicaThatHasNoAssignmentWaits() {
    Store store = suspect.store();
    suspect.loop().loops().shardOf(1_000).execute(() -> store.create(1_000, Integer.MAX_VALUE));
    cluster.runFor(seconds(2));
    suspect.host().isolate(); // Or the controller would show that this slot is yet to be given.

    suspect.cutPower();
    suspect.start();
    cluster.runFor(seconds(3));

    assertThat(suspect.core().isWaitingAfterRestart(1_000)).isTrue();
  }

  /** Leaves the parcel on the paused leader alone, with the other two able to elect. */
  private void rollBackBehindTheStaleNodesBack(BiConsumer<SimNode, SimDisk.Backup> putBack) {
    stale.host().isolate();
    cluster.runFor(millis(500));
    var backup = suspect.disk().backup();
    saveParcelVia(leader);
    cluster.runFor(seconds(2));

    leader.pause();
    putBack.accept(suspect, backup);
    stale.host().rejoin();
  }

  /** A copy gets a new incarnation and never waits. Only the reboot reaches the restart wait. */
  private static void restartOnNewMount(SimNode node, boolean isCopy) {
    if (isCopy) {
      node.restartOnCopyOf(node.disk().backup());
    } else {
      node.cutPower();
      node.start();
    }
  }

  private void assertServesWithin(long limitNanos) {

    assertThat(cluster.runUntil(() -> leaderNow() != null, limitNanos)).isTrue();
  }
}
