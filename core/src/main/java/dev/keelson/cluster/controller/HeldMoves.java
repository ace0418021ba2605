package dev.keelson.cluster.controller;

import dev.keelson.cluster.metadata.Placement;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Roster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;

/**
 * Finds the moves whose new replicas have caught up, and which cannot end because a spare stands in
 * for a replica that stays. That may last for ever, so they must not keep other moves from
 * starting.
 */
final class HeldMoves {
  /** Until its leader has heard of a move and reported on it, the roster shows no lag. */
  private static final long REPORT_NANOS = Nanos.seconds(5);

  private record Key(long partitionId, long movedAt) {}

  private final Loop loop;
  private final LongFunction<Roster> rosters;
  private final IntPredicate lacksRoom;
  private Map<Key, Long> sinceNanos = Map.of();

  HeldMoves(Loop loop, LongFunction<Roster> rosters, IntPredicate lacksRoom) {
    this.lacksRoom = lacksRoom;
    this.loop = loop;
    this.rosters = rosters;
  }

  /** The moves under way that are not held. It is to be called in every round. */
  List<Placement> removeFrom(List<Placement> underWay) {
    Map<Key, Long> before = sinceNanos;
    sinceNanos = new HashMap<>();
    var others = new ArrayList<Placement>();
    for (Placement move : underWay) {
      var key = new Key(move.partitionId(), move.movedAt());
      long since = loop.nanos();
      if (looksHeld(move)) {
        since = before.getOrDefault(key, since);
        sinceNanos.put(key, since);
      }
      if (loop.nanos() - since < REPORT_NANOS) {
        others.add(move);
      }
    }
    return others;
  }

  /** Moves that keep a node with no room have a budget of their own, which keeps them few. */
  private boolean looksHeld(Placement move) {
    if (move.spares().isEmpty() || move.replicas().stream().anyMatch(lacksRoom::test)) {
      return false;
    }
    Roster roster = rosters.apply(move.partitionId());
    List<Integer> joining = move.joining();
    return joining.stream().noneMatch(roster::slotLags)
        && roster.behind().stream().anyMatch(node -> !joining.contains(node));
  }
}
