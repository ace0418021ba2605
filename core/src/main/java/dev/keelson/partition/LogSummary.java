package dev.keelson.partition;

import dev.keelson.raft.Membership;
import java.util.Comparator;
import java.util.List;

/**
 * Describes one replica's log, so that a recovery from a lost majority can choose the best
 * survivor.
 *
 * @param member its present member id in Raft. It need not be in {@code membership}.
 * @param complete false while its state is ahead of its log, which is still being filled, or while
 *     it lacks its retained data
 * @param endOffset the end of its log, committed or not
 * @param savedOffset how far it knows the partition to have been committed
 * @param awaited the nodes without which it cannot vote, since it has restarted or was paused
 */
public record LogSummary(
    long partitionId,
    long generation,
    long member,
    boolean hasLeader,
    boolean complete,
    long commitIndex,
    long lastIndex,
    long lastTerm,
    long endOffset,
    long savedOffset,
    int epoch,
    Membership membership,
    List<Integer> awaited) {

  /** Raft's order of logs: the greater one is the more up to date (thesis 3.6.1). */
  public static final Comparator<LogSummary> UP_TO_DATE =
      Comparator.comparingLong(LogSummary::lastTerm).thenComparingLong(LogSummary::lastIndex);

  public int node() {
    return Assignment.ReplicaSlot.nodeOf(member);
  }
}
