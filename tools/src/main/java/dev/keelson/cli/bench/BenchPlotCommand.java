package dev.keelson.cli.bench;

import dev.keelson.bench.plot.Chart;
import dev.keelson.bench.plot.Plots;
import dev.keelson.bench.plot.Plots.Series;
import dev.keelson.bench.result.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "plot", description = "Draw saved results as SVG: p99 by second, or by rate.")
final class BenchPlotCommand implements Callable<Integer> {
  @Parameters(paramLabel = "[NAME=]FILE", arity = "1..*", description = "Results and their names.")
  List<String> inputs = List.of();

  // This compares runs at several rates. It is off since it hides what happened within each run.
  // Turn it on to see at which rate latency rises. The gain was not measured, and there is no
  // journal entry.
  @Option(names = "--by-rate", description = "A point for each file, and a line for each name.")
  boolean byRate;

  @Option(names = "--title", description = "What the plot shows, in a few words.")
  String title = "Time from when a message is due until it is saved";

  @Option(names = "--out", paramLabel = "FILE", description = "Default: plot.svg.")
  Path file = Path.of("plot.svg");

  @Override
  public Integer call() throws IOException {
    var series = new ArrayList<Series>();
    for (String input : inputs) {
      int equals = input.indexOf('=');
      String name = equals < 0 ? "" : input.substring(0, equals);
      series.add(new Series(name, Result.read(Path.of(input.substring(equals + 1)))));
    }
    Chart chart = byRate ? Plots.byRate(title, series) : Plots.bySecond(title, series);
    Files.writeString(file, chart.svg());
    return 0;
  }
}
