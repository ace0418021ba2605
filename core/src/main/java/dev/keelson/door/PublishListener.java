package dev.keelson.door;

import dev.keelson.partition.Outcome;

/**
 * Hears of every batch that the Kafka or HTTP listener has published. It runs on the control loop,
 * a moment later, and must be quick.
 */
public interface PublishListener {
  /** {@code latencyNanos} runs from the start of the request to the batch's outcome. */
  void published(Outcome outcome, int messages, int bytes, long latencyNanos);
}
