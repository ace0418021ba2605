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
 * @param archivedBytes about how much more is only in the bucket
 * @param jumps those of its recoveries and restores
 * @param withoutHistory if it leads, the nodes whose slots lack what a voting spare and the bucket
 *     lack too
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
    List<OffsetJump> jumps,
    long archivedBytes,
    List<Integer> withoutHistory) {

  /** A partition that has had no leader for longer than this is not just being handed off. */
  public static final long HAND_OFF_NANOS = Nanos.millis(500);

  /**
   * A follower, as its leader sees it.
   *
   * @param voter whether it has a vote
   * @param backlogEntries the committed entries that are not yet durable there
   */
  public record Follower(int node, boolean voter, boolean up, long backlogEntries, Pace pace) {}

  /** How well a follower's disk keeps up with the commits. The ordinal is sent. */
  public enum Pace {
    /** Its leader's release does not say. */
    UNREPORTED,
    CAUGHT_UP,
    /** Not known to be caught up, but for no longer than a burst of load would explain. */
    TRAILING,
    BEHIND
  }

  /** For a report that is too old to vouch for any follower. */
  public ReplicaStatus withNoneCaughtUp() {
    List<Follower> doubted =
        followers.stream()
            .map(
                f ->
                    f.pace == Pace.CAUGHT_UP
                        ? new Follower(f.node, f.voter, f.up, f.backlogEntries, Pace.TRAILING)
                        : f)
            .toList();
    return with(startOffset, endOffset, doubted);
  }

  public ReplicaStatus withOffsets(long start, long end) {
    return with(start, end, followers);
  }

  private ReplicaStatus with(long start, long end, List<Follower> newFollowers) {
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
        newFollowers,
        jumps,
        archivedBytes,
        withoutHistory);
  }

  /** The most that it can hold. Compaction and transactions leave offsets with no message too. */
  public long messages() {
    return OffsetJump.messagesBetween(jumps, startOffset, endOffset);
  }
}
