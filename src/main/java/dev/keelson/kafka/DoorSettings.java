package dev.keelson.kafka;

import dev.keelson.loop.Nanos;

/**
 * The Kafka door's limits. The number of connections is bounded by whoever accepts them.
 *
 * @param requestBytes memory for requests that have not fully arrived, or cannot start yet
 * @param responseBytes memory for answers that clients have not read
 * @param fetchIntervalNanos the least time between two answers to one busy consumer. A longer one
 *     puts more messages in each answer, which saves CPU and delays them by up to that much.
 */
public record DoorSettings(long requestBytes, long responseBytes, long fetchIntervalNanos) {
  public static final DoorSettings DEFAULTS =
      new DoorSettings(48L << 20, 48L << 20, Nanos.millis(2));
}
