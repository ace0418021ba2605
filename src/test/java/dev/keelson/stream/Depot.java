package dev.keelson.stream;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.Producer;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.store.StoreSettings;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Six nodes with 2 ms disks, under a steady load. Like a stock client, each producer stays with the
 * node that first led its stream.
 */
final class Depot {
  static final long STORE_BYTES = 4 << 20;

  final Simulation cluster;
  final List<String> streams;
  private final Map<String, Producer> producers = new LinkedHashMap<>();

  Depot(int streamCount, double perSecondEach) {
    cluster = Simulation.setup(6).store(Depot::store).start();
    cluster.nodes().forEach(node -> node.disk().setSyncNanos(millis(2)));
    cluster.withStreams("s", streamCount).runFor(seconds(1));
    streams = IntStream.range(0, streamCount).mapToObj(i -> "s" + i).toList();
    for (String name : streams) {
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

  List<String> ledBy(SimNode node) {
    return streams.stream().filter(name -> node.tenure(cluster.streamOf(name)) != null).toList();
  }

  List<String> touching(SimNode node) {
    return streams.stream().filter(name -> cluster.replicasOf(name).contains(node)).toList();
  }

  int leaderChangesOf(String name) {
    long stream = cluster.streamOf(name);
    return Objects.requireNonNull(cluster.leaderOf(name).tenure(stream)).epoch() - 1;
  }

  long events(Predicate<StreamEvent> which) {
    return cluster.nodes().stream().flatMap(node -> node.events().stream()).filter(which).count();
  }

  /** Whether every leader finds this node within a few entries of its commit. */
  boolean isLevel(SimNode node) {
    return cluster.nodes().stream()
        .flatMap(leader -> leader.core().hosting().replicas().stream())
        .flatMap(replica -> replica.followers().stream())
        .allMatch(follower -> follower.node() != node.id() || follower.lagEntries() < 5);
  }

  /** Stops the load. No producer may have seen an error, nor any of these streams a long wait. */
  void assertNobodyNoticed(List<String> affected) {
    producers.values().forEach(Producer::stop);
    cluster.runFor(millis(100));
    long[] waits =
        affected.stream()
            .flatMap(name -> Objects.requireNonNull(producers.get(name)).timings().stream())
            .mapToLong(Producer.Timing::waitNanos)
            .sorted()
            .toArray();
    assertThat(producers.values()).allMatch(p -> p.errors() == 0 && p.unsaved() == 0);
    assertThat(waits[waits.length * 99 / 100]).as("p99").isLessThan(millis(20));
    assertThat(waits[waits.length - 1]).as("longest wait").isLessThan(millis(100));
  }
}
