package dev.keelson.partition;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish;
import dev.keelson.store.disk.SimDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A disk is rolled back, and only the leader can detect that. While the restart wait lasts, no
 * fault of the other nodes may let them go on before the leader returns.
 */
@Tag("long")
class RollbackWithAbsentPeerTest extends OnePartition {

  static IntStream seeds() {
    return IntStream.rangeClosed(1, 150);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noFaultOfTheOtherNodesEndsTheWaitEarly(int seed) {
    var random = new SplittableRandom(seed);
    long waitNanos = seed % 2 == 0 ? FOR_EVER_NANOS : seconds(30);
    form(Simulation.setup(3).seed(seed).restartWaitNanos(waitNanos));
    cluster.runFor(seconds(2));

    Runnable staleReturns = takeAway(stale, random);
    cluster.runFor(random.nextLong(millis(1), seconds(3)));
    SimDisk.Backup backup = suspect.disk().syncedOnly();
    // With an endless wait the node would acknowledge nothing after this, for as long as the stale
    // node is away.
    if (random.nextBoolean() && waitNanos != FOR_EVER_NANOS) {
      suspect.restart();
      cluster.runFor(seconds(3));
    }
    saveParcelVia(leader);
    cluster.runFor(random.nextLong(millis(2_100), seconds(5)));

    Runnable leaderReturns = takeAway(leader, random);
    suspect.crash();
    suspect.tamper(
        random.nextBoolean() ? disk -> disk.restore(backup) : disk -> disk.revertTo(backup));
    if (random.nextBoolean()) {
      staleReturns.run();
      cluster.runFor(random.nextLong(seconds(2)));
      suspect.start();
    } else {
      suspect.start();
      cluster.runFor(random.nextLong(seconds(2)));
      staleReturns.run();
    }
    for (int blows = 0; blows < (waitNanos == FOR_EVER_NANOS ? 4 : 3); blows++) {
      cluster.runFor(random.nextLong(seconds(4)));
      Runnable returns = takeAway(random.nextBoolean() ? stale : suspect, random);
      cluster.runFor(random.nextLong(seconds(2)));
      returns.run();
    }
    cluster.runFor(seconds(5));
    leaderReturns.run();
    cluster.runFor(seconds(10));

    assertThat(cluster.readAll("scans")).containsExactly(PARCEL);
  }

  /** Returns what brings the node back. */
  private static Runnable takeAway(SimNode node, SplittableRandom random) {
    switch (random.nextInt(4)) {
      case 0 -> node.pause();
      case 1 -> node.crash();
      case 2 -> node.cutPower();
      default -> node.host().isolate();
    }
    return () -> {
      node.host().rejoin();
      node.start();
      node.resume();
    };
  }

  @Test
  void nodeRestoredToBeforeItHadAnyReplicaWaitsForTheAbsentPeer() {
    cluster = Simulation.setup(6).restartWaitNanos(FOR_EVER_NANOS).start();
    leader = cluster.node(4);
    suspect = cluster.node(6);
    suspect.host().isolate();
    cluster.runFor(seconds(1));
    SimDisk.Backup backup = suspect.disk().backup();
    suspect.host().rejoin();
    List.of(1, 2, 3, 5).forEach(other -> cluster.node(other).cutFrom(suspect));
    var topics = IntStream.range(0, 40).mapToObj(i -> NewTopic.named("s" + i)).toList();
    cluster.submit(new Command.CreateTopics(topics));
    cluster.runFor(seconds(5));
    String name =
        topics.stream()
            .map(NewTopic::name)
            .filter(n -> cluster.replicasOf(n).contains(suspect))
            .filter(n -> cluster.replicasOf(n).getFirst().equals(leader))
            .findFirst()
            .orElseThrow();
    cluster.followersOf(name).stream()
        .filter(n -> !n.equals(suspect))
        .forEach(n -> n.cutFrom(leader));
    cluster.runFor(seconds(1));
    Publish publish = cluster.publish(leader, name, PARCEL);
    cluster.await("the publish", publish::isSaved);
    cluster.runFor(seconds(3));

    leader.pause();
    suspect.restartOnSnapshot(backup);
    cluster.runFor(seconds(3));
    cluster.network().heal();
    cluster.runFor(seconds(10));
    leader.resume();
    cluster.runFor(seconds(10));

    assertThat(cluster.readAll(name)).containsExactly(PARCEL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldDiskAcknowledgesNothingToADeposedLeader(boolean informedPeerIsWiped) {
    whileADeposedLeaderLeads(informedPeerIsWiped, _ -> assertSavesNothing(informedPeerIsWiped));
  }

  private void assertSavesNothing(boolean informedPeerIsWiped) {
    Publish rival = cluster.publish(leader, "scans", "another message");
    cluster.runFor(seconds(5));

    assertThat(rival.isSaved()).isFalse();
    if (!informedPeerIsWiped) {
      stale.start();
      cluster.runFor(seconds(10));
      assertThat(cluster.readAll("scans")).contains(PARCEL);
    }
  }

  @Test
  void oldDiskDoesNotConfirmThatADeposedLeaderStillLeads() {
    whileADeposedLeaderLeads(true, this::assertIsNeverConfirmed);
  }

  /**
   * The leader steps down if its old links all end before a new one is up, and such a run shows
   * nothing. So this checks the first two runs in which the leader does not.
   */
  private void whileADeposedLeaderLeads(boolean informedPeerIsWiped, Consumer<LeaderHandle> check) {
    for (int seed = 1, checked = 0; checked < 2; seed++) {
      assertThat(seed).as("the runs that it takes").isLessThan(30);
      form(Simulation.setup(3).seed(seed));
      deposedLeaderMeetsAnOldDisk(informedPeerIsWiped);
      LeaderHandle leadership = leader.leadership(partitionId());
      if (leadership != null) {
        checked++;
        check.accept(leadership);
      }
    }
  }

  private void assertIsNeverConfirmed(LeaderHandle leadership) {
    var confirmations = new ArrayList<Boolean>();

    leader.<Boolean>request((_, reply) -> leadership.readIndex(reply), false, confirmations::add);
    cluster.runFor(seconds(5));

    assertThat(leadership.endOffset()).as("it knows nothing of the parcel").isZero();
    assertThat(confirmations).doesNotContain(true);
  }

  @Test
  void evenWithNoWaitAPeerWithinReachHasTimeToReportTheRollback() {
    form(Simulation.setup(3).restartWaitNanos(0));
    SimDisk.Backup backup = saveParcelBehindTheLeadersBack();
    stale.host().setLagNanos(millis(100));
    leader.cutFrom(stale);
    leader.host().rejoin();

    suspect.restartOnSnapshot(backup);
    cluster.runFor(millis(20));
    leader.resume();
    Publish rival = cluster.publish(leader, "scans", "another message");
    cluster.runFor(seconds(5));

    assertThat(rival.isSaved()).isFalse();
  }

  private void deposedLeaderMeetsAnOldDisk(boolean informedPeerIsWiped) {
    SimDisk.Backup backup = saveParcelBehindTheLeadersBack();
    if (informedPeerIsWiped) {
      stale.wipe();
      stale.start();
    } else {
      stale.cutPower();
    }
    suspect.restartOnCopyOf(backup);
    cluster.runFor(seconds(3));
    leader.host().rejoin();
    leader.resume();
    cluster.runFor(millis(100));
  }

  /** Leaves the leader paused and cut off. Returns a backup from before it was deposed. */
  private SimDisk.Backup saveParcelBehindTheLeadersBack() {
    cluster.runFor(seconds(2));
    suspect.host().isolate();
    cluster.runFor(seconds(1));
    SimDisk.Backup backup = suspect.disk().backup();
    stale.restart(); // This takes the term above the ceiling in the backup.
    cluster.runFor(seconds(5));
    cluster.await("its return", () -> leader.leadership(partitionId()) != null);
    leader.pause();
    leader.host().isolate();
    suspect.host().rejoin();
    cluster.runFor(seconds(5));
    saveParcelVia(stale);
    cluster.runFor(seconds(3));
    return backup;
  }

  @Test
  void peerThatHasLostItsOwnDiskCannotRuleOutARollback() {
    stale.host().isolate();
    cluster.runFor(seconds(2));
    SimDisk.Backup backup = suspect.disk().backup();
    saveParcelVia(leader);

    leader.wipe();
    suspect.restartOnCopyOf(backup);
    leader.start();
    stale.host().rejoin();
    cluster.runFor(seconds(60));

    assertThat(leaderNow()).isNull();
  }

  @Test
  void newcomerThatTheOldDiskNeverKnewCannotRuleOutARollback() {
    form(Simulation.setup(4));
    SimNode drained = leader;
    stale = cluster.followersOf("scans").getLast();
    suspect = cluster.followersOf("scans").getFirst();
    SimNode newcomer = outsider();
    stale.disk().setSyncNanos(millis(500)); // This keeps it from leading.
    cluster.producer("scans").sendSteadily(10, 100);
    cluster.runFor(seconds(10));
    stale.cutFrom(suspect);
    cluster.runFor(seconds(2));
    SimDisk.Backup backup = suspect.disk().backup();
    cluster.submit(drained, new Command.DrainNode(drained.id()));
    cluster.runFor(seconds(60));
    assertThat(cluster.replicasOf("scans")).contains(newcomer);
    drained.cutPower();
    stale.host().isolate();
    stale.disk().setSyncNanos(millis(2));
    cluster.runFor(seconds(3));
    saveParcelVia(newcomer);

    newcomer.wipe();
    suspect.restartOnCopyOf(backup);
    newcomer.start();
    cluster.network().heal();
    cluster.runFor(seconds(60));

    assertThat(leaderNow()).isNull();
  }

  @Test
  void nodeThatIsLeavingIsStillWaitedFor() {
    form(Simulation.setup(4));
    SimNode leaving = suspect;
    SimNode newcomer = outsider();

    cluster.submit(new Command.DrainNode(leaving.id()));
    cluster.await("the move", () -> cluster.replicasOf("scans").contains(newcomer));
    newcomer.disk().freeze(); // This keeps the move from ending.
    cluster.runFor(seconds(2));
    newcomer.host().isolate();
    stale.host().isolate();
    cluster.runFor(seconds(1));
    SimDisk.Backup backup = leader.disk().backup();
    saveParcelVia(leader);
    cluster.runFor(seconds(2));

    leaving.pause();
    leader.restartOnSnapshot(backup);
    newcomer.disk().thaw();
    cluster.network().heal();
    cluster.runFor(seconds(10));

    assertThat(leaderNow()).isNull();
  }

  @Test
  void voterThatOnlyTheLogKnowsOfIsStillWaitedFor() {
    form(Simulation.setup(4));
    SimNode drained = suspect;
    SimNode newcomer = outsider();
    Assignment beforeTheMove = Assignments.of(cluster, "scans");
    cluster.submit(new Command.DrainNode(drained.id()));
    cluster.runFor(seconds(10));
    drained.host().isolate();
    stale.host().isolate();
    cluster.runFor(seconds(1));
    SimDisk.Backup backup = leader.disk().backup();
    saveParcelVia(leader);
    cluster.runFor(seconds(2));

    newcomer.pause();
    leader.restartOnSnapshot(backup);
    cluster.network().heal();
    for (int tick = 0; tick < 500; tick++) {
      Assignments.giveTo(leader, beforeTheMove);
      cluster.runFor(millis(20));
    }

    assertThat(leaderNow()).isNull();
  }

  private SimNode outsider() {
    List<SimNode> replicas = cluster.replicasOf("scans");
    return cluster.nodes().stream().filter(n -> !replicas.contains(n)).findFirst().orElseThrow();
  }
}
