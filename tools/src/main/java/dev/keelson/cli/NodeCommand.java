package dev.keelson.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.keelson.cli.common.ApiOptions;
import dev.keelson.cli.common.Confirmation;
import dev.keelson.cli.common.DrainProgress;
import dev.keelson.cli.common.TextTable;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.command.CommandFailure;
import dev.keelson.http.client.ApiClient;
import dev.keelson.http.client.ApiException;
import dev.keelson.http.network.Problem;
import dev.keelson.status.ClusterStatus;
import dev.keelson.status.ClusterStatus.NodeView;
import dev.keelson.status.NodeStatus;
import dev.keelson.status.StopCheck;
import dev.keelson.status.Words;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "node", description = "List, check, drain and remove nodes.")
final class NodeCommand {
  private static final Duration POLL_PAUSE = Duration.ofSeconds(1);
  private static final Duration DRAIN_REPORT_GAP = Duration.ofSeconds(5);

  @Command(name = "list", description = "List the nodes, with their disks and partitions.")
  void list(@Mixin ApiOptions api) throws IOException {
    JsonNode answer = api.client().get("/v1/status");
    var table =
        new TextTable(
            "NODE",
            "STATE",
            "DISK",
            "SYNC",
            "FREE",
            "LEADS",
            "FOLLOWS",
            "BACKLOG",
            "VERSION",
            "LEVELS",
            "RACK",
            "HTTP",
            "BEHIND",
            "REPLACED",
            "SPARES");
    ClusterStatus status = ApiClient.as(ClusterStatus.class, answer);
    for (NodeView node : status.nodes()) {
      NodeStatus.Disk disk = node.disk();
      table.add(
          node.id(),
          stateOf(node),
          disk == null ? "?" : lower(disk.fitness()),
          disk == null ? "?" : Words.latency(disk.latencyMillis()),
          disk == null ? "?" : Words.size(disk.freeBytes()),
          disk == null ? "?" : node.leads(),
          disk == null ? "?" : node.follows(),
          node.backlogEntries(),
          node.release().version(),
          node.release().featureLevels(),
          node.rack().isEmpty() ? "-" : node.rack(),
          node.http(),
          node.behind(),
          node.replaced(),
          node.spares());
    }
    api.print(
        JsonNodeFactory.instance.objectNode().set("nodes", answer.path("nodes")), table.toString());
    if (status.health() == ClusterStatus.Health.UNKNOWN) {
      throw new CommandFailure(status.reason() + ", so this may be wrong. Ask another node.");
    }
  }

  @Command(
      name = "check",
      description =
          "Say whether a node is safe to stop: whether its partitions would go on at full speed. If so, other checks count it as gone for "
              + StopCheck.CLAIM_SECONDS
              + " s, or until it has restarted.",
      exitCodeListHeading = "%nExit codes:%n",
      exitCodeList = {
        "0:safe to stop",
        "1:no node answered, or the request was refused",
        "3:not safe to stop, or not known to be"
      })
  int check(
      @Mixin ApiOptions api,
      @Parameters(paramLabel = "NODE", description = "Its id.") int node,
      @Option(
              names = "--wait",
              paramLabel = "SECONDS",
              description = "Ask again until it is safe, for up to this long.")
          int waitSeconds,
      // This lets a rolling restart go on. It is off since those streams then refuse publishes.
      // Turn
      // it on if they are meant to have so few replicas. See journal/true-health.md.
      @Option(
              names = "--allow-few-replicas",
              description =
                  "Accept that streams with fewer than three replicas stop with the node.")
          boolean allowsFewReplicas)
      throws Exception {
    if (waitSeconds < 0) {
      throw api.misuse("--wait is a number of seconds, from 0 up");
    }
    ApiClient client = api.client();
    String path = "/v1/nodes/" + node + "/check?allowFewReplicas=" + allowsFewReplicas;
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(waitSeconds).toNanos();
    for (String reported = ""; ; pauseAtRandom()) {
      String obstacle;
      try {
        JsonNode answer = claimStop(client, path);
        StopCheck check = ApiClient.as(StopCheck.class, answer);
        obstacle = check.reason();
        if (check.safe() || System.nanoTime() - deadlineNanos >= 0) {
          api.print(
              answer,
              "Node %d is %s to stop: %s."
                  .formatted(node, check.safe() ? "safe" : "not safe", obstacle));
          return check.safe() ? 0 : 3;
        }
      } catch (IOException e) {
        if (e instanceof ApiException refusal
            && refusal.isNotFound()
            && !refusal.is(Problem.Kind.NO_SUCH_NODE)) {
          throw new CommandFailure(
              "the node that was asked runs a release without this check. Ask an upgraded node with --server. If there is none, wait until 'keelson status' is healthy and 'keelson node list' shows little backlog.");
        } else if (ApiException.isFinal(e) || System.nanoTime() - deadlineNanos >= 0) {
          throw e;
        }
        obstacle = String.valueOf(e.getMessage());
      }
      if (!obstacle.equals(reported)) {
        api.err().println("Waiting to stop node " + node + ": " + obstacle);
        reported = obstacle;
      }
    }
  }

  /** Two checks at once can refuse each other, and must not stay in step. */
  private static void pauseAtRandom() throws InterruptedException {
    Thread.sleep(
        POLL_PAUSE.toMillis() / 2 + ThreadLocalRandom.current().nextLong(POLL_PAUSE.toMillis()));
  }

  /** A node of 0.6.0 can only look. */
  private static JsonNode claimStop(ApiClient client, String path) throws IOException {
    try {
      return client.send("POST", path, null);
    } catch (ApiException refusal) {
      if (refusal.is(Problem.Kind.METHOD_NOT_ALLOWED)) {
        return client.get(path);
      }
      throw refusal;
    }
  }

