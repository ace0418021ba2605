package dev.keelson.http.routes;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.apache.kafka.common.acl.AclOperation.WRITE;

import dev.keelson.cluster.metadata.Topic;
import dev.keelson.door.MessagePublication;
import dev.keelson.door.Numbering;
import dev.keelson.door.OfferedBatch;
import dev.keelson.http.etag.StreamTag;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.GzipBody;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Request;
import dev.keelson.http.network.Response;
import dev.keelson.http.network.Route;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.ProducerLimits;
import dev.keelson.record.Refusal;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/**
 * Publishing for devices: one message as the body, or a batch as JSON. It takes them through the
 * front door, and words the answer, on the connection's shard.
 */
public final class PublishRoutes {
  /** Below this, copying and checksumming a body costs less than a trip to another thread. */
  private static final int INLINE_BYTES = 32 << 10;

  /** Parsing costs much more for each byte than copying does. */
  private static final int INLINE_JSON_BYTES = 8 << 10;

  private static final String TRACE = "traceparent";

  private interface BodyFormat {
    List<SimpleRecord> messagesIn(byte[] body);
  }

  public List<Route> routes() {
    return List.of(
        Route.of(
                "POST /v1/streams/*/messages",
                Route.onStream(WRITE),
                GzipBody.unpackedFor(this::publishOne))
            .judgingTags()
            .taking("partition", "key", "timestamp", "header")
            .carryingMessages(),
        Route.of(
                "POST /v1/streams/*/batches",
                Route.onStream(WRITE),
                GzipBody.unpackedFor(this::publishBatch))
            .judgingTags()
            .taking("partition")
            .carryingMessages());
  }

  private void publishOne(Exchange exchange) {
    if (exchange.request().header("Content-Length") == null
        && exchange.request().header("Transfer-Encoding") == null) {
      throw Problem.badRequest("Give a Content-Length. Without one, the message would be empty.");
    }
    Request request = exchange.request();
    byte[] key = request.binaryParameter("key");
    String time = request.parameter("timestamp");
    long timeMillis = time == null ? exchange.loop().wallMillis() : BatchBodyParser.timestamp(time);
    List<String> given = request.query().getOrDefault("header", List.of());
    String trace = traceOf(request, given);
    var headers = new Header[given.size() + (trace == null ? 0 : 1)];
    Arrays.setAll(headers, i -> headerOf(i < given.size() ? given.get(i) : TRACE + ":" + trace));
    new Publish(exchange, body -> List.of(new SimpleRecord(timeMillis, key, body, headers)), false)
        .start();
  }

  /**
   * The request's W3C trace context. Each attempt has another, so it is not added to a numbered
   * message, whose retry must have the same headers.
   */
  private static @Nullable String traceOf(Request request, List<String> given) {
    String trace = request.headers().get(TRACE);
    return trace == null
            || request.header("Sequence") != null
            || given.stream().anyMatch(each -> each.startsWith(TRACE + ":"))
        ? null
        : trace;
  }

  /** {@code parameter} has one character for each byte. */
  private static Header headerOf(String parameter) {
    int colon = parameter.indexOf(':');
    if (colon < 0) {
      throw Problem.badRequest("Give a header as header=NAME:VALUE.");
    }
    return BatchBodyParser.header(
        Request.text("A header's name", parameter.substring(0, colon)),
        parameter.substring(colon + 1).getBytes(ISO_8859_1));
  }

  private void publishBatch(Exchange exchange) {
    long nowMillis = exchange.loop().wallMillis();
    new Publish(exchange, body -> BatchBodyParser.parse(body, nowMillis), true).start();
  }

  private static Numbering numberingOf(Exchange exchange) {
    String id = exchange.request().header("Producer-Id");
    String sequence = exchange.request().header("Sequence");
    if (id == null && sequence == null) {
      return Numbering.NONE;
    }
    if (id == null || sequence == null) {
      throw Problem.badRequest("Give both Producer-Id and Sequence, or neither.");
    }
    if (id.isEmpty() || id.length() > Numbering.MAX_ID_CHARS) {
      throw Problem.badRequest("A Producer-Id has 1 to " + Numbering.MAX_ID_CHARS + " characters.");
    }
    return exchange
        .session()
        .lastProducer()
        .numbering(
            exchange.user(), id, (int) Request.number("Sequence", sequence, 0, Integer.MAX_VALUE));
  }

