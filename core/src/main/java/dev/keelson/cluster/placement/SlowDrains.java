package dev.keelson.cluster.placement;

import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.placement.Rebalance.Move;
import dev.keelson.partition.leadership.RackRule;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Other plans move no replica to a slow or sick node. A drain does, if that node is the replica's
 * only place, since to wait would lead to no better one.
 */
public final class SlowDrains {
  private final IntPredicate isUp;
  private final IntPredicate canTakeReplicas;

  public SlowDrains(IntPredicate isUp, IntPredicate canTakeReplicas) {
    this.isUp = isUp;
    this.canTakeReplicas = canTakeReplicas;
  }

  /** The moves to these nodes, which do not keep up. */
  public List<Move> planTo(List<Integer> slowNodes, Metadata metadata) {
    var moves = new ArrayList<Move>();
    List<Integer> active = activeIn(metadata);

    for (Placement placement : metadata.samplePlacements()) {
      if (placement.isMoving()
          || placement.replicas().stream().noneMatch(node -> isDraining(node, metadata))) {
        continue;
      }
      for (int slow : slowNodes) {
        List<Integer> to =
            placement.replicas().stream()
                .map(node -> isDraining(node, metadata) ? slow : node)
                .toList();
        if (to.indexOf(slow) == to.lastIndexOf(slow) && isOnlyPlace(slow, to, active, metadata)) {
          moves.add(new Move(placement, to));
        }
      }
    }
    return moves;
  }

  /** Whether the move drains a replica to the node, which is its only place. */
  public boolean needs(Placement move, int node, Metadata metadata) {
    return move.leaving().stream().anyMatch(slot -> isDraining(slot.node(), metadata))
        && isOnlyPlace(node, move.replicas(), activeIn(metadata), metadata);
  }

  private boolean isOnlyPlace(
      int node, List<Integer> replicas, List<Integer> active, Metadata metadata) {
    return canTakeReplicas.test(node)
        && RackRule.isOnlyPlace(node, replicas, active, id -> rackOf(id, metadata));
  }

  private static String rackOf(int id, Metadata metadata) {
    Node node = metadata.node(id);
    return node == null ? "" : node.rack();
  }

  private static List<Integer> activeIn(Metadata metadata) {
    return Placer.active(metadata).stream().map(Node::id).toList();
  }

  /** The replica of a node that is down is repaired, in another rack if need be. */
  private boolean isDraining(int id, Metadata metadata) {
    Node node = metadata.node(id);
    return node != null && node.state() == Node.State.DRAINING && isUp.test(id);
  }
}
