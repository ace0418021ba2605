package dev.keelson.cluster.metadata;

import dev.keelson.partition.Assignment;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.Assignment.Spare;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.partition.Roster;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a partition's replicas are meant to be. The first fields are those of {@link Assignment}.
 *
 * @param pinned whether the replicas were placed by hand. The controller then moves a replica only
 *     to get it off a node that is out of service.
 * @param movingFrom during a move that was asked for by hand, the nodes to which cancelling it
 *     returns; otherwise empty
 * @param origin the replicas that it had before it was moved for its traffic; empty if it was not
 * @param spares replicas without history, which may vote in place of bad ones. A spare's slot is
 *     also among {@code slots} while a move to its node waits for it to become whole.
 * @param movedAt the version at which the move under way began. A change of spares raises only
 *     {@code version}.
 */
public record Placement(
    long partitionId,
    long version,
    List<ReplicaSlot> slots,
    List<ReplicaSlot> leaving,
    List<Long> initialVoters,
    RecoveryPoint recovery,
    boolean pinned,
    List<Integer> movingFrom,
    List<Integer> origin,
    List<Spare> spares,
    long movedAt) {

  /** For a partition that the controller has placed. */
  public Placement(
      long partitionId,
      long version,
      List<ReplicaSlot> slots,
      List<ReplicaSlot> leaving,
      List<Long> initialVoters,
      RecoveryPoint recovery) {
    this(
        partitionId,
        version,
        slots,
        leaving,
        initialVoters,
        recovery,
        false,
        List.of(),
        List.of(),
        List.of(),
        version);
  }

  /** For a partition that has never been recovered. */
  public Placement(
      long partitionId,
      long version,
      List<ReplicaSlot> slots,
      List<ReplicaSlot> leaving,
      List<Long> initialVoters) {
    this(partitionId, version, slots, leaving, initialVoters, RecoveryPoint.NONE);
  }

  /** The slots' nodes, the preferred leader first. */
  public List<Integer> replicas() {
    var nodes = new Integer[slots.size()];
    Arrays.setAll(nodes, index -> slots.get(index).node());
    return List.of(nodes);
  }

  public int preferredLeader() {
    return slots.getFirst().node();
  }

  /**
   * True from the start of a move until the partition's leader reports that the new slots are its
   * voters.
   */
  public boolean isMoving() {
    return !leaving.isEmpty() || !movingFrom.isEmpty();
  }

  /** Whether {@link #settled} would change anything. */
  public boolean isUnsettled() {
    return isMoving() || (!spares.isEmpty() && !spares.stream().allMatch(Spare::isWanted));
  }

  /** Every slot whose node keeps a replica: wanted, leaving or a spare. */
  public List<ReplicaSlot> allSlots() {
    return spares.isEmpty()
        ? slotsAndLeaving()
        : Stream.concat(slotsAndLeaving().stream(), spares.stream().map(Spare::slot))
            .distinct()
            .toList();
  }

  public List<ReplicaSlot> slotsAndLeaving() {
    return isMoving() ? Stream.concat(slots.stream(), leaving.stream()).toList() : slots;
  }

  public List<Integer> spareNodes() {
    return spares.stream().map(spare -> spare.slot().node()).toList();
  }

  /** Whether the node's replica may lack the partition's history. */
  public boolean hasSpareOn(int node) {
    return !spares.isEmpty() && spareNodes().contains(node);
  }

  /**
   * The nodes that the partition is moving from. If a move began before the previous one ended,
   * there are more of them than the replication factor, and any of them may have a vote.
   */
  public List<Integer> replicasBeforeMove() {
    return slotsAndLeaving().stream()
        .filter(slot -> slot.generation() < movedAt || slot.generation() == recovery.version())
        .filter(slot -> !hasSpareOn(slot.node()))
        .map(ReplicaSlot::node)
        .toList();
  }

  /**
   * Whether the nodes that meet the condition have a majority of the votes, by the leader's last
   * word. If it has not said who votes, any replica may.
   */
  public boolean hasMajority(Roster roster, IntPredicate counts) {
    if (!roster.electorates().isEmpty()) {
      return roster.electorates().stream()
          .allMatch(voters -> 2 * voters.stream().filter(counts::test).count() > voters.size());
    }
    int found = 0;
    for (ReplicaSlot slot : allSlots()) {
      found += counts.test(slot.node()) ? 1 : 0;
    }
    return 2 * found
        > (isMoving() ? Math.min(slots.size(), replicasBeforeMove().size()) : slots.size());
  }

  public @Nullable ReplicaSlot slotOf(int node) {
    for (ReplicaSlot slot : allSlots()) {
      if (slot.node() == node) {
        return slot;
      }
    }
    return null;
  }

  /**
   * The placement that starts a move to {@code nodes}. A node that already has a replica keeps its
   * slot, which becomes a leaving slot if the node is not among {@code nodes}. A spare stays a
   * spare.
   */
  public Placement movedTo(List<Integer> nodes, long newVersion) {
    var wanted = new ArrayList<ReplicaSlot>();
    for (int node : nodes) {
      ReplicaSlot held = slotOf(node);
      wanted.add(held == null ? new ReplicaSlot(node, newVersion) : held);
    }
    var unwanted =
        slotsAndLeaving().stream()
            .filter(slot -> !wanted.contains(slot) && !hasSpareOn(slot.node()))
            .toList();
    return new Placement(
        partitionId,
        newVersion,
        List.copyOf(wanted),
        unwanted,
        initialVoters,
        recovery,
        pinned,
        movingFrom,
        List.of(),
        spares,
        newVersion);
  }

  /** As {@link #movedTo}, but pinned. The number of replicas may change. */
  public Placement movedByHand(List<Integer> nodes, long newVersion) {
    Placement moved = movedTo(nodes, newVersion);
    List<Integer> from = movingFrom;
    if (from.isEmpty() && !Set.copyOf(nodes).equals(Set.copyOf(replicas()))) {
      from = replicas();
    }
    return new Placement(
        partitionId,
        newVersion,
        moved.slots,
        moved.leaving,
        initialVoters,
        recovery,
        true,
        from,
        List.of(),
        spares,
        newVersion);
  }

  public Placement withPinned(boolean value) {
    return new Placement(
        partitionId,
        version,
        slots,
        leaving,
        initialVoters,
        recovery,
        value,
        movingFrom,
        origin,
        spares,
        movedAt);
  }

  /** Makes the slot's node a new member of the partition. */
  public Placement renewed(ReplicaSlot old, long newVersion) {
    UnaryOperator<ReplicaSlot> renew =
        slot -> slot.equals(old) ? new ReplicaSlot(old.node(), newVersion) : slot;
    return new Placement(
        partitionId,
        newVersion,
        slots.stream().map(renew).toList(),
        leaving.stream().map(renew).toList(),
        initialVoters,
        recovery,
        pinned,
        movingFrom,
        origin,
        spares.stream()
            .map(spare -> new Spare(renew.apply(spare.slot()), spare.forNode(), spare.isWanted()))
            .toList(),
        newVersion);
  }

  public Placement withSpares(List<Spare> changed, long newVersion) {
    return new Placement(
        partitionId,
        newVersion,
        slots,
        leaving,
        initialVoters,
        recovery,
        pinned,
        movingFrom,
        origin,
        List.copyOf(changed),
        isMoving() ? movedAt : newVersion);
  }

  public Placement withRecovery(RecoveryPoint point) {
    return new Placement(
        partitionId,
        version,
        slots,
        leaving,
        initialVoters,
        point,
        pinned,
        movingFrom,
        origin,
        spares,
        movedAt);
  }

  /** The nodes that the move under way is adding, if there is one. */
  public List<Integer> joining() {
    if (!isMoving()) {
      return List.of();
    }
    List<Integer> before = movingFrom.isEmpty() ? replicasBeforeMove() : movingFrom;
    return replicas().stream().filter(node -> !before.contains(node)).toList();
  }

  /** Without the leaving slots and the unwanted spares. */
  public Placement settled() {
    return new Placement(
        partitionId,
        version,
        slots,
        List.of(),
        initialVoters,
        recovery,
        pinned,
        List.of(),
        origin,
        spares.stream().filter(Spare::isWanted).toList(),
        version);
  }

  public Placement withVersion(long newVersion) {
    return new Placement(
        partitionId,
        newVersion,
        slots,
        leaving,
        initialVoters,
        recovery,
        pinned,
        movingFrom,
        origin,
        spares,
        newVersion);
  }

  public Placement withOrigin(List<Integer> nodes) {
    return new Placement(
        partitionId,
        version,
        slots,
        leaving,
        initialVoters,
        recovery,
        pinned,
        movingFrom,
        nodes,
        spares,
        movedAt);
  }

  /**
   * The nodes for which the partition counts when numbers of leaders and replicas are evened out. A
   * move for traffic changes no count, or the next evening out would undo it. That holds until the
   * copysets change.
   */
  public List<Integer> countedAt(Predicate<List<Integer>> isCopyset) {
    List<Integer> nodes = replicas();
    return origin.size() == nodes.size() && isCopyset.test(origin) && isCopyset.test(nodes)
        ? origin
        : nodes;
  }
}
