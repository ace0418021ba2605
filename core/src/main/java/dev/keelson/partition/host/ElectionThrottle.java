package dev.keelson.partition.host;

import dev.keelson.loop.Nanos;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * Bounds the elections that one shard has under way. A new election begins when an earlier one has
 * had its answer, so the pace is whatever this node and its peers can finish. Without a bound,
 * answers queue for so long that every election has timed out before its own arrives.
 */
final class ElectionThrottle<R extends ActiveReplicas.Sleeper> {

  /** An election that gets no answer, or cannot commit, must not keep the others waiting. */
  private static final long GIVE_UP_NANOS = Nanos.millis(500);

  private final Map<R, Long> admittedAtNanos = new LinkedHashMap<>();
  private final SequencedSet<R> waiting = new LinkedHashSet<>();
  private final int maxUnderWay;

  ElectionThrottle(int maxUnderWay) {
    this.maxUnderWay = maxUnderWay;
  }

  /** Whether the replica may campaign now. The controller always may; others may have to queue. */
  boolean admit(R candidate, long nowNanos) {
    if (candidate.replica().isController() || admittedAtNanos.containsKey(candidate)) {
      return true;
    } else if (admittedAtNanos.size() >= maxUnderWay) {
      waiting.add(candidate);
      return false;
    }
    admittedAtNanos.put(candidate, nowNanos);
    return true;
  }

  /**
   * Frees the candidate's place. A voter that refuses a pre-vote is not overloaded, and may go on
   * refusing for as long as it has a leader.
   */
  void onRefused(R candidate) {
    admittedAtNanos.remove(candidate);
  }

  /** Gives the places of finished elections to those that have waited longest. Called each tick. */
  void review(long nowNanos, Consumer<R> retry) {
    admittedAtNanos
        .entrySet()
        .removeIf(
            entry ->
                !entry.getKey().replica().raft().isElecting()
                    || nowNanos - entry.getValue() >= GIVE_UP_NANOS);
    for (int left = ActiveReplicas.MAX_PER_TICK;
        left > 0 && !waiting.isEmpty() && admittedAtNanos.size() < maxUnderWay;
        left--) {
      R next = waiting.removeFirst();
      if (next.isAwake() && !next.replica().isDeleted()) {
        retry.accept(next);
      }
    }
  }
}
