package dev.keelson.cli.bench;

import dev.keelson.bench.Testbed;
import dev.keelson.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options and the life of the cluster on which a benchmark inflicts its own faults. */
final class DrillCluster {
  /** Returns the command's exit status. */
  interface Drill {
    int runOn(LocalCluster cluster) throws IOException, InterruptedException;
  }

  private static final int FSYNC_MILLIS = 2;

  @Option(
      names = "--under",
      paramLabel = "DIR",
      description = "Where the nodes keep their data until the end.")
  Path dataParent = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--logs", paramLabel = "DIR", description = "Save the nodes' logs here.")
  @Nullable Path logs;

  @Parameters(paramLabel = "SERVER_OPTION", description = "After --, options for the nodes.")
  List<String> serverOptions = List.of();

  LocalCluster.Builder plan(int nodes) {
    return Testbed.nodes(nodes, FSYNC_MILLIS)
        .under(dataParent)
        .flags(serverOptions.toArray(String[]::new));
  }

  /** Starts the nodes with that launcher, and saves their logs however the drill ends. */
  int run(LocalCluster.Builder plan, Path launcher, Drill drill)
      throws IOException, InterruptedException {
    try (LocalCluster cluster = plan.build()) {
      try {
        cluster.nodes().forEach(node -> node.install(launcher.toAbsolutePath()));
        cluster.startAll();
        return drill.runOn(cluster);
      } finally {
        BenchCommand.saveLogs(cluster, logs);
      }
    }
  }
}