  /** The publishing of one request's messages. */
  private static final class Publish extends MessagePublication {
    private final Exchange exchange;
    private final Numbering numbers;
    private final BodyFormat form;
    private final boolean batchForm;
    private final boolean isPartitionNamed;
    private boolean hasConfirmed;
    private boolean hasKeys;

    Publish(Exchange exchange, BodyFormat form, boolean batchForm) {
      Numbering numbering = numberingOf(exchange);
      long partition =
          exchange
              .request()
              .parameter("partition", 0, Integer.MAX_VALUE, OfferedBatch.ANY_PARTITION);
      super(exchange.session(), exchange.rights(), exchange.request().name(), partition, numbering);
      this.exchange = exchange;
      this.form = form;
      this.batchForm = batchForm;
      numbers = numbering;
      isPartitionNamed = partition != OfferedBatch.ANY_PARTITION;
    }

    @Override
    protected void attempt(Runnable step) {
      exchange.attempt(step);
    }

    /** A connection has one request at a time. */
    @Override
    protected void onWait() {}

    @Override
    protected void onInOrder() {}

    /**
     * A device numbers from 0 again in a stream that has been made again. An attempt that it gave
     * up before then would take the number of a new message, which would pass for a duplicate.
     */
    @Override
    protected void onFound(Topic topic, long partitionId, Runnable proceed) {
      if (!StreamTag.allows(exchange.request(), topic)) {
        refuseOtherStream();
      } else if (numbers.isNone()) {
        proceed.run();
      } else {
        exchange.unlessOlderThan(partitionId, proceed);
      }
    }

    /** It may be this node that has yet to hear of the stream that If-Match names. */
    private void refuseOtherStream() {
      if (hasConfirmed) {
        throw Problem.changedSinceRead(exchange.request().name());
      }
      hasConfirmed = true;
      exchange.requireConfirmation(this::start);
    }

    @Override
    protected boolean isLong() {
      if (!exchange.body().reclaim()) {
        throw Problem.unavailable(
            "The batch overlaps what is saved, and this node was too short of memory to keep the"
                + " rest of it. Send it again with the same Sequence.");
      }
      return exchange.body().bytes().length > (batchForm ? INLINE_JSON_BYTES : INLINE_BYTES);
    }

    @Override
    protected Executor workers() {
      return exchange.workers();
    }

    @Override
    protected List<SimpleRecord> messages() {
      List<SimpleRecord> messages = form.messagesIn(exchange.body().bytes());
      for (int i = 0; i < messages.size() && !hasKeys; i++) {
        hasKeys = messages.get(i).key() != null;
      }
      return messages;
    }

    /**
     * A stalled partition can fill only part of the partitions' budget, but could fill all of the
     * budget for bodies. So a body that waits for one is given up if others need its memory.
     */
    @Override
    protected void onNeed(Need need) {
      exchange.body().reclaim();
      switch (need) {
        case NOTHING -> exchange.body().drop();
        case PERHAPS_MESSAGES -> exchange.body().keepWhileThereIsRoom();
        case BATCHES -> exchange.body().markWaiting(this::giveUp);
      }
    }

    @Override
    protected void onRefusal(Refusal refusal) {
      Problem problem = problemOf(refusal);
      if (savedInARow() == 0 || refusal.error().exception() instanceof RetriableException) {
        throw problem;
      }
      // A final refusal would seem to hold for the saved messages too.
      int expected = numbers.sequence() + savedInARow();
      throw new Problem(
              Problem.Kind.SEQUENCE_GAP,
              "The messages before %d were saved earlier, and the rest are not stored. %s"
                  .formatted(expected, problem.getMessage()))
          .with("expected", expected);
    }

    private Problem problemOf(Refusal refusal) {
      Topic topic = topic();
      return switch (refusal.error()) {
        case NOT_LEADER_OR_FOLLOWER, NOT_ENOUGH_REPLICAS -> Problem.unavailable(refusal.message());
        case TOPIC_AUTHORIZATION_FAILED ->
            new Problem(
                Problem.Kind.FORBIDDEN,
                "Not stored: no access rule lets this user write there with these keys.");
        case UNKNOWN_TOPIC_OR_PARTITION ->
            topic == null
                ? TopicLookup.noSuchStream(exchange.request().name())
                : Problem.badRequest(
                    "partition is '%s'. Give a whole number from 0 to %d."
                        .formatted(
                            exchange.request().parameter("partition"), topic.partitions() - 1));
        case INVALID_TOPIC_EXCEPTION ->
            requireNonNull(topic).settings().internal()
                ? TopicLookup.keptByKeelson(topic)
                : new Problem(Problem.Kind.FORBIDDEN, refusal.message());
        case MESSAGE_TOO_LARGE ->
            new Problem(Problem.Kind.TOO_LARGE, refusal.message())
                .with("maxBytes", requireNonNull(topic).settings().maxMessageBytes());
        default -> Problem.badRequest(refusal.message());
      };
    }

