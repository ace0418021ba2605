package dev.keelson.cluster.placement;

import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.placement.Layout.CopysetLoad;
import dev.keelson.partition.Roster;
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
 * A second plan after those moves is empty, and a small imbalance alone causes no moves.
 */
public final class Rebalance {
  /**
   * Gives {@code from}'s partition these nodes, the preferred leader first.
   *
   * @param origin see {@link Placement#origin}
   */
  public record Move(Placement from, List<Integer> to, List<Integer> origin) {
    /** A move that is not made for the partition's traffic. */
    public Move(Placement from, List<Integer> to) {
      this(from, to, List.of());
    }

    /** The placement that starts this move, or a part of it. */
    public Placement stepTo(List<Integer> nodes, long version) {
      return from.movedTo(nodes, version).withOrigin(origin);
    }
  }

  /** A partition that may be moved, and where the plan has it so far. */
  private static final class Movable {
    final Placement placement;
    List<Integer> replicas;

    Movable(Placement placement, List<Integer> replicas) {
      this.placement = placement;
      this.replicas = replicas;
    }
  }

  private record SetAndLeader(List<Integer> copyset, int leader) {}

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

  /** The moves, most urgent first. This modifies the layout, which must not be used afterwards. */
  public static List<Move> plan(Layout layout, IntPredicate isUp, IntPredicate keepsUp) {
    if (layout.sets.isEmpty()) {
      return List.of();
    }
    var plan = new Rebalance(layout, isUp, keepsUp);
    plan.findMovables();
    // Partitions that can get there by changing one replica have first claim on a copyset's room.
    plan.moveOntoCopysets(Math.max(1, layout.replicas - 1));
    plan.moveOntoCopysets(0);
    plan.balanceCopysets();
    plan.balanceLeaders();
    return plan.movables.stream()
        .filter(movable -> !movable.replicas.equals(layout.countedAt(movable.placement)))
        .map(movable -> new Move(movable.placement, movable.replicas))
        .toList();
  }

  private void findMovables() {
    var badlySpread = new ArrayList<Movable>();
    var others = new ArrayList<Movable>();
    for (Placement placement : layout.partitions) {
      if (placement.pinned()) {
        continue; // See PinnedRepair.
      }
      List<Integer> nodes = placement.replicas();
      List<Integer> outOfService = nodes.stream().filter(n -> layout.setsOf(n).isEmpty()).toList();
      if (outOfService.isEmpty()) {
        // No replica is deleted while a spare votes, so such a move could not end.
        if (!placement.isMoving()
            && placement.spares().isEmpty()
            && nodes.stream().allMatch(isUp::test)) {
          (layout.racks.couldSpreadBetter(nodes) ? badlySpread : others)
              .add(new Movable(placement, layout.countedAt(placement)));
        }
      } else if (placement.hasMajority(Roster.ALL_WELL, isUp)
          && !(placement.isMoving() && outOfService.stream().allMatch(keepsUp::test))) {
        // A move that is under way is replaced by a new one only if it cannot finish.
        movables.add(new Movable(placement, nodes));
      }
    }
    movables.addAll(badlySpread);
    // Those that were moved for their traffic are filed first, and so are the last to be picked.
    others.sort(Comparator.comparing(movable -> movable.placement.origin().isEmpty()));
    movables.addAll(others);
    movables.forEach(this::index);
  }

  private void moveOntoCopysets(int minShared) {
    double quota = layout.counted() / Layout.weightOf(layout.sets);
    for (Movable movable : movables) {
      if (layout.setOf(movable.replicas) == null) {
        CopysetLoad copyset = nearestWithRoom(movable, minShared, quota);
        if (copyset == null && minShared == 0) {
          copyset = layout.emptiest();
        }
        if (copyset == null && minShared == 0) {
          copyset = nearestWithRoom(movable, 0, Double.POSITIVE_INFINITY);
        }
        if (copyset != null) {
          move(movable, copyset);
        }
      }
    }
  }

