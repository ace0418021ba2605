package dev.keelson.partition.replication;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.partition.ReplicaStatus;
import dev.keelson.sim.Setup;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimProducer;
import dev.keelson.store.StoreSettings;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A catch-up shares its links with live publishes. All limits are in simulated time. */
class CatchUpTest {
  private static final int MESSAGE_BYTES = 20_000;

  @Test
  void forwardedPublishesWaitLittleWhenTheLinkNarrowsUnderACatchUp() {
    assertShortWaitsOnANarrowedLink(Simulation.setup(3));
  }

  /** With one shard, all of the queue in the link is one flow's own. */
  @Test
  void aCatchUpDoesNotTakeItsOwnQueueForALongRoundTrip() {
    assertShortWaitsOnANarrowedLink(Simulation.setup(3).shards(1));
  }

  private static void assertShortWaitsOnANarrowedLink(Setup setup) {
    var cluster = setup.store(CatchUpTest::store).start().withStream("scans");
    SimNode behind = cluster.leaderOf("scans");
    cluster.producer("scans").window(5).sendSteadily(200, MESSAGE_BYTES);
    fallBehind(cluster, behind, seconds(11));
    cluster.runFor(millis(500));

    behind.host().setBytesPerSecond(10_000_000);
    SimProducer forwarded = cluster.producer("scans").via(() -> behind).window(5);
    forwarded.sendSteadily(100, 100);
    cluster.runFor(seconds(1));

    assertThat(backlogOf(cluster, behind)).as("still catching up").isGreaterThan(100);
    assertThat(forwarded.timings()).isNotEmpty().allMatch(t -> t.waitNanos() < millis(35));
  }

  @Test
  void aHiccupOfTheSoundFollowerStartsNoFloodToOneThatIsFarBehind() {
    var cluster = Simulation.setup(3).store(CatchUpTest::store).start().withStreams("scans", 12);
    SimNode behind = cluster.node(3);
    List<SimProducer> producers = sendSteadilyToTwelve(cluster);
    fallBehind(cluster, behind, seconds(15));
    cluster.nodes().forEach(node -> node.host().setBytesPerSecond(10_000_000));
    cluster.runFor(seconds(1));
    long fromNanos = cluster.nanos();

    for (int i = 0; i < 4; i++) {
      fallBehind(cluster, cluster.node(2), millis(60));
      cluster.runFor(millis(440));
    }

    assertThat(backlogOf(cluster, behind)).as("still catching up").isGreaterThan(100);
    long longestNanos =
        producers.stream()
            .flatMap(each -> each.timings().stream())
            .filter(timing -> timing.dueNanos() > fromNanos)
            .mapToLong(timing -> timing.waitNanos())
            .max()
            .orElseThrow();
    assertThat(longestNanos).as("the longest wait").isLessThan(millis(100));
  }

  private static List<SimProducer> sendSteadilyToTwelve(Simulation cluster) {
    return IntStream.range(0, 12)
        .mapToObj(i -> cluster.producer("scans" + i).window(5).sendSteadily(70, 5_000))
        .toList();
  }

  @Test
  void farAwayFollowerGainsOnAPartitionThatGrowsByMoreThanAWindowEachRoundTrip() {
    var cluster = Simulation.setup(3).store(CatchUpTest::store).start().withStream("scans");
    SimNode far = cluster.followersOf("scans").getFirst();
    cluster.producer("scans").window(5).sendSteadily(75, MESSAGE_BYTES);
    far.host().setLagNanos(millis(100));

    fallBehind(cluster, far, seconds(10));
    cluster.runFor(seconds(15));

    assertThat(backlogOf(cluster, far)).isLessThan(50);
  }

  @Test
  void oneIdlePartitionCrossesTwoMillisecondsAtWellOverSixtyMegabytesASecond() {
    var cluster =
        Simulation.setup(3).shards(8).store(CatchUpTest::store).start().withStream("scans");
    SimNode far = cluster.followersOf("scans").getFirst();
    far.host().setLagNanos(millis(1));
    SimProducer producer = cluster.producer("scans").window(5).sendSteadily(500, MESSAGE_BYTES);
    fallBehind(cluster, far, seconds(15));
    producer.stop();
    assertThat(backlogOf(cluster, far) * MESSAGE_BYTES).isGreaterThan(130_000_000);

    cluster.runFor(seconds(2));

    assertThat(backlogOf(cluster, far)).isZero();
  }

  /** Each byte is written a little more than twice, the load is 4 MB/s, and 60 MB are missed. */
  private static List<SimProducer> catchUpOnCappedVolumes() {
    var cluster =
        Simulation.setup(3).shards(8).store(CatchUpTest::store).start().withStreams("scans", 20);
    SimNode behind = cluster.nodes().getLast();
    List<SimProducer> producers =
        IntStream.range(0, 20)
            .mapToObj(i -> cluster.producer("scans" + i).window(5).sendSteadily(40, 5_000))
            .toList();
    fallBehind(cluster, behind, seconds(15));
    cluster.nodes().forEach(node -> node.disk().setCaps(40_000_000, 2_200));

    int tenths = 0;
    while (backlogOf(cluster, behind) > 20 && ++tenths < 300) {
      cluster.runFor(millis(100));
    }

    double leftBytesPerSecond = 40e6 / 2.1 - 4e6;
    assertThat(60e6 / (tenths / 10.0)).isGreaterThan(0.7 * leftBytesPerSecond);
    return producers;
  }

  @Test
  void manyPartitionsCatchUpWithMostOfWhatACappedVolumeHasLeft() {
    assertThat(catchUpOnCappedVolumes()).allMatch(producer -> producer.errors() == 0);
  }

  @Test
  void publishesStayQuickWhileASmallVolumeCatchesUp() {
    long[] waits =
        catchUpOnCappedVolumes().stream()
            .flatMap(each -> each.timings().stream())
            .filter(timing -> timing.dueNanos() > seconds(15))
            .mapToLong(timing -> timing.waitNanos())
            .sorted()
            .toArray();
    assertThat(waits[waits.length * 99 / 100]).as("the p99 of publishes").isLessThan(millis(20));
  }

  private static void fallBehind(Simulation cluster, SimNode node, long forNanos) {
    node.disk().freeze();
    cluster.runFor(forNanos);
    node.disk().thaw();
  }

  /** In entries, on the partition where it is furthest behind. */
  private static long backlogOf(Simulation cluster, SimNode node) {
    return cluster.nodes().stream()
        .flatMap(leader -> leader.replicas().statuses().stream())
        .flatMap(replica -> replica.followers().stream())
        .filter(follower -> follower.node() == node.id())
        .mapToLong(ReplicaStatus.Follower::backlogEntries)
        .max()
        .orElseThrow();
  }

  private static StoreSettings store(int node) {
    return new StoreSettings(
        node, 8 << 20, 64 << 10, 1 << 20, 8 << 20, 4 << 10, 4 << 20, 24 << 20, seconds(2));
  }
}
