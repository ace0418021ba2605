package dev.keelson.peer.health;

import dev.keelson.loop.Nanos;

/**
 * How many of one peer's heartbeats seem to have been lost and sent again. On a busy data
 * connection TCP repairs a loss within a round trip, which a noisy network hides, while a client
 * waits 200 ms for the same repair. Heartbeats are sparse like a client's answers, so a lost one is
 * far later than noise makes anything.
 */
final class LostHeartbeats {
  /** A lost heartbeat waits at least for the next one, which follows in 75 ms. */
  private static final long LOST_AFTER_NANOS = Nanos.millis(50);

  /** With four of these, the window is about as long as that of the pings. */
  private static final int QUARTER = 5;

  private static final int WINDOW = 4 * QUARTER;
  private static final int MEDIUM_WINDOW = 100;
  private static final int LONG_WINDOW = 1_000;

  private int lostBits;
  private double mediumTermShare;
  private double longTermShare;

  /** {@code lateNanos} is the time allowed for a ping, which is long where all peers are far. */
  void record(long tookNanos, long lateNanos) {
    int lost = tookNanos > Math.max(LOST_AFTER_NANOS, lateNanos) ? 1 : 0;
    lostBits = (lostBits << 1 | lost) & (1 << WINDOW) - 1;
    mediumTermShare += (lost - mediumTermShare) / MEDIUM_WINDOW;
    longTermShare += (lost - longTermShare) / LONG_WINDOW;
  }

  double recentShare() {
    return Integer.bitCount(lostBits) / (double) WINDOW;
  }

  /**
   * The highest share over three spans: a short one may have no loss by chance, a long one lags.
   */
  double highestShare() {
    return Math.max(recentShare(), Math.max(mediumTermShare, longTermShare));
  }

  /** See {@link Lateness#lateQuarters}. */
  int quarters() {
    return Lateness.quartersOf(lostBits, QUARTER);
  }
}