    /**
     * Only a gap has `expected`, which tells a device that its messages before that number are
     * stored.
     */
    @Override
    protected void onOutcome(Outcome outcome, int duplicates) {
      switch (outcome) {
        case Outcome.Saved(long offset, _) -> acknowledge(offset, duplicates);
        case Outcome.Duplicate(long offset, _) -> acknowledge(offset, duplicates);
        case Outcome.OutOfSequence(int expected) -> throw gap(expected);
        case Outcome.Reused reused -> throw problemFor(reused);
        case Outcome.Used used -> throw problemFor(used);
        case Outcome.Refused(Outcome.Reason reason) -> throw refusal(reason);
        case Outcome.Unknown() ->
            throw new Problem(
                Problem.Kind.OUTCOME_UNKNOWN,
                numbers.isNone()
                    ? "No majority confirmed all of it in time. Without Producer-Id and Sequence,"
                        + " sending it again may store it twice."
                    : "No majority confirmed all of it in time. Send it again with the same Sequence.");
      }
    }

    private Problem gap(int expected) {
      return new Problem(
              Problem.Kind.SEQUENCE_GAP,
              expected == 0
                  ? "Not stored: the stream knows no message of this Producer-Id, or may have lost its first, so the next Sequence is 0."
                      + " If you first sent this message over a day ago, it may have been stored, and have expired."
                  : "Not stored: Sequence is %d, but the next is %d. Send again from there."
                      .formatted(numbers.sequence(), expected))
          .with("expected", expected);
    }

    private void acknowledge(long offset, int duplicates) {
      int messages = savedInARow();
      var json = new StringBuilder(batchForm ? 96 : 64).append("{\"offset\":");
      json.append(offset < 0 ? "null" : Long.toString(offset));
      json.append(",\"duplicate\":").append(duplicates == messages);
      if (hasKeys && !isPartitionNamed && requireNonNull(topic()).partitions() > 1) {
        json.append(",\"partition\":").append(partition());
      }
      if (batchForm) {
        json.append(",\"stored\":").append(messages - duplicates);
        json.append(",\"duplicates\":").append(duplicates);
      }
      byte[] body = json.append('}').toString().getBytes(UTF_8);
      exchange.acknowledge(
          new Response(HttpResponseStatus.OK, Response.JSON, body),
          requireNonNull(topic()).partitionId(partition()));
    }
  }

  private static Problem problemFor(Outcome.Reused reused) {
    return new Problem(
            Problem.Kind.SEQUENCE_REUSED,
            ("Not stored: this Producer-Id has used Sequence %d for a different message. Number new"
                    + " messages from %d, or take a new Producer-Id.")
                .formatted(reused.sequence(), reused.next()))
        .with("sequence", reused.sequence())
        .with("next", reused.next());
  }

  private static Problem problemFor(Outcome.Used used) {
    return new Problem(
            Problem.Kind.SEQUENCE_USED,
            ("This request stored nothing: its Producer-Id has used every Sequence before %d, and"
                    + " those messages are gone or too far back to compare. Number new messages"
                    + " from there.")
                .formatted(used.next()))
        .with("next", used.next());
  }

  private static Problem refusal(Outcome.Reason reason) {
    return switch (reason) {
      case NO_LEADER ->
          Problem.unavailable("Not stored: this node can reach no leader for the partition.");
      case OVERLOADED ->
          Problem.unavailable("Not stored: the partition has too much waiting for its disks.");
      case DISK_FULL ->
          new Problem(
              Problem.Kind.DISK_FULL,
              "Not stored: the partition's disks are full. Shorten retention, or add a node.");
      case SUPERSEDED -> throw new AssertionError("only MQTT's batches have fences");
      case TOO_MANY_PRODUCERS -> Problem.unavailable("Not stored: " + ProducerLimits.NO_ROOM);
      case FENCED -> Problem.unavailable("Not stored: partitions have just been added. Try again.");
    };
  }
}
