package dev.keelson.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.keelson.cli.common.ApiOptions;
import dev.keelson.cli.common.Quantities;
import dev.keelson.command.CommandFailure;
import dev.keelson.http.client.ApiClient;
import dev.keelson.status.Words;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "fault",
    description =
        "Impair or heal the disk, network or CPU of a node that was started with --faults.",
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
        api,
        node,
        "slow",
        "'s disk now takes " + Words.latency((double) delayMillis) + " longer to sync");
  }

  @Command(name = "stall", description = "Block every read, write and fsync.")
  void stall(
      @Mixin ApiOptions api, @Parameters(paramLabel = "NODE", description = "Its id.") int node)
      throws IOException {
    api.client().stallDisk(node);
    report(api, node, "stall", "'s disk is stalled");
  }

  @Command(name = "heal", description = "End slow or stall.")
  void heal(
      @Mixin ApiOptions api, @Parameters(paramLabel = "NODE", description = "Its id.") int node)
      throws IOException {
    api.client().healDisk(node);
    report(api, node, "none", "'s disk has no fault");
  }

  @Command(name = "cut", description = "Cut the node off from its peers, but not from clients.")
  void cut(
      @Mixin ApiOptions api, @Parameters(paramLabel = "NODE", description = "Its id.") int node)
      throws IOException {
    clientOf(api, node).cutOff(node);
    report(api, node, "cut", " is cut off from its peers");
  }

  @Command(name = "lossy", description = "Lose a share of the packets that it sends to peers.")
  void lossy(
      @Mixin ApiOptions api,
      @Parameters(paramLabel = "NODE", description = "Its id.") int node,
      @Parameters(paramLabel = "PERCENT", description = "Such as 5.") double percent)
      throws IOException {
    clientOf(api, node).losePackets(node, percent);
    report(api, node, "lossy", " loses " + percent + "% of its packets to peers");
  }

  @Command(name = "delay", description = "Delay what it sends to peers, and what they send it.")
  void delay(
      @Mixin ApiOptions api,
      @Parameters(paramLabel = "NODE", description = "Its id.") int node,
      @Parameters(
              paramLabel = "TIME",
              converter = Quantities.Millis.class,
              description = "Such as 15ms.")
          long millis)
      throws IOException {
    clientOf(api, node).delayPackets(node, millis);
    report(api, node, "delay", " is " + millis + " ms further from its peers");
  }

  @Command(name = "join", description = "End cut, lossy or delay.")
  void join(
      @Mixin ApiOptions api, @Parameters(paramLabel = "NODE", description = "Its id.") int node)
      throws IOException {
    clientOf(api, node).healNetwork(node);
    report(api, node, "none", "'s network has no fault");
  }

  @Command(
      name = "stutter",
      description = "Stand still for this long at a time, a fifth of the time.")
  void stutter(
      @Mixin ApiOptions api,
      @Parameters(paramLabel = "NODE", description = "Its id.") int node,
      @Parameters(
              paramLabel = "TIME",
              converter = Quantities.Millis.class,
              description = "Such as 80ms.")
          long millis)
      throws IOException {
    clientOf(api, node).stutter(node, millis);
    report(api, node, "stutter", " stands still for " + millis + " ms at a time");
  }

  @Command(name = "starve", description = "Leave it one core, shared with FACTOR - 1 busy threads.")
  void starve(
      @Mixin ApiOptions api,
      @Parameters(paramLabel = "NODE", description = "Its id.") int node,
      @Parameters(paramLabel = "FACTOR", description = "Such as 10.") int factor)
      throws IOException {
    clientOf(api, node).starve(node, factor);
    report(api, node, "starve", " is starved of CPU");
  }

  @Command(name = "resume", description = "End stutter or starve.")
  void resume(
      @Mixin ApiOptions api, @Parameters(paramLabel = "NODE", description = "Its id.") int node)
      throws IOException {
    clientOf(api, node).healCpu(node);
    report(api, node, "none", "'s CPU has no fault");
  }

  /** A client of the node itself, which can reach it when its peers cannot. */
  private static ApiClient clientOf(ApiOptions api, int node) throws IOException {
    for (JsonNode member : api.client().get("/v1/nodes").path("nodes")) {
      if (member.path("id").asInt() == node) {
        return api.clientOf(List.of(member.path("http").asText()));
      }
    }
    throw new CommandFailure("there is no node " + node + ". `keelson node list` shows them.");
  }

  private static void report(ApiOptions api, int node, String fault, String state) {
    api.print(
        JsonNodeFactory.instance.objectNode().put("node", node).put("fault", fault),
        "Node " + node + state + ".");
  }
}
