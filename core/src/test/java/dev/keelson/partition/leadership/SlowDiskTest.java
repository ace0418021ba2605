package dev.keelson.partition.leadership;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Cluster;
import dev.keelson.partition.LoadedCluster;
import dev.keelson.partition.NodeEvent.Kind;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.ReadHistory;
import dev.keelson.partition.ReadResult;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimProducer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The reason that Keelson exists. All limits are in simulated time. */
@Tag("long")
class SlowDiskTest {
  @Test
  void readThatWaitsForAFrozenDiskEndsWithTheHandOff() {
    var cluster = Simulation.ofNodes(3).withStream("scans");
    cluster.producer("scans").sendSteadily(200, 1000);
    cluster.runFor(seconds(30));
    SimNode leader = cluster.leaderOf("scans");
    var results = new ArrayList<ReadResult>();

    leader.disk().freeze();
    leader.<ReadResult>request(
        (core, done) -> core.partitions().read(cluster.partitionOf("scans"), 0, 1024, 0, done),
        new ReadResult.OutOfRange(-1, -1, ReadHistory.UNTOLD),
        results::add);
    cluster.runFor(seconds(10));

    assertThat(results).containsExactly(new ReadResult.Unavailable());
  }

  @Test
  void readThatWaitsForAFrozenDiskEndsEvenWithNobodyToHandOffTo() {
    var cluster = Simulation.ofNodes(3).withStream("scans", 1);
    SimProducer producer = cluster.producer("scans").sendSteadily(200, 1000);
    cluster.runFor(seconds(10));
    producer.stop();
    SimNode leader = cluster.leaderOf("scans");
    var results = new ArrayList<ReadResult>();
    Runnable read =
        () -> cluster.read(leader, cluster.partitionOf("scans"), 0, 1024, 0, results::add);

    leader.disk().freeze();
    read.run();
    cluster.runFor(seconds(25));
    assertThat(results).containsExactly(new ReadResult.Unavailable());

    read.run();
    cluster.runFor(seconds(1));
    assertThat(results).as("a retry does not queue behind it").hasSize(2);

    leader.disk().thaw();
    cluster.runFor(seconds(1));
    read.run();
    cluster.runFor(seconds(1));
    assertThat(results).hasSize(3).last().isInstanceOf(ReadResult.Batches.class);
  }

  @Test
  void slowDiskHandsOffItsPartitionsAndLaterTakesThemBack() {
    var depot = new LoadedCluster(60, 20);
    SimNode slow = depot.cluster.node(2);
    List<String> led = depot.ledBy(slow);
    long elections = depot.events(event -> event.kind() == Kind.ELECTED);

    slow.disk().setSyncNanos(seconds(2));
    depot.cluster.runFor(seconds(3));
    assertThat(depot.ledBy(slow)).isEmpty();
    assertThat(led.stream().map(depot.cluster::leaderOf).distinct()).hasSizeGreaterThan(2);

    depot.cluster.runFor(seconds(12));
    slow.disk().setSyncNanos(millis(2));
    depot.cluster.runFor(
        seconds(30)); // The writes under way end, the node catches up, and the hold-down passes.

    assertThat(depot.ledBy(slow)).isEqualTo(led);
    assertThat(depot.events(event -> event.kind() == Kind.ELECTED)).isEqualTo(elections);
    assertThat(depot.partitions)
        .allMatch(name -> depot.leaderChangesOf(name) == (led.contains(name) ? 2 : 0));
    depot.assertNobodyNoticed(depot.touching(slow));
  }

  @Test
  void backlogOnASlowDiskIsWrittenInAFewSyncs() {
    var depot = new LoadedCluster(60, 20);
    SimNode slow = depot.cluster.node(2);

    slow.disk().setSyncNanos(seconds(2));

    // Two syncs make new files, and one covers the writes. A job may wait for one other.
    assertThat(
            depot.cluster.runUntil(
                () -> slow.store().oldestPendingWriteNanos() > seconds(13), seconds(60)))
        .isFalse();
  }

  @Test
  void partitionsOfEightShardsAreHandedOffOneAtATime() {
    assertHandsOffOneAtATime(new LoadedCluster(Simulation.setup(6).shards(8), 60, 20));
  }

  @Test
  void partitionsAreHandedOffOneAtATimeWhileThereIsNoHurry() {
    assertHandsOffOneAtATime(new LoadedCluster(60, 20));
  }

  private static void assertHandsOffOneAtATime(LoadedCluster depot) {
    SimNode slow = depot.cluster.node(2);
    int led = depot.ledBy(slow).size();

    slow.disk().setSyncNanos(seconds(2));
    depot.cluster.runUntil(() -> depot.ledBy(slow).size() < led, seconds(3));
    depot.cluster.runFor(millis(110));

    assertThat(depot.ledBy(slow)).hasSizeBetween(led - 5, led - 4);
  }

  @Test
  void publishThatIsHandedOffWithTwoSlowDisksWaitsForItsAnswer() {
    var cluster = new LoadedCluster(12, 20).cluster;
    SimNode leader = cluster.leaderOf("s0");
    SimNode other =
        cluster.replicasOf("s0").stream().filter(n -> !n.equals(leader)).findFirst().orElseThrow();
    leader.disk().setSyncNanos(seconds(4));
    other.disk().setSyncNanos(seconds(4));

    var publish = cluster.publish(leader, "s0", "parcel 7 left the depot");
    cluster.runFor(seconds(3));
    assertThat(leader.leadership(cluster.partitionOf("s0"))).isNull();
    cluster.runFor(seconds(15));

    assertThat(publish.outcome()).isInstanceOf(Outcome.Saved.class);
  }

