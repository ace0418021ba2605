package dev.keelson.peer.health;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.core.Core;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.OpenLoad;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The detector is judged on both of its failures: too timid, and too eager. */
@Execution(ExecutionMode.CONCURRENT)
class SickNodeTest {
  enum Fault {
    LOSS,
    MILD_LOSS,
    HEAVY_LOSS,
    LONG_STUTTER,
    GREAT_DISTANCE,
    STUTTER,
    MILD_STUTTER,
    DISTANCE,
    STARVED_CPU;

    void begin(SimNode node) {
      switch (this) {
        case LOSS -> node.host().setLossShare(0.05);
        case MILD_LOSS -> node.host().setLossShare(0.01);
        case HEAVY_LOSS -> node.host().setLossShare(0.3);
        case LONG_STUTTER -> node.cpu().stutter(millis(400));
        case GREAT_DISTANCE -> node.host().setLagNanos(millis(120));
        case STUTTER -> node.cpu().stutter(millis(80));
        case MILD_STUTTER -> node.cpu().stutter(millis(25));
        case DISTANCE -> node.host().setLagNanos(millis(15));
        case STARVED_CPU -> node.cpu().starve(250);
      }
    }

    static void end(SimNode node) {
      node.host().setLossShare(0);
      node.host().setLagNanos(0);
      node.cpu().heal();
    }
  }

  private static OpenLoad warmLoad(int nodes, int perSecond) {
    OpenLoad load =
        OpenLoad.on(Simulation.setup(nodes).cpuSlowness(1), 10 * nodes, perSecond)
            .redirectWhen(SickNodeTest::redirects);
    load.runFor(seconds(16));
    return load;
  }

  /** As the Kafka listener does. */
  private static boolean redirects(Core core, long partitionId) {
    LeaderAndEpoch known = core.cluster().leaderOf(partitionId);
    return core.partitions().isSick()
        && core.partitions().leadership(partitionId) == null
        && known != null
        && known.node() != core.cluster().self();
  }

  @ParameterizedTest
  @CsvSource({
    "3, LOSS, LOSING_PACKETS",
    "6, LOSS, LOSING_PACKETS",
    "3, STUTTER, STALLING",
    "6, STUTTER, STALLING",
    "6, MILD_STUTTER, STALLING",
    "3, DISTANCE, FAR_AWAY",
    "6, DISTANCE, FAR_AWAY",
    "6, STARVED_CPU, STALLING"
  })
  void sickNodeGivesUpItsPartitionsAndClientsAndTakesThemBackOnceWell(
      int nodes, Fault fault, Sickness expected) {
    OpenLoad load = warmLoad(nodes, 1_500);
    SimNode sick = load.cluster.leaderOf(Cluster.CONTROLLER_PARTITION);
    List<Long> led = load.partitionsLedBy(sick);
    List<Long> others = load.partitions.stream().filter(id -> !led.contains(id)).toList();

    fault.begin(sick);
    OpenLoad.Span onset = load.runFor(millis(2_500));
    assertThat(load.partitionsLedBy(sick)).isEmpty();
    assertThat(load.cluster.leaderOf(Cluster.CONTROLLER_PARTITION)).isNotSameAs(sick);
    OpenLoad.Span after = load.runFor(seconds(20));

    assertThat(sick.core().replicaManager().sickness()).isEqualTo(expected);
    assertThat(after.acks(load.partitionsOn(sick)).p99Nanos()).isLessThan(millis(20));
    assertThat(after.mostLeaderChanges()).isZero();
    assertThat(onset.leaderChanges(others)).isZero();

    Fault.end(sick);
    load.runFor(seconds(10));
    assertThat(load.partitionsLedBy(sick)).isEmpty();
    load.runFor(seconds(20));
    assertThat(load.partitionsLedBy(sick)).containsExactlyInAnyOrderElementsOf(led);
    load.finish();
  }

  @ParameterizedTest
  @EnumSource(names = {"HEAVY_LOSS", "LONG_STUTTER", "GREAT_DISTANCE"})
  void severelySickNodeLosesItsPartitionsAndDoesNotGetThemBack(Fault fault) {
    OpenLoad load = warmLoad(6, 1_500);
    SimNode sick = load.cluster.node(2);

    fault.begin(sick);
    load.runFor(seconds(5));
    OpenLoad.Span span = load.runFor(seconds(40));

    assertThat(load.partitionsLedBy(sick)).isEmpty();
    assertThat(span.mostLeaderChanges()).isZero();
    assertThat(span.acks(load.partitionsOn(sick)).p99Nanos()).isLessThan(millis(20));
  }

  @Test
  void nodeWhoseShardsKeepStallingIsFoundStallingThoughItsControlLoopIsOnTime() {
    OpenLoad load = warmLoad(3, 1_500);
    SimNode sick = load.cluster.node(2);

    for (int i = 0; i < 10; i++) {
      sick.loop().loops().shards().forEach(shard -> sick.loop().stall(shard, millis(80)));
      load.runFor(millis(300));
    }

    assertThat(sick.core().replicaManager().sickness()).isEqualTo(Sickness.STALLING);
    assertThat(load.partitionsLedBy(sick)).isEmpty();
  }

