package dev.keelson.stream;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.peer.Hearing;
import dev.keelson.sim.Publish;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.store.SimDisk;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A disk is put back, and only the leader knows. While the wait lasts, nothing that befalls the
 * other nodes may let them go on before it returns.
 */
class AbsentWitnessTest {
  private static final String PARCEL = "parcel 7 left the depot";
  private static final long FOR_EVER_NANOS = seconds(1L << 30);

  static IntStream seeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("rollbacks", 150));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noHarmToTheOthersPassesForAWitness(int seed) {
    var random = new SplittableRandom(seed);
    long waitNanos = seed % 2 == 0 ? FOR_EVER_NANOS : Hearing.DEFAULT_WAIT_NANOS;
    var cluster =
        Simulation.setup(3).seed(seed).witnessWaitNanos(waitNanos).start().withStream("scans");
    SimNode leader = cluster.leaderOf("scans");
    SimNode stale = cluster.followersOf("scans").getFirst();
    SimNode restored = cluster.followersOf("scans").getLast();
    cluster.runFor(seconds(2));

    Runnable staleReturns = takeAway(stale, random);
    cluster.runFor(random.nextLong(millis(1), seconds(3)));
    SimDisk.Backup backup = restored.disk().syncedOnly();
    // With an endless wait it would acknowledge nothing after this, while the stale node is away.
    if (random.nextBoolean() && waitNanos != FOR_EVER_NANOS) {
      restored.restart();
      cluster.runFor(seconds(3));
    }
    Publish publish = cluster.publish(leader, "scans", PARCEL);
    cluster.await("the publish", publish::isSaved);
    cluster.runFor(random.nextLong(millis(2_100), seconds(5)));

    Runnable leaderReturns = takeAway(leader, random);
    restored.crash();
    restored.tamper(
        random.nextBoolean() ? disk -> disk.restore(backup) : disk -> disk.revertTo(backup));
    if (random.nextBoolean()) {
      staleReturns.run();
      cluster.runFor(random.nextLong(seconds(2)));
      restored.start();
    } else {
      restored.start();
      cluster.runFor(random.nextLong(seconds(2)));
      staleReturns.run();
    }
    for (int blows = 0; blows < (waitNanos == FOR_EVER_NANOS ? 4 : 3); blows++) {
      cluster.runFor(random.nextLong(seconds(4)));
      Runnable returns = takeAway(random.nextBoolean() ? stale : restored, random);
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
  void backupFromBeforeTheNodeHadAnyReplicaWaitsToo() {
    var cluster = Simulation.setup(6).witnessWaitNanos(FOR_EVER_NANOS).start();
    SimNode leader = cluster.node(4);
    SimNode restored = cluster.node(6);
    restored.host().isolate();
    cluster.runFor(seconds(1));
    SimDisk.Backup backup = restored.disk().backup();
    restored.host().rejoin();
    List.of(1, 2, 3, 5).forEach(other -> cut(cluster.node(other), restored));
    var topics = IntStream.range(0, 40).mapToObj(i -> NewTopic.named("s" + i)).toList();
    cluster.submit(new Command.CreateTopics(topics));
    cluster.runFor(seconds(5));
    String name =
        topics.stream()
            .map(NewTopic::name)
            .filter(n -> cluster.replicasOf(n).contains(restored))
            .filter(n -> cluster.replicasOf(n).getFirst().equals(leader))
            .findFirst()
            .orElseThrow();
    cluster.followersOf(name).stream()
        .filter(n -> !n.equals(restored))
        .forEach(n -> cut(n, leader));
    cluster.runFor(seconds(1));
    Publish publish = cluster.publish(leader, name, PARCEL);
    cluster.await("the publish", publish::isSaved);
    cluster.runFor(seconds(3));

    leader.pause();
    restored.crash();
    restored.tamper(disk -> disk.revertTo(backup));
    restored.start();
    cluster.runFor(seconds(3));
    cluster.network().heal();
    cluster.runFor(seconds(10));
    leader.resume();
    cluster.runFor(seconds(10));

    assertThat(cluster.readAll(name)).containsExactly(PARCEL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldDiskAcknowledgesNothingToADeposedLeader(boolean witnessIsWiped) {
    var cluster = Simulation.ofNodes(3).withStream("scans");
    SimNode deposed = cluster.leaderOf("scans");
    SimNode witness = cluster.followersOf("scans").getFirst();
    SimNode restored = cluster.followersOf("scans").getLast();
    cluster.runFor(seconds(2));
    restored.host().isolate();
    cluster.runFor(seconds(1));
    SimDisk.Backup backup = restored.disk().backup();
    witness.restart(); // This takes the term above the ceiling in the backup.
    cluster.runFor(seconds(5));
    cluster.await("its return", () -> deposed.tenure(cluster.streamOf("scans")) != null);
    deposed.pause();
    deposed.host().isolate();
    restored.host().rejoin();
    cluster.runFor(seconds(5));
    Publish publish = cluster.publish(witness, "scans", PARCEL);
    cluster.await("the publish", publish::isSaved);
    cluster.runFor(seconds(3));

    if (witnessIsWiped) {
      witness.wipe();
      witness.start();
    } else {
      witness.cutPower();
    }
    restored.crash();
    restored.tamper(disk -> disk.restore(backup));
    restored.start();
    cluster.runFor(seconds(3));
    deposed.host().rejoin();
    deposed.resume();
    cluster.runFor(millis(100));
    Publish rival = cluster.publish(deposed, "scans", "another message");
    cluster.runFor(seconds(5));

    assertThat(rival.isSaved()).isFalse();
    if (!witnessIsWiped) {
      witness.start();
      cluster.runFor(seconds(10));
      assertThat(cluster.readAll("scans")).contains(PARCEL);
    }
  }

  @Test
  void peerThatHasLostItsOwnDiskIsNoWitness() {
    var cluster = Simulation.ofNodes(3).withStream("scans");
    SimNode leader = cluster.leaderOf("scans");
    SimNode stale = cluster.followersOf("scans").getFirst();
    SimNode restored = cluster.followersOf("scans").getLast();
    stale.host().isolate();
    cluster.runFor(seconds(2));
    SimDisk.Backup backup = restored.disk().backup();
    Publish publish = cluster.publish(leader, "scans", PARCEL);
    cluster.await("the publish", publish::isSaved);

    leader.wipe();
    restored.crash();
    restored.tamper(disk -> disk.restore(backup));
    restored.start();
    leader.start();
    stale.host().rejoin();
    cluster.runFor(seconds(60));

    assertThat(cluster.currentLeaderOf(cluster.streamOf("scans"))).isNull();
  }

  @Test
  void norIsANewcomerThatTheOldDiskNeverKnew() {
    var cluster = Simulation.ofNodes(4).withStream("scans");
    SimNode drained = cluster.leaderOf("scans");
    SimNode stale = cluster.followersOf("scans").getLast();
    SimNode restored = cluster.followersOf("scans").getFirst();
    List<SimNode> first = cluster.replicasOf("scans");
    SimNode newcomer =
        cluster.nodes().stream().filter(n -> !first.contains(n)).findFirst().orElseThrow();
    stale.disk().setSyncNanos(millis(500)); // This keeps it from leading.
    cluster.producer("scans").sendSteadily(10, 100);
    cluster.runFor(seconds(10));
    cut(stale, restored);
    cluster.runFor(seconds(2));
    SimDisk.Backup backup = restored.disk().backup();
    cluster.submit(drained, new Command.DrainNode(drained.id()));
    cluster.runFor(seconds(60));
    assertThat(cluster.replicasOf("scans")).contains(newcomer);
    drained.cutPower();
    stale.host().isolate();
    stale.disk().setSyncNanos(millis(2));
    cluster.runFor(seconds(3));
    Publish publish = cluster.publish(newcomer, "scans", PARCEL);
    cluster.await("the publish", publish::isSaved);

    newcomer.wipe();
    restored.crash();
    restored.tamper(disk -> disk.restore(backup));
    restored.start();
    newcomer.start();
    cluster.network().heal();
    cluster.runFor(seconds(60));

    assertThat(cluster.currentLeaderOf(cluster.streamOf("scans"))).isNull();
  }

  private static void cut(SimNode one, SimNode other) {
    one.host().cutTo(other.host());
    other.host().cutTo(one.host());
  }
}
