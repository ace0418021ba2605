package dev.keelson.cluster.placement;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Placement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Where the controller's replicas belong. It has five where there are enough nodes, so that two bad
 * disks do not delay the commit that gives other partitions their spares. Otherwise it has three:
 * four would survive no more failures.
 */
public final class ControllerReplicas {
  static final int FEWEST = 3;
  static final int MOST = 5;

  private ControllerReplicas() {}

  /**
   * Replaces the replicas on nodes that are out of service, and spreads them over the racks: the
   * founders may all have been in one. A replica on an active node is given up only for a better
   * spread, or when the controller shrinks.
   */
  public static List<Integer> wanted(
      Placement now, Metadata metadata, IntPredicate keepsUp, boolean mayHaveFive) {
    List<Integer> current = now.replicas();
    List<Integer> active = Placer.active(metadata).stream().map(Node::id).toList();
    var candidates = new ArrayList<>(current);
    candidates.retainAll(active);
    active.stream()
        .filter(id -> !current.contains(id) && keepsUp.test(id))
        .forEach(candidates::add);
    var racks = new Racks(metadata.nodes());

    int count =
        mayHaveFive && suitFive(candidates, racks)
            ? MOST
            : candidates.size() < FEWEST ? current.size() : FEWEST;
    if (candidates.size() < count) {
      return current;
    } else if (count < current.size()) {
      candidates.sort(Comparator.comparing(id -> !keepsUp.test(id)));
    }
    return racks.spread(candidates, count);
  }

  /**
   * The replicas that a drain must leave to a partition. Only the controller and the {@linkplain
   * CoordinatorReplicas coordinators} can shrink.
   */
  public static int fewestFor(Placement placement, Metadata metadata) {
    int replicas = placement.slots().size();
    return placement.partitionId() == Cluster.CONTROLLER_PARTITION
            || CoordinatorReplicas.isResizable(placement, metadata)
        ? Math.min(replicas, FEWEST)
        : replicas;
  }

  /** Not if three replicas would survive the loss of any rack, and five would not. */
  static boolean suitFive(List<Integer> nodes, Racks racks) {
    return nodes.size() >= MOST
        && (racks.criticalRack(racks.spread(nodes, MOST)) == null
            || racks.criticalRack(racks.spread(nodes, FEWEST)) != null);
  }
}
