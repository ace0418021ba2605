package dev.keelson.kafka;

import dev.keelson.loop.Nanos;

/**
 * The Kafka door's limits.
 *
 * @param requestBytes memory for requests that have not fully arrived, or cannot start yet
 * @param responseBytes memory for answers that clients have not read
 * @param fetchIntervalNanos the least time between two answers to one busy consumer. A longer one
 *     puts more messages in each answer, which saves CPU and delays them by up to that much.
 */
public record DoorSettings(
    int maxConnections, long requestBytes, long responseBytes, long fetchIntervalNanos) {
  public static final DoorSettings DEFAULTS =
      new DoorSettings(100_000, 48L << 20, 48L << 20, Nanos.millis(2));
}
