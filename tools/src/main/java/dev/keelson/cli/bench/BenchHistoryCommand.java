package dev.keelson.cli.bench;

import dev.keelson.bench.HistoryBench;
import dev.keelson.bench.result.Workload.Sizes;
import dev.keelson.command.CommandFailure;
import dev.keelson.local.LocalCluster;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.stream.DoubleStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "history",
    description =
        "Time a replay and the refill of a disk on three local nodes, and publishes beside them.",
    sortOptions = false)
final class BenchHistoryCommand implements Callable<Integer> {
  @Spec
  @SuppressWarnings("NullAway.Init")
  CommandSpec spec;

  @Option(names = "--streams", paramLabel = "N", description = "Default: 50.")
  int streams = 50;

  @Option(names = "--gigabytes", paramLabel = "N", description = "On each node (default: 2).")
  double gigabytes = 2;

  @Option(names = "--fill-rate", paramLabel = "N", description = "Until then (default: 100000).")
  int fillRate = 100_000;

  @Option(names = "--rate", paramLabel = "N", description = "Publishes a second (default: 8750).")
  int rate = 8_750;

  @Option(names = "--seconds", paramLabel = "N", description = "For the refill (default: 15).")
  int seconds = 15;

  @Option(names = "--consumers", paramLabel = "N", description = "That replay (default: 4).")
  int consumers = 4;

  @Option(
      names = "--delay",
      paramLabel = "MS",
      description = "Added each way to the links of the node that is refilled (default: 0).")
  int delayMillis;

  @Option(names = "--json-events", description = "Send events that compress, instead of noise.")
  boolean jsonEvents;

  @Mixin ThreeNodes nodes = new ThreeNodes();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!DoubleStream.of(streams, gigabytes, fillRate, rate, seconds, consumers)
        .allMatch(n -> n > 0)) {
      throw new CommandFailure("every number but --delay and --fsync must be above zero.");
    }
    var plan =
        new HistoryBench.Plan(
            streams,
            gigabytes,
            fillRate,
            rate,
            seconds,
            consumers,
            delayMillis,
            jsonEvents ? Sizes.JSON_EVENTS : Sizes.USUAL);
    try (LocalCluster cluster = nodes.start()) {
      var bench = new HistoryBench(cluster, plan, spec.commandLine().getErr()::println);
      spec.commandLine().getOut().println(bench.run());
      return 0;
    }
  }
}
