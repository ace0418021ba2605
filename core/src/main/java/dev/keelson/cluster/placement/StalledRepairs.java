package dev.keelson.cluster.placement;

import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.placement.Rebalance.Move;
import dev.keelson.partition.Assignment.ReplicaSlot;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.agrona.collections.Int2IntCounterMap;

/**
 * Finds another node for a replica that must leave its own, if the node that was chosen for it has
 * long been unable to keep up, or to find room. Nodes that the partition is already leaving are the
 * last choice, and take turns, since any of them may have found room meanwhile. A replica that is
 * only being drained waits rather than go to a rack that has another.
 */
public final class StalledRepairs {
  private final Metadata metadata;
  private final IntPredicate isUp;
  private final IntPredicate keepsUp;
  private final IntPredicate hasStalled;
  private final Racks racks;
  private final List<Node> active;
  private final Int2IntCounterMap added = new Int2IntCounterMap(0);

  public StalledRepairs(
      Metadata metadata, IntPredicate isUp, IntPredicate keepsUp, IntPredicate hasStalled) {
    this.isUp = isUp;
    this.metadata = metadata;
    this.keepsUp = keepsUp;
    this.hasStalled = hasStalled;
    racks = new Racks(metadata.nodes());
    active = Placer.active(metadata);
  }

  /** The planned moves with their substitutes, and new moves for the repairs under way. */
  public List<Move> reroute(List<Move> planned) {
    var moves = new ArrayList<Move>();
    var seen = new HashSet<Long>();
    for (Move move : planned) {
      seen.add(move.from().partitionId());
      moves.add(new Move(move.from(), withSubstitutes(move.from(), move.to()), move.origin()));
    }
    for (Placement placement : metadata.samplePlacements()) {
      boolean isByHand = !placement.movingFrom().isEmpty();
      if (placement.isMoving() && !isByHand && !seen.contains(placement.partitionId())) {
        List<Integer> to = withSubstitutes(placement, placement.replicas());
        if (!to.equals(placement.replicas())) {
          moves.add(new Move(placement, to));
        }
      }
    }
    return moves;
  }

  private List<Integer> withSubstitutes(Placement from, List<Integer> to) {
    var nodes = new ArrayList<>(to);
    for (int chosen : to) {
      if (isNewcomer(chosen, from) && hasStalled.test(chosen) && isRepair(from, metadata)) {
        List<Integer> others = nodes.stream().filter(node -> node != chosen).toList();
        active.stream()
            .filter(node -> from.replicas().contains(node.id()) || canJoin(node, from))
            .map(Node::id)
            .filter(id -> keepsUp.test(id) && !nodes.contains(id))
            .filter(id -> mayReplace(chosen, id, nodes, from))
            .min(
                Comparator.comparingInt((Integer id) -> racks.rackMates(id, others))
                    .thenComparing(id -> from.slotOf(id) == null)
                    .thenComparingInt(this::replicasOn))
            .ifPresent(
                substitute -> {
                  nodes.set(nodes.indexOf(chosen), substitute);
                  added.addAndGet(substitute, from.slotOf(substitute) == null ? 1 : 0);
                });
      }
    }
    if (isRepair(from, metadata)) {
      turnBack(from, nodes);
    }
    return List.copyOf(nodes);
  }

  /**
   * {@link Placement#joining} does not list the newcomer of a move that was replaced. That one is
   * younger than all the replicas that the partition began with.
   */
  private static boolean isNewcomer(int node, Placement placement) {
    ReplicaSlot slot = placement.slotOf(node);
    return slot == null
        || placement.joining().contains(node)
        || placement.slotsAndLeaving().stream()
                .filter(old -> old.generation() < slot.generation())
                .count()
            >= placement.slots().size();
  }

  /**
   * Gives up slots on stalled nodes for those that the partition was leaving. The last of these was
   * left longest ago.
   */
  private void turnBack(Placement from, List<Integer> nodes) {
    for (ReplicaSlot slot : from.slots()) {
      if (nodes.contains(slot.node()) && hasStalled.test(slot.node())) {
        boolean isNew = isNewcomer(slot.node(), from);
        from.leaving().reversed().stream()
            .filter(old -> isNew || old.generation() < slot.generation())
            .filter(old -> !nodes.contains(old.node()))
            .filter(old -> isActive(old.node()) && keepsUp.test(old.node()))
            .filter(old -> mayReplace(slot.node(), old.node(), nodes, from))
            .findFirst()
            .ifPresent(old -> nodes.set(nodes.indexOf(slot.node()), old.node()));
      }
    }
  }

  /** A second copy in one rack is better than none, but worse than one on a draining node. */
  private boolean mayReplace(int chosen, int substitute, List<Integer> nodes, Placement from) {
    List<Integer> after = nodes.stream().map(node -> node == chosen ? substitute : node).toList();
    return racks.sharedPairs(after) <= racks.sharedPairs(nodes)
        || from.slotsAndLeaving().stream()
            .anyMatch(slot -> !isActive(slot.node()) && !isUp.test(slot.node()));
  }

  private boolean isActive(int id) {
    return active.stream().anyMatch(node -> node.id() == id);
  }

  private boolean canJoin(Node node, Placement placement) {
    return placement.hasSpareOn(node.id())
        || (placement.slotOf(node.id()) == null && replicasOn(node.id()) < node.maxReplicas());
  }

  /** Whether the partition has a slot on a node that is out of service. */
  public static boolean isRepair(Placement placement, Metadata metadata) {
    return placement.slotsAndLeaving().stream()
        .map(slot -> metadata.node(slot.node()))
        .anyMatch(node -> node == null || node.state() != Node.State.ACTIVE);
  }

  private int replicasOn(int node) {
    return metadata.partitionsOn(node) + added.get(node);
  }
}
