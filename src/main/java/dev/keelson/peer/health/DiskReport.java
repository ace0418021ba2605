package dev.keelson.peer.health;

/**
 * What a node says of its disk in each heartbeat.
 *
 * @param typicalSyncNanos how long a write has lately waited to be durable, on average
 * @param pendingNanos the age of the oldest write that is still not durable
 * @param fitness whether the node should be given partitions to lead
 */
public record DiskReport(long typicalSyncNanos, long pendingNanos, Fitness fitness) {
  /** The ordinal is sent. */
  public enum Fitness {
    /** Well, and has been for long enough to take its own partitions back. */
    FIT,
    /** Well now, but lately slow or newly started: it leads only if nobody better can. */
    RECOVERING,
    /** Persistently slower than its peers. */
    SLOW,
    /** Out of space. */
    FULL,
    /** Shutting down. */
    LEAVING;

    public boolean canLead() {
      return this == FIT || this == RECOVERING;
    }
  }

  /** The best present guess at how long a write would wait. */
  public long latencyNanos() {
    return Math.max(typicalSyncNanos, pendingNanos);
  }

  public boolean isFarBehind(long othersNanos) {
    return SlowDiskDetector.isFarBehind(latencyNanos(), othersNanos);
  }
}
