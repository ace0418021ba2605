package dev.keelson.http.restore;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.archive.Restores;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Route;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.acl.AclOperation;

/** Takes the orders of {@code keelson stream restore}. */
public record RestoreRoutes(Cluster cluster, Restores restores) {
  public List<Route> routes() {
    return List.of(
        Route.of("POST /v1/streams/*/undelete", Route.onCluster(AclOperation.ALTER), this::undelete)
            .taking("as"),
        Route.of(
            "POST /v1/streams/*/unexpire", Route.onCluster(AclOperation.ALTER), this::unexpire));
  }

  private void undelete(Exchange exchange) {
    String name = exchange.request().name();
    String newName = Objects.requireNonNullElse(exchange.request().parameter("as"), name);
    if (!Topic.isValidName(name) || !Topic.isValidName(newName)) {
      throw Problem.badRequest(Verdict.INVALID_NAME.explanation());
    } else if (!newName.equals(name) && newName.startsWith("__")) {
      throw Problem.badRequest(
          "Names that begin with two underscores are for Keelson's own topics.");
    }
    restores.restoreDeleted(exchange.actor(), name, newName, RestoreAnswer.to(exchange));
  }

  private void unexpire(Exchange exchange) {
    exchange.requireConfirmation(
        () -> {
          Topic topic = cluster.metadata().topic(exchange.request().name());
          if (topic == null || topic.settings().internal()) {
            throw new Problem(Problem.Kind.NO_SUCH_STREAM, "There is no such stream.");
          }
          exchange.recordFirst(() -> restores.restoreExpired(topic, RestoreAnswer.to(exchange)));
        });
  }
}
