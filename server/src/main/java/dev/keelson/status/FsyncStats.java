package dev.keelson.status;

/**
 * How long the disk's fsyncs take. A write may wait longer, since it can queue behind another
 * fsync, but this is the figure that an operator can check against the device.
 */
final class FsyncStats {
  private final DurationHistogram earlier = new DurationHistogram();
  private DurationHistogram thisSecond = new DurationHistogram();
  private double lastMeanSeconds;
  private long lastEndedNanos;

  void record(long durationNanos, long nowNanos) {
    thisSecond.record(durationNanos);
    lastEndedNanos = nowNanos;
  }

  void endSecond() {
    lastMeanSeconds = meanSeconds();
    earlier.add(thisSecond);
    thisSecond = new DurationHistogram();
  }

  /** The mean of the latest second in which any sync ended. */
  long typicalNanos() {
    return Math.round(meanSeconds() * 1e9);
  }

  /**
   * The age of the fsync that is still running. It began no sooner than the oldest pending write,
   * and no sooner than the previous fsync ended.
   */
  long runningNanos(long oldestPendingWriteNanos, long nowNanos) {
    return Math.min(oldestPendingWriteNanos, nowNanos - lastEndedNanos);
  }

  DurationHistogram sinceStart() {
    DurationHistogram all = earlier.copy();
    all.add(thisSecond);
    return all;
  }

  private double meanSeconds() {
    long count = thisSecond.count();
    return count == 0 ? lastMeanSeconds : thisSecond.sumSeconds() / (double) count;
  }
}
