package dev.keelson.cluster.placement;

import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.placement.Rebalance.Move;
import dev.keelson.partition.Roster;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import org.agrona.collections.Int2IntCounterMap;

/**
 * The only moves that the controller makes of partitions that were placed by hand: it replaces a
 * replica whose node is being drained, or has been down for long. The other replicas stay.
 */
public final class PinnedRepair {
  private final Metadata metadata;
  private final IntPredicate isUp;
  private final IntPredicate keepsUp;
  private final Racks racks;
  private final List<Integer> active;
  private final Int2IntCounterMap planned = new Int2IntCounterMap(0);

  private PinnedRepair(Metadata metadata, IntPredicate isUp, IntPredicate keepsUp) {
    this.metadata = metadata;
    this.isUp = isUp;
    this.keepsUp = keepsUp;
    racks = new Racks(metadata.nodes());
    active = Placer.active(metadata).stream().map(Node::id).toList();
  }

  public static List<Move> plan(Metadata metadata, IntPredicate isUp, IntPredicate keepsUp) {
    var repair = new PinnedRepair(metadata, isUp, keepsUp);
    var moves = new ArrayList<Move>();
    for (Placement placement : metadata.samplePlacements()) {
      if (placement.pinned() && repair.needsRepair(placement)) {
        List<Integer> nodes = repair.withReplacements(placement);
        if (!nodes.equals(placement.replicas())) {
          moves.add(new Move(placement, nodes));
        }
      }
    }
    return moves;
  }

  /** As for other partitions, a move under way is replaced only if it cannot finish. */
  private boolean needsRepair(Placement placement) {
    List<Integer> outOfService =
        placement.replicas().stream().filter(node -> !active.contains(node)).toList();
    return !outOfService.isEmpty()
        && placement.hasMajority(Roster.ALL_WELL, isUp)
        && !(placement.isMoving() && outOfService.stream().allMatch(keepsUp::test));
  }

  private List<Integer> withReplacements(Placement placement) {
    var nodes = new ArrayList<>(placement.replicas());
    for (int slot = 0; slot < nodes.size(); slot++) {
      if (!active.contains(nodes.get(slot))) {
        List<Integer> staying = nodes.stream().filter(active::contains).toList();
        Optional<Integer> best =
            active.stream()
                .filter(node -> !staying.contains(node) && keepsUp.test(node))
                .min(
                    Comparator.comparingInt((Integer node) -> racks.rackMates(node, staying))
                        .thenComparingInt(node -> metadata.partitionsOn(node) + planned.get(node)));
        if (best.isPresent()) {
          nodes.set(slot, best.get());
          planned.incrementAndGet(best.get());
        }
      }
    }
    return List.copyOf(nodes);
  }
}
