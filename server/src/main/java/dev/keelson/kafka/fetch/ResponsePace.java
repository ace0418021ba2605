package dev.keelson.kafka.fetch;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;

/**
 * The least time between two responses to a consumer that is keeping up. A longer interval puts
 * more messages in each response, and in each partition's part of it. So it grows with the rate at
 * which the whole node sends recent batches, a rate that the interval itself does not change.
 */
final class ResponsePace {
  static final long SHORTEST_NANOS = Nanos.millis(2);
  static final long LONGEST_NANOS = Nanos.millis(10);

  /** The interval is the shortest up to a fifth of this rate, and the longest from it on. */
  private static final long BUSY_BATCHES_PER_SECOND = 100_000;

  private static final long WINDOW_NANOS = Nanos.millis(100);

  private final Loop loop;
  private long windowStartNanos;
  private long batches;
  private long intervalNanos = SHORTEST_NANOS;

  ResponsePace(Loop loop) {
    this.loop = loop;
  }

  /** Counts the recent batches in a response, and returns the interval that is to follow it. */
  synchronized long intervalAfter(int sentBatches) {
    batches += sentBatches;
    long elapsedNanos = loop.nanos() - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      long perSecond = batches * Nanos.seconds(1) / elapsedNanos;
      intervalNanos =
          Math.clamp(
              LONGEST_NANOS * perSecond / BUSY_BATCHES_PER_SECOND, SHORTEST_NANOS, LONGEST_NANOS);
      windowStartNanos = loop.nanos();
      batches = 0;
    }
    return intervalNanos;
  }
}
