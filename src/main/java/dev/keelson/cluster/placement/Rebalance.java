package dev.keelson.cluster.placement;

import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.placement.Layout.CopysetLoad;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Works out the moves that put every partition on a copyset, and even out the sets and the leaders.
 * Once they are made it finds no more, and it starts none over a small unevenness.
 */
public final class Rebalance {
  /** Gives {@code from}'s partition these nodes, the preferred leader first. */
  public record Move(Placement from, List<Integer> to) {}

  /** A partition that may be moved, and where the plan has it so far. */
  private static final class Movable {
    final Placement placement;
    List<Integer> lineUp;

    Movable(Placement placement) {
      this.placement = placement;
      lineUp = placement.replicas();
    }
  }

  private record SetAndLeader(List<Integer> shelf, int leader) {}

  private final Layout layout;
  private final IntPredicate isUp;
  private final IntPredicate keepsUp;
  private final Map<SetAndLeader, ArrayDeque<Movable>> movablesBySetAndLeader = new HashMap<>();

  /** First those on a node that is out of service, then those that share a rack needlessly. */
  private final List<Movable> movables = new ArrayList<>();

  private boolean hasMovedReplicas;

  private Rebalance(Layout layout, IntPredicate isUp, IntPredicate keepsUp) {
    this.layout = layout;
    this.isUp = isUp;
    this.keepsUp = keepsUp;
  }

  /** The most urgent come first. Uses up the layout. */
  public static List<Move> plan(Layout layout, IntPredicate isUp, IntPredicate keepsUp) {
    if (layout.sets.isEmpty()) {
      return List.of();
    }
    var plan = new Rebalance(layout, isUp, keepsUp);
    plan.findMovables();
    // Partitions that can get there by changing one replica have first claim on a shelf's room.
    plan.moveOntoCopysets(Math.max(1, layout.replicas - 1));
    plan.moveOntoCopysets(0);
    plan.balanceCopysets();
    plan.balanceLeaders();
    return plan.movables.stream()
        .filter(item -> !item.lineUp.equals(item.placement.replicas()))
        .map(item -> new Move(item.placement, item.lineUp))
        .toList();
  }

  private boolean hasMajorityUp(Placement placement) {
    long up = placement.allSlots().stream().filter(slot -> isUp.test(slot.node())).count();
    return up > placement.slots().size() / 2;
  }

  private void findMovables() {
    var crowded = new ArrayList<Movable>();
    var calm = new ArrayList<Movable>();
    for (Placement placement : layout.partitions) {
      List<Integer> nodes = placement.replicas();
      List<Integer> outOfService = nodes.stream().filter(n -> layout.setsOf(n).isEmpty()).toList();
      if (outOfService.isEmpty()) {
        if (!placement.isMoving() && nodes.stream().allMatch(isUp::test)) {
          (layout.racks.couldSpreadBetter(nodes) ? crowded : calm).add(new Movable(placement));
        }
      } else if (hasMajorityUp(placement)
          && !(placement.isMoving() && outOfService.stream().allMatch(keepsUp::test))) {
        // A move is overtaken by another only if it cannot finish.
        movables.add(new Movable(placement));
      }
    }
    movables.addAll(crowded);
    movables.addAll(calm);
    movables.forEach(this::index);
  }

  private void moveOntoCopysets(int minShared) {
    double quota = layout.partitions.size() / Layout.weightOf(layout.sets);
    for (Movable item : movables) {
      if (layout.setOf(item.lineUp) == null) {
        CopysetLoad shelf = nearestWithRoom(item, minShared, quota);
        if (shelf == null && minShared == 0) {
          shelf = layout.emptiest();
        }
        if (shelf == null && minShared == 0) {
          shelf = nearestWithRoom(item, 0, Double.POSITIVE_INFINITY);
        }
        if (shelf != null) {
          move(item, shelf);
        }
      }
    }
  }

