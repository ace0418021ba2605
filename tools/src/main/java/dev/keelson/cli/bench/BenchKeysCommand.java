package dev.keelson.cli.bench;

import dev.keelson.bench.KeyBench;
import dev.keelson.command.CommandFailure;
import dev.keelson.local.LocalCluster;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "keys",
    description = "Time reads by key on three local nodes, and publishes beside them.",
    sortOptions = false)
final class BenchKeysCommand implements Callable<Integer> {
  @Spec
  @SuppressWarnings("NullAway.Init")
  CommandSpec spec;

  @Option(names = "--keys", paramLabel = "N", description = "Default: 10000000.")
  int keys = 10_000_000;

  @Option(names = "--size", paramLabel = "BYTES", description = "Of a value (default: 100).")
  int valueBytes = 100;

  @Option(names = "--rate", paramLabel = "N", description = "Publishes a second (default: 2000).")
  int rate = 2_000;

  @Option(names = "--events", paramLabel = "N", description = "In a day (default: 300000).")
  int events = 300_000;

  @Option(names = "--partitions", paramLabel = "N", description = "Of each stream (default: 3).")
  int partitions = 3;

  @Mixin ThreeNodes nodes = new ThreeNodes();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (IntStream.of(keys, valueBytes, rate, events, partitions).anyMatch(n -> n < 1)) {
      throw new CommandFailure("every number but --fsync must be 1 or more.");
    }
    try (LocalCluster cluster = nodes.start()) {
      var plan = new KeyBench.Plan(keys, valueBytes, events, partitions, rate);
      var bench = new KeyBench(cluster, plan, spec.commandLine().getErr()::println);
      spec.commandLine().getOut().println(bench.run());
      return 0;
    }
  }
}
