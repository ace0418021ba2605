package dev.keelson.cluster.balance;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Stories;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.placement.Layout;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish;
import dev.keelson.store.disk.SimDisk;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Whole nodes under Zipf traffic, with the rate and the nodes' capacity scaled down together. For
 * the full size: {@code -Dnodes=120 -Dstreams=2000 -Drate=1000 -Dtest.heap=8g}.
 */
@Tag("long")
class BalancedClusterTest {
  private static final int NODES = Integer.getInteger("nodes", 9);
  private static final int STREAMS = Integer.getInteger("streams", 200);
  private static final int RATE = Integer.getInteger("rate", 300);
  private static final double EXPONENT = Double.parseDouble(System.getProperty("skew", "1.1"));
  private static final String MESSAGE = "x".repeat(950);

  private final SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));
  private Zipf traffic = new Zipf(STREAMS, EXPONENT, RATE, random);
  private double[] cumulativeRates = {};
  private long failed;
  private long longestWaitNanos;

  @Test
  void leadersAndThenReplicasMoveAndNoClientNotices() {
    Simulation cluster = loadedCluster();
    report(cluster, "at first");

    cluster.runFor(seconds(60));
    report(cluster, "after a minute");
    assertThat(busiest(cluster).led()).isLessThan(1.25);
    awaitBalance(cluster);
    report(cluster, "balanced");

    // A new controller evens out the counts when it starts, and must undo nothing.
    cluster.await(
        "the copies to end",
        () -> cluster.metadata().placements().stream().noneMatch(Placement::isMoving));
    long moves = movedPartitions(cluster);
    assertThat(failed).isZero();
    assertThat(longestWaitNanos).isLessThan(millis(100));
    Stories.controllerOf(cluster).restart();
    cluster.runFor(seconds(15));
    assertThat(cluster.metadata().placements().stream().skip(1)) // The controller has grown.
        .noneMatch(p -> p.origin().isEmpty() && p.version() > 0 && p.version() != firstVersion(p));
    assertThat(movedPartitions(cluster)).isGreaterThanOrEqualTo(moves);

    deal(new Zipf(STREAMS, EXPONENT, RATE, random));
    report(cluster, "the traffic has changed");
    cluster.runFor(seconds(60));
    awaitBalance(cluster);
    report(cluster, "balanced again");
  }

  @Test
  void aHandOffFromASlowDiskChangesNoPreferredLeader() {
    traffic = new Zipf(STREAMS, 0, RATE, random);
    Simulation cluster = loadedCluster();
    SimNode slow = cluster.leaderOf("s0");

    slow.disk().setSyncNanos(seconds(2));
    cluster.runFor(seconds(60));

    assertThat(Stories.ledBy(cluster, slow)).isZero();
    assertThat(movedPartitions(cluster)).isZero();
  }

  private Simulation loadedCluster() {
    Simulation cluster =
        Simulation.setup(NODES)
            .racks(3)
            .capacity((int) (traffic.leastPeak(NODES) / 0.6))
            .store(node -> SimDisk.settings(node, 4 << 20))
            .start()
            .withStreams("s", STREAMS);
    deal(traffic);
    publishLater(cluster);
    return cluster;
  }

  private void deal(Zipf next) {
    traffic = next;
    cumulativeRates = next.rates.clone();
    Arrays.parallelPrefix(cumulativeRates, Double::sum);
  }

  private void publishLater(Simulation cluster) {
    cluster.after(
        (long) (random.nextExponential() * 1e9 / RATE),
        () -> {
          double drawn = random.nextDouble(cumulativeRates[STREAMS - 1]);
          int stream = -1 - Arrays.binarySearch(cumulativeRates, drawn);
          Publish publish = cluster.publish("s" + stream, MESSAGE);
          publish.whenAnswered(
              _ -> {
                failed += publish.isSaved() ? 0 : 1;
                longestWaitNanos = Math.max(longestWaitNanos, publish.waitNanos());
              });
          publishLater(cluster);
        });
  }

  private void awaitBalance(Simulation cluster) {
    for (int waited = 0; waited < 900 && busiest(cluster).load() >= 1.21; waited += 10) {
      cluster.runFor(seconds(10));
    }
    assertThat(busiest(cluster).load()).isLessThan(1.25);
  }

  /** By who really leads, and by the true rates. */
  private Zipf.Busiest busiest(Simulation cluster) {
    return traffic.busiest(
        NODES,
        stream -> {
          int leader = cluster.leaderOf("s" + stream).id();
          List<Integer> replicas = placement(cluster, stream).replicas();
          return replicas.contains(leader) ? Layout.ledBy(leader, replicas) : replicas;
        });
  }

  private static Placement placement(Simulation cluster, int stream) {
    return requireNonNull(cluster.metadata().placement(cluster.partitionOf("s" + stream)));
  }

  /** The version at which a partition that never moved was created. */
  private static long firstVersion(Placement placement) {
    return placement.slots().stream().mapToLong(slot -> slot.generation()).min().orElseThrow();
  }

  private static long movedPartitions(Simulation cluster) {
    return cluster.metadata().placements().stream().filter(p -> !p.origin().isEmpty()).count();
  }

  private void report(Simulation cluster, String when) {
    System.out.printf(
        "%d nodes, %d s, %s: %s; %d partitions moved, %d with replicas; longest wait %d ms%n",
        NODES,
        cluster.nanos() / seconds(1),
        when,
        busiest(cluster),
        movedPartitions(cluster),
        cluster.metadata().placements().stream()
            .filter(p -> !p.replicas().containsAll(p.origin()))
            .count(),
        longestWaitNanos / millis(1));
  }
}
