package dev.keelson.partition;

import java.util.List;
import java.util.stream.Stream;

/**
 * Where the controller wants a partition's replicas. The partition's own leader gets it there, one
 * safe change of membership at a time.
 *
 * @param version the metadata version at which {@code slots} last changed
 * @param slots the replicas wanted; the first is the preferred leader
 * @param leaving former slots, whose nodes keep their replicas until the move has settled
 * @param initialVoters the partition's first voters; see {@link ReplicaSlot#member}
 * @param retentionMillis how long messages are kept, or -1 for no limit
 * @param retentionBytes how much is kept, or -1 for no limit
 * @param recovery after one, {@code initialVoters} are the first voters since then
 */
public record Assignment(
    long partitionId,
    long version,
    List<ReplicaSlot> slots,
    List<ReplicaSlot> leaving,
    List<Long> initialVoters,
    long retentionMillis,
    long retentionBytes,
    RecoveryPoint recovery) {

  /** For a partition that has never been recovered. */
  public Assignment(
      long partitionId,
      long version,
      List<ReplicaSlot> slots,
      List<ReplicaSlot> leaving,
      List<Long> initialVoters,
      long retentionMillis,
      long retentionBytes) {
    this(
        partitionId,
        version,
        slots,
        leaving,
        initialVoters,
        retentionMillis,
        retentionBytes,
        RecoveryPoint.NONE);
  }

  public Stream<ReplicaSlot> slotsAndLeaving() {
    return Stream.concat(slots.stream(), leaving.stream());
  }

  /** Whether the member is what some slot, wanted or leaving, is called at that incarnation. */
  public boolean holds(long member, int incarnation) {
    return isAmong(slots, member, incarnation) || isAmong(leaving, member, incarnation);
  }

  private static boolean isAmong(List<ReplicaSlot> slots, long member, int incarnation) {
    for (ReplicaSlot slot : slots) {
      if (slot.member(incarnation) == member) {
        return true;
      }
    }
    return false;
  }

  /**
   * A node's place among a partition's replicas.
   *
   * @param generation the metadata version at which the node was given the slot
   */
  public record ReplicaSlot(int node, long generation) {
    /**
     * The name by which Raft knows the replica. A node that loses its disk, or gives up a slot and
     * is later given another, has forgotten its promises, and so must be a different member.
     */
    public long member(int incarnation) {
      return (long) node << 32 | Integer.toUnsignedLong(incarnation + (int) generation);
    }

    public static int nodeOf(long member) {
      return (int) (member >>> 32);
    }
  }
}
