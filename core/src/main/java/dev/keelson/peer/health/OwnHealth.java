package dev.keelson.peer.health;

/**
 * How this node's disk was at the last tick, beside its peers'. Any loop may read it.
 *
 * @param peersNanos the median write latency of the peers' disks
 * @param secondQuickestPeerNanos the standard that a disk is held to
 * @param hasMildFault whether the node is slow or sick, but no more so than a busy host can make it
 */
public record OwnHealth(
    DiskReport report,
    long peersNanos,
    long secondQuickestPeerNanos,
    boolean isMemoryShort,
    boolean hasMildFault) {
  public DiskReport.Fitness fitness() {
    return report.fitness();
  }

  /** False once a full disk has used the part of its reserve that messages may take. */
  public boolean hasRoomForMessages() {
    return report.bytesForMessages() > 0;
  }

  /**
   * Whether at least two peers, which is enough for a commit, are far quicker than this latency.
   * The median would be a poor standard: half the peers may be slow too, while a partition's own
   * followers are healthy.
   */
  public boolean isFarBehindPeers(long latencyNanos) {
    return SlowDiskDetector.isFarBehind(latencyNanos, secondQuickestPeerNanos);
  }
}
