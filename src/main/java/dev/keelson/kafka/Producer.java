package dev.keelson.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.stream.Outcome;
import dev.keelson.stream.Streams;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;

/** A client as a producer: whose sequence numbers it uses, and which errors it understands. */
final class Producer {
  private final Client client;
  private long id = RecordBatch.NO_PRODUCER_ID;
  private String user = Client.ANONYMOUS;
  private long key;
  private boolean everFailed;

  Producer(Client client) {
    this.client = client;
  }

  /** A one-way hash, so that no choice of ID lets one user reach the key of another. */
  long keyOf(long producerId, MessageDigest sha256) {
    if (producerId == RecordBatch.NO_PRODUCER_ID) {
      return Streams.NO_PRODUCER;
    }
    if (producerId != id || !client.user().equals(user)) {
      id = producerId;
      user = client.user();
      sha256.update("kafka\0".getBytes(UTF_8));
      sha256.update(ByteBuffer.allocate(Long.BYTES).putLong(0, producerId));
      key = ByteBuffer.wrap(sha256.digest(user.getBytes(UTF_8))).getLong() >>> 1;
    }
    return key;
  }

  /**
   * The error for a batch that may or may not be saved. Both are retried. Only the first makes the
   * Java client look for the leader again, but librdkafka would take it as final.
   */
  Errors maybeSaved() {
    return client.isJava() ? Errors.NETWORK_EXCEPTION : Errors.REQUEST_TIMED_OUT;
  }

  Errors errorFor(Outcome outcome) {
    Errors error =
        switch (outcome) {
          case Outcome.Saved _ -> Errors.NONE;
          case Outcome.Duplicate(long offset, _) ->
              offset < 0 ? Errors.DUPLICATE_SEQUENCE_NUMBER : Errors.NONE;
          case Outcome.OutOfSequence(int expected) -> outOfSequence(expected);
          case Outcome.Unknown _ -> maybeSaved();
          case Outcome.Refused(Outcome.Reason reason) ->
              switch (reason) {
                case NO_LEADER -> Errors.NOT_LEADER_OR_FOLLOWER;
                case OVERLOADED -> Errors.NOT_ENOUGH_REPLICAS;
                case DISK_FULL -> Errors.KAFKA_STORAGE_ERROR;
                case FENCED -> Errors.INVALID_PRODUCER_EPOCH;
              };
        };
    everFailed |= error != Errors.NONE;
    return error;
  }

  /**
   * A stream that expects 0 has either forgotten the producer or refused its first batch. The Java
   * client tells which for itself. librdkafka survives each only if it gets the matching error.
   */
  private Errors outOfSequence(int expected) {
    return expected == 0 && !everFailed && !client.isJava()
        ? Errors.UNKNOWN_PRODUCER_ID
        : Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
  }
}
