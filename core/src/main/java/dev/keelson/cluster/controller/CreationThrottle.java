package dev.keelson.cluster.controller;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.ArrayDeque;
import java.util.function.LongPredicate;

/**
 * Holds back new partitions until those before them have leaders. Every node must apply each new
 * partition and hear of its leader. The controller can create them far faster than a small node can
 * do that, and a node that falls behind misses its heartbeats. News of a leader has passed through
 * the partition's nodes and through gossip, so waiting for it lets the cluster set the pace.
 */
final class CreationThrottle {
  /**
   * So few partitions are no load, and a client that creates them one by one is never held back.
   */
  private static final int MAX_LEADERLESS = 25;

  /** Partitions that cannot elect a leader must not hold back the others for long. */
  private static final long GIVE_UP_NANOS = Nanos.seconds(2);

  /** Of a larger delta only the last partitions are watched, which keeps each check short. */
  private static final int MAX_WATCHED = 1_000;

  private record Created(long partitionId, long atNanos) {}

  private final Loop loop;
  private final LongPredicate hasLeader;
  private final ArrayDeque<Created> leaderless = new ArrayDeque<>();

  CreationThrottle(Loop loop, LongPredicate hasLeader) {
    this.loop = loop;
    this.hasLeader = hasLeader;
  }

  /**
   * Partitions are being created with the ids from {@code fromId} up to {@code toId}, exclusive.
   */
  void creating(long fromId, long toId) {
    for (long id = Math.max(fromId, toId - MAX_WATCHED); id < toId; id++) {
      leaderless.add(new Created(id, loop.nanos()));
    }
  }

  boolean isClosed() {
    leaderless.removeIf(
        one -> loop.nanos() - one.atNanos > GIVE_UP_NANOS || hasLeader.test(one.partitionId));
    return leaderless.size() > MAX_LEADERLESS;
  }
}
