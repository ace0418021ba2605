package dev.keelson.cli.bench;

import dev.keelson.bench.Testbed;
import dev.keelson.bench.scale.ScaleBench;
import dev.keelson.command.CommandFailure;
import dev.keelson.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "scale",
    description = "Time a local cluster that holds very many partitions.",
    sortOptions = false)
final class BenchScaleCommand implements Callable<Integer> {
  @Spec CommandSpec spec = CommandSpec.create();

  @Option(names = "--nodes", paramLabel = "N", description = "How many nodes (default: 12).")
  int nodes = 12;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      split = ",",
      description = "The sizes, each on a new cluster (default: 25000,250000).")
  List<Integer> sizes = List.of(25_000, 250_000);

  @Option(
      names = "--streams",
      paramLabel = "N",
      description = "How many streams share them (default: one for each partition).")
  int streams = Integer.MAX_VALUE;

  @Option(
      names = "--steps",
      paramLabel = "STEP",
      split = ",",
      description =
          "Some of idle, publish, admin, failover, restart, join and heap (default: all).")
  List<ScaleBench.Part> steps = List.of(ScaleBench.Part.values());

  @Option(
      names = "--under",
      paramLabel = "DIR",
      description = "Where the nodes keep their data until the end.")
  Path dataParent = Path.of(System.getProperty("java.io.tmpdir"));

  @Parameters(
      paramLabel = "SERVER_OPTION",
      description = "After --, options for the nodes (default: --memory 2g).")
  List<String> serverOptions = List.of("--memory", "2g");

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (nodes < 3 || streams < 1 || sizes.stream().anyMatch(size -> size < 1)) {
      throw new CommandFailure(
          "--nodes must be 3 or more, and --partitions and --streams 1 or more.");
    }
    for (int size : sizes) {
      var plan =
          Testbed.nodes(nodes, 2).under(dataParent).flags(serverOptions.toArray(String[]::new));
      try (LocalCluster cluster = plan.start()) {
        int topics = Math.min(streams, size);
        new ScaleBench(
                cluster, topics, Math.ceilDiv(size, topics), spec.commandLine().getOut()::println)
            .run(Set.copyOf(steps));
      }
    }
    return 0;
  }
}