  @Test
  void newReplicaDoesNotExcuseHeavyLoss() {
    OpenLoad load = warmLoad(6, 1_500);
    load.cluster.withStream("new");
    SimNode sick = load.cluster.leaderOf("new");

    Fault.HEAVY_LOSS.begin(sick);

    assertThat(load.cluster.runUntil(sick.core().partitions()::isSick, seconds(2))).isTrue();
  }

  @Test
  void sickNodeGivesWayToFollowersThatHaveJustRestarted() {
    Simulation cluster = Simulation.ofNodes(3).withStream("scans");
    cluster.runFor(seconds(16));
    SimNode sick = cluster.leaderOf("scans");
    for (SimNode follower : cluster.followersOf("scans")) {
      follower.restart();
      cluster.runFor(seconds(1));
    }
    assertThat(cluster.leaderOf("scans")).isSameAs(sick);

    Fault.DISTANCE.begin(sick);
    cluster.await("the verdict", sick.core().partitions()::isSick);
    cluster.runFor(millis(300));

    assertThat(cluster.leaderOf("scans")).isNotSameAs(sick);
  }

  @Test
  void faultThatFollowsTheLeaderDoesNotMoveItRoundAndRound() {
    Simulation cluster = Simulation.ofNodes(3).withStream("scans");
    cluster.runFor(seconds(16));

    for (int second = 0; second < 600; second++) {
      cluster.nodes().forEach(Fault::end);
      Fault.DISTANCE.begin(cluster.leaderOf("scans"));
      cluster.runFor(seconds(1));
    }

    // Ten minutes hold six doubling hold-downs, and each allows one round of the three nodes.
    assertThat(cluster.electionsOf("scans")).isBetween(2, 30);
  }

  @Test
  void mildLossDoesNotKeepItsStreamsSlow() {
    OpenLoad load = warmLoad(6, 3_000);
    SimNode sick = load.cluster.node(2);

    Fault.MILD_LOSS.begin(sick);
    load.runFor(seconds(20));
    OpenLoad.Span span = load.runFor(seconds(40));

    assertThat(span.acks(load.partitionsOn(sick)).p99Nanos()).isLessThan(millis(20));
    assertThat(span.mostLeaderChanges()).isLessThanOrEqualTo(3);
  }

  @Test
  void idleNodeIsFoundSickToo() {
    Simulation cluster = Simulation.ofNodes(3).withStreams("s", 3);
    cluster.runFor(seconds(16));

    Fault.DISTANCE.begin(cluster.node(2));
    cluster.runFor(seconds(4));

    assertThat(cluster.node(2).core().partitions().isSick()).isTrue();
  }

  @Test
  void pingsThatQueueBehindBulkDataAreNotLateWhileThePeerKeepsAnswering() {
    var trips = new RoundTrips();
    trips.review(0, millis(8));

    for (long now = 0; now < seconds(2); now += millis(25)) {
      trips.trySend(now);
      trips.onBulkTick(millis(3));
      trips.onAnswer(now + millis(20));
    }
    assertThat(trips.recentLateShare()).isZero();

    trips.onBulkTick(millis(30));
    assertThat(trips.recentLateShare()).isPositive();
  }

  @Test
  void oneShortStallMovesNothing() {
    OpenLoad load = warmLoad(6, 1_000);

    load.cluster.node(2).loop().pause();
    OpenLoad.Span stall = load.runFor(millis(90));
    load.cluster.node(2).loop().resume();

    assertThat(stall.mostLeaderChanges() + load.runFor(seconds(20)).mostLeaderChanges()).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"MILD_LOSS", "STUTTER", "MILD_STUTTER", "DISTANCE", "STARVED_CPU"})
  void hourInWhichAllNodesAreEquallyNoisyMovesNextToNoLeaders(Fault fault) {
    OpenLoad load = warmLoad(5, 10);

    load.cluster.nodes().forEach(fault::begin);
    OpenLoad.Span hour = load.runFor(seconds(3_600));

    assertThat(hour.leaderChanges(load.partitions)).isLessThanOrEqualTo(load.partitions.size() / 3);
  }

  @Test
  void nodeThatRelapsesAgainAndAgainMovesEachPartitionOnlyAFewTimes() {
    OpenLoad load = warmLoad(5, 10);
    SimNode sick = load.cluster.node(2);
    long partitionId = load.partitionsLedBy(sick).getFirst();

    int moves = 0;
    for (int minute = 0; minute < 60; minute++) {
      Fault.STUTTER.begin(sick);
      moves += load.runFor(seconds(5)).leaderChanges(partitionId);
      Fault.end(sick);
      moves += load.runFor(seconds(55)).leaderChanges(partitionId);
    }

    assertThat(moves).isBetween(1, 7);
  }

  @Test
  void busyNodeThatFallsSilentIsReplacedWithinAFifthOfASecond() {
    OpenLoad load = warmLoad(6, 3_000);
    SimNode lost = load.cluster.node(2);
    List<Long> led = load.partitionsLedBy(lost);

    lost.loop().pause();
    load.runFor(millis(200));

    assertThat(led)
        .allMatch(
            id ->
                load.cluster.nodes().stream()
                    .anyMatch(
                        node -> node != lost && node.core().partitions().leadership(id) != null));
  }
}
