package dev.keelson.http.accounts;

import dev.keelson.access.Accounts;
import dev.keelson.access.StoredAccounts;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Request;
import dev.keelson.http.network.Response;
import dev.keelson.http.network.Route;
import dev.keelson.http.routes.CommandSubmitter;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.jspecify.annotations.Nullable;

/** Carries out a request's changes to who may do what. Each can be repeated without harm. */
record AccountChanges(Cluster cluster, @Nullable Accounts accountsIfSecured) {
  /** For some hundreds of rules or revocations. */
  static final int MAX_BODY_BYTES = 64 << 10;

  private static final int MAX_IN_FLIGHT = 32;

  Accounts accounts() {
    if (accountsIfSecured == null) {
      throw new Problem(
          Problem.Kind.CONFLICT,
          "This cluster asks nobody to sign in. Start its nodes with --security.");
    }
    return accountsIfSecured;
  }

  Route reading(String line, Function<Request, Object> answer) {
    return route(
        line,
        AclOperation.DESCRIBE,
        exchange -> {
          Request request = exchange.request();
          exchange.requireConfirmation(
              () -> exchange.replyFromWorker(() -> Response.json(answer.apply(request))));
        });
  }

  Route changing(String line, Consumer<Exchange> handler) {
    return route(line, AclOperation.ALTER, handler).withBodiesUpTo(MAX_BODY_BYTES);
  }

  private Route route(String line, AclOperation needed, Consumer<Exchange> handler) {
    return Route.of(
        line,
        Route.onCluster(needed),
        exchange -> {
          Accounts _ = accounts();
          handler.accept(exchange);
        });
  }

  /** Runs {@code then} once no earlier change to the user can be unknown to this node. */
  void overtakeEarlier(Exchange exchange, String user, Runnable then) {
    submit(exchange, List.of(StoredAccounts.touch(user)), then);
  }

  /**
   * Answers 204 once the changes hold on every node and in the backup, or else 202 with the nodes
   * that lack them.
   */
  void carryOut(Exchange exchange, List<Command> commands) {
    submit(
        exchange,
        commands,
        () -> {
          long version = cluster.metadata().version();
          new CommandSubmitter(cluster)
              .onceHeard(
                  exchange,
                  pending -> pending.awaitedForAccounts(version),
                  () -> new CommandSubmitter(cluster).replyOnceAccountsAreBackedUp(exchange));
        });
  }

  private void submit(Exchange exchange, List<Command> commands, Runnable then) {
    if (commands.isEmpty()) {
      then.run();
      return;
    }
    int count = Math.min(MAX_IN_FLIGHT, commands.size());
    var undecided = new AtomicInteger(count);
    Consumer<Verdict> onVerdict =
        verdict -> {
          // What was to be deleted is gone either way.
          if (verdict != Verdict.NOT_FOUND) {
            CommandSubmitter.expectDone(verdict, Problem.badRequest(verdict.explanation()));
          }
          if (undecided.decrementAndGet() == 0) {
            submit(exchange, commands.subList(count, commands.size()), then);
          }
        };
    commands
        .subList(0, count)
        .forEach(each -> new CommandSubmitter(cluster).submit(exchange, each, onVerdict));
  }

  static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw Problem.badRequest(otherwise);
    }
  }

  /** The items of a list in a request, which may be absent. */
  static <T> Stream<T> itemsOf(@Nullable List<T> list) {
    require(list == null || !list.contains(null), "A list has no nulls.");
    return list == null ? Stream.empty() : list.stream();
  }
}
