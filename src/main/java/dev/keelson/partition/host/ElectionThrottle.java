package dev.keelson.partition.host;

import dev.keelson.loop.Nanos;
import dev.keelson.partition.replica.Replica;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Bounds the elections that this node has under way. A new one begins when an earlier one has had
 * its answer, so the pace is whatever this node and its peers can finish. Without a bound, answers
 * queue for so long that every election has timed out before its own arrives.
 */
public final class ElectionThrottle {
  /** More than the leaders that a node of ordinary size inherits when a peer dies. */
  public static final int MAX_UNDER_WAY = 256;

  /** An election that gets no answer, or cannot commit, must not keep the others waiting. */
  private static final long GIVE_UP_NANOS = Nanos.millis(500);

  private final Map<Replica, Long> admittedAtNanos = new LinkedHashMap<>();
  private final SequencedSet<Replica> waiting = new LinkedHashSet<>();

  /** Whether the replica may campaign now. The controller always may; others may have to queue. */
  public boolean admit(Replica replica) {
    if (replica.isController() || admittedAtNanos.containsKey(replica)) {
      return true;
    } else if (admittedAtNanos.size() >= MAX_UNDER_WAY) {
      waiting.add(replica);
      return false;
    }
    admittedAtNanos.put(replica, replica.nanos());
    return true;
  }

  /** A voter that refuses is keeping up, and may go on refusing for as long as it has a leader. */
  public void onRefused(Replica replica) {
    admittedAtNanos.remove(replica);
  }

  /** Gives the places of finished elections to those that have waited longest. Called each tick. */
  void review(long nowNanos) {
    admittedAtNanos
        .entrySet()
        .removeIf(
            entry ->
                !entry.getKey().raft.isElecting() || nowNanos - entry.getValue() >= GIVE_UP_NANOS);
    for (int left = ActiveReplicas.MAX_PER_TICK;
        left > 0 && !waiting.isEmpty() && admittedAtNanos.size() < MAX_UNDER_WAY;
        left--) {
      Replica replica = waiting.removeFirst();
      if (replica.awake && !replica.isDeleted()) {
        replica.catchUpOnLinks();
        replica.raft.tick(); // It asks again, unless it has found a leader meanwhile.
      }
    }
  }
}
