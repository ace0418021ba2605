package dev.keelson.partition.produce;

import static dev.keelson.partition.Assignment.ReplicaSlot.nodeOf;

import dev.keelson.partition.replica.Replica;
import dev.keelson.peer.health.DiskReport;
import dev.keelson.peer.node.Links;
import java.util.function.LongSupplier;

/**
 * The partitions that save far more slowly than others on this node can, or not at all. Together
 * they may fill only half of the budget for unanswered publishes, so they never stop the doors from
 * reading for the rest.
 */
final class StalledPartitions {
  private final Links links;
  private final LongSupplier budgetBytes;
  private long heldBytes;
  private long attainableNanos;

  StalledPartitions(Links links, LongSupplier budgetBytes) {
    this.links = links;
    this.budgetBytes = budgetBytes;
  }

  void charge(long bytes) {
    heldBytes += bytes;
  }

  /**
   * Each may hold as much as is still free, so a busy one leaves room for a quiet one. A publish
   * may overdraw the share, or a large one could never pass, but not the budget's last quarter.
   */
  boolean haveRoomFor(long publishBytes, long heldByItsPartitionBytes) {
    return heldByItsPartitionBytes < shareBytes() - heldBytes
        && heldBytes + publishBytes <= shareBytes() + shareBytes() / 2;
  }

  boolean exceedShare() {
    return heldBytes > shareBytes();
  }

  boolean farExceedShare() {
    return heldBytes > shareBytes() + shareBytes() / 2;
  }

  private long shareBytes() {
    return budgetBytes.getAsLong() / 2;
  }

  /**
   * A commit takes two disks, so the second quickest in sight is the standard. Where that is slow
   * too, no partition is better off than another, and all are left to wait.
   */
  void tick() {
    long quickestNanos = links.health().report().latencyNanos();
    attainableNanos = links.up().isEmpty() ? quickestNanos : Long.MAX_VALUE;
    for (int peer : links.up()) {
      DiskReport disk = links.diskOf(peer);
      if (disk != null) {
        attainableNanos = Math.min(attainableNanos, Math.max(quickestNanos, disk.latencyNanos()));
        quickestNanos = Math.min(quickestNanos, disk.latencyNanos());
      }
    }
  }

  /** Heartbeats tell this within a few ticks, long before the partition's own silence would. */
  boolean lacksQuickMajority(Replica replica) {
    return replica.raft.isVoter()
        && !replica.raft.membership().isMajority(voter -> isQuick(nodeOf(voter)));
  }

  private boolean isQuick(int node) {
    DiskReport disk = links.diskOf(node);
    return disk != null && !disk.isFarBehind(attainableNanos);
  }
}
