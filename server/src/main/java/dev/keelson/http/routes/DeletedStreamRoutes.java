package dev.keelson.http.routes;

import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Response;
import dev.keelson.http.network.Route;
import java.time.Instant;
import java.util.List;
import org.apache.kafka.common.acl.AclOperation;

/** Lists and erases the deleted streams that are still hidden on their nodes. */
public record DeletedStreamRoutes(Cluster cluster) {
  /** {@code id} names one deletion, so an erasure that is delivered late can do no harm. */
  public record DeletedStream(String id, String name, int partitions, String deletedAt) {
    static DeletedStream of(Topic topic) {
      long seconds = requireNonNull(topic.deletion()).wallMillis() / 1000;
      return new DeletedStream(
          idOf(topic), topic.name(), topic.partitions(), Instant.ofEpochSecond(seconds).toString());
    }
  }

  /** The oldest deletion first. */
  public record DeletedStreams(List<DeletedStream> streams) {}

  public List<Route> routes() {
    return List.of(
        Route.of("GET /v1/deleted-streams", Route.onCluster(AclOperation.ALTER), this::list),
        Route.of("DELETE /v1/deleted-streams/*", Route.onCluster(AclOperation.ALTER), this::erase));
  }

  private static String idOf(Topic hidden) {
    return hidden.id() + "-" + hidden.hiddenAt();
  }

  private void list(Exchange exchange) {
    exchange.requireConfirmation(
        () -> {
          List<Topic> hidden = List.copyOf(cluster.metadata().hiddenTopics());
          exchange.offLoop(
              () ->
                  Response.json(
                      new DeletedStreams(hidden.stream().map(DeletedStream::of).toList())),
              exchange::reply);
        });
  }

  private void erase(Exchange exchange) {
    var missing =
        new Problem(
            Problem.Kind.NO_SUCH_STREAM,
            "No deleted stream has that id. GET /v1/deleted-streams lists them.");
    exchange.requireConfirmation(
        () -> {
          Topic topic =
              cluster.metadata().hiddenTopics().stream()
                  .filter(each -> idOf(each).equals(exchange.request().name()))
                  .findFirst()
                  .orElseThrow(() -> missing);
          new CommandSubmitter(cluster)
              .carryOut(exchange, new Command.EraseHidden(topic.id(), topic.hiddenAt()), missing);
        });
  }
}
