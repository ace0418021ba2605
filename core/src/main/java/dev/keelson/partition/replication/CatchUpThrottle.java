package dev.keelson.partition.replication;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;

/**
 * Limits the rate at which one follower's node is sent entries that it has missed. The node may
 * always be sent as much as its partitions grow by, and the throttled rate comes on top of that, so
 * the catch-up always converges. That rate rises while writes on both nodes stay quick, and falls
 * when they do not.
 */
final class CatchUpThrottle {
  private static final double SLOWEST_BYTES_PER_NANO = 2e6 / 1e9;
  private static final double FASTEST_BYTES_PER_NANO = 48e6 / 1e9;
  private static final double SPEED_UP = 1.06;
  private static final double SLOW_DOWN = 0.85;
  private static final long BURST_BYTES = 256 << 10;

  /**
   * The allowance may also grow to this many entries. An entry can be larger than a burst, and if
   * its size were not added to the allowance, the follower might never catch up.
   */
  private static final long BURST_ENTRIES = 32;

  private static final long TOLERANCE_NANOS = Nanos.millis(3);

  private final Loop loop;
  private final double slowestBytesPerNano;
  private final long burstBytes;
  private double bytesPerNano;
  private double shareBytesPerNano;
  private double allowanceBytes;
  private long refilledAtNanos;

  /** Each of so many {@code shards} has a throttle, and gets its slice of the limits. */
  CatchUpThrottle(Loop loop, int shards) {
    this.loop = loop;
    slowestBytesPerNano = SLOWEST_BYTES_PER_NANO / shards;
    burstBytes = BURST_BYTES / shards;
    bytesPerNano = 4 * slowestBytesPerNano;
    shareBytesPerNano = FASTEST_BYTES_PER_NANO / shards;
    allowanceBytes = (double) burstBytes;
  }

  /** Called each tick, with the age of the oldest unsynced write on either node. */
  void adjust(long pendingNanos, long usualNanos) {
    bytesPerNano *= pendingNanos > 2 * usualNanos + TOLERANCE_NANOS ? SLOW_DOWN : SPEED_UP;
    bytesPerNano = Math.clamp(bytesPerNano, slowestBytesPerNano, shareBytesPerNano);
  }

  /** Divides the highest rate among the leaders that are sending to the same node. */
  void shareAmong(int leaders) {
    shareBytesPerNano = Math.max(FASTEST_BYTES_PER_NANO / leaders, slowestBytesPerNano);
  }

  /** Called each tick, with how much the partitions that are behind have grown since the last. */
  void fellBehindBy(long bytes, int largestEntryBytes) {
    gain((double) bytes, burstBytes + Math.max(2 * bytes, BURST_ENTRIES * largestEntryBytes));
  }

  boolean allows() {
    gain(bytesPerNano * (double) (loop.nanos() - refilledAtNanos), burstBytes);
    refilledAtNanos = loop.nanos();
    return allowanceBytes > 0;
  }

  private void gain(double bytes, long upToBytes) {
    allowanceBytes = Math.max(allowanceBytes, Math.min(allowanceBytes + bytes, (double) upToBytes));
  }

  /**
   * An urgent catch-up may overspend, but the debt is bounded, so that other partitions do not wait
   * long.
   */
  void spend(int bytes) {
    allowanceBytes = Math.max(allowanceBytes - bytes, -4.0 * (double) burstBytes);
  }
}
