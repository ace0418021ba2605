package dev.keelson.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.kafka.common.acl.AclOperation.WRITE;

import dev.keelson.cluster.Topic;
import dev.keelson.http.status.Monitor;
import dev.keelson.loop.Loop;
import dev.keelson.stream.Outcome;
import dev.keelson.stream.Streams;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Publishing for devices: one message as the body, or a batch as JSON. */
final class PublishRoutes {
  /** Below this, copying and checksumming a body costs less than a trip to another thread. */
  private static final int INLINE_BYTES = 32 << 10;

  private final Loop loop;
  private final Streams streams;
  private final Catalog catalog;
  private final Monitor monitor;

  PublishRoutes(Loop loop, Streams streams, Catalog catalog, Monitor monitor) {
    this.loop = loop;
    this.streams = streams;
    this.catalog = catalog;
    this.monitor = monitor;
  }

  List<Route> routes() {
    return List.of(
        Route.of("POST /v1/streams/*/messages", Route.onStream(WRITE), this::publishOne)
            .carryingMessages(),
        Route.of("POST /v1/streams/*/batches", Route.onStream(WRITE), this::publishBatch)
            .carryingMessages());
  }

  private void publishOne(Exchange exchange) {
    String key = exchange.request().parameter("key");
    var message =
        new SimpleRecord(
            loop.wallMillis(), key == null ? null : key.getBytes(UTF_8), exchange.body());
    catalog.find(
        exchange, topic -> new Publish(exchange, topic, List.of(message), false).sendFrom(0));
  }

  private void publishBatch(Exchange exchange) {
    long nowMillis = loop.wallMillis();
    catalog.find(
        exchange,
        topic ->
            exchange.offLoop(
                () -> Upload.parse(exchange.body(), nowMillis),
                messages -> new Publish(exchange, topic, messages, true).sendFrom(0)));
  }

  /** One request's messages, until each is known to be saved or there is a reason to stop. */
  private final class Publish {
    private final Exchange exchange;
    private final Topic topic;
    private final long stream;
    private final Producer producer;
    private final List<SimpleRecord> messages;
    private final boolean batchForm;
    private final long startNanos = loop.nanos();

    Publish(Exchange exchange, Topic topic, List<SimpleRecord> messages, boolean batchForm) {
      Catalog.refuseInternal(topic);
      this.exchange = exchange;
      this.topic = topic;
      this.stream = Catalog.streamOf(topic, exchange.request());
      this.producer = Producer.of(exchange.user(), exchange.request());
      this.messages = messages;
      this.batchForm = batchForm;
    }

    /** The first {@code saved} messages are known to have been saved by an earlier request. */
    void sendFrom(int saved) {
      if (exchange.body().length <= INLINE_BYTES) {
        send(producer.batchOf(messages, saved), saved);
      } else {
        exchange.offLoop(() -> producer.batchOf(messages, saved), batch -> send(batch, saved));
      }
    }

    private void send(ByteBuffer batch, int saved) {
      int bytes = batch.remaining();
      int maxBytes = topic.settings().maxMessageBytes();
      if (bytes > maxBytes) {
        throw new Problem(
                Problem.Kind.TOO_LARGE,
                "Stored, this would take %d bytes, and %s takes %d at once at most."
                    .formatted(bytes, topic.name(), maxBytes))
            .with("maxBytes", maxBytes);
      }
      streams.publish(
          stream,
          producer.key(),
          batch,
          outcome -> {
            monitor.published(outcome, messages.size() - saved, bytes, loop.nanos() - startNanos);
            exchange.attempt(() -> conclude(outcome, saved));
          });
    }

    private void conclude(Outcome outcome, int saved) {
      switch (outcome) {
        case Outcome.Saved(long offset) -> acknowledge(offset, saved);
        // After a trim, the offset is not that of the request's first message.
        case Outcome.Duplicate(long offset) ->
            acknowledge(saved == 0 ? offset : -1, messages.size());
        case Outcome.OutOfSequence(int expected) -> resumeAt(expected, saved);
        case Outcome.Refused(Outcome.Reason reason) -> throw refusal(reason);
        case Outcome.Unknown() ->
            throw new Problem(
                Problem.Kind.OUTCOME_UNKNOWN,
                producer.isNameless()
                    ? "No majority confirmed it in time. Without Producer-Id and Sequence, sending"
                        + " it again may store it twice."
                    : "No majority confirmed it in time. Send it again with the same Sequence.");
      }
    }

    /** Each round skips more than the last, so this ends. */
    private void resumeAt(int expected, int saved) {
      long overlap = (long) expected - producer.sequence();
      if (overlap >= messages.size()) {
        acknowledge(-1, messages.size());
      } else if (overlap > saved) {
        sendFrom((int) overlap);
      } else {
        throw new Problem(
                Problem.Kind.SEQUENCE_GAP,
                "Not stored: Sequence is %d, but the next is %d. Send again from there."
                    .formatted(producer.sequence(), expected))
            .with("expected", expected);
      }
    }

    private void acknowledge(long offset, int duplicates) {
      var json = new StringBuilder(80).append("{\"offset\":");
      json.append(offset < 0 ? "null" : Long.toString(offset));
      json.append(",\"duplicate\":").append(duplicates == messages.size());
      if (batchForm) {
        json.append(",\"stored\":").append(messages.size() - duplicates);
        json.append(",\"duplicates\":").append(duplicates);
      }
      byte[] body = json.append('}').toString().getBytes(UTF_8);
      exchange.reply(new Response(HttpResponseStatus.OK, Response.JSON, body));
    }
  }

  private static Problem refusal(Outcome.Reason reason) {
    return switch (reason) {
      case NO_LEADER ->
          Problem.unavailable("Not stored: this node can reach no leader for the stream.");
      case OVERLOADED ->
          Problem.unavailable("Not stored: the stream has too much waiting for its disks.");
      case DISK_FULL ->
          new Problem(Problem.Kind.DISK_FULL, "Shorten retention, delete streams or add nodes.");
      case FENCED ->
          new Problem(Problem.Kind.CONFLICT, "Not stored: another producer has this Producer-Id.");
    };
  }
}
