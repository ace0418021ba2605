package dev.keelson.cli.bench;

import dev.keelson.bench.starved.StarvedBench;
import dev.keelson.command.CommandFailure;
import dev.keelson.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.random.RandomGenerator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "starved",
    description = "Time a slow disk's streams while every local node loses 5 to 50%% of its CPU.",
    sortOptions = false)
final class BenchStarvedCommand implements Callable<Integer> {
  @Spec CommandSpec spec = CommandSpec.create();

  @Option(names = "--nodes", paramLabel = "N", description = "How many nodes (default: 12).")
  int nodes = 12;

  @Option(
      names = "--rounds",
      paramLabel = "N",
      description = "How many disks turn slow, one after another (default: 4).")
  int rounds = 4;

  @Option(
      names = "--window",
      paramLabel = "SECONDS",
      description =
          "A round has one with no fault, one with a slow disk, and two for its return (default: 20).")
  int windowSeconds = 20;

  @Option(names = "--rate", paramLabel = "N", description = "Messages a second (default: 12000).")
  int rate = 12_000;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Of the disks, the shares of CPU and the load. Default: a new one.")
  long seed = RandomGenerator.getDefault().nextLong();

  @Option(
      names = "--launcher",
      paramLabel = "FILE",
      description = "Another installation's bin/keelson, to run the nodes.")
  Path launcher = LocalCluster.launcher();

  @Mixin DrillCluster local = new DrillCluster();

  @Mixin BenchOutput output = new BenchOutput();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (nodes < 3 || rounds < 1 || rounds > Math.min(nodes, 32) || windowSeconds < 1 || rate < 1) {
      throw new CommandFailure(
          "--nodes must be 3 or more, --window and --rate 1 or more, and --rounds from 1 to the"
              + " number of nodes, and 32 at most.");
    } else if (!Files.isExecutable(launcher)) {
      throw new CommandFailure(launcher + " is no program. Give an installation's bin/keelson.");
    }
    return local.run(local.plan(nodes), launcher, this::measure);
  }

  private int measure(LocalCluster cluster) throws IOException, InterruptedException {
    var bench = new StarvedBench(cluster, rounds, windowSeconds, rate, seed);
    var outcome = bench.run(spec.commandLine().getErr()::println);
    int status = output.deliver(outcome.result());
    // Beside JSON, the words go where they will not be parsed.
    var words = output.json ? spec.commandLine().getErr() : spec.commandLine().getOut();
    words.println("\n" + outcome.report());
    words.flush();
    return status;
  }
}
