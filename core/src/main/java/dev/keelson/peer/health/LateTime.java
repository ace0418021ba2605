package dev.keelson.peer.health;

import dev.keelson.loop.Nanos;
import java.util.List;

/** How late something was in each of the last 64 periods between heartbeats, which is 4.8 s. */
final class LateTime {
  /** A leader that is no later than this can still keep publishes under 20 ms. */
  static final long ALLOWED_NANOS = Nanos.millis(10);

  static final int PERIODS = 64;

  /** Half a second: the effects of one stall end within it, even after a retransmission. */
  private static final int PERIODS_OF_ONE_STALL = 7;

  private final long[] nanos = new long[PERIODS];
  private long latest;
  private long totalNanos;

  /** Periods are numbered by the clock. Those that this node has slept through count as none. */
  void put(long period, long lateNanos) {
    latest = Math.max(latest, period - PERIODS);
    while (latest < period) {
      int slot = slotOf(++latest);
      totalNanos -= nanos[slot];
      nanos[slot] = 0;
    }
    nanos[slotOf(period)] += lateNanos;
    totalNanos += lateNanos;
  }

  private static int slotOf(long period) {
    return (int) (period % PERIODS);
  }

  long totalNanos() {
    return totalNanos;
  }

  /**
   * The total of them all, without the half second in which they were worst together. One whose own
   * total exceeds {@code mostNanos} is scaled down to that.
   */
  static long withoutWorstStall(List<LateTime> times, long mostNanos) {
    long[] upTo = new long[PERIODS + 1];
    long worstNanos = 0;
    for (int i = 1; i <= PERIODS; i++) {
      upTo[i] = upTo[i - 1];
      for (LateTime time : times) {
        double share = time.totalNanos > mostNanos ? (double) mostNanos / time.totalNanos : 1;
        upTo[i] += (long) (share * (double) time.nanos[slotOf(time.latest + i)]);
      }
      worstNanos = Math.max(worstNanos, upTo[i] - upTo[Math.max(0, i - PERIODS_OF_ONE_STALL)]);
    }
    return upTo[PERIODS] - worstNanos;
  }
}
