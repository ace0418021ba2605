package dev.keelson.bench;

import dev.keelson.bench.load.Tick;
import dev.keelson.bench.result.Result;
import dev.keelson.bench.result.Workload;
import dev.keelson.http.client.ApiClient;
import dev.keelson.local.LocalCluster;
import dev.keelson.local.LocalNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Runs a load on a local cluster, while injecting faults into it and metering its nodes. */
public final class Testbed {
  private final LocalCluster cluster;
  private final List<Fault> faults;
  private final Consumer<String> announce;

  public Testbed(LocalCluster cluster, List<Fault> faults, Consumer<String> announce) {
    this.cluster = cluster;
    this.faults = faults;
    this.announce = announce;
  }

  /** Nodes that have the fault layer, with this much added to every fsync. */
  public static LocalCluster.Builder nodes(int count, int fsyncMillis) {
    return LocalCluster.ofNodes(count)
        .flags("--faults", "--fsync-delay-ms", String.valueOf(fsyncMillis));
  }

  public Result run(Generator generator, Workload workload, Instant start, Consumer<Tick> progress)
      throws IOException, InterruptedException {
    Instant from = start.plusSeconds(workload.warmupSeconds());
    Instant to = from.plusSeconds(workload.seconds());
    var threads = Executors.newVirtualThreadPerTaskExecutor();
    try {
      var cost = threads.submit(() -> new NodeMeter(cluster).measure(from, to));
      var injected = threads.submit(() -> injectAll(from, to));
      Result result = generator.run(start, progress);
      injected.get();
      return result.plus(cost.get());
    } catch (ExecutionException e) {
      throw new IOException("the run is void, because a fault failed: " + e.getCause(), e);
    } finally {
      threads.shutdownNow();
    }
  }

  private boolean injectAll(Instant from, Instant to) throws IOException, InterruptedException {
    if (!faults.isEmpty()) {
      // The first HTTP call takes a good part of a second, which would delay the first fault.
      new ApiClient(cluster.node(1).httpUri("/")).nodeStatus();
    }
    for (Fault fault : faults) {
      Thread.sleep(Duration.between(Instant.now(), from.plusSeconds(fault.second())));
      announce.accept(fault.toString());
      inject(fault, to);
    }
    return true;
  }

  private void inject(Fault fault, Instant end) throws IOException, InterruptedException {
    List<Integer> numbers = fault.arguments();
    switch (fault.verb()) {
      case SLOW -> api(fault).slowDisk(fault.node(), Duration.ofMillis(numbers.get(1)), 100);
      case SPIKY ->
          api(fault).slowDisk(fault.node(), Duration.ofMillis(numbers.get(1)), numbers.get(2));
      case FREEZE -> api(fault).stallDisk(fault.node());
      case HEAL -> api(fault).healDisk(fault.node());
      case KILL -> cluster.node(fault.node()).kill();
      case STOP -> cluster.node(fault.node()).stop();
      case START -> cluster.node(fault.node()).start();
      case PAUSE -> cluster.node(fault.node()).pause();
      case RESUME -> cluster.node(fault.node()).resume();
      case ROLL -> roll(Duration.ofSeconds(numbers.getFirst()), end);
    }
  }

  private ApiClient api(Fault fault) {
    return new ApiClient(cluster.node(fault.node()).httpUri("/"));
  }

  private void roll(Duration gap, Instant end) throws IOException, InterruptedException {
    for (LocalNode node : cluster.nodes()) {
      if (Instant.now().isAfter(end)) {
        throw new IOException("the load ended before node " + node.id() + "'s turn to restart");
      }
      announce.accept("restart " + node.id());
      node.restart();
      node.awaitReady();
      Thread.sleep(gap);
    }
  }
}
