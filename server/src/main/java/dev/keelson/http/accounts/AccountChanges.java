package dev.keelson.http.accounts;

import dev.keelson.access.Accounts;
import dev.keelson.access.StoredAccounts;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.cluster.metadata.Verdict;
import dev.keelson.http.etag.EntityTag;
import dev.keelson.http.etag.VersionTag;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Request;
import dev.keelson.http.network.Response;
import dev.keelson.http.network.Route;
import dev.keelson.http.routes.CommandSubmitter;
import dev.keelson.schema.Feature;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.List;
import java.util.Map;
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

  Route reading(String line, Function<Request, Map<String, @Nullable Object>> page) {
    return route(
            line,
            AclOperation.DESCRIBE,
            exchange -> {
              Request request = exchange.request();
              exchange.requireConfirmation(
                  () -> {
                    String tag = VersionTag.of(cluster.metadata());
                    exchange.replyFromWorker(() -> tagged(page.apply(request), tag));
                  });
            })
        .taking("prefix", "after", "limit");
  }

  private static Response tagged(Map<String, @Nullable Object> page, String tag) {
    page.put("etag", tag);
    return Response.json(page).withHeader(HttpHeaderNames.ETAG, tag);
  }

  /** For a change that removes or replaces something. {@code source} is the path of its list. */
  void requireIfMatch(Exchange exchange, String change, String source) {
    EntityTag.requireGiven(exchange.request(), change, source);
  }

  Route changing(String line, Consumer<Exchange> handler) {
    Consumer<Exchange> conditional =
        exchange ->
            VersionTag.obey(
                exchange, cluster::metadata, "an account", () -> handler.accept(exchange));
    return route(line, AclOperation.ALTER, conditional)
        .judgingTags()
        .withBodiesUpTo(MAX_BODY_BYTES);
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

  /** Carries out additions and removals. All need If-Match, but the additions that forbid. */
  void edit(Exchange exchange, List<Command> commands, String change, String source) {
    if (commands.stream().anyMatch(Command.DeleteValue.class::isInstance)) {
      requireIfMatch(exchange, change, source);
    } else if (!commands.stream().allMatch(AccountChanges::onlyForbids)) {
      EntityTag.requireGiven(
          exchange.request(), cluster.metadata(), Feature.WIDER_IF_MATCH, change, source);
    }
    carryOut(exchange, commands);
  }

  private static boolean onlyForbids(Command command) {
    return command instanceof Command.PutValue put
        && ValueFamily.mergeRuleOf(put.key()) == ValueFamily.MergeRule.DENIAL;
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
        .forEach(
            each ->
                new CommandSubmitter(cluster)
                    .submit(exchange, each, AccountChanges::stale, onVerdict));
  }

  /** A request may concern several accounts, and the controller judges each by itself. */
  private static Problem stale() {
    return new Problem(
        Problem.Kind.PRECONDITION_FAILED,
        "An account may have been changed since it was read, and was left alone. The request's changes to any other may have been made. Look at them, and ask again if that is still wanted.");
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
