package dev.keelson.http.routes;

import static org.apache.kafka.common.acl.AclOperation.ALTER;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.PausedCleanup;
import dev.keelson.cluster.Recoveries;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.http.etag.EntityTag;
import dev.keelson.http.etag.VersionTag;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Request;
import dev.keelson.http.network.Response;
import dev.keelson.http.network.Route;
import dev.keelson.status.ReturnedNotices;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Plans and carries out the recovery of partitions that have lost their majority. These routes work
 * even on a node that is not ready.
 */
public record RecoveryRoutes(Cluster cluster) {
  public List<Route> routes() {
    return List.of(
        Route.of("GET /v1/recovery", Route.onCluster(ALTER), this::plan)
            .taking("stream", "partition", "overrule"),
        Route.of("POST /v1/recovery", Route.onCluster(ALTER), this::carryOut)
            .taking("stream", "partition", "overrule", "plan", "lost"),
        Route.of("POST /v1/recovery/append", Route.onCluster(ALTER), RecoveryRoutes::refuseAppend)
            .taking("stream", "id"),
        Route.of("POST /v1/recovery/resume-cleanup", Route.onCluster(ALTER), this::resumeCleanup)
            .judgingTags());
  }

  private void resumeCleanup(Exchange exchange) {
    EntityTag.requireGiven(exchange.request(), "Resuming cleanup", "/v1/nodes");
    VersionTag.obey(exchange, cluster::metadata, "the cluster", () -> resume(exchange));
  }

  /** Finding nothing paused is a success, so that a request can be repeated. */
  private void resume(Exchange exchange) {
    new CommandSubmitter(cluster)
        .submit(
            exchange,
            PausedCleanup.RESUME,
            verdict -> {
              if (verdict != Verdict.NOT_FOUND) {
                CommandSubmitter.expectDone(verdict, Problem.badRequest("Nothing is paused."));
              }
              exchange.reply(Response.noContent());
            });
  }

  private static void refuseAppend(Exchange exchange) {
    exchange.fail(Problem.badRequest(ReturnedNotices.APPEND_IS_GONE + "."));
  }

  private void plan(Exchange exchange) {
    cluster.recoveries().plan(scopeOf(exchange.request()), outcome -> answer(exchange, outcome));
  }

  private void carryOut(Exchange exchange) {
    String plan = exchange.request().parameter("plan");
    if (plan == null) {
      throw Problem.badRequest("Read the plan at GET /v1/recovery, and give its id as ?plan=.");
    }
    cluster
        .recoveries()
        .carryOut(
            exchange.actor(),
            scopeOf(exchange.request()),
            plan,
            lostNodes(exchange.request()),
            outcome -> answer(exchange, outcome));
  }

  private static List<Integer> lostNodes(Request request) {
    String lost = request.parameter("lost");
    return lost == null || lost.isEmpty()
        ? List.of()
        : Stream.of(lost.split(",", -1))
            .map(node -> (int) Request.number("lost", node, 0, Integer.MAX_VALUE))
            .toList();
  }

  private Recoveries.Scope scopeOf(Request request) {
    boolean overrules = request.flag("overrule");
    String name = request.parameter("stream");
    String partition = request.parameter("partition");
    if (name == null) {
      if (partition != null) {
        throw Problem.badRequest("A partition needs its stream.");
      }
      return new Recoveries.Scope(null, null, overrules);
    }
    Topic topic = cluster.metadata().topic(name);
    if (topic == null) {
      throw new Problem(
          Problem.Kind.NO_SUCH_STREAM, "This node knows no stream named '" + name + "'.");
    }
    return new Recoveries.Scope(
        name,
        partition == null
            ? null
            : (int) Request.number("partition", partition, 0, topic.partitions() - 1),
        overrules);
  }

  private static void answer(Exchange exchange, Recoveries.Outcome outcome) {
    switch (outcome) {
      case Recoveries.Done(var plan) -> exchange.replyFromWorker(() -> Response.json(plan));
      case Recoveries.NotNow(String why) -> exchange.fail(Problem.unavailable(why));
      case Recoveries.Unconfirmed(var absent) -> {
        String nodes = absent.stream().map(String::valueOf).collect(Collectors.joining(","));
        exchange.fail(
            new Problem(
                Problem.Kind.CONFLICT,
                ("Nothing changed: the plan gives up nodes that did not answer (%1$s). Start them if you"
                        + " can. If they are stopped and lost, add --lost %1$s, or over HTTP &lost=%1$s")
                    .formatted(nodes)));
      }
      case Recoveries.Outdated() ->
          exchange.fail(
              new Problem(
                  Problem.Kind.CONFLICT,
                  "Nothing changed: the cluster is no longer as that plan found it. Make a new plan."));
      case Recoveries.Interrupted() ->
          exchange.fail(
              new Problem(
                  Problem.Kind.OUTCOME_UNKNOWN,
                  "The recovery was interrupted. Make a new plan, which has whatever is left to do."));
    }
  }
}
