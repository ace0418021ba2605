package dev.keelson.loop;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The rate at which a whole node does one kind of background work, as {@link Headroom} sets it. It
 * has a floor, so that the work always ends, and no ceiling. Any loop may use it.
 */
public final class Pace {
  private static final double SPEED_UP = 1.05;
  private static final double STEP_BYTES_PER_SECOND = 2e6;
  private static final double SLOW_DOWN = 0.8;

  /** Work that begins after a rest starts at this multiple of the floor. */
  private static final int FIRST_TIMES_SLOWEST = 4;

  /** Time that was not used can be made up for this long. */
  private static final long BURST_NANOS = Nanos.millis(3);

  /** Urgent work is charged but never waits, so its debt must not hold the rest up for long. */
  private static final long LONGEST_DEBT_NANOS = Nanos.millis(500);

  /**
   * Work that has a deadline gets twice the floor each time that it has been held back so long.
   * Late publishes still slow it to the first floor.
   */
  private static final long DEADLINE_NANOS = Nanos.seconds(30);

  private final double slowestBytesPerSecond;
  private final boolean hasDeadline;
  private final AtomicLong paidUntilNanos = new AtomicLong();
  private final AtomicLong spentBytes = new AtomicLong();
  private volatile double bytesPerSecond;

  // These belong to the control loop.
  private double usedBytesPerSecond;
  private long adjustedAtNanos;
  private long heldBackNanos;

  Pace(double slowestBytesPerSecond, boolean hasDeadline) {
    this.hasDeadline = hasDeadline;
    this.slowestBytesPerSecond = slowestBytesPerSecond;
    bytesPerSecond = FIRST_TIMES_SLOWEST * slowestBytesPerSecond;
  }

  /** How long the next piece of work must wait. */
  public long delayNanos(long nowNanos) {
    return Math.max(0, paidUntilNanos.get() - nowNanos);
  }

  public long bytesPerSecond() {
    return (long) bytesPerSecond;
  }

  /** How much may be done in that time. */
  public long bytesIn(long nanos) {
    return (long) (bytesPerSecond * (double) nanos / 1e9);
  }

  public void spend(long bytes, long nowNanos) {
    spentBytes.addAndGet(bytes);
    long costNanos = (long) (1e9 * (double) bytes / bytesPerSecond);
    paidUntilNanos.updateAndGet(
        until ->
            Math.min(
                Math.max(until, nowNanos - BURST_NANOS) + costNanos,
                nowNanos + LONGEST_DEBT_NANOS));
  }

  boolean isQuiet() {
    return Math.min(bytesPerSecond, usedBytesPerSecond) < 2 * slowestBytesPerSecond;
  }

  boolean isInUse() {
    return usedBytesPerSecond > slowestBytesPerSecond / 2;
  }

  private double floorBytesPerSecond() {
    int doublings = (int) (heldBackNanos / DEADLINE_NANOS);
    return slowestBytesPerSecond * Math.min(FIRST_TIMES_SLOWEST, 1 << doublings);
  }

  /** A rate that is not used has not been shown to be harmless, so it stays near what is used. */
  void adjust(long nowNanos, boolean areLate, boolean isDiskBehind) {
    double lately =
        1e9 * (double) spentBytes.getAndSet(0) / (double) Math.max(1, nowNanos - adjustedAtNanos);
    usedBytesPerSecond += (lately - usedBytesPerSecond) / 4;
    long elapsedNanos = nowNanos - adjustedAtNanos;
    boolean isHeldBack =
        hasDeadline
            && isInUse()
            && bytesPerSecond < (FIRST_TIMES_SLOWEST + 1) * slowestBytesPerSecond;
    heldBackNanos =
        Math.clamp(
            heldBackNanos + (isHeldBack ? elapsedNanos : -4 * elapsedNanos), 0, 3 * DEADLINE_NANOS);
    adjustedAtNanos = nowNanos;
    double rate = bytesPerSecond;
    double provenRate =
        Math.max(1.5 * usedBytesPerSecond, FIRST_TIMES_SLOWEST * slowestBytesPerSecond);
    if (areLate || isDiskBehind) {
      rate = Math.max(areLate ? slowestBytesPerSecond : floorBytesPerSecond(), SLOW_DOWN * rate);
    } else if (rate < provenRate) {
      rate = SPEED_UP * rate + STEP_BYTES_PER_SECOND;
    } else {
      rate /= SPEED_UP;
    }
    bytesPerSecond = rate;
  }
}
