package dev.keelson.cli.bench;

import dev.keelson.bench.groups.QueuesBench;
import dev.keelson.command.CommandFailure;
import dev.keelson.http.client.ApiClient;
import dev.keelson.local.LocalCluster;
import dev.keelson.local.LocalNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "queues",
    description = "Time workers that take and accept jobs, on three local nodes or on any broker.",
    sortOptions = false)
final class BenchQueuesCommand implements Callable<Integer> {
  @Spec
  @SuppressWarnings("NullAway.Init")
  CommandSpec spec;

  @Option(names = "--bootstrap", paramLabel = "HOST:PORT", description = "Default: local nodes.")
  @Nullable String servers;

  @Option(
      names = "--pids",
      paramLabel = "PID",
      split = ",",
      description = "With --bootstrap: the brokers' processes here, whose CPU time is counted.")
  List<Long> pids = List.of();

  @Option(names = "--consumers", paramLabel = "N", description = "The workers (default: 200).")
  int workers = 200;

  @Option(names = "--partitions", paramLabel = "N", description = "Default: 12.")
  int partitions = 12;

  @Option(names = "--replicas", paramLabel = "N", description = "Default: 3.")
  int replicas = 3;

  @Option(names = "--batch", paramLabel = "N", description = "Jobs in a poll (default: 10).")
  int batch = 10;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Jobs a second. By default, as many as the workers take.")
  int rate;

  @Option(names = "--warmup", paramLabel = "SECONDS", description = "Default: 20.")
  int warmUpSeconds = 20;

  @Option(names = "--seconds", paramLabel = "N", description = "Measured (default: 20).")
  int seconds = 20;

  @Option(
      names = "--slow-disk",
      paramLabel = "MS",
      description = "Added to each fsync of one local node, from a quarter of the way through.")
  int slowMillis;

  @Mixin ThreeNodes nodes = new ThreeNodes();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (Math.min(Math.min(workers, partitions), Math.min(replicas, batch)) < 1
        || Math.min(rate, slowMillis) < 0
        || Math.min(warmUpSeconds, seconds - 1) < 0
        || (servers != null && slowMillis > 0)) {
      throw new CommandFailure("give numbers above 0, and --slow-disk only for local nodes.");
    } else if (servers != null) {
      return run(servers, pids, () -> {});
    }
    try (LocalCluster cluster = nodes.start()) {
      List<Long> own = cluster.nodes().stream().map(LocalNode::pid).toList();
      return run(cluster.bootstrapServers(), own, () -> slowDown(cluster.node(1)));
    }
  }

  private int run(String bootstrap, List<Long> brokers, Runnable fault)
      throws IOException, InterruptedException {
    var plan =
        new QueuesBench.Plan(
            workers,
            partitions,
            replicas,
            batch,
            rate,
            Duration.ofSeconds(warmUpSeconds),
            Duration.ofSeconds(seconds));
    boolean isRight =
        new QueuesBench(bootstrap, plan)
            .run(() -> cpuOf(brokers), fault, spec.commandLine().getOut()::println);
    return isRight ? 0 : 1;
  }

  private static Duration cpuOf(List<Long> pids) {
    return pids.stream()
        .flatMap(pid -> ProcessHandle.of(pid).stream())
        .flatMap(process -> process.info().totalCpuDuration().stream())
        .reduce(Duration.ZERO, Duration::plus);
  }

  private void slowDown(LocalNode node) {
    try {
      if (slowMillis > 0) {
        new ApiClient(node.httpUri("")).slowDisk(node.id(), Duration.ofMillis(slowMillis), 100);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
