package dev.keelson.cluster;

import static dev.keelson.cluster.Stories.awaitCoarsely;
import static dev.keelson.cluster.Stories.partitionsOf;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimProducer;
import dev.keelson.store.disk.SimDisk;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** How soon, and in which order, the replicas of dead nodes are rebuilt. */
@Tag("long")
class RebuildTest {
  private static final long REBUILD_AFTER_NANOS = seconds(15);

  /** So many partitions are planned by samples. */
  @Test
  void thousandsOfEmptyReplicasAreRebuiltWithinHalfAMinute() {
    Simulation cluster = withPartitions(7_500, 3);
    assertThat(cluster.metadata().partitionsOn(9)).isEqualTo(2_500);

    cluster.node(9).crash();
    cluster.runFor(REBUILD_AFTER_NANOS);
    List<SimProducer> producers =
        partitionsOf(cluster).subList(0, 30).stream()
            .map(each -> cluster.producer(each.partitionId()).sendSteadily(10, 100))
            .toList();
    cluster.runFor(seconds(30));

    assertThat(cluster.metadata().partitionsOn(9)).isZero();
    long[] waits =
        producers.stream()
            .flatMap(each -> each.timings().stream())
            .mapToLong(timing -> timing.waitNanos())
            .sorted()
            .toArray();
    assertThat(waits[waits.length * 99 / 100]).as("the p99 of publishes").isLessThan(millis(20));
  }

  @Test
  void partitionsWithTheLeastSlackGoFirst() {
    Simulation cluster = withPartitions(900, 5);
    List<Integer> dead = List.of(7, 9);
    long withoutSlack = lacking(2, dead, cluster);
    long withSlack = lacking(1, dead, cluster);
    assertThat(withoutSlack).isGreaterThan(100);

    dead.forEach(id -> cluster.node(id).crash());
    awaitCoarsely(cluster, "half to move", () -> lacking(2, dead, cluster) < withoutSlack / 2);

    assertThat(lacking(1, dead, cluster)).isGreaterThan(withSlack * 3 / 4);
  }

  private static long lacking(int replicas, List<Integer> dead, Simulation cluster) {
    return partitionsOf(cluster).stream()
        .filter(each -> each.replicas().stream().filter(dead::contains).count() == replicas)
        .count();
  }

  private static Simulation withPartitions(int count, int replicas) {
    Simulation cluster =
        Simulation.setup(9)
            .racks(3)
            .cpuSlowness(1)
            .store(node -> SimDisk.settings(node, 4 << 20))
            .rebuildAfterNanos(REBUILD_AFTER_NANOS)
            .start();
    return cluster.withTopics(
        List.of(new NewTopic("scans", count, replicas, TopicSettings.DEFAULT, List.of())));
  }
}
