package dev.keelson.partition.leadership;

import dev.keelson.loop.Nanos;

/**
 * Spaces the leadership transfers back to one preferred leader, widely at first. A node that has
 * just started leads slowly until its JVM has linked and compiled that code, so it is given few
 * partitions until then.
 */
final class HandBackThrottle {
  private static final long SHORTEST_GAP_NANOS = Nanos.millis(1);

  private final int shards;
  private long gapNanos = Nanos.millis(500);
  private long nextAtNanos;

  /** The shards each have a throttle, and take the steps of one sequence in turn. */
  HandBackThrottle(int shard, int shards, long nowNanos) {
    this.shards = shards;
    skip(shard, nowNanos);
  }

  boolean tryStep(long nowNanos) {
    if (nowNanos < nextAtNanos) {
      return false;
    }
    skip(shards, nowNanos);
    return true;
  }

  private void skip(int steps, long nowNanos) {
    nextAtNanos = nowNanos;
    for (int i = 0; i < steps; i++) {
      nextAtNanos += gapNanos;
      gapNanos = gapNanos < SHORTEST_GAP_NANOS ? 0 : gapNanos - gapNanos / 4;
    }
  }
}