  /**
   * The copyset with room that shares most nodes with the partition, and at least {@code
   * minShared}. {@code quota} is how many partitions a copyset of weight 1 has room for.
   */
  private @Nullable CopysetLoad nearestWithRoom(Movable movable, int minShared, double quota) {
    return movable.replicas.stream()
        .flatMap(node -> layout.setsOf(node).stream())
        .filter(
            copyset ->
                copyset.partitions() < quota * copyset.weight()
                    && shared(movable, copyset) >= minShared)
        .filter(copyset -> copyset.isOpen() || asksNothingOfClosedNodes(movable, copyset))
        .min(
            Comparator.comparingLong((CopysetLoad copyset) -> -shared(movable, copyset))
                .thenComparingDouble(CopysetLoad::fullnessWithOneMore))
        .orElse(null);
  }

  /**
   * The only node of a rack may be in every copyset. If its disk is full, a partition that already
   * has a replica there must still be able to replace its others.
   */
  private boolean asksNothingOfClosedNodes(Movable movable, CopysetLoad copyset) {
    return copyset.nodes.stream()
        .allMatch(n -> movable.replicas.contains(n) ? isUp.test(n) : layout.canTakeReplicas(n));
  }

  private static long shared(Movable movable, CopysetLoad copyset) {
    return copyset.nodes.stream().filter(movable.replicas::contains).count();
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
    for (CopysetLoad copyset : layout.sets) {
      if ((fullest == null || copyset.fullness() > fullest.fullness())
          && busiestLeader(copyset) >= 0) {
        fullest = copyset;
      }
    }
    return fullest;
  }

  private void balanceLeaders() {
    int slack = hasMovedReplicas ? 1 : 1 + slack(layout.nodesInSets());
    boolean moved = true;
    while (moved) {
      moved = false;
      for (CopysetLoad copyset : layout.sets) {
        int from = busiestLeader(copyset);
        int to = Collections.min(copyset.nodes, Comparator.comparingInt(layout::leads));
        if (copyset.isOpen() && from >= 0 && layout.leads(from) - layout.leads(to) > slack) {
          Movable movable = movablesOf(copyset, from).remove();
          layout.count(movable.replicas, -1);
          put(movable, Layout.ledBy(to, movable.replicas));
          moved = true;
          slack = 1;
        }
      }
    }
  }

  /** The imbalance that is tolerated: one partition, and a tenth of a fair share. */
  private int slack(int sharers) {
    return 1 + layout.counted() / sharers / 10;
  }

  /** Of the nodes that lead a movable partition on this copyset, the one that leads most; or -1. */
  private int busiestLeader(CopysetLoad copyset) {
    int busiest = -1;
    for (int node : copyset.nodes) {
      if (!movablesOf(copyset, node).isEmpty()
          && (busiest < 0 || layout.leads(node) > layout.leads(busiest))) {
        busiest = node;
      }
    }
    return busiest;
  }

  private void move(Movable movable, CopysetLoad copyset) {
    int leader = movable.replicas.getFirst();
    layout.count(movable.replicas, -1);
    List<Integer> replicas = layout.nextReplicaOrder(copyset);
    put(movable, replicas.contains(leader) ? Layout.ledBy(leader, replicas) : replicas);
    hasMovedReplicas = true;
  }

  private void put(Movable movable, List<Integer> replicas) {
    movable.replicas = replicas;
    layout.count(replicas, 1);
    index(movable);
  }

  /**
   * Files the partition under its copyset and leader. The last one filed is the first picked for
   * another move, which costs nothing extra if the plan already moves it.
   */
  private void index(Movable movable) {
    CopysetLoad copyset = layout.setOf(movable.replicas);
    if (copyset != null) {
      movablesOf(copyset, movable.replicas.getFirst()).addFirst(movable);
    }
  }

  private ArrayDeque<Movable> movablesOf(CopysetLoad copyset, int leader) {
    return movablesBySetAndLeader.computeIfAbsent(
        new SetAndLeader(copyset.nodes, leader), _ -> new ArrayDeque<>());
  }
}
