package dev.keelson.cluster.controller;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.placement.Rebalance.Move;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the moves that stand still because their partitions have no leader. Gossip cannot tell: it
 * never says that a leader has stepped down, and a node that is up may have lost its votes. So the
 * last leaders are asked, once a move has long kept a turn for which others wait.
 */
final class LeaderlessMoves {
  private static final long GAP_NANOS = Nanos.seconds(10);

  private final Loop loop;
  private final Controller.Leaders leaders;

  // An answer counts until the round after the next begins, so the next has time to renew it.
  private Set<Long> found = new HashSet<>();
  private Set<Long> foundEarlier = Set.of();

  private final Map<Long, Long> movingSinceNanos = new HashMap<>();
  private long askAtNanos;

  LeaderlessMoves(Loop loop, Controller.Leaders leaders) {
    this.loop = loop;
    this.leaders = leaders;
    askAtNanos = loop.nanos() + GAP_NANOS;
  }

  boolean contains(long partitionId) {
    return found.contains(partitionId) || foundEarlier.contains(partitionId);
  }

  /** The planned moves are asked about only once some partition has been found with no leader. */
  void check(Set<Long> moving, List<Move> planned) {
    movingSinceNanos.keySet().retainAll(moving);
    moving.forEach(partitionId -> movingSinceNanos.putIfAbsent(partitionId, loop.nanos()));
    if (planned.isEmpty()) {
      found.clear();
      foundEarlier = Set.of();
    } else if (loop.nanos() >= askAtNanos && isAnySuspect()) {
      askAtNanos = loop.nanos() + GAP_NANOS;
      foundEarlier = found;
      found = new HashSet<>();
      moving.forEach(this::ask);
      if (!foundEarlier.isEmpty()) {
        planned.forEach(move -> ask(move.from().partitionId()));
      }
    }
  }

  private boolean isAnySuspect() {
    return !found.isEmpty()
        || !foundEarlier.isEmpty()
        || movingSinceNanos.values().stream().anyMatch(since -> loop.nanos() - since >= GAP_NANOS);
  }

  private void ask(long partitionId) {
    if (partitionId != Cluster.CONTROLLER_PARTITION) {
      leaders.ifLeaderless(partitionId, () -> found.add(partitionId));
    }
  }
}
