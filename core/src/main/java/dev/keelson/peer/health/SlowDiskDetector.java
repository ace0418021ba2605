package dev.keelson.peer.health;

import dev.keelson.loop.Nanos;
import dev.keelson.peer.health.DiskReport.Fitness;

/**
 * Decides whether a disk is persistently slower than its peers'. Commits do not wait for a slow
 * leader, so there is no hurry, and the aim is to move leadership seldom.
 *
 * <p>It is a leaky bucket. Time spent far behind the peers adds to a debt, and other time pays the
 * debt off, more slowly. The disk is slow when the debt reaches its limit. Time is counted rather
 * than writes, so a rare long stall weighs as much as it delays clients. A disk that recovers is
 * held down, as not yet fit, for a time that doubles with each relapse.
 */
final class SlowDiskDetector {
  private static final long DEBT_LIMIT_NANOS = Nanos.millis(1_200);
  private static final int REPAYMENT_DIVISOR = 4;
  private static final int TIMES_SLOWER = 5;
  private static final long NEVER_SLOW_BELOW_NANOS = Nanos.millis(20);

  private Fitness fitness;
  private long debtNanos;
  private final HoldDown holdDown;

  /** A disk that has been in use before must first catch up, so it starts out as recovering. */
  SlowDiskDetector(boolean isNew) {
    fitness = isNew ? Fitness.FIT : Fitness.RECOVERING;
    holdDown = new HoldDown(!isNew);
  }

  Fitness fitness() {
    return fitness;
  }

  static boolean isFarBehind(long latencyNanos, long peersNanos) {
    return latencyNanos > Math.max(NEVER_SLOW_BELOW_NANOS, TIMES_SLOWER * peersNanos);
  }

  /** Accounts for {@code elapsedNanos} in which writes here took {@code latencyNanos}. */
  void observe(long elapsedNanos, long latencyNanos, long peersNanos) {
    debtNanos +=
        isFarBehind(latencyNanos, peersNanos) ? elapsedNanos : -elapsedNanos / REPAYMENT_DIVISOR;
    debtNanos = Math.clamp(debtNanos, 0, DEBT_LIMIT_NANOS);
    if (debtNanos == DEBT_LIMIT_NANOS) {
      holdDown.onUnwell();
      fitness = Fitness.SLOW;
    } else if (debtNanos == 0) {
      holdDown.onWell(elapsedNanos);
      fitness = holdDown.holds() ? Fitness.RECOVERING : Fitness.FIT;
    }
  }
}
