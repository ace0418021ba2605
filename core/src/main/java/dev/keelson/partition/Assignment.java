package dev.keelson.partition;

import java.util.List;
import java.util.stream.Stream;

/**
 * Where the controller wants a partition's replicas. The partition's own leader changes the Raft
 * membership to match, one safe step at a time.
 *
 * @param version the metadata version at which {@code slots} last changed
 * @param slots the replicas wanted; the first is the preferred leader
 * @param leaving former slots, whose nodes keep their replicas until the move has settled
 * @param initialVoters the partition's first voters; see {@link ReplicaSlot#member}
 * @param moving whether the controller waits to hear that the voters are the slots
 * @param recovery the last recovery from a lost majority. After a recovery, {@code initialVoters}
 *     are the voters with which the partition started again.
 * @param minDisks on how many disks a message must be, even while new replicas catch up ({@code
 *     min.insync.replicas})
 * @param hiddenAt the metadata version at which its stream was deleted and hidden, or 0
 * @param spares a spare's slot is also among {@code slots} if it is to become whole
 */
public record Assignment(
    long partitionId,
    long version,
    List<ReplicaSlot> slots,
    List<ReplicaSlot> leaving,
    List<Long> initialVoters,
    boolean moving,
    CleanupPolicy policy,
    RecoveryPoint recovery,
    int minDisks,
    long hiddenAt,
    Resumption resumption,
    List<Spare> spares) {
  /**
   * The lowest leader epoch and offset from now on. They lie beyond those of other streams that
   * have had this stream's name, whose readers would otherwise pass over its new messages.
   */
  public record Resumption(int epoch, long offset) {
    public static final Resumption NONE = new Resumption(0, 0);
  }

  /** For a partition that keeps everything, and has never been recovered. */
  public Assignment(
      long partitionId,
      long version,
      List<ReplicaSlot> slots,
      List<ReplicaSlot> leaving,
      List<Long> initialVoters) {
    this(
        partitionId,
        version,
        slots,
        leaving,
        initialVoters,
        !leaving.isEmpty(),
        CleanupPolicy.KEEP_ALL,
        RecoveryPoint.NONE,
        1,
        0,
        Resumption.NONE,
        List.of());
  }

  public boolean isLeaving(int node) {
    return leaving.stream().anyMatch(slot -> slot.node() == node);
  }

  public Stream<ReplicaSlot> slotsAndLeaving() {
    return Stream.of(slots.stream(), leaving.stream(), spares.stream().map(Spare::slot))
        .flatMap(some -> some)
        .distinct();
  }

  /** A slot may be named twice. */
  public List<ReplicaSlot> slotsAndSpares() {
    return spares.isEmpty()
        ? slots
        : Stream.concat(slots.stream(), spares.stream().map(Spare::slot)).toList();
  }

  public boolean hasSpareOn(int node) {
    return spares.stream().anyMatch(spare -> spare.slot.node == node);
  }

  /** Whether a slot of any kind has this member id when its node is at that incarnation. */
  public boolean holds(long member, int incarnation) {
    return isAmong(slots, member, incarnation)
        || isAmong(leaving, member, incarnation)
        || spares.stream().anyMatch(spare -> spare.slot.member(incarnation) == member);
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
   * A replica that starts near the end of the log, and so can take a bad replica's vote at once.
   *
   * @param forNode the bad node that it covers. The leader decides whose vote it takes.
   * @param isWanted false once it is to give its vote back. It stays until the leader has settled.
   */
  public record Spare(ReplicaSlot slot, int forNode, boolean isWanted) {}

  /**
   * A node's place among a partition's replicas.
   *
   * @param generation the metadata version at which the node was given the slot
   */
  public record ReplicaSlot(int node, long generation) {
    /**
     * The replica's member id in Raft. A node that loses its disk, or gives up a slot and is later
     * given another, has forgotten its votes and its acknowledgments, and so must be a different
     * member.
     */
    public long member(int incarnation) {
      return (long) node << 32 | Integer.toUnsignedLong(incarnation + (int) generation);
    }

    public static int nodeOf(long member) {
      return (int) (member >>> 32);
    }
  }
}
