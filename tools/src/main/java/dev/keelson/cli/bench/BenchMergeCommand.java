package dev.keelson.cli.bench;

import dev.keelson.bench.result.Result;
import dev.keelson.bench.result.Watch;
import dev.keelson.command.CommandFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "merge", description = "Report on the saved results of all shards of a run.")
final class BenchMergeCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", arity = "1..*", description = "Written by --out.")
  List<Path> files = List.of();

  @Option(
      names = "--window",
      paramLabel = "NODES:FROM-TO",
      split = ",",
      description = "The seconds in which a watched node really had its fault.")
  List<String> windows = List.of();

  @Mixin BenchOutput output = new BenchOutput();

  @Override
  public Integer call() throws IOException {
    Result result = Result.read(files.getFirst());
    try {
      for (Path file : files.subList(1, files.size())) {
        result = result.plus(Result.read(file));
      }
      for (String window : windows) {
        result = result.withWindow(Watch.parse(window));
      }
    } catch (IllegalArgumentException e) {
      throw new CommandFailure(String.valueOf(e.getMessage()), e);
    }
    int status = output.deliver(result);
    if (result.streams().size() < result.workload().streams()) {
      throw new CommandFailure("a shard is missing, so this is not the whole run. Add its file.");
    }
    return status;
  }
}
