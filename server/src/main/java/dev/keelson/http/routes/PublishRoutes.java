package dev.keelson.http.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.kafka.common.acl.AclOperation.WRITE;

import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.http.network.AdmissionQueue;
import dev.keelson.http.network.Exchange;
import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Response;
import dev.keelson.http.network.Route;
import dev.keelson.loop.Loop;
import dev.keelson.loop.PerLoop;
import dev.keelson.metrics.PublishListener;
import dev.keelson.metrics.PublishReports;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ProducerLimits;
import dev.keelson.record.Recompression;
import dev.keelson.record.RecordBatches;
import dev.keelson.record.RecordRules;
import dev.keelson.record.RecordScan;
import dev.keelson.record.Refusal;
import dev.keelson.record.SequenceQuestion;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/**
 * Publishing for devices: one message as the body, or a batch as JSON. It runs on the connection's
 * shard.
 */
public final class PublishRoutes {
  /** Below this, copying and checksumming a body costs less than a trip to another thread. */
  private static final int INLINE_BYTES = 32 << 10;

  /** Parsing costs much more for each byte than copying does. */
  private static final int INLINE_JSON_BYTES = 8 << 10;

  private interface BodyFormat {
    List<SimpleRecord> messagesIn(byte[] body);
  }

  private record Packed(ByteBuffer batch, int messagesInBody, @Nullable Problem refusal) {}

  private final Loop loop;
  private final Partitions partitions;
  private final TopicLookup topics;
  private final PerLoop<PublishReports> reports;

  /**
   * Holds publishes back while the node is congested. The connection checked that before reading
   * the body, but congestion may have begun since.
   */
  private final PerLoop<AdmissionQueue> congestion;

  public PublishRoutes(
      Loop loop, Partitions partitions, TopicLookup topics, PublishListener listener) {
    this.loop = loop;
    this.partitions = partitions;
    this.topics = topics;
    reports = loop.loops().each(each -> new PublishReports(each, listener));
    congestion = loop.loops().each(each -> new AdmissionQueue(each, partitions::isCongested));
  }

  public List<Route> routes() {
    return List.of(
        Route.of("POST /v1/streams/*/messages", Route.onStream(WRITE), this::publishOne)
            .carryingMessages(),
        Route.of("POST /v1/streams/*/batches", Route.onStream(WRITE), this::publishBatch)
            .carryingMessages());
  }

  private void publishOne(Exchange exchange) {
    if (exchange.request().header("Content-Length") == null
        && exchange.request().header("Transfer-Encoding") == null) {
      throw Problem.badRequest("Give a Content-Length. Without one, the message would be empty.");
    }
    byte[] key = exchange.request().binaryParameter("key");
    long nowMillis = loop.wallMillis();
    BodyFormat raw = body -> List.of(new SimpleRecord(nowMillis, key, body));
    topics.find(exchange, topic -> new Publish(exchange, topic, raw, false).start());
  }

  private void publishBatch(Exchange exchange) {
    if (exchange.request().binaryParameter("key") != null) {
      throw Problem.badRequest("In a batch, each message has its key in the body.");
    }
    long nowMillis = loop.wallMillis();
    BodyFormat json = body -> BatchBodyParser.parse(body, nowMillis);
    topics.find(exchange, topic -> new Publish(exchange, topic, json, true).start());
  }

  /**
   * The publishing of one request's messages. If the first of them turn out to be saved already,
   * the rest are sent again as a shorter batch, in a second round.
   */
  private final class Publish {
    private final Exchange exchange;
    private final Topic topic;
    private final long partitionId;
    private final HttpProducer producer;
    private final BodyFormat form;
    private final boolean batchForm;
    private final RecordRules rules;
    private final long arrivedMillis = loop.wallMillis();
    private final long startNanos = loop.nanos();
    private int messages;

    Publish(Exchange exchange, Topic topic, BodyFormat form, boolean batchForm) {
      TopicLookup.refuseInternal(topic);
      this.exchange = exchange;
      this.topic = topic;
      this.partitionId = topics.partitionToPublishTo(topic, exchange.request());
      this.producer = HttpProducer.of(exchange.user(), exchange.request());
      this.form = form;
      this.batchForm = batchForm;
      this.rules = topic.settings().recordRules();
    }

