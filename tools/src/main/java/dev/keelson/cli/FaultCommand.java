package dev.keelson.cli;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.keelson.cli.common.ApiOptions;
import dev.keelson.cli.common.Quantities;
import dev.keelson.status.Words;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "fault",
    description = "Slow, stall or heal the disk of a node that was started with --faults.",
    footer = {"", "For example: keelson fault slow 2 --delay 2s"})
final class FaultCommand {
  @Command(name = "slow", description = "Make each fsync take longer.")
  void slow(
      @Mixin ApiOptions api,
      @Parameters(paramLabel = "NODE", description = "Its id.") int node,
      @Option(
              names = "--delay",
              paramLabel = "TIME",
              defaultValue = "2s",
              converter = Quantities.Millis.class,
              description = "What is added to an fsync (default: 2s).")
          long delayMillis,
      @Option(
              names = "--percent",
              paramLabel = "N",
              defaultValue = "100",
              description = "The share of fsyncs that are slow (default: 100).")
          double percent)
      throws IOException {
    api.client().slowDisk(node, Duration.ofMillis(delayMillis), percent);
    report(
        api, node, "slow", "now takes " + Words.latency((double) delayMillis) + " longer to sync");
  }

  @Command(name = "stall", description = "Block every read, write and fsync.")
  void stall(
      @Mixin ApiOptions api, @Parameters(paramLabel = "NODE", description = "Its id.") int node)
      throws IOException {
    api.client().stallDisk(node);
    report(api, node, "stall", "is stalled");
  }

  @Command(name = "heal", description = "End the fault.")
  void heal(
      @Mixin ApiOptions api, @Parameters(paramLabel = "NODE", description = "Its id.") int node)
      throws IOException {
    api.client().healDisk(node);
    report(api, node, "none", "has no fault");
  }

  private static void report(ApiOptions api, int node, String fault, String state) {
    api.print(
        JsonNodeFactory.instance.objectNode().put("node", node).put("fault", fault),
        "Node " + node + "'s disk " + state + ".");
  }
}
