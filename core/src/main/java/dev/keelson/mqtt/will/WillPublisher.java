package dev.keelson.mqtt.will;

import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** Publishes the wills of the sessions that this node keeps, on their partitions' shards. */
public interface WillPublisher {
  /** What one attempt came to. */
  enum Result {
    /** Stored, or refused for good. After any other result the will is still owed. */
    SETTLED,
    NOT_STORED,
    /** It may be stored, now or later. */
    IN_DOUBT,
    /** Not stored: the partition has seen a higher fence. */
    SUPERSEDED
  }

  /** Wills with the same {@code route} need the same partition and issuer, and so fail together. */
  record Target(String topic, String route) {}

  Target targetOf(ByteBuffer sealed);

  /** Makes one attempt, and tells {@code done} later. */
  void publish(ByteBuffer sealed, long fence, Consumer<Result> done);
}
