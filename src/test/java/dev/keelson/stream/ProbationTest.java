package dev.keelson.stream;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.Topic;
import dev.keelson.peer.Hearing;
import dev.keelson.raft.Raft;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.store.SimDisk;
import dev.keelson.store.Store;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** A node restarts while the only peer that could know its disk to be old is away. */
class ProbationTest extends OneStream {
  @Test
  void oldDiskThatOnlyAnAbsentPeerHasSeenDoesNotHelpAStaleNodeToWin() {
    rollBackBehindTheStaleNodesBack(SimNode::restartOnSnapshot);
    assertNothingIsLostIfTheLeaderReturnsAfter(Hearing.DEFAULT_WAIT_NANOS - seconds(1));
  }

  @Test
  void waitCanBeMadeAsLongAsOneLikes() {
    form(Simulation.setup(3).witnessWaitNanos(FOR_EVER_NANOS));

    rollBackBehindTheStaleNodesBack(SimNode::restartOnSnapshot);
    assertNothingIsLostIfTheLeaderReturnsAfter(seconds(300));
  }

  @Test
  void copiedFolderWaitsBeyondTheLimit() {
    rollBackBehindTheStaleNodesBack(SimNode::restartOnCopyOf);
    assertNothingIsLostIfTheLeaderReturnsAfter(3 * Hearing.DEFAULT_WAIT_NANOS);
  }

  @Test
  void copiedFolderWaitsForNobodyIfTheWaitIsZero() {
    form(Simulation.setup(3).witnessWaitNanos(0));
    leader.cutPower();

    suspect.restartOnCopyOf(suspect.disk().backup());

    assertServesWithin(seconds(2));
  }

  @Test
  void peerThatSawThePortClosedAllAlongIsWitnessEnough() {
    leader.cutPower();
    cluster.runFor(seconds(1));
    suspect.crash();
    cluster.runFor(seconds(60));

    suspect.start();

    assertServesWithin(seconds(2));
  }

  @Test
  void timeSpentCutOffIsNoPartOfTheWait() {
    rollBackBehindTheStaleNodesBack(SimNode::restartOnSnapshot);
    suspect.host().isolate();
    cluster.runFor(2 * Hearing.DEFAULT_WAIT_NANOS);
    suspect.host().rejoin();
    assertNothingIsLostIfTheLeaderReturnsAfter(seconds(10));
  }

  @Test
  void closedPortIsNotWitnessEnoughIfALongerWaitWasAskedFor() {
    form(Simulation.setup(3).witnessWaitNanos(seconds(3_600)));
    cluster.node(1).cutPower();
    cluster.runFor(seconds(2));

    cluster.node(2).restart();
    cluster.runFor(seconds(60));

    assertThat(leaderNow()).isNull();
  }

  @Test
  void peerThatLookedAwayIsNotWitnessEnough() {
    leader.cutPower();
    suspect.crash();
    stale.host().isolate();
    cluster.runFor(seconds(5));
    stale.host().rejoin();
    cluster.runFor(seconds(5));

    suspect.start();
    cluster.runFor(seconds(10));

    assertThat(leaderNow()).isNull();
  }

