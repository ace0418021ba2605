package dev.keelson.http.routes;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.Unheard;
import dev.keelson.cluster.metadata.PendingDeletions;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.http.etag.EntityTag;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Response;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Submits a request's command to the controller, and turns a failure into an HTTP problem. */
public record CommandSubmitter(Cluster cluster) {
  public void submit(Exchange exchange, Command command, Consumer<Verdict> decided) {
    submit(exchange, command, () -> Problem.changedSinceRead(targetOf(exchange)), decided);
  }

  private static String targetOf(Exchange exchange) {
    return exchange.request().name().isEmpty() ? "the cluster" : exchange.request().name();
  }

  /** {@code stale} is the problem if the request's If-Match does not hold. */
  public void submit(
      Exchange exchange, Command command, Supplier<Problem> stale, Consumer<Verdict> decided) {
    cluster.submit(
        exchange.actor(),
        exchange.requester(),
        command,
        result ->
            exchange.attempt(() -> decided.accept(checked(exchange, verdictOf(result), stale))));
  }

  private static Verdict checked(Exchange exchange, Verdict verdict, Supplier<Problem> stale) {
    if (verdict == Verdict.OVERTAKEN
        && exchange.requester().isConditional()
        && EntityTag.isGivenIn(exchange.request())) {
      throw stale.get();
    }
    return verdict;
  }

  /** Submits the command, and answers 204 once it has been carried out. */
  public void carryOut(Exchange exchange, Command command, Problem missing) {
    submit(
        exchange,
        command,
        verdict -> {
          expectDone(verdict, missing);
          exchange.reply(Response.noContent());
        });
  }

  /** The answer to a deletion that some nodes have not heard of. */
  record Pending(List<Integer> pendingOn, String detail) {}

  /** Runs {@code done} once no node is {@code awaited}, or else answers 202 and names them. */
  public void onceHeard(
      Exchange exchange, Function<PendingDeletions, SortedSet<Integer>> awaited, Runnable done) {
    new Unheard(exchange.loop(), cluster)
        .await(
            awaited,
            nodes ->
                exchange.attempt(nodes.isEmpty() ? done : () -> replyPending(exchange, nodes)));
  }

  /** Answers 204 once a restore would keep the accounts as they are, or else 202. */
  public void replyOnceAccountsAreBackedUp(Exchange exchange) {
    Runnable done = () -> exchange.reply(Response.noContent());
    Runnable pending = () -> replyPending(exchange, new TreeSet<>());
    cluster.backup().awaitAccounts(isStored -> exchange.attempt(isStored ? done : pending));
  }

  private void replyPending(Exchange exchange, SortedSet<Integer> nodes) {
    var pending =
        new Pending(
            nodes.stream().map(Unheard::idOf).distinct().sorted().toList(),
            nodes.isEmpty()
                ? Unheard.NOT_BACKED_UP
                : new Unheard(exchange.loop(), cluster).explain(nodes));
    exchange.offLoop(() -> Response.json(HttpResponseStatus.ACCEPTED, pending), exchange::reply);
  }

  private static Verdict verdictOf(CommandResult result) {
    return switch (result) {
      case CommandResult.Decided decided -> decided.verdict();
      case CommandResult.Unavailable() ->
          throw Problem.unavailable(
              "Nothing changed: the controller has no majority just now, or is not taking such changes. See the status.");
      case CommandResult.Unknown() ->
          throw new Problem(
              Problem.Kind.OUTCOME_UNKNOWN,
              "The controller did not answer in time. Look whether it was done, then ask again.");
    };
  }

  /** {@code missing} is the problem if what the command names does not exist. */
  public static void expectDone(Verdict verdict, Problem missing) {
    switch (verdict) {
      case DONE -> {}
      case NOT_FOUND -> throw missing;
      case EXPIRY_PENDING -> throw new Problem(Problem.Kind.OUTCOME_UNKNOWN, verdict.explanation());
      case OVERTAKEN -> throw Problem.unavailable(verdict.explanation());
      case NO_LONGER_ALLOWED -> throw new Problem(Problem.Kind.FORBIDDEN, verdict.explanation());
      case FEATURE_OFF,
          NODE_IS_UP,
          LEVEL_UNSUPPORTED,
          LEVEL_CANNOT_FALL,
          NODES_DOWN,
          ALREADY_EXISTS,
          NOT_ENOUGH_NODES,
          NOT_DRAINED,
          NOT_MOVING,
          TOO_LARGE,
          BEING_DELETED,
          NO_CAPACITY ->
          throw new Problem(Problem.Kind.CONFLICT, verdict.explanation());
      case INVALID_ASSIGNMENT,
          INVALID_NAME,
          INVALID_PARTITIONS,
          INVALID_REPLICAS,
          INVALID_SETTINGS ->
          throw Problem.badRequest(verdict.explanation());
    }
  }
}
