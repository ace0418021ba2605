package dev.keelson.cluster.controller;

import dev.keelson.loop.Loop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * For how long each replica has been out of sync. The partitions are visited in rounds, and one
 * that a round passes over has no such replica.
 */
final class Lags {
  private record Replica(long partitionId, int node) {}

  private final Loop loop;
  private Map<Replica, Long> sinceNanos = new HashMap<>();
  private Map<Replica, Long> earlierSinceNanos = Map.of();

  Lags(Loop loop) {
    this.loop = loop;
  }

  void beginRound() {
    earlierSinceNanos = sinceNanos;
    sinceNanos = new HashMap<>();
  }

  void note(long partitionId, List<Integer> nodes) {
    for (int node : nodes) {
      var replica = new Replica(partitionId, node);
      sinceNanos.put(replica, earlierSinceNanos.getOrDefault(replica, loop.nanos()));
    }
  }

  /** Whether the replica has been noted in this round, and in every other for so long. */
  boolean hasLasted(long partitionId, int node, long nanos) {
    Long since = sinceNanos.get(new Replica(partitionId, node));
    return since != null && loop.nanos() - since >= nanos;
  }
}
