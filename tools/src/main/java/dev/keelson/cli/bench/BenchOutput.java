package dev.keelson.cli.bench;

import dev.keelson.bench.result.Result;
import dev.keelson.bench.result.ResultReport;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options that say how a benchmark's result is printed and saved. */
final class BenchOutput {
  @Spec(Spec.Target.MIXEE)
  @SuppressWarnings("NullAway.Init")
  CommandSpec spec;

  @Option(names = "--out", paramLabel = "FILE", description = "Save the result, to merge or plot.")
  @Nullable Path file;

  // Programs can read JSON. It is off since a table is easier for people. Turn it on to compare
  // runs in a script. The gain was not measured, and there is no journal entry.
  @Option(names = "--json", description = "Print the report as JSON.")
  boolean json;

  /** Returns the exit status, which is about the check alone, not about speed. */
  int deliver(Result result) throws IOException {
    var report = new ResultReport(result);
    spec.commandLine().getOut().println(json ? report.json() : "\n" + report.text());
    spec.commandLine().getOut().flush();
    if (file != null) {
      result.write(file);
    }
    return report.passed() ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
