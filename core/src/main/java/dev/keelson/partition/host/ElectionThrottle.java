package dev.keelson.partition.host;

import dev.keelson.loop.Nanos;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Bounds the elections that one shard has under way. A new election begins when an earlier one has
 * had its answer, so the pace is whatever this node and its peers can finish. Without a bound,
 * answers queue for so long that every election has timed out before its own arrives.
 *
 * <p>A partition that cannot elect may never get an answer. So a replica whose election was given
 * up goes behind all the others, and such replicas get only half of the places.
 */
final class ElectionThrottle<R extends ActiveReplicas.Sleeper> {

  /** An election that gets no answer, or cannot commit, must not keep the others waiting. */
  private static final long GIVE_UP_NANOS = Nanos.millis(500);

  /**
   * On a crowded shard each step of an election waits behind a full tick, so more elections share
   * that wait. See journal/large-metadata.md.
   */
  private static final int REPLICAS_PER_PLACE = 60;

  private static final int MAX_GROWTH = 4;

  private final Map<R, Long> admittedAtNanos = new LinkedHashMap<>();
  private final SequencedSet<R> waiting = new LinkedHashSet<>();
  private final SequencedSet<R> waitingAgain = new LinkedHashSet<>();
  private final Set<R> givenUp = new HashSet<>();
  private final List<R> all;
  private final int fewestPlaces;

  ElectionThrottle(List<R> all, int fewestPlaces) {
    this.all = all;
    this.fewestPlaces = fewestPlaces;
  }

  /** Whether the replica may campaign now. The controller always may; others may have to queue. */
  boolean admit(R candidate, long nowNanos) {
    if (candidate.replica().isController() || admittedAtNanos.containsKey(candidate)) {
      return true;
    }
    boolean isAgain = givenUp.contains(candidate);
    if (!hasRoom(isAgain)) {
      (isAgain ? waitingAgain : waiting).add(candidate);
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

  /** The replica has lost its leader. It may campaign without waiting for its turn at a tick. */
  void enqueue(R orphan) {
    waiting.add(orphan);
  }

  boolean isAnyWaiting() {
    return !waiting.isEmpty();
  }

  /** The replica has a leader, or has been deleted. Its next election is a first attempt. */
  void forget(R replica) {
    givenUp.remove(replica);
  }

  /** Gives the places of finished elections to those that have waited longest. */
  void review(long nowNanos, Consumer<R> retry) {
    admittedAtNanos
        .entrySet()
        .removeIf(
            entry -> {
              boolean isElecting = entry.getKey().replica().raft().isElecting();
              boolean isOverdue = isElecting && nowNanos - entry.getValue() >= GIVE_UP_NANOS;
              if (isOverdue) {
                givenUp.add(entry.getKey());
              }
              return !isElecting || isOverdue;
            });
    for (int left = ActiveReplicas.MAX_PER_TICK; left > 0; left--) {
      SequencedSet<R> queue = waiting.isEmpty() ? waitingAgain : waiting;
      if (queue.isEmpty() || !hasRoom(waiting.isEmpty())) {
        break;
      }
      R next = queue.removeFirst();
      if (next.isAwake() && !next.replica().isDeleted()) {
        retry.accept(next);
      }
    }
  }

  private boolean hasRoom(boolean isAgain) {
    int places =
        Math.clamp(all.size() / REPLICAS_PER_PLACE, fewestPlaces, MAX_GROWTH * fewestPlaces);
    return admittedAtNanos.size() < (isAgain ? Math.ceilDiv(places, 2) : places);
  }
}
