package dev.keelson.http.queues;

import static org.apache.kafka.common.acl.AclOperation.READ;

import dev.keelson.http.network.HttpBudget;
import dev.keelson.http.network.Route;
import dev.keelson.http.routes.TopicLookup;
import dev.keelson.queue.Acknowledgment.Kind;
import dev.keelson.queue.directory.QueueDirectory;
import java.util.List;

/** A worker's calls. They are served on any node, and are not audited. */
public record JobRoutes(QueueDirectory directory, TopicLookup topics, HttpBudget pages) {
  /** Room for the tokens of the largest take. */
  private static final int MAX_TOKENS_BYTES = 64 << 10;

  public List<Route> routes() {
    return List.of(
        Route.of(
                "POST /v1/streams/*/take",
                Route.onStream(READ),
                exchange -> new JobTaker(directory, topics, pages, exchange).start())
            .taking("group", "limit", "wait")
            .onShards(),
        finishing("accept", Kind.ACCEPT),
        finishing("release", Kind.RELEASE),
        finishing("reject", Kind.REJECT),
        finishing("renew", Kind.RENEW));
  }

  private Route finishing(String verb, Kind kind) {
    return Route.of(
            "POST /v1/queues/*/" + verb,
            Route.onGroup(READ),
            exchange -> new JobAcknowledger(directory, exchange, kind).start())
        .taking("token")
        .withBodiesUpTo(MAX_TOKENS_BYTES)
        .onShards();
  }
}
