package dev.keelson.partition.state;

import dev.keelson.partition.Partitions;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;

/**
 * Decides, on a leader, which returned batches count as their self-named producers' again. They
 * must follow on from what the loss left. A producer that has written since may have given the lost
 * numbers to new messages, and its next one must not pass for a retry.
 */
public final class ReturnedNumbers {
  private final Map<Long, Integer> nextByKey = new HashMap<>();

  /** The key under which to append the batch now, which may be no producer's. */
  public long keyFor(ByteBuffer payload, PartitionState state) {
    long id = Payload.producerId(payload);
    long key = state.isNewProducer(id) ? id | Long.MIN_VALUE : id;
    int sequence = Payload.sequence(payload);
    if (state.expectsNext(key, payload)
        && (nextByKey.getOrDefault(key, -1) == sequence || state.wasCutAt(key, sequence))) {
      nextByKey.put(key, sequence + Payload.records(payload));
      return key;
    }
    return Partitions.NO_PRODUCER;
  }
}