  /** {@code quota} is the partitions that a shelf of weight 1 has room for. */
  private @Nullable CopysetLoad nearestWithRoom(Movable item, int minShared, double quota) {
    return item.lineUp.stream()
        .flatMap(node -> layout.setsOf(node).stream())
        .filter(
            shelf -> shelf.partitions < quota * shelf.weight && shared(item, shelf) >= minShared)
        .filter(shelf -> shelf.open || asksNothingOfClosedNodes(item, shelf))
        .min(
            Comparator.comparingLong((CopysetLoad shelf) -> -shared(item, shelf))
                .thenComparingDouble(CopysetLoad::fullnessWithOneMore))
        .orElse(null);
  }

  /**
   * The only node of a rack may be on every shelf. If its disk is full, a partition that already
   * has a replica there must still be able to replace its others.
   */
  private boolean asksNothingOfClosedNodes(Movable item, CopysetLoad shelf) {
    return shelf.nodes.stream()
        .allMatch(n -> item.lineUp.contains(n) ? isUp.test(n) : layout.canTakeReplicas(n));
  }

  private static long shared(Movable item, CopysetLoad shelf) {
    return shelf.nodes.stream().filter(item.lineUp::contains).count();
  }

  private void balanceCopysets() {
    int slack = hasMovedReplicas ? 1 : slack(layout.sets.size());
    while (true) {
      CopysetLoad emptiest = layout.emptiest();
      CopysetLoad fullest = fullest();
      if (emptiest == null
          || fullest == null
          || fullest.fullness() - emptiest.fullnessWithOneMore() <= slack - 1) {
        return;
      }
      move(movablesOf(fullest, busiestLeader(fullest)).remove(), emptiest);
      slack = 1;
    }
  }

  private @Nullable CopysetLoad fullest() {
    CopysetLoad fullest = null;
    for (CopysetLoad shelf : layout.sets) {
      if ((fullest == null || shelf.fullness() > fullest.fullness()) && busiestLeader(shelf) >= 0) {
        fullest = shelf;
      }
    }
    return fullest;
  }

  private void balanceLeaders() {
    int slack = hasMovedReplicas ? 1 : 1 + slack(layout.nodesInSets());
    boolean moved = true;
    while (moved) {
      moved = false;
      for (CopysetLoad shelf : layout.sets) {
        int from = busiestLeader(shelf);
        int to = Collections.min(shelf.nodes, Comparator.comparingInt(layout::leads));
        if (shelf.open && from >= 0 && layout.leads(from) - layout.leads(to) > slack) {
          Movable item = movablesOf(shelf, from).remove();
          layout.count(item.lineUp, -1);
          put(item, Layout.ledBy(to, item.lineUp));
          moved = true;
          slack = 1;
        }
      }
    }
  }

  /** The unevenness that is let be: one partition, and a tenth of a fair share. */
  private int slack(int sharers) {
    return 1 + layout.partitions.size() / sharers / 10;
  }

  /** Of the nodes that lead a movable partition on this shelf, the one that leads most; or -1. */
  private int busiestLeader(CopysetLoad shelf) {
    int busiest = -1;
    for (int node : shelf.nodes) {
      if (!movablesOf(shelf, node).isEmpty()
          && (busiest < 0 || layout.leads(node) > layout.leads(busiest))) {
        busiest = node;
      }
    }
    return busiest;
  }

  private void move(Movable item, CopysetLoad shelf) {
    int leader = item.lineUp.getFirst();
    layout.count(item.lineUp, -1);
    List<Integer> lineUp = layout.nextReplicaOrder(shelf);
    put(item, lineUp.contains(leader) ? Layout.ledBy(leader, lineUp) : lineUp);
    hasMovedReplicas = true;
  }

  private void put(Movable item, List<Integer> lineUp) {
    item.lineUp = lineUp;
    layout.count(lineUp, 1);
    index(item);
  }

  /** The latest to be filed is the first to be moved, which costs nothing if it moves anyway. */
  private void index(Movable item) {
    CopysetLoad shelf = layout.setOf(item.lineUp);
    if (shelf != null) {
      movablesOf(shelf, item.lineUp.getFirst()).addFirst(item);
    }
  }

  private ArrayDeque<Movable> movablesOf(CopysetLoad shelf, int leader) {
    return movablesBySetAndLeader.computeIfAbsent(
        new SetAndLeader(shelf.nodes, leader), _ -> new ArrayDeque<>());
  }
}