  @Test
  void frozenDiskFallsFarBehindWithinItsMemoryAndCatchesUpUnnoticed() {
    var depot = new LoadedCluster(60, 20);
    SimNode frozen = depot.cluster.node(1);

    frozen.disk().freeze();
    depot.cluster.runFor(seconds(40)); // About six times its memory is published meanwhile.
    assertThat(frozen.store().appendedPosition() - frozen.store().durablePosition())
        .isLessThan(LoadedCluster.STORE_BYTES);

    frozen.disk().thaw();
    depot.cluster.runFor(seconds(10));

    assertThat(depot.isCaughtUp(frozen)).isTrue();
    assertThat(depot.events(event -> event.kind() == Kind.CATCH_UP_ENDED)).isPositive();
    depot.assertNobodyNoticed(depot.touching(frozen));
  }

  @Test
  void controllerOnAFrozenDiskStillCreatesStreamsAndStartsNoElection() {
    var depot = new LoadedCluster(12, 20);
    SimNode controller = depot.cluster.leaderOf(Cluster.CONTROLLER_PARTITION);
    long elections = depot.events(event -> event.kind() == Kind.ELECTED);

    controller.disk().freeze();
    long frozenAtNanos = depot.cluster.nanos();
    depot.cluster.withStream("late");
    assertThat(depot.cluster.nanos() - frozenAtNanos).isLessThan(millis(500));
    depot.cluster.runFor(seconds(3));

    assertThat(controller.leadership(Cluster.CONTROLLER_PARTITION)).isNull();
    assertThat(depot.events(event -> event.kind() == Kind.ELECTED)).isEqualTo(elections + 1);
    depot.assertNobodyNoticed(depot.touching(controller));
  }

  @Test
  void diskThatFlapsForTenMinutesMovesNoPartitionMoreThanSixTimes() {
    var depot = new LoadedCluster(12, 2);
    SimNode flapping = depot.cluster.node(3);
    long endNanos = depot.cluster.nanos() + seconds(600);

    for (int round = 0; depot.cluster.nanos() < endNanos; round++) {
      flapping.disk().setSyncNanos(seconds(2));
      depot.cluster.runFor(seconds(2 + round % 4));
      flapping.disk().setSyncNanos(millis(2));
      depot.cluster.runFor(seconds(round % 5 == 4 ? 25 : 3 + round % 3));
    }

    assertThat(depot.partitions).allMatch(name -> depot.leaderChangesOf(name) <= 6);
    depot.assertNobodyNoticed(depot.touching(flapping));
  }

  @Test
  void nobodyMovesWhenEveryDiskIsSlow() {
    var depot = new LoadedCluster(30, 2);

    depot.cluster.nodes().forEach(node -> node.disk().setSyncNanos(seconds(2)));
    depot.cluster.runFor(seconds(30));
    depot.cluster.nodes().forEach(node -> node.disk().setSyncNanos(millis(2)));
    depot.cluster.runFor(seconds(20));

    assertThat(depot.partitions).allMatch(name -> depot.leaderChangesOf(name) == 0);
  }

  @Test
  void nobodyMovesWhenOneDiskIsTheLastToEndItsSlowWrite() {
    var depot = new LoadedCluster(30, 2);

    for (SimNode node : depot.cluster.nodes()) {
      node.disk().setSyncNanos(seconds(3));
      depot.cluster.runFor(millis(node.id() == 1 ? 600 : 0));
    }
    depot.cluster.runFor(millis(11_700));
    depot.cluster.nodes().forEach(node -> node.disk().setSyncNanos(millis(2)));
    depot.cluster.runFor(seconds(20));

    assertThat(depot.partitions).allMatch(name -> depot.leaderChangesOf(name) == 0);
  }

  @Test
  void diskThatFreezesJustBeforeTheOthersThawIsNotExcused() {
    var depot = new LoadedCluster(30, 2);
    SimNode frozen = depot.cluster.node(2);
    var others = depot.cluster.nodes().stream().filter(node -> !node.equals(frozen)).toList();

    others.forEach(node -> node.disk().freeze());
    depot.cluster.runFor(seconds(5));
    frozen.disk().freeze();
    depot.cluster.runFor(millis(200));
    others.forEach(node -> node.disk().thaw());
    depot.cluster.runFor(seconds(10));

    assertThat(depot.ledBy(frozen)).isEmpty();
  }

  @Test
  void nothingPilesUpBehindTheFrozenDiskOfAnIdleNode() {
    var cluster = Simulation.ofNodes(3);
    SimNode frozen = cluster.node(3);
    frozen.disk().freeze();
    cluster.runFor(seconds(10));
    long position = frozen.store().appendedPosition();

    cluster.runFor(seconds(60));

    assertThat(frozen.store().appendedPosition()).isEqualTo(position);
  }

  @Test
  void electionFinishesWithEveryDiskFrozen() {
    var cluster = Simulation.ofNodes(3).withStream("scans");
    SimNode leader = cluster.leaderOf("scans");
    cluster.nodes().forEach(node -> node.disk().freeze());

    leader.cutPower();
    cluster.runFor(millis(500));

    assertThat(cluster.electionsOf("scans")).isEqualTo(2);
  }

  @Test
  void handOffFinishesWithEveryDiskFrozen() {
    var cluster = Simulation.ofNodes(3).withStream("scans");
    SimNode leader = cluster.leaderOf("scans");
    cluster.runFor(seconds(1));
    cluster.nodes().forEach(node -> node.disk().freeze());

    leader.leave();
    cluster.runFor(millis(100));

    assertThat(cluster.electionsOf("scans")).isEqualTo(2);
  }
}