  /** The peer looks away for less than a blink, but the node was running all the while. */
  @Test
  void closedPortAfterASilenceIsNotWitnessEnough() {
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
  void closedPortAfterAPauseIsNotWitnessEnough() {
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
  void majorityGoesOnAfterTheWaitWhenOneNodeNeverReturnsFromAPowerCut() {
    cluster.nodes().forEach(SimNode::cutPower);

    stale.start();
    suspect.start();

    assertServesWithin(Hearing.DEFAULT_WAIT_NANOS + seconds(2));
  }

  @Test
  void nobodyWaitsWhenAllReturnFromAPowerCut() {
    cluster.nodes().forEach(SimNode::cutPower);

    cluster.nodes().forEach(SimNode::start);

    assertServesWithin(seconds(1));
  }

  /** Its own log names a voter that will never be heard, and only a leader can tell it better. */
  @Test
  void copiedFolderRejoinsAStreamWhoseVotersHaveChangedMeanwhile() {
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

    assertThat(moved.core().awaitsWitness(stream())).isFalse();
    assertThat(cluster.leaderOf("scans").core().hosting().replicas())
        .flatMap(ReplicaStatus::followers)
        .allMatch(follower -> follower.lagEntries() == 0);
  }

  /** Its log already has the move's version, and still names the node that was to leave. */
  @Test
  void copiedFolderThatStoppedDuringAMoveDoesNotWaitForTheNodeThatHasLeft() {
    form(Simulation.setup(5));
    SimNode leaving = stale;
    cluster.runFor(seconds(5));
    cluster.submit(leader, new Command.DrainNode(leaving.id()));
    Raft raft = Objects.requireNonNull(suspect.core().raftOf(stream()));
    cluster.await("the swap", () -> raft.membership().swapping());
    cluster.runFor(millis(20));
    suspect.crash();
    cluster.runFor(seconds(60));
    cluster.submit(leader, new Command.RemoveNode(leaving.id()));
    assertThat(cluster.metadata().node(leaving.id())).isNull();
    leaving.cutPower();

    suspect.restartOnCopyOf(suspect.disk().backup());
    cluster.runFor(seconds(20));

    assertThat(suspect.core().awaitsWitness(stream())).isFalse();
  }

  @Test
  void newcomersCopiedFolderDoesNotWaitForAVoterThatTheSameMoveHasReplaced() {
    form(Simulation.setup(5));
    cluster.runFor(seconds(5));
    cluster.submit(leader, new Command.DrainNode(stale.id()));
    cluster.submit(leader, new Command.DrainNode(suspect.id()));
    Raft raft = Objects.requireNonNull(leader.core().raftOf(stream()));
    cluster.await("the first swap", () -> raft.membership().swapping());
    int first = Assignment.Seat.nodeOf(raft.membership().successor());
    SimNode second =
        cluster.nodes().stream()
            .filter(node -> !List.of(leader, stale, suspect, cluster.node(first)).contains(node))
            .findFirst()
            .orElseThrow();
    cluster.await("its replica", () -> second.core().raftOf(stream()) != null);
    cluster.runFor(millis(20));

    second.restartOnCopyOf(second.disk().backup());
    cluster.runFor(seconds(20));

    assertThat(Objects.requireNonNull(cluster.metadata().placement(stream())).isMoving()).isFalse();
  }

  @Test
  void copyFromBeforeAMoveWaitsForTheWitnessThatItsOwnPlanDoesNotName() {
    form(Simulation.setup(4));
    cluster.runFor(seconds(5));
    List<SimNode> old = List.of(leader, stale);
    SimNode witness =
        cluster.nodes().stream()
            .filter(n -> !old.contains(n) && n != suspect)
            .findAny()
            .orElseThrow();
    var backup = suspect.disk().backup();
    suspect.disk().freeze(); // So the old replicas hear of nothing that the copy lacks.
    cluster.submit(leader, new Command.DrainNode(leader.id()));
    cluster.runFor(seconds(20));
    assertThat(cluster.replicasOf("scans")).contains(witness).doesNotContain(leader);
    old.forEach(suspect::cutFrom);
    cluster.runFor(seconds(1));
    suspect.disk().thaw();
    cluster.runFor(seconds(5));
    old.forEach(witness::cutFrom);
    cluster.runFor(seconds(4));
    saveParcelVia(witness);
    cluster.runFor(seconds(3));

    witness.wipe();
    witness.start();
    suspect.crash();
    cluster.network().heal();
    cluster.runFor(seconds(3));
    suspect.host().setLagNanos(millis(30));
    suspect.restartOnCopyOf(backup);
    cluster.runFor(seconds(20));

    assertThat(leaderNow()).as("no copy that is left has the parcel").isNull();
  }

  @Test
  void replicaThatIsBeingRefilledDoesNotWaitForAFounderThatWasRemoved() {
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

    assertThat(refilled.store().logs()).noneMatch(log -> refilled.core().awaitsWitness(log.id()));
  }

  @Test
  void diskThatIsKnownToBeOldHasNobodyToWaitFor() {
    var copy = suspect.disk().backup();
    cluster.publish("scans", PARCEL);
    cluster.runFor(seconds(2));
    stale.cutPower();

    suspect.restartOnCopyOf(copy);
    cluster.runFor(seconds(3));

    assertThat(suspect.core().awaitsWitness(stream())).isFalse();
  }

  @Test
  void norHasAnEmptyDisk() {
    stale.cutPower();
    suspect.wipe();
    suspect.start();
    cluster.runFor(seconds(10));

    assertThat(suspect.core().raftOf(stream())).isNotNull();
    assertThat(suspect.core().awaitsWitness(stream())).isFalse();
  }

  @Test
  void waitEndsWithTheDeletionOfTheStreamThatCausedIt() {
    form(Simulation.setup(5).witnessWaitNanos(FOR_EVER_NANOS));
    deleteTopic("scans");
    cluster.withStream("doomed", 5).runFor(seconds(2));
    restartNode4WithoutNode5();
    assertThat(cluster.node(4).core().awaitsWitness(cluster.streamOf("doomed"))).isTrue();

    deleteTopic("doomed");

    assertThat(newReplicaOnNode4Waits()).isFalse();
  }

  /** Its log may not name the other voters, so there is no knowing whose word is missing. */
  @Test
  void replicaThatHasNoPlanKeepsTheDiskInDoubt() {
    form(Simulation.setup(5).witnessWaitNanos(FOR_EVER_NANOS));
    deleteTopic("scans");
    Store store = cluster.node(4).store();
    cluster.node(4).loop().execute(() -> store.create(1_000, Integer.MAX_VALUE));
    cluster.runFor(seconds(2));

    restartNode4WithoutNode5();

    assertThat(newReplicaOnNode4Waits()).isTrue();
  }

  private void deleteTopic(String name) {
    Topic topic = Objects.requireNonNull(cluster.metadata().topic(name));
    cluster.submit(new Command.DeleteTopics(List.of(topic.id())));
    cluster.runFor(seconds(2));
  }

  /** Neither has a seat in the controller's stream. */
  private void restartNode4WithoutNode5() {
    cluster.node(5).cutPower();
    cluster.node(4).restart();
    cluster.runFor(seconds(3));
  }

  private boolean newReplicaOnNode4Waits() {
    cluster.withStream("new", 5).runFor(seconds(1));
    return cluster.node(4).core().awaitsWitness(cluster.streamOf("new"));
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

  private void assertServesWithin(long limitNanos) {

    assertThat(cluster.runUntil(() -> leaderNow() != null, limitNanos)).isTrue();
  }
}
