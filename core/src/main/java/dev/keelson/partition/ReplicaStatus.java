package dev.keelson.partition;

import dev.keelson.loop.Nanos;
import java.util.List;

/**
 * One replica, as its node sees it now.
 *
 * @param leader the node that it follows, its own if it leads, or -1
 * @param stuck whether it leads, and has for some seconds been unable to save anything
 * @param betweenLeaders whether it has been without a leader for no longer than a hand-off takes
 * @param followers empty unless it leads
 * @param jumps those of its recoveries and restores
 */
public record ReplicaStatus(
    long partitionId,
    int leader,
    int epoch,
    boolean voter,
    long startOffset,
    long endOffset,
    long sizeBytes,
    boolean stuck,
    boolean betweenLeaders,
    List<Follower> followers,
    List<OffsetJump> jumps) {

  /** A partition that has had no leader for longer than this is not just being handed off. */
  public static final long HAND_OFF_NANOS = Nanos.millis(500);

  /**
   * A follower, as its leader sees it.
   *
   * @param voter whether it has a vote
   * @param backlogEntries the committed entries that are not yet durable there
   */
  public record Follower(int node, boolean voter, boolean up, long backlogEntries) {}

  public ReplicaStatus withOffsets(long start, long end) {
    return new ReplicaStatus(
        partitionId,
        leader,
        epoch,
        voter,
        start,
        end,
        sizeBytes,
        stuck,
        betweenLeaders,
        followers,
        jumps);
  }

  /** The most that it can hold. Compaction and transactions leave offsets with no message too. */
  public long messages() {
    return OffsetJump.messagesBetween(jumps, startOffset, endOffset);
  }
}
