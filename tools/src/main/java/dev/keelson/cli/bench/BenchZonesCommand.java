package dev.keelson.cli.bench;

import dev.keelson.bench.ZoneDrill;
import dev.keelson.bench.result.Result;
import dev.keelson.bench.result.Workload;
import dev.keelson.command.CommandFailure;
import dev.keelson.local.LocalCluster;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "zones",
    description = "Take one zone of three from a local cluster under load, and bring it back.",
    sortOptions = false)
final class BenchZonesCommand implements Callable<Integer> {
  @Spec CommandSpec spec = CommandSpec.create();

  @Option(names = "--nodes", paramLabel = "N", description = "How many nodes (default: 30).")
  int nodes = 30;

  @Option(
      names = "--streams",
      paramLabel = "N",
      description = "Each has three producers (default: 500).")
  int streams = 500;

  @Option(names = "--rate", paramLabel = "N", description = "Messages a second (default: 5000).")
  int rate = 5_000;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "How long the load lasts, and so the drill at most (default: 70).")
  int seconds = 70;

  @Mixin DrillCluster local = new DrillCluster();

  @Mixin BenchOutput output = new BenchOutput();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (nodes < 2 * ZoneDrill.ZONES || streams < 1 || rate < 1 || seconds < 30) {
      throw new CommandFailure(
          "--nodes must be 6 or more, --seconds 30 or more, and --streams and --rate 1 or more.");
    }
    var workload =
        new Workload(
            streams,
            3 * streams,
            rate,
            0.6,
            20,
            seconds,
            Workload.Sizes.USUAL,
            Workload.Bursts.NONE);
    return local.run(
        local.plan(nodes).racks(ZoneDrill.ZONES),
        LocalCluster.launcher(),
        cluster -> {
          var drill = new ZoneDrill(cluster, workload, spec.commandLine().getErr()::println);
          Result result = drill.run();
          drill.timeline().forEach(spec.commandLine().getErr()::println);
          return output.deliver(result);
        });
  }
}
