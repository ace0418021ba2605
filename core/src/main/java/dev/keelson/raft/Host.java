package dev.keelson.raft;

/**
 * The node on which a replica runs: what it knows of time and of other nodes, and where the
 * replica's effects go. No method calls back into the replica to change it.
 */
public interface Host {
  long nanos();

  /** Whether the link to the member's node is up. It stands in for the group's own heartbeats. */
  boolean isReachable(long member);

  /**
   * Whether the member, which may be this one, is reachable and has a durable term ceiling of
   * {@code term} or more. A node restarts at its ceiling, as having voted, so below the ceiling a
   * vote needs no write of its own.
   */
  boolean canVote(long member, long term);

  /**
   * Whether this replica may vote for a log that ends there, which may be its own. A replica that
   * may have lost entries cannot judge that by its own log alone.
   */
  default boolean mayElect(long lastTerm, long lastIndex) {
    return true;
  }

  /** The ceiling must be kept well above this term. */
  void sawTerm(long term);

  /** How long to wait before campaigning, so that more preferred replicas go first. */
  long electionDelayNanos();

  /**
   * Whether this replica would probably commit nothing as leader, where another would. It then
   * always waits for its election delay, which must be the longest.
   */
  default boolean campaignsLast() {
    return false;
  }

  /**
   * Asked just before any campaign that is not a leadership transfer. If refused, the replica asks
   * again later.
   */
  default boolean admitElection() {
    return true;
  }

  /** Asked before a leader advances its commit index. If refused, it asks again on its ticks. */
  default boolean mayCommit() {
    return true;
  }

  /** A random duration below {@code boundNanos}. */
  long jitterNanos(long boundNanos);

  void send(long to, Message message);

  /**
   * The follower has entries or a snapshot to come. The host calls {@link Raft#send} or {@link
   * Raft#sendSnapshot} when it can.
   */
  void replicateTo(Progress follower);

  /** A majority has answered {@link Raft#requestReadIndex()} for this round and all before it. */
  void readIndexConfirmed(long round);

  /**
   * The leader's log differs from this one at {@code index}, which is committed here, so its
   * message was ignored. If {@code proven}, the replicas have diverged; otherwise that leader may
   * only have been deposed long ago.
   */
  void conflicted(long leader, long index, boolean proven);

  /** The role, the known leader, the membership or the readiness to take entries has changed. */
  void changed();
}
