package dev.keelson.http.routes;

import static org.apache.kafka.common.acl.AclOperation.ALTER;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.ReturnedStreams;
import dev.keelson.cluster.Unheard;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.http.etag.EntityTag;
import dev.keelson.http.etag.VersionTag;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Request;
import dev.keelson.http.network.Response;
import dev.keelson.http.network.Route;
import dev.keelson.status.ClusterStatus;
import dev.keelson.status.NodeSummary;
import dev.keelson.status.StatusCollector;
import dev.keelson.status.StopCheck;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;

/** The cluster's members: listing, checking, draining and removing them. */
public record NodeRoutes(Cluster cluster, CommandSubmitter commands, StatusCollector collector) {
  /** Unless it is {@code complete}, nodes may have been added or removed since. */
  record NodeList(List<NodeSummary> nodes, boolean complete) {}

  public List<Route> routes() {
    return List.of(
        Route.of("GET /v1/nodes", Route.onCluster(DESCRIBE), this::list),
        checking("GET /v1/nodes/*/check", false),
        checking("POST /v1/nodes/*/check", true),
        changing("PUT /v1/nodes/*/drain", Command.DrainNode::new),
        changing("DELETE /v1/nodes/*/drain", Command.ResumeNode::new),
        Route.of("PUT /v1/nodes/*/dead", Route.onCluster(ALTER), this::declareDead).judgingTags(),
        Route.of("POST /v1/nodes/*/vouch", Route.onCluster(ALTER), this::vouch).taking("start"),
        Route.of(
                "DELETE /v1/nodes/*",
                Route.onCluster(ALTER),
                // A node that has missed a recovery would see no obstacle.
                exchange ->
                    asRead(
                        exchange,
                        () -> exchange.requireConfirmation(() -> removeUnlessReturning(exchange))))
            .judgingTags());
  }

  /** Commands find nodes by this list, so it is also given while the controller is away. */
  private void list(Exchange exchange) {
    if (!cluster.isReady()) {
      throw TopicLookup.notCaughtUp();
    }
    exchange.awaitConfirmation(() -> list(exchange, true), () -> list(exchange, false));
  }

  private void list(Exchange exchange, boolean isConfirmed) {
    var answer = new NodeList(collector.members(), isConfirmed);
    String tag = VersionTag.of(cluster.metadata());
    exchange.replyFromWorker(() -> EntityTag.json(answer, tag));
  }

  /** A claim only delays other checks, so a pod's hook needs no right to alter the cluster. */
  private Route checking(String line, boolean claims) {
    return Route.of(line, Route.onCluster(DESCRIBE), exchange -> check(exchange, claims))
        .taking("allowFewReplicas");
  }

  private void check(Exchange exchange, boolean claims) {
    int node = nodeIn(exchange.request());
    boolean allowsFewReplicas = exchange.request().flag("allowFewReplicas");
    if (!cluster.isReady()) {
      throw TopicLookup.notCaughtUp();
    }
    String why =
        "node %d cannot reach the controller, and so cannot tell which partitions would be affected"
            .formatted(cluster.self());
    exchange.awaitConfirmation(
        () -> {
          if (cluster.metadata().node(node) == null) {
            throw noSuchNode(node);
          }
          collector.checkStop(
              node,
              allowsFewReplicas,
              claims,
              exchange::isAbandoned,
              exchange::offLoop,
              check -> exchange.reply(Response.json(check)));
        },
        () -> exchange.reply(Response.json(StopCheck.cannotTell(node, why))));
  }

  private Route changing(String line, IntFunction<Command> command) {
    return Route.of(
            line,
            Route.onCluster(ALTER),
            exchange -> asRead(exchange, () -> change(exchange, command)))
        .judgingTags();
  }

  private void asRead(Exchange exchange, Runnable change) {
    VersionTag.obey(exchange, cluster::metadata, "node " + nodeIn(exchange.request()), change);
  }