    /**
     * A device numbers from 0 again in a stream that has been made again. An attempt that it gave
     * up before then would take the number of a new message, which would pass for a duplicate.
     */
    void start() {
      if (producer.isNameless()) {
        sendFrom(0);
      } else {
        exchange.unlessOlderThan(partitionId, () -> sendFrom(0));
      }
    }

    /** The first {@code saved} messages are known to have been saved by an earlier request. */
    void sendFrom(int saved) {
      if (!exchange.body().reclaim()) {
        throw Problem.unavailable(
            "The batch overlaps what is saved, and this node was too short of memory to keep the"
                + " rest of it. Send it again with the same Sequence.");
      }
      byte[] body = exchange.body().bytes();
      if (body.length > (batchForm ? INLINE_JSON_BYTES : INLINE_BYTES) || rules.codec() != null) {
        exchange.offLoop(() -> pack(body, saved), packed -> send(packed, saved));
      } else {
        send(pack(body, saved), saved);
      }
    }

    /**
     * Builds the batch. A second round parses the body again, because the parsed messages may be
     * many times its size and so are not kept.
     */
    private Packed pack(byte[] body, int saved) {
      List<SimpleRecord> all = form.messagesIn(body);
      return conform(producer.batchOf(all, saved), all.size());
    }

    /** Holds the batch to the stream's settings, as the Kafka listener does. */
    private Packed conform(ByteBuffer batch, int messagesInBody) {
      if (rules.equals(TopicSettings.DEFAULT.recordRules())) {
        return new Packed(batch, messagesInBody, null);
      }
      RecordRules.Codec codec = rules.conversionOf(RecordBatches.view(batch));
      var converted =
          codec == null
              ? new Recompression(batch, RecordScan.of(batch))
              : Recompression.of(batch, codec, topic.settings().maxMessageBytes());
      Refusal refusal =
          switch (converted.scan()) {
            case RecordScan.Unsound unsound -> unsound.refusal();
            case RecordScan.Sound sound ->
                rules.admit(RecordBatches.view(converted.batch()), sound, () -> arrivedMillis);
          };
      if (refusal == null) {
        return new Packed(converted.batch(), messagesInBody, null);
      }
      Problem problem =
          refusal.error() == Errors.MESSAGE_TOO_LARGE
              ? new Problem(Problem.Kind.TOO_LARGE, refusal.message())
                  .with("maxBytes", topic.settings().maxMessageBytes())
              : Problem.badRequest(refusal.message());
      return new Packed(batch, messagesInBody, problem);
    }

    private void send(Packed packed, int saved) {
      int bytes = packed.batch().remaining();
      int maxBytes = topic.settings().maxMessageBytes();
      Problem refusal = packed.refusal();
      if (refusal == null && bytes > maxBytes) {
        refusal =
            new Problem(
                    Problem.Kind.TOO_LARGE,
                    "Stored, this would take %d bytes, and %s takes %d at once at most."
                        .formatted(bytes, topic.name(), maxBytes))
                .with("maxBytes", maxBytes);
      }
      messages = packed.messagesInBody();
      if (refusal != null) {
        refuseUnlessSaved(packed, saved, refusal);
      } else if (congestion.get().isOpen()) {
        publish(packed, saved);
      } else {
        congestion.get().queue(() -> exchange.attempt(() -> publish(packed, saved)));
      }
    }

    /** The settings may have admitted an earlier attempt. */
    private void refuseUnlessSaved(Packed packed, int saved, Problem refusal) {
      if (producer.isNameless()) {
        topics.refuseBySettings(exchange, topic, refusal);
        return;
      }
      exchange.requireStillAllowed();
      spareBody(saved);
      SequenceQuestion.ask(
          partitions,
          partitionId,
          producer.key(),
          packed.batch(),
          answer -> exchange.attempt(() -> judge(answer, saved, refusal)));
    }

