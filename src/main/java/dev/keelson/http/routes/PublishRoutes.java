package dev.keelson.http.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.kafka.common.acl.AclOperation.WRITE;

import dev.keelson.cluster.metadata.Topic;
import dev.keelson.http.network.AdmissionQueue;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Response;
import dev.keelson.http.network.Route;
import dev.keelson.loop.Loop;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.Partitions;
import dev.keelson.status.Monitor;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.record.internal.SimpleRecord;

/** Publishing for devices: one message as the body, or a batch as JSON. */
public final class PublishRoutes {
  /** Below this, copying and checksumming a body costs less than a trip to another thread. */
  private static final int INLINE_BYTES = 32 << 10;

  private interface Form {
    List<SimpleRecord> messagesIn(byte[] body);
  }

  private record Packed(ByteBuffer batch, int messagesInBody) {}

  private final Loop loop;
  private final Partitions partitions;
  private final TopicLookup catalog;
  private final Monitor monitor;

  /** A body was let in when there was room, but others may have filled it while this one came. */
  private final AdmissionQueue congestion;

  public PublishRoutes(Loop loop, Partitions partitions, TopicLookup catalog, Monitor monitor) {
    this.loop = loop;
    this.partitions = partitions;
    this.catalog = catalog;
    this.monitor = monitor;
    congestion = new AdmissionQueue(loop, partitions::isCongested);
  }

  public List<Route> routes() {
    return List.of(
        Route.of("POST /v1/streams/*/messages", Route.onStream(WRITE), this::publishOne)
            .carryingMessages(),
        Route.of("POST /v1/streams/*/batches", Route.onStream(WRITE), this::publishBatch)
            .carryingMessages());
  }

  private void publishOne(Exchange exchange) {
    String text = exchange.request().parameter("key");
    byte[] key = text == null ? null : text.getBytes(UTF_8);
    long nowMillis = loop.wallMillis();
    Form raw = body -> List.of(new SimpleRecord(nowMillis, key, body));
    catalog.find(exchange, topic -> new Publish(exchange, topic, raw, false).sendFrom(0));
  }

  private void publishBatch(Exchange exchange) {
    long nowMillis = loop.wallMillis();
    Form json = body -> Upload.parse(body, nowMillis);
    catalog.find(exchange, topic -> new Publish(exchange, topic, json, true).sendFrom(0));
  }

  /** One request's messages, until each is known to be saved or there is a reason to stop. */
  private final class Publish {
    private final Exchange exchange;
    private final Topic topic;
    private final long partitionId;
    private final HttpProducer producer;
    private final Form form;
    private final boolean batchForm;
    private final long startNanos = loop.nanos();
    private int messages;

    Publish(Exchange exchange, Topic topic, Form form, boolean batchForm) {
      TopicLookup.refuseInternal(topic);
      this.exchange = exchange;
      this.topic = topic;
      this.partitionId = catalog.partitionOf(topic, exchange.request());
      this.producer = HttpProducer.of(exchange.user(), exchange.request());
      this.form = form;
      this.batchForm = batchForm;
    }

    /** The first {@code saved} messages are known to have been saved by an earlier request. */
    void sendFrom(int saved) {
      if (!exchange.body().reclaim()) {
        throw Problem.unavailable(
            "The batch overlaps what is saved, and this node was too short of memory to keep the"
                + " rest of it. Send it again with the same Sequence.");
      }
      byte[] body = exchange.body().bytes();
      if (batchForm || body.length > INLINE_BYTES) {
        exchange.offLoop(() -> pack(body, saved), packed -> send(packed, saved));
      } else {
        send(pack(body, saved), saved);
      }
    }

    /** The body is parsed anew for a second round: parsed, it may be many times its size. */
    private Packed pack(byte[] body, int saved) {
      List<SimpleRecord> all = form.messagesIn(body);
      return new Packed(producer.batchOf(all, saved), all.size());
    }

    private void send(Packed packed, int saved) {
      int bytes = packed.batch().remaining();
      int maxBytes = topic.settings().maxMessageBytes();
      if (bytes > maxBytes) {
        throw new Problem(
                Problem.Kind.TOO_LARGE,
                "Stored, this would take %d bytes, and %s takes %d at once at most."
                    .formatted(bytes, topic.name(), maxBytes))
            .with("maxBytes", maxBytes);
      }
      messages = packed.messagesInBody();
      if (congestion.isOpen()) {
        publish(packed, saved);
      } else {
        congestion.queue(() -> exchange.attempt(() -> publish(packed, saved)));
      }
    }

    /**
     * From here the stream's own budget pays for the batch, and a stalled stream can fill only part
     * of that one. So the body, which a second round would need, must not keep others waiting.
     */
    private void publish(Packed packed, int saved) {
      int bytes = packed.batch().remaining();
      if (messages - saved == 1 || producer.isNameless()) {
        // There can be no second round.
        exchange.body().drop();
      } else {
        exchange.body().keepWhileThereIsRoom();
      }
      partitions.publish(
          partitionId,
          producer.key(),
          packed.batch(),
          outcome -> {
            monitor.published(outcome, messages - saved, bytes, loop.nanos() - startNanos);
            exchange.attempt(() -> conclude(outcome, saved));
          });
    }

    private void conclude(Outcome outcome, int saved) {
      switch (outcome) {
        case Outcome.Saved(long offset) -> acknowledge(offset, saved);
        case Outcome.Duplicate duplicate when duplicate.perhapsOfItself() ->
            throw new Problem(
                Problem.Kind.OUTCOME_UNKNOWN,
                "A node was lost, and with it word of whether this request or an earlier one"
                    + " stored the message. Send it again with the same Sequence.");
        // After a trim, the offset is not that of the request's first message.
        case Outcome.Duplicate(long offset, _) -> acknowledge(saved == 0 ? offset : -1, messages);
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
      if (overlap >= messages) {
        acknowledge(-1, messages);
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
      json.append(",\"duplicate\":").append(duplicates == messages);
      if (batchForm) {
        json.append(",\"stored\":").append(messages - duplicates);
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
          new Problem(
              Problem.Kind.DISK_FULL,
              "Not stored: the stream's disks are full. Shorten retention, or add a node.");
      case FENCED ->
          new Problem(Problem.Kind.CONFLICT, "Not stored: another producer has this Producer-Id.");
    };
  }
}
