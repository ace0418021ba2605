package dev.keelson.http.routes;

import dev.keelson.cluster.archive.Restores;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Permission;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Response;
import dev.keelson.http.network.Route;
import dev.keelson.http.restore.RestoreAnswer;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.FoundingResult;
import dev.keelson.peer.node.Peers;
import java.util.List;

/** Takes the order of {@code keelson init}. */
public record FoundingRoutes(Peers peers, Restores restores) {
  private static final long MAX_LISTEN_MILLIS = 30_000;

  record Founded(boolean created) {}

  public List<Route> routes() {
    return List.of(
        Route.of("PUT /v1/cluster", _ -> Permission.TO_FOUND, this::found)
            .taking("listenMillis", "restore"));
  }

  private void found(Exchange exchange) {
    long usualMillis = Nanos.toMillis(Peers.LISTEN_FOR_MEMBERS_NANOS);
    long millis = exchange.request().parameter("listenMillis", 0, MAX_LISTEN_MILLIS, usualMillis);
    String backup = exchange.request().parameter("restore");
    if (backup == null) {
      peers.found(Nanos.millis(millis), result -> exchange.attempt(() -> reply(exchange, result)));
    } else {
      restores.restoreCluster(backup, Nanos.millis(millis), RestoreAnswer.to(exchange));
    }
  }

  private static void reply(Exchange exchange, FoundingResult result) {
    switch (result) {
      case FoundingResult.Member(boolean isNew) -> {
        Response response = Response.json(new Founded(isNew));
        if (isNew) {
          exchange.replyOnceRecorded(response);
        } else {
          exchange.changesNothing();
          exchange.reply(response);
        }
      }
      case FoundingResult.NotYet(String reason) -> throw Problem.unavailable(reason);
    }
  }
}
