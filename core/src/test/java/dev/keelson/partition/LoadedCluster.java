package dev.keelson.partition;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.Setup;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimProducer;
import dev.keelson.store.StoreSettings;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Six nodes with 2 ms disks, under a steady load. Like a stock client, each producer stays with the
 * node that first led its partition.
 */
public final class LoadedCluster {
  public static final long STORE_BYTES = 4 << 20;

  public final Simulation cluster;
  public final List<String> partitions;
  private final Map<String, SimProducer> producers = new LinkedHashMap<>();

  public LoadedCluster(int partitionCount, double perSecondEach) {
    this(Simulation.setup(6), partitionCount, perSecondEach);
  }

  public LoadedCluster(Setup setup, int partitionCount, double perSecondEach) {
    cluster = setup.store(LoadedCluster::store).start();
    cluster.nodes().forEach(node -> node.disk().setSyncNanos(millis(2)));
    cluster.withStreams("s", partitionCount).runFor(seconds(1));
    partitions = IntStream.range(0, partitionCount).mapToObj(i -> "s" + i).toList();
    for (String name : partitions) {
      SimNode first = cluster.leaderOf(name);
      producers.put(
          name,
          cluster.producer(name).via(() -> first).window(5).sendSteadily(perSecondEach, 1000));
    }
    cluster.runFor(seconds(1));
  }

  /** A real node's store at a thirty-second of its size, since the load is scaled down too. */
  private static StoreSettings store(int node) {
    return new StoreSettings(
        node, STORE_BYTES, 16 << 10, 512 << 10, 4 << 20, 4 << 10, 2 << 20, 12 << 20, seconds(2));
  }

  public List<String> ledBy(SimNode node) {
    return partitions.stream()
        .filter(name -> node.leadership(cluster.partitionOf(name)) != null)
        .toList();
  }

  public List<String> touching(SimNode node) {
    return partitions.stream().filter(name -> cluster.replicasOf(name).contains(node)).toList();
  }

  public int leaderChangesOf(String name) {
    long partitionId = cluster.partitionOf(name);
    return Objects.requireNonNull(cluster.leaderOf(name).leadership(partitionId)).epoch() - 1;
  }

  public long events(Predicate<NodeEvent> which) {
    return cluster.nodes().stream().flatMap(node -> node.events().stream()).filter(which).count();
  }

  /** Whether every leader finds this node within a few entries of its commit index. */
  public boolean isCaughtUp(SimNode node) {
    return cluster.nodes().stream()
        .flatMap(leader -> leader.replicas().statuses().stream())
        .flatMap(replica -> replica.followers().stream())
        .allMatch(follower -> follower.node() != node.id() || follower.backlogEntries() < 5);
  }

  /**
   * Stops the load. No producer may have seen an error, nor any of these partitions a long wait.
   */
  public void assertNobodyNoticed(List<String> affected) {
    producers.values().forEach(SimProducer::stop);
    cluster.runFor(millis(100));
    long[] waits =
        affected.stream()
            .flatMap(name -> Objects.requireNonNull(producers.get(name)).timings().stream())
            .mapToLong(SimProducer.Timing::waitNanos)
            .sorted()
            .toArray();
    assertThat(producers.values()).allMatch(p -> p.errors() == 0 && p.unsaved() == 0);
    assertThat(waits[waits.length * 99 / 100]).as("p99").isLessThan(millis(20));
    assertThat(waits[waits.length - 1]).as("longest wait").isLessThan(millis(100));
  }
}
