package dev.keelson.http.routes;

import static org.apache.kafka.common.acl.AclOperation.ALTER;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Unheard;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Request;
import dev.keelson.http.network.Response;
import dev.keelson.http.network.Route;
import dev.keelson.status.NodeSummary;
import dev.keelson.status.StatusCollector;
import java.util.List;
import java.util.function.IntFunction;

/** The cluster's members: listing, draining and removing them. */
public record NodeRoutes(Cluster cluster, CommandSubmitter commands, StatusCollector collector) {
  /** Unless it is {@code complete}, nodes may have been added or removed since. */
  record NodeList(List<NodeSummary> nodes, boolean complete) {}

  public List<Route> routes() {
    return List.of(
        Route.of("GET /v1/nodes", Route.onCluster(DESCRIBE), this::list),
        changing("PUT /v1/nodes/*/drain", Command.DrainNode::new),
        changing("DELETE /v1/nodes/*/drain", Command.ResumeNode::new),
        changing("PUT /v1/nodes/*/dead", Command.DeclareDead::new),
        Route.of("DELETE /v1/nodes/*", Route.onCluster(ALTER), this::remove));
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
    exchange.replyFromWorker(() -> Response.json(answer));
  }

  private Route changing(String line, IntFunction<Command> command) {
    return Route.of(line, Route.onCluster(ALTER), exchange -> change(exchange, command));
  }

  private void change(Exchange exchange, IntFunction<Command> command) {
    int node = nodeIn(exchange.request());
    commands.carryOut(exchange, command.apply(node), noSuchNode(node));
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

  static int nodeIn(Request request) {
    return (int) Request.number("The node", request.name(), 0, Integer.MAX_VALUE);
  }

  static Problem noSuchNode(int node) {
    return new Problem(Problem.Kind.NO_SUCH_NODE, "There is no node " + node + ".");
  }
}