  private void declareDead(Exchange exchange) {
    EntityTag.requireGiven(exchange.request(), "Declaring a node dead", "/v1/nodes");
    asRead(exchange, () -> change(exchange, Command.DeclareDead::new));
  }

  private void change(Exchange exchange, IntFunction<Command> command) {
    int node = nodeIn(exchange.request());
    commands.carryOut(exchange, command.apply(node), noSuchNode(node));
  }

  /** The controller counts only replicas. Only the node itself knows of its set-aside files. */
  private void removeUnlessReturning(Exchange exchange) {
    int node = nodeIn(exchange.request());
    collector.status(
        exchange::isAbandoned,
        status ->
            status.get().nodes().stream()
                .filter(each -> each.id() == node)
                .flatMap(each -> obstacleToRemovalOf(each).stream())
                .findAny()
                .ifPresentOrElse(
                    why -> exchange.fail(new Problem(Problem.Kind.CONFLICT, why)),
                    () -> exchange.attempt(() -> remove(exchange))));
  }

  private Optional<String> obstacleToRemovalOf(ClusterStatus.NodeView node) {
    if (node.returning()) {
      return Optional.of(
          "Node %d has yet to return set-aside messages, which may be the only copies. See 'keelson status'."
              .formatted(node.id()));
    }
    boolean hasAnswered = node.disk() != null;
    return hasAnswered
            || !ReturnedStreams.mayHaveMessagesToReturn(node.id(), cluster.metadata())
            || ValueFamily.DEAD_NODES.has(cluster.metadata(), node.id())
        ? Optional.empty()
        : Optional.of(
            "Node %1$d does not answer, and may have the only copies of set-aside messages. Start it, or if it is gone for good, first run 'keelson node dead %1$d'."
                .formatted(node.id()));
  }

  /**
   * The node is removed in any case. It is given a moment to save that, since later deletions wait
   * for a node that is switched off before it has.
   */
  private void remove(Exchange exchange) {
    int node = nodeIn(exchange.request());
    commands.submit(
        exchange,
        new Command.RemoveNode(node),
        verdict -> {
          CommandSubmitter.expectDone(verdict, noSuchNode(node));
          new Unheard(exchange.loop(), cluster)
              .await(
                  pending -> {
                    var awaited = pending.formerProcesses(Long.MAX_VALUE);
                    awaited.retainAll(List.of(node));
                    return awaited;
                  },
                  _ -> exchange.reply(Response.noContent()));
        });
  }

  /** This works on a node that is not ready, and with no controller. */
  private void vouch(Exchange exchange) {
    int node = nodeIn(exchange.request());
    String start = exchange.request().parameter("start");
    if (start != null && !start.matches("[0-9a-f]{6}")) {
      throw Problem.badRequest("A start has six hexadecimal digits, as the status gives it.");
    } else if (cluster.metadata().node(node) == null) {
      throw new Problem(Problem.Kind.NO_SUCH_NODE, "This node knows no node " + node + ".");
    }
    cluster
        .recoveries()
        .vouch(
            node,
            start == null ? "" : start,
            outcome -> {
              switch (outcome) {
                case DONE -> exchange.replyOnceRecorded(Response.noContent());
                case OTHER_START ->
                    exchange.fail(
                        new Problem(
                            Problem.Kind.CONFLICT,
                            "Nothing changed: that is not node "
                                + node
                                + "'s present start. See the status."));
                case NO_ANSWER ->
                    exchange.fail(
                        new Problem(
                            Problem.Kind.OUTCOME_UNKNOWN, "Node " + node + " did not answer."));
              }
            });
  }

  static int nodeIn(Request request) {
    return (int) Request.number("The node", request.name(), 0, Integer.MAX_VALUE);
  }

  static Problem noSuchNode(int node) {
    return new Problem(Problem.Kind.NO_SUCH_NODE, "There is no node " + node + ".");
  }
}
