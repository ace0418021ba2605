package dev.keelson.kafka.fetch;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The least time between two responses to a consumer that is keeping up. A longer interval puts
 * more messages in each response, and in each partition's part of it. So it grows with the rate at
 * which the whole node sends recent batches, a rate that the interval itself does not change.
 */
final class ResponsePace {
  /** On a quiet node, and for a consumer that has more waiting. */
  static final long SHORTEST_NANOS = Nanos.millis(3) / 2;

  static final long LONGEST_NANOS = Nanos.millis(10);

  /** The interval grows in proportion to the rate, and is the longest from this rate on. */
  private static final long BUSY_BATCHES_PER_SECOND = 100_000;

  private static final long WINDOW_NANOS = Nanos.millis(100);

  private final Loop loop;
  private final AtomicLong windowStartNanos = new AtomicLong();
  private final AtomicLong batches = new AtomicLong();
  private volatile long intervalNanos = SHORTEST_NANOS;

  ResponsePace(Loop loop) {
    this.loop = loop;
  }

  /**
   * Counts the recent batches in a response, and returns the interval that is to follow it. Any
   * loop may call.
   */
  long intervalAfter(int sentBatches) {
    batches.addAndGet(sentBatches);
    long startNanos = windowStartNanos.get();
    long elapsedNanos = loop.nanos() - startNanos;
    if (elapsedNanos >= WINDOW_NANOS && windowStartNanos.compareAndSet(startNanos, loop.nanos())) {
      long perSecond = batches.getAndSet(0) * Nanos.seconds(1) / elapsedNanos;
      intervalNanos =
          Math.clamp(
              LONGEST_NANOS * perSecond / BUSY_BATCHES_PER_SECOND, SHORTEST_NANOS, LONGEST_NANOS);
    }
    return intervalNanos;
  }
}