  @Command(
      name = "drain",
      description = "Move a node's replicas elsewhere. The move goes on if this is interrupted.")
  void drain(
      @Mixin ApiOptions api,
      @Parameters(paramLabel = "NODE", description = "Its id.") int node,
      // This returns at once. It is off since the node must not be stopped before its replicas have
      // moved. Turn it on in a script that watches the status itself. The gain was not measured,
      // and there is no journal entry.
      @Option(names = "--no-wait", description = "Start the move, and do not wait for its end.")
          boolean noWait)
      throws Exception {
    ApiClient client = api.client();
    client.send("PUT", "/v1/nodes/" + node + "/drain", null);
    if (noWait) {
      report(api, node, "draining", "is being drained. 'keelson node list' shows how far.");
      return;
    }
    long reportAtNanos = System.nanoTime();
    var progress = new DrainProgress(node);
    for (String left;
        (left = leftToMove(api, client, node, progress)) != null;
        Thread.sleep(POLL_PAUSE)) {
      if (System.nanoTime() - reportAtNanos >= 0) {
        api.err().println("Draining node " + node + ": " + left);
        reportAtNanos = System.nanoTime() + DRAIN_REPORT_GAP.toNanos();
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
    ApiClient client = api.client();
    boolean isDown =
        client
            .get("/v1/nodes")
            .path("nodes")
            .valueStream()
            .anyMatch(each -> each.path("id").asInt() == node && !each.path("up").asBoolean());
    client.send("DELETE", "/v1/nodes/" + node, null);
    report(
        api,
        node,
        "removed",
        isDown
            ? "is removed. It is down, so deletions wait for it unless 'keelson node dead' is said of it."
            : "is removed, and can be switched off.");
  }

  @Command(
      name = "dead",
      description =
          "Say that a node which is down, removed or replaced will not run again from its data folder. Deletions and revocations stop waiting for it.")
  void dead(
      @Mixin ApiOptions api,
      @Mixin Confirmation confirmation,
      @Parameters(paramLabel = "NODE", description = "Its id.") int node)
      throws IOException {
    ApiClient client = api.client();
    JsonNode etag = client.tagOf("/v1/nodes");
    confirmation.requireFor(
        "stop waiting for node " + node + ", and lose what it acknowledges if it still runs");
    client.change("PUT", "/v1/nodes/" + node + "/dead", etag, null);
    report(api, node, "dead", "is no longer waited for. Never start it from that folder again.");
  }

  @Command(
      name = "vouch",
      description =
          "Say that a node's data was not restored or cloned, and that no recovery was made while it was away. It stops waiting for absent nodes.")
  void vouch(
      @Mixin ApiOptions api,
      @Mixin Confirmation confirmation,
      @Parameters(
              paramLabel = "NODE[@START]",
              arity = "1..*",
              description = "As the status gives it. Without START this asks first.")
          List<String> starts)
      throws IOException {
    for (String start : starts) {
      if (!start.matches("\\d{1,9}(@[0-9a-f]{6})?")) {
        throw new CommandFailure("'" + start + "' is not a node and its start, such as 2@41c07e.");
      }
    }
    if (!starts.stream().allMatch(start -> start.contains("@"))) {
      confirmation.requireFor("trust that data, and lose saved messages if it has gone back");
    }
    ApiClient client = api.client();
    for (String start : starts) {
      String[] parts = start.split("@", -1);
      client.send(
          "POST",
          "/v1/nodes/" + parts[0] + "/vouch" + (parts.length > 1 ? "?start=" + parts[1] : ""),
          null);
      report(api, Integer.parseInt(parts[0]), "vouched", "trusts its data again.");
    }
  }

  /** What is still to happen before the command is done, or null if nothing is. */
  private static @Nullable String leftToMove(
      ApiOptions api, ApiClient client, int id, DrainProgress progress) throws Exception {
    var status = ApiClient.as(ClusterStatus.class, api.persist(() -> client.get("/v1/status")));
    NodeView drained =
        status.nodes().stream()
            .filter(node -> node.id() == id && node.state() == Node.State.DRAINING)
            .findFirst()
            .orElseThrow(() -> new CommandFailure("node " + id + " is no longer being drained."));
    int replicas = drained.replicas();
    if (replicas == 0 && drained.returning()) {
      return "it has yet to return set-aside messages: see 'keelson status'.";
    }
    String left = progress.describe(replicas, disksOf(status), System.nanoTime());
    if (status.health() == ClusterStatus.Health.UNAVAILABLE) {
      left += ". A partition with no leader cannot move: see 'keelson status'.";
    }
    List<Integer> replaced =
        status.nodes().stream()
            .filter(node -> node.replaced() > 0 && node.state() == Node.State.ACTIVE)
            .map(NodeView::id)
            .toList();
    return replicas == 0 ? null : DrainProgress.besideSpares(left, replaced);
  }

  private static Map<Integer, NodeStatus.Disk> disksOf(ClusterStatus status) {
    return status.nodes().stream()
        .filter(node -> node.disk() != null)
        .collect(Collectors.toMap(NodeView::id, NodeView::disk));
  }

  private static String stateOf(NodeView node) {
    String liveness = node.disk() != null ? "up" : node.up() ? "silent" : "down";
    if (node.state() == Node.State.ACTIVE) {
      return liveness;
    }
    boolean drained = node.state() == Node.State.DRAINING && node.replicas() == 0;
    return liveness + ", " + (drained ? "drained" : lower(node.state()));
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
