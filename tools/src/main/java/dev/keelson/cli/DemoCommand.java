package dev.keelson.cli;

import dev.keelson.command.CommandFailure;
import dev.keelson.demo.Demo;
import dev.keelson.demo.DemoScript;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Help.Ansi;
import picocli.CommandLine.Option;

@Command(name = "demo", description = "Watch a disk slow to 2 s under load, in about a minute.")
final class DemoCommand implements Callable<Integer> {
  @Option(names = "--plot", paramLabel = "FILE", description = "Also draw the run, as SVG.")
  @Nullable Path plot;

  @Option(names = "--rate", paramLabel = "N", description = "Messages a second (default: 2000).")
  double rate = 2000;

  // This ends the demo after 15 s. It is off since the return of leadership is then not shown. Turn
  // it on for a quick check. The gain was not measured, and there is no journal entry.
  @Option(names = "--brief", description = "Take 15 s, and end before leadership returns.")
  boolean brief;

  @Option(
      names = "--under",
      paramLabel = "DIR",
      description = "Where the nodes keep their data until the end.")
  Path dataParent = defaultParent();

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (rate <= 0) {
      throw new CommandFailure("the demo needs a load. Give a --rate above zero.");
    }
    DemoScript script = brief ? DemoScript.brief(rate) : DemoScript.full(rate);
    Demo.Outcome outcome = new Demo(script, System.out, Ansi.AUTO.enabled()).play(dataParent);
    if (plot != null) {
      Files.writeString(plot, outcome.svg());
    }
    return outcome.passed() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  /**
   * Puts the nodes' data in memory if there is room, because three nodes on one disk would wait for
   * each other's fsyncs.
   */
  private static Path defaultParent() {
    Path memory = Path.of("/dev/shm");
    return memory.toFile().getUsableSpace() > 2L << 30
        ? memory
        : Path.of(System.getProperty("java.io.tmpdir"));
  }
}
