package dev.keelson.bench.result;

/** What became of the messages that were due in some seconds on some streams. */
public final class Slice {
  private long offered;
  private long leaderChanges;
  private final LatencyHistogram acks = new LatencyHistogram();
  private final LatencyHistogram deliveries = new LatencyHistogram();

  public void countOffer() {
    offered++;
  }

  public void countLeaderChanges(int changes) {
    leaderChanges += changes;
  }

  public void add(Slice other) {
    offered += other.offered;
    leaderChanges += other.leaderChanges;
    acks.add(other.acks);
    deliveries.add(other.deliveries);
  }

  public long offered() {
    return offered;
  }

  public long leaderChanges() {
    return leaderChanges;
  }

  /** From when a message was due until it was acknowledged. */
  public LatencyHistogram acks() {
    return acks;
  }

  /** From when a message was due until a live consumer had it. */
  public LatencyHistogram deliveries() {
    return deliveries;
  }

  public long unanswered() {
    return offered - acks.count();
  }

  /** A quantile of the wait for an acknowledgment. An unanswered message waits for ever. */
  public double ackMillis(double quantile) {
    return acks.quantileMillis(quantile, offered);
  }
}
