package dev.keelson.raft;

import java.nio.ByteBuffer;
import java.util.List;

/** What the replicas of one group say to each other. */
public sealed interface Message {
  long term();

  /**
   * A message that carries its sender's real term: a higher one is adopted, a lower one refused.
   */
  sealed interface InTerm extends Message {}

  /** A message that only the leader of its term sends. */
  sealed interface FromLeader extends InTerm {}

  /**
   * Entries to follow {@code prevIndex}, or none. A follower answers once they are durable, and
   * answers a {@code probe} at once.
   */
  record AppendEntries(
      long term, long prevIndex, long prevTerm, long commit, boolean probe, List<Entry> entries)
      implements FromLeader {}

  /**
   * Restarts a follower that is behind the start of the leader's log. The state may be newer than
   * the base, so that the follower can still be sent every entry that the leader has kept.
   *
   * @param startsSpare whether the base is a spare's start, so that the follower will lack history
   */
  record InstallSnapshot(
      long term,
      long baseIndex,
      long baseTerm,
      long stateIndex,
      Membership membership,
      ByteBuffer state,
      boolean startsSpare)
      implements FromLeader {
    public InstallSnapshot(
        long term,
        long baseIndex,
        long baseTerm,
        long stateIndex,
        Membership membership,
        ByteBuffer state) {
      this(term, baseIndex, baseTerm, stateIndex, membership, state, false);
    }
  }

  /**
   * Asks a follower that has the log up to {@code lastIndex} to campaign above {@code aboveTerm}.
   */
  record TimeoutNow(long term, long lastIndex, long aboveTerm) implements FromLeader {}

  /** Asks whether the sender still leads, on behalf of a read (thesis 6.4). */
  record ReadIndex(long term, long round) implements FromLeader {}

  record ReadIndexResponse(long term, long round) implements InTerm {}

  /**
   * The follower's log matches the leader's up to {@code verified}, and is fsynced up to {@code
   * durable}. For {@code lacksHistory}, see {@link StateMachine#lacksHistory}.
   */
  record AppendResponse(long term, long durable, long verified, boolean lacksHistory)
      implements InTerm {
    public AppendResponse(long term, long durable, long verified) {
      this(term, durable, verified, false);
    }
  }

  /** The follower does not have {@code prevIndex}. The logs may agree at the hint. */
  record AppendRejected(long term, long prevIndex, long hintIndex, long hintTerm)
      implements InTerm {}

  /** The sender no longer leads. Its node's heartbeats go on, so nothing else would say so. */
  record Resigned(long term) implements InTerm {}

  record RequestVote(long term, long lastIndex, long lastTerm) implements InTerm {}

  /** A vote granted. A refused vote gets no response. */
  record VoteGranted(long term) implements InTerm {}

  /**
   * Asks whether a vote in {@code term} would be granted. It changes nobody's term (thesis 9.6).
   */
  record RequestPreVote(long term, long lastIndex, long lastTerm) implements Message {}

  record PreVoteResponse(long term, boolean granted, long voterTerm) implements Message {}

  /** The sender is already in a later term: because it has a leader there, or after a restart. */
  record StaleTerm(long term, boolean hasLeader) implements Message {}
}
