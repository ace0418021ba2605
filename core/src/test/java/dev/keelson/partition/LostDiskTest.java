package dev.keelson.partition;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.SimNode;
import dev.keelson.sim.clients.Publish;
import org.junit.jupiter.api.Test;

/** A follower comes back with an empty disk or an old one. */
class LostDiskTest extends OnePartition {
  @Test
  void wipedNodeDoesNotHelpAStaleOneToWin() {
    stale.host().isolate();
    saveParcelVia(leader);

    leader.pause();
    suspect.wipe();
    suspect.start();
    stale.host().rejoin();
    assertNothingIsLostIfTheLeaderReturnsAfter(seconds(10));
  }

  @Test
  void wipedNodeIsNotReportedAsAVoterThatIsUpUntilItIsRebuilt() {
    saveParcelVia(leader);
    suspect.wipe();
    cluster.runFor(seconds(5));
    suspect.start();

    cluster.await(
        "a report of three voters that are up",
        () ->
            leader.replicas().statuses().stream()
                .filter(replica -> replica.partitionId() == partitionId())
                .flatMap(replica -> replica.followers().stream())
                .anyMatch(f -> f.node() == suspect.id() && f.voter() && f.up()));

    stale.wipe();
    stale.start();
    cluster.runFor(seconds(10));
    assertThat(cluster.readAll("scans")).containsExactly(PARCEL);
  }

  @Test
  void nodeRestoredFromABackupFindsOutFromItsPeers() {
    SimNode node = cluster.followersOf("scans").getFirst();
    int incarnation = node.store().incarnation();
    var backup = node.disk().backup();
    cluster.publish("scans", PARCEL);
    cluster.runFor(seconds(1));

    node.restartOnCopyOf(backup);
    cluster.runFor(seconds(5));

    assertThat(node.store().incarnation()).isNotEqualTo(incarnation);
    assertThat(node.replicas().statuses()).allMatch(ReplicaStatus::voter);
  }

  @Test
  void acknowledgmentFromADiskThatIsThenPutBackCommitsNothing() {
    SimNode restored = cluster.followersOf("scans").getFirst();
    SimNode frozen = cluster.followersOf("scans").getLast();
    cluster.runFor(seconds(1));
    var backup = restored.disk().backup();
    leader.disk().freeze();
    frozen.disk().freeze();
    Publish publish = cluster.publish("scans", PARCEL);
    cluster.runFor(millis(50));

    restored.restartOnCopyOf(backup);
    restored.disk().freeze();
    cluster.runFor(millis(50));
    leader.disk().thaw();
    cluster.runFor(millis(50));
    assertThat(publish.isAnswered()).as("only the leader's disk has it").isFalse();

    frozen.disk().thaw();
    cluster.await("the publish", publish::isSaved);
  }

  @Test
  void peersRememberDurablePositionsThroughAPowerCut() {
    int incarnation = suspect.store().incarnation();
    var backup = suspect.disk().backup();
    saveParcelVia(leader);
    cluster.runFor(seconds(3));
    cluster.nodes().forEach(SimNode::cutPower);

    suspect.restartOnSnapshot(backup);
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(5));

    assertThat(suspect.store().incarnation()).isNotEqualTo(incarnation);
  }

  @Test
  void oldDiskIsFoundOutEvenIfAnEmptyOneCameInBetween() {
    int incarnation = suspect.store().incarnation();
    var backup = suspect.disk().backup();
    saveParcelVia(leader);
    cluster.runFor(seconds(1));
    suspect.wipe();
    suspect.start();
    cluster.runFor(seconds(5));

    suspect.restartOnSnapshot(backup);
    cluster.runFor(seconds(5));

    assertThat(suspect.store().incarnation()).isNotEqualTo(incarnation);
  }

  /** A node keeps a record of only so many runs. */
  @Test
  void peerThatSleptThroughManyRestartsDoesNotTakeASoundDiskForAnOldOne() {
    int incarnation = suspect.store().incarnation();
    stale.pause();
    for (int restarts = 0; restarts < 70; restarts++) {
      suspect.restart();
      cluster.runFor(millis(50));
    }

    stale.resume();
    cluster.runFor(seconds(5));

    assertThat(suspect.store().incarnation()).isEqualTo(incarnation);
  }
}
