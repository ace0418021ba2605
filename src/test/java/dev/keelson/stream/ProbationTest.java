package dev.keelson.stream;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.peer.Hearing;
import dev.keelson.sim.Publish;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.store.SimDisk;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** A node restarts while the only peer that could know its disk to be old is away. */
class ProbationTest {
  private static final String PARCEL = "parcel 7 left the depot";

  private Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private SimNode leader = cluster.leaderOf("scans");
  private SimNode stale = cluster.followersOf("scans").getFirst();
  private SimNode restarted = cluster.followersOf("scans").getLast();

  @Test
  void oldDiskThatOnlyAnAbsentPeerHasSeenDoesNotHelpAStaleNodeToWin() {
    rollBackBehindTheStaleNodesBack(SimDisk::revertTo);
    assertNothingIsLostIfTheLeaderReturnsAfter(Hearing.DEFAULT_WAIT_NANOS - seconds(1));
  }

  @Test
  void waitCanBeMadeAsLongAsOneLikes() {
    cluster = Simulation.setup(3).witnessWaitNanos(seconds(1L << 30)).start().withStream("scans");
    leader = cluster.leaderOf("scans");
    stale = cluster.followersOf("scans").getFirst();
    restarted = cluster.followersOf("scans").getLast();

    rollBackBehindTheStaleNodesBack(SimDisk::revertTo);
    assertNothingIsLostIfTheLeaderReturnsAfter(seconds(300));
  }

  @Test
  void copiedFolderWaitsBeyondTheLimit() {
    rollBackBehindTheStaleNodesBack(SimDisk::restore);
    assertNothingIsLostIfTheLeaderReturnsAfter(3 * Hearing.DEFAULT_WAIT_NANOS);
  }

  @Test
  void peerThatSawThePortClosedAllAlongIsWitnessEnough() {
    leader.cutPower();
    cluster.runFor(seconds(1));
    restarted.crash();
    cluster.runFor(seconds(60));

    restarted.start();

    assertServesWithin(seconds(2));
  }

  @Test
  void timeSpentCutOffIsNoPartOfTheWait() {
    rollBackBehindTheStaleNodesBack(SimDisk::revertTo);
    restarted.host().isolate();
    cluster.runFor(2 * Hearing.DEFAULT_WAIT_NANOS);
    restarted.host().rejoin();
    assertNothingIsLostIfTheLeaderReturnsAfter(seconds(10));
  }

  @Test
  void closedPortIsNotWitnessEnoughIfALongerWaitWasAskedFor() {
    cluster = Simulation.setup(3).witnessWaitNanos(seconds(3_600)).start().withStream("scans");
    cluster.node(1).cutPower();
    cluster.runFor(seconds(2));

    cluster.node(2).restart();
    cluster.runFor(seconds(60));

    assertThat(cluster.currentLeaderOf(cluster.streamOf("scans"))).isNull();
  }

  @Test
  void peerThatLookedAwayIsNotWitnessEnough() {
    leader.cutPower();
    restarted.crash();
    stale.host().isolate();
    cluster.runFor(seconds(5));
    stale.host().rejoin();
    cluster.runFor(seconds(5));

    restarted.start();
    cluster.runFor(seconds(10));

    assertThat(cluster.currentLeaderOf(cluster.streamOf("scans"))).isNull();
  }

  @Test
  void majorityGoesOnAfterTheWaitWhenOneNodeNeverReturnsFromAPowerCut() {
    cluster.nodes().forEach(SimNode::cutPower);

    stale.start();
    restarted.start();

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

    assertThat(moved.core().awaitsWitness(cluster.streamOf("scans"))).isFalse();
    assertThat(cluster.leaderOf("scans").core().hosting().replicas())
        .flatMap(ReplicaStatus::followers)
        .allMatch(follower -> follower.lagEntries() == 0);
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
    var copy = restarted.disk().backup();
    cluster.publish("scans", PARCEL);
    cluster.runFor(seconds(2));
    stale.cutPower();

    restarted.crash();
    restarted.tamper(disk -> disk.restore(copy));
    restarted.start();
    cluster.runFor(seconds(3));

    assertThat(restarted.core().awaitsWitness(cluster.streamOf("scans"))).isFalse();
  }

  /** Leaves the parcel on the paused leader alone, with the other two able to elect. */
  private void rollBackBehindTheStaleNodesBack(BiConsumer<SimDisk, SimDisk.Backup> putBack) {
    stale.host().isolate();
    cluster.runFor(millis(500));
    var backup = restarted.disk().backup();
    Publish publish = cluster.publish(leader, "scans", PARCEL);
    cluster.await("the publish", publish::isSaved);
    cluster.runFor(seconds(2));

    leader.pause();
    restarted.crash();
    restarted.tamper(disk -> putBack.accept(disk, backup));
    restarted.start();
    stale.host().rejoin();
  }

  private void assertNothingIsLostIfTheLeaderReturnsAfter(long awayNanos) {
    cluster.runFor(awayNanos);
    assertThat(cluster.electionsOf("scans")).isEqualTo(1);

    leader.resume();
    cluster.runFor(seconds(10));
    leader.cutPower();
    assertThat(cluster.readAll("scans")).containsExactly(PARCEL);
  }

  private void assertServesWithin(long limitNanos) {
    long stream = cluster.streamOf("scans");
    assertThat(cluster.runUntil(() -> cluster.currentLeaderOf(stream) != null, limitNanos))
        .isTrue();
  }
}
