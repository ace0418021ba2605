package dev.keelson.http.queues;

import dev.keelson.cluster.metadata.Topic;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Json;
import dev.keelson.http.network.Permission;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Response;
import dev.keelson.queue.Acknowledgment;
import dev.keelson.queue.QueueOutcome;
import dev.keelson.queue.QueueOutcome.Reason;
import dev.keelson.queue.directory.Fanout;
import dev.keelson.queue.directory.QueueDirectory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.apache.kafka.common.acl.AclOperation;
import org.jspecify.annotations.Nullable;

/** One request to accept, release, reject or renew jobs. Each token succeeds or fails by itself. */
final class JobAcknowledger {
  record Tokens(@Nullable List<@Nullable String> tokens) {}

  private static final QueueOutcome NOT_HELD = new QueueOutcome.Refused(Reason.NOT_HELD);

  private final QueueDirectory directory;
  private final Exchange exchange;
  private final Acknowledgment.Kind kind;
  private final String group;
  private final SortedSet<Token> tokens = new TreeSet<>();
  private final Map<Token, QueueOutcome> failures = new TreeMap<>();

  JobAcknowledger(QueueDirectory directory, Exchange exchange, Acknowledgment.Kind kind) {
    this.directory = directory;
    this.exchange = exchange;
    this.kind = kind;
    group = QueueProblems.checkedName(exchange.request().name());
  }

  void start() {
    String one = exchange.request().parameter("token");
    if (one != null) {
      tokens.add(Token.parse(one));
    }
    byte[] body = exchange.body().bytes();
    List<@Nullable String> many = body.length == 0 ? null : Json.read(body, Tokens.class).tokens();
    if (many != null) {
      many.forEach(text -> tokens.add(Token.parse(String.valueOf(text))));
    }
    if ((one == null && many == null) || tokens.size() > JobTaker.MAX_JOBS) {
      throw Problem.badRequest(
          "Give ?token=TOKEN, or a body of the form {\"tokens\":[...]} with up to 1,000.");
    }

    if (tokens.stream().allMatch(token -> streamOf(token) != null)) {
      send();
    } else {
      exchange.requireConfirmation(this::send);
    }
  }

  private @Nullable Topic streamOf(Token token) {
    return directory.cluster().metadata().topicOf(token.partitionId());
  }

  private void send() {
    List<List<Token>> sets = new ArrayList<>();
    for (Token token : tokens) {
      Topic stream = streamOf(token);
      if (stream == null || stream.settings().internal()) {
        failures.put(token, NOT_HELD);
      } else if (!sets.isEmpty() && sets.getLast().getFirst().goesWith(token)) {
        sets.getLast().add(token);
      } else {
        exchange.require(new Permission.OnStream(AclOperation.READ, stream.name()));
        sets.add(new ArrayList<>(List.of(token)));
      }
    }
    Fanout.<List<Token>, Boolean>each(sets, this::send, _ -> exchange.attempt(this::answer));
  }

  /** A partition refuses a set as a whole, so the tokens of a refused set are sent one by one. */
  private void send(List<Token> set, Consumer<Boolean> done) {
    Token first = set.getFirst();
    directory
        .queues()
        .acknowledge(
            group,
            first.partitionId(),
            first.asHolder(),
            set.stream()
                .map(token -> new Acknowledgment(token.offset(), token.offset(), kind))
                .toList(),
            outcome -> {
              if (exchange.isAbandoned()) {
                exchange.fail(Problem.clientGone()); // The other sets are not sent.
                return;
              } else if (outcome.equals(NOT_HELD) && set.size() > 1) {
                Fanout.<List<Token>, Boolean>each(
                    set.stream().map(List::of).toList(), this::send, _ -> done.accept(true));
                return;
              } else if (!outcome.equals(QueueOutcome.DONE)) {
                set.forEach(token -> failures.put(token, outcome));
              }
              done.accept(true);
            });
  }

  /**
   * Of several failures it reports one after which the client should try again, if there is one.
   */
  private void answer() {
    if (failures.isEmpty()) {
      exchange.reply(Response.noContent());
      return;
    }
    QueueOutcome worst = NOT_HELD;
    for (QueueOutcome outcome : failures.values()) {
      worst = worst instanceof QueueOutcome.Unknown || outcome.equals(NOT_HELD) ? worst : outcome;
    }
    throw problemOf(worst)
        .with("failedTokens", failures.keySet().stream().map(Token::text).toList());
  }

  private static Problem problemOf(QueueOutcome outcome) {
    if (!(outcome instanceof QueueOutcome.Refused refused)) {
      return new Problem(
          Problem.Kind.OUTCOME_UNKNOWN, "The partition's leader did not answer. Send it again.");
    }
    Reason reason = refused.reason();
    return switch (reason) {
      case NO_LEADER, TOO_MANY_TAKES, UNREADABLE -> Problem.unavailable(reason.message());
      case DISK_FULL -> new Problem(Problem.Kind.DISK_FULL, reason.message());
      case NOT_HELD, NO_QUEUE ->
          new Problem(
              Problem.Kind.JOB_NOT_HELD,
              "The token holds no job of this group: its lock has ended, or it has been used.");
      case RENEWAL_IS_OFF, NO_ROOM, MALFORMED, NAME_TOO_LONG ->
          new Problem(Problem.Kind.CONFLICT, reason.message());
    };
  }
}