    private void judge(Outcome answer, int saved, Problem refusal) {
      switch (answer) {
        case Outcome.Duplicate(long offset, _) -> acknowledge(saved == 0 ? offset : -1, messages);
        case Outcome.OutOfSequence(int expected) when expected > producer.sequence() + saved ->
            resumeAt(expected, saved);
        // A final refusal would seem to hold for the saved messages too.
        case Outcome.OutOfSequence(int expected) when expected > producer.sequence() ->
            throw new Problem(
                    Problem.Kind.SEQUENCE_GAP,
                    "The messages before %d were saved earlier, and the rest are not stored. %s"
                        .formatted(expected, refusal.getMessage()))
                .with("expected", expected);
        case Outcome.OutOfSequence _ -> topics.refuseBySettings(exchange, topic, refusal);
        case Outcome.Reused reused -> throw HttpProducer.problemFor(reused);
        case Outcome.Used used -> throw HttpProducer.problemFor(used);
        case Outcome.Refused(Outcome.Reason reason) -> throw refusal(reason);
        case Outcome.Saved _, Outcome.Unknown _ ->
            throw Problem.unavailable(
                "No leader could say whether an earlier attempt was saved. Send it again with the"
                    + " same Sequence.");
      }
    }

    private void spareBody(int saved) {
      if (messages - saved == 1 || producer.isNameless()) {
        // There can be no second round.
        exchange.body().drop();
      } else {
        exchange.body().keepWhileThereIsRoom();
      }
    }

    /**
     * Hands the batch to its partition, whose budget covers it from here on. A stalled partition
     * can fill only part of that budget, but could fill all of the budget for bodies. So the body,
     * which only a second round would need, is given up as soon as another request needs its
     * memory.
     */
    private void publish(Packed packed, int saved) {
      exchange.requireStillAllowed();
      int bytes = packed.batch().remaining();
      spareBody(saved);
      partitions.publish(
          partitionId,
          producer.key(),
          producer.sender(),
          packed.batch(),
          outcome -> {
            long tookNanos = loop.nanos() - startNanos;
            exchange.publishTook(tookNanos);
            reports.get().add(outcome, messages - saved, bytes, tookNanos);
            exchange.attempt(() -> conclude(outcome, saved));
          });
    }

    private void conclude(Outcome outcome, int saved) {
      switch (outcome) {
        case Outcome.Saved(long offset, _) -> acknowledge(offset, saved);
        case Outcome.Duplicate duplicate when duplicate.perhapsOfItself() ->
            throw new Problem(
                Problem.Kind.OUTCOME_UNKNOWN,
                "A node was lost, and with it word of whether this request or an earlier one"
                    + " stored the message. Send it again with the same Sequence.");
        // In a second round, the offset is not that of the request's first message.
        case Outcome.Duplicate(long offset, _) -> acknowledge(saved == 0 ? offset : -1, messages);
        case Outcome.OutOfSequence(int expected) -> resumeAt(expected, saved);
        case Outcome.Reused reused -> throw HttpProducer.problemFor(reused);
        case Outcome.Used used -> throw HttpProducer.problemFor(used);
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

    /**
     * Handles a sequence number that the leader did not expect, by skipping the messages that are
     * saved already. Each round skips more than the last, so the rounds end.
     */
    private void resumeAt(int expected, int saved) {
      long overlap = (long) expected - producer.sequence();
      if (overlap > saved && overlap < messages) {
        sendFrom((int) overlap);
      } else {
        throw new Problem(
                Problem.Kind.SEQUENCE_GAP,
                expected == 0
                    ? "Not stored: the partition knows no message of this Producer-Id, so the next Sequence is 0."
                        + " If you first sent this message over a day ago, it may have been stored, and have expired."
                    : "Not stored: Sequence is %d, but the next is %d. Send again from there."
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
          Problem.unavailable("Not stored: this node can reach no leader for the partition.");
      case OVERLOADED ->
          Problem.unavailable("Not stored: the partition has too much waiting for its disks.");
      case DISK_FULL ->
          new Problem(
              Problem.Kind.DISK_FULL,
              "Not stored: the partition's disks are full. Shorten retention, or add a node.");
      case TOO_MANY_PRODUCERS -> Problem.unavailable("Not stored: " + ProducerLimits.NO_ROOM);
      case FENCED ->
          new Problem(Problem.Kind.CONFLICT, "Not stored: another producer has this Producer-Id.");
    };
  }
}
