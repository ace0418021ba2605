package dev.keelson.http.routes;

import static org.apache.kafka.common.acl.AclOperation.ALTER;
import static org.apache.kafka.common.acl.AclOperation.DESCRIBE;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.FeatureStatus;
import dev.keelson.cluster.Migration;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Json;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Response;
import dev.keelson.http.network.Route;
import dev.keelson.schema.Feature;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Shows and raises the cluster's feature level. */
public record FeatureRoutes(Cluster cluster) {
  /** The body of a PUT. */
  record LevelRequest(@Nullable Integer level) {
    Command.SetFeatureLevel command() {
      if (level == null) {
        throw Problem.badRequest("Give the level, as in {\"level\":7}.");
      }
      return new Command.SetFeatureLevel(level);
    }
  }

  public List<Route> routes() {
    return List.of(
        Route.of("GET /v1/features", Route.onCluster(DESCRIBE), this::show).taking("confirmed"),
        Route.of(
            "PUT /v1/features",
            Route.onCluster(ALTER),
            exchange ->
                exchange.offLoop(
                    () -> Json.read(exchange.body().bytes(), LevelRequest.class).command(),
                    command -> set(exchange, command))));
  }

  private void set(Exchange exchange, Command.SetFeatureLevel command) {
    String migration = Migration.progress(cluster);
    if (migration != null) {
      throw Problem.unavailable("Nothing changed, since " + migration + ".");
    }
    if (command.level() >= Feature.FIRST_LEVEL && command.level() < Feature.BASE_LEVEL) {
      // Every cluster has what such a level brought.
      exchange.requireConfirmation(() -> showAsLastHeard(exchange));
      return;
    }
    new CommandSubmitter(cluster)
        .submit(
            exchange,
            command,
            verdict -> {
              CommandSubmitter.expectDone(verdict, Problem.badRequest(verdict.explanation()));
              FeatureStatus status = FeatureStatus.of(cluster.metadata());
              var code =
                  status.risingTo() == null ? HttpResponseStatus.OK : HttpResponseStatus.ACCEPTED;
              exchange.replyFromWorker(() -> Response.json(code, status));
            });
  }

  /** Probes need an answer at once, with or without a controller. */
  private void show(Exchange exchange) {
    if (exchange.request().flag("confirmed")) {
      exchange.requireConfirmation(() -> showAsLastHeard(exchange));
    } else {
      showAsLastHeard(exchange);
    }
  }

  private void showAsLastHeard(Exchange exchange) {
    FeatureStatus status = FeatureStatus.of(cluster.metadata());
    exchange.replyFromWorker(() -> Response.json(status));
  }
}
