package dev.keelson.partition.leadership;

import dev.keelson.loop.Nanos;

/**
 * Spaces the leadership transfers back to one preferred leader, widely at first. A node that has
 * just started leads slowly until its JVM has linked and compiled that code, so it is given few
 * partitions until then.
 */
final class HandBackThrottle {
  private static final long SHORTEST_GAP_NANOS = Nanos.millis(1);

  private long gapNanos = Nanos.millis(500);
  private long nextAtNanos;

  boolean tryStep(long nowNanos) {
    if (nowNanos < nextAtNanos) {
      return false;
    }
    nextAtNanos = nowNanos + gapNanos;
    gapNanos = gapNanos < SHORTEST_GAP_NANOS ? 0 : gapNanos - gapNanos / 4;
    return true;
  }
}
