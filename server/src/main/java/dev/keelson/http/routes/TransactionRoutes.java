package dev.keelson.http.routes;

import static org.apache.kafka.common.acl.AclOperation.ALTER;

import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Response;
import dev.keelson.http.network.Route;
import dev.keelson.partition.Transaction;
import dev.keelson.transaction.Coordinator;
import dev.keelson.transaction.TransactionRequest;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;

/** Commits or aborts a transaction that a recovery has left in doubt. */
public record TransactionRoutes(Coordinator coordinator) {
  public List<Route> routes() {
    return List.of(
        Route.of("POST /v1/transactions/*/commit", Route.onCluster(ALTER), each -> end(each, true)),
        Route.of(
            "POST /v1/transactions/*/abort", Route.onCluster(ALTER), each -> end(each, false)));
  }

  private void end(Exchange exchange, boolean commits) {
    String name = exchange.request().name();
    if (!name.matches("[0-9a-f]{" + Transaction.NAME_CHARS + "}")) {
      throw Problem.badRequest(
          "Give the %d characters by which 'keelson status' names a transaction in doubt."
              .formatted(Transaction.NAME_CHARS));
    }
    coordinator.ask(
        new TransactionRequest.Resolve(Transaction.named(name), commits),
        reply -> exchange.attempt(() -> exchange.reply(answerTo(reply.error(), commits))));
  }

  private static Response answerTo(Errors error, boolean commits) {
    return switch (error) {
      case NONE -> Response.noContent();
      case TRANSACTIONAL_ID_NOT_FOUND ->
          throw new Problem(
              Problem.Kind.NOT_FOUND,
              "No transaction of this name is in doubt. See 'keelson status'.");
      case INVALID_TXN_STATE ->
          throw new Problem(
              Problem.Kind.CONFLICT,
              "This transaction has already been " + (commits ? "aborted." : "committed."));

      default ->
          throw new Problem(
              Problem.Kind.OUTCOME_UNKNOWN,
              "The transaction's coordinator has not answered. It is safe to ask again.");
    };
  }
}
