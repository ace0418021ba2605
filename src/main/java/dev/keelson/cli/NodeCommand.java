package dev.keelson.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.keelson.cluster.Node;
import dev.keelson.http.client.ApiClient;
import dev.keelson.http.status.ClusterStatus;
import dev.keelson.http.status.ClusterStatus.NodeView;
import dev.keelson.http.status.Member;
import dev.keelson.http.status.NodeStatus;
import dev.keelson.http.status.Words;
import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "node", description = "List, drain and remove nodes.")
final class NodeCommand {
  private static final Duration POLL_PAUSE = Duration.ofMillis(500);

  @Command(name = "list", description = "List the nodes, with their disks and streams.")
  void list(@Mixin ApiOptions api) throws IOException {
    JsonNode answer = api.client().get("/v1/status");
    var table =
        new Table(
            "NODE", "STATE", "DISK", "SYNC", "FREE", "LEADS", "FOLLOWS", "LAG", "RACK", "HTTP");
    for (NodeView node : ApiClient.as(ClusterStatus.class, answer).nodes()) {
      NodeStatus.Disk disk = node.disk();
      table.add(
          node.id(),
          stateOf(node),
          disk == null ? "?" : lower(disk.fitness()),
          disk == null ? "?" : Words.latency(disk.latencyMillis()),
          disk == null ? "?" : Words.size(disk.freeBytes()),
          disk == null ? "?" : node.leads(),
          disk == null ? "?" : node.follows(),
          node.lagEntries(),
          node.rack().isEmpty() ? "-" : node.rack(),
          node.http());
    }
    api.print(
        JsonNodeFactory.instance.objectNode().set("nodes", answer.path("nodes")), table.toString());
  }

  @Command(
      name = "drain",
      description = "Move a node's replicas elsewhere. The move goes on if this is interrupted.")
  void drain(
      @Mixin ApiOptions api,
      @Parameters(paramLabel = "NODE", description = "Its id.") int node,
      @Option(names = "--no-wait", description = "Start the move, and do not wait for its end.")
          boolean noWait)
      throws Exception {
    ApiClient client = api.client();
    client.send("PUT", "/v1/nodes/" + node + "/drain", null);
    if (noWait) {
      report(api, node, "draining", "is being drained. 'keelson node list' shows how far.");
      return;
    }
    int reported = -1;
    for (int left; (left = replicasLeft(api, client, node)) > 0; Thread.sleep(POLL_PAUSE)) {
      if (left != reported) {
        api.err().println("Draining node " + node + ": " + Words.count(left, "replica") + " left");
        reported = left;
      }
    }
    report(api, node, "drained", "holds nothing. 'keelson node remove " + node + "' forgets it.");
  }

  @Command(name = "resume", description = "Undo a drain: the node takes its share again.")
  void resume(
      @Mixin ApiOptions api, @Parameters(paramLabel = "NODE", description = "Its id.") int node)
      throws IOException {
    api.client().send("DELETE", "/v1/nodes/" + node + "/drain", null);
    report(api, node, "active", "takes its share again.");
  }

  @Command(name = "remove", description = "Forget a node that has been drained.")
  void remove(
      @Mixin ApiOptions api, @Parameters(paramLabel = "NODE", description = "Its id.") int node)
      throws IOException {
    api.client().send("DELETE", "/v1/nodes/" + node, null);
    report(api, node, "removed", "is removed, and can be switched off.");
  }

  private static int replicasLeft(ApiOptions api, ApiClient client, int node) throws Exception {
    for (JsonNode each : api.persist(() -> client.get("/v1/nodes")).path("nodes")) {
      Member member = ApiClient.as(Member.class, each);
      if (member.id() == node && member.state() == Node.State.DRAINING) {
        return member.replicas();
      }
    }
    throw new CommandFailure("node " + node + " is no longer being drained.");
  }

  private static String stateOf(NodeView node) {
    String liveness = node.disk() != null ? "up" : node.up() ? "silent" : "down";
    return node.state() == Node.State.ACTIVE ? liveness : liveness + ", " + lower(node.state());
  }

  private static String lower(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  private static void report(ApiOptions api, int node, String state, String text) {
    api.print(
        JsonNodeFactory.instance.objectNode().put("node", node).put("state", state),
        "Node " + node + " " + text);
  }
}
