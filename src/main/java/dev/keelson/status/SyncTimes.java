package dev.keelson.status;

/**
 * How long the disk's syncs take. That is less than the wait of a write, which may queue behind
 * another sync, and it is the figure that an operator can check against the device.
 */
final class SyncTimes {
  private final Latencies earlier = new Latencies();
  private Latencies thisSecond = new Latencies();
  private double lastMeanSeconds;
  private long lastEndedNanos;

  void record(long durationNanos, long nowNanos) {
    thisSecond.record(durationNanos);
    lastEndedNanos = nowNanos;
  }

  void endSecond() {
    lastMeanSeconds = meanSeconds();
    earlier.add(thisSecond);
    thisSecond = new Latencies();
  }

  /** The mean of the latest second in which any sync ended. */
  long typicalNanos() {
    return Math.round(meanSeconds() * 1e9);
  }

  /**
   * A sync that has not ended began no sooner than its oldest write, or the end of the last one.
   */
  long runningNanos(long oldestPendingWriteNanos, long nowNanos) {
    return Math.min(oldestPendingWriteNanos, nowNanos - lastEndedNanos);
  }

  Latencies sinceStart() {
    Latencies all = earlier.copy();
    all.add(thisSecond);
    return all;
  }

  private double meanSeconds() {
    long count = thisSecond.count();
    return count == 0 ? lastMeanSeconds : thisSecond.sumSeconds() / (double) count;
  }
}
