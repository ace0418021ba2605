package dev.keelson.cli.bench;

import dev.keelson.bench.CompactionBench;
import dev.keelson.bench.Testbed;
import dev.keelson.command.CommandFailure;
import dev.keelson.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "compaction",
    description = "Time publishes to a partition of three local nodes while they compact it.",
    sortOptions = false)
final class BenchCompactionCommand implements Callable<Integer> {
  @Spec
  @SuppressWarnings("NullAway.Init")
  CommandSpec spec;

  @Option(names = "--keys", paramLabel = "N", description = "Default: 10000000.")
  int keys = 10_000_000;

  @Option(names = "--size", paramLabel = "BYTES", description = "Of a value (default: 100).")
  int valueBytes = 100;

  @Option(names = "--rate", paramLabel = "N", description = "Publishes a second (default: 2000).")
  int rate = 2_000;

  @Option(names = "--fsync", paramLabel = "MS", description = "Added to each (default: 2).")
  int fsyncMillis = 2;

  @Option(
      names = "--under",
      paramLabel = "DIR",
      description = "Where the nodes keep their data until the end. By default they need 8 GB.")
  Path dataParent = Path.of(System.getProperty("java.io.tmpdir"));

  @Parameters(paramLabel = "SERVER_OPTION", description = "After --, options for the nodes.")
  List<String> serverOptions = List.of();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (keys < 1 || valueBytes < 1 || rate < 1) {
      throw new CommandFailure("--keys, --size and --rate must each be 1 or more.");
    }
    var nodes = Testbed.nodes(3, fsyncMillis).under(dataParent);
    try (LocalCluster cluster = nodes.flags(serverOptions.toArray(String[]::new)).start()) {
      var plan = new CompactionBench.Plan(keys, valueBytes, rate);
      var bench =
          new CompactionBench(
              cluster.bootstrapServers(), plan, spec.commandLine().getErr()::println);
      spec.commandLine().getOut().println(bench.run());
      return 0;
    }
  }
}
