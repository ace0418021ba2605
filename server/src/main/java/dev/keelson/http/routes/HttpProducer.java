package dev.keelson.http.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.http.network.Problem;
import dev.keelson.http.network.Request;
import dev.keelson.partition.BatchSender;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.Partitions;
import dev.keelson.quota.Quotas;
import dev.keelson.record.RecordBatches;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * Who sends a request's messages, as its headers say.
 *
 * @param sequence that of the first message; each of the others takes the next
 */
public record HttpProducer(long key, BatchSender sender, int sequence) {
  private static final HttpProducer NAMELESS =
      new HttpProducer(Partitions.NO_PRODUCER, BatchSender.NOBODY, 0);
  private static final int MAX_ID_CHARS = 128;

  static HttpProducer of(String user, Request request) {
    String id = request.header("Producer-Id");
    String sequence = request.header("Sequence");
    if (id == null && sequence == null) {
      return NAMELESS;
    }
    if (id == null || sequence == null) {
      throw Problem.badRequest("Give both Producer-Id and Sequence, or neither.");
    }
    if (id.isEmpty() || id.length() > MAX_ID_CHARS) {
      throw Problem.badRequest("A Producer-Id has 1 to " + MAX_ID_CHARS + " characters.");
    }
    return new HttpProducer(
        keyOf(user, id),
        user.equals(Quotas.ANONYMOUS)
            ? BatchSender.NOBODY
            : new BatchSender(BatchSender.userOf(user)),
        (int) Request.number("Sequence", sequence, 0, Integer.MAX_VALUE));
  }

  /** Stored in every replica's table of producers, so it must never change. */
  public static long keyOf(String user, String id) {
    try {
      // The length keeps ("ab", "c") apart from ("a", "bc").
      byte[] name = ("http " + user.length() + " " + user + id).getBytes(UTF_8);
      long key = ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(name)).getLong();
      return key == Partitions.NO_PRODUCER ? key - 1 : key;
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every Java runtime has SHA-256", e);
    }
  }

  /**
   * Neither problem has `expected`, which tells a device that its messages before that number are
   * stored.
   */
  static Problem problemFor(Outcome.Reused reused) {
    return new Problem(
            Problem.Kind.SEQUENCE_REUSED,
            ("Not stored: this Producer-Id has used Sequence %d for a different message. Number new"
                    + " messages from %d, or take a new Producer-Id.")
                .formatted(reused.sequence(), reused.next()))
        .with("sequence", reused.sequence())
        .with("next", reused.next());
  }

  static Problem problemFor(Outcome.Used used) {
    return new Problem(
            Problem.Kind.SEQUENCE_USED,
            ("This request stored nothing: its Producer-Id has used every Sequence before %d, and"
                    + " those messages are gone or too far back to compare. Number new messages"
                    + " from there.")
                .formatted(used.next()))
        .with("next", used.next());
  }

  boolean isNameless() {
    return key == Partitions.NO_PRODUCER;
  }

  /** The batch that Kafka's producer would make of the messages after the first {@code skip}. */
  ByteBuffer batchOf(List<SimpleRecord> messages, int skip) {
    if ((long) sequence + messages.size() > Integer.MAX_VALUE) {
      throw Problem.badRequest(
          "This Producer-Id has used up its sequence numbers. Take a new one.");
    }
    SimpleRecord[] records = messages.subList(skip, messages.size()).toArray(SimpleRecord[]::new);
    if (isNameless()) {
      return RecordBatches.build(records);
    }
    return RecordBatches.buildIdempotent(key & Long.MAX_VALUE, sequence + skip, records);
  }
}
