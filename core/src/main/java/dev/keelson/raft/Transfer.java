package dev.keelson.raft;

import dev.keelson.raft.Message.TimeoutNow;

/**
 * A leadership transfer (thesis 3.10). The successor needs the whole log, but only in memory, so a
 * transfer finishes even if every disk is frozen.
 */
final class Transfer {
  private static final long CATCH_UP_WITHIN_NANOS = 60_000_000;

  /**
   * TimeoutNow cannot be called back. An entry that the leader took before a late successor has
   * acted on the order would be cut off, and its fate unknown, so the leader waits longer for that.
   */
  private static final long TAKE_OVER_WITHIN_NANOS = 300_000_000;

  final Progress successor;
  private final Raft raft;
  private final long startedAtNanos;
  private boolean ordered;

  Transfer(Raft raft, Progress successor) {
    this.raft = raft;
    this.successor = successor;
    this.startedAtNanos = raft.host.nanos();
  }

  /** Links keep order, so TimeoutNow can travel right behind the last entry. */
  void proceed() {
    if (!ordered && successor.isStreaming() && successor.next > raft.log.lastIndex()) {
      ordered = true;
      raft.host.send(
          successor.member,
          new TimeoutNow(raft.term(), raft.log.lastIndex(), raft.election.nextTerm() - 1));
    }
  }

  boolean hasFailed(long nowNanos) {
    boolean mayTakeOver = ordered && raft.host.isReachable(successor.member);
    return nowNanos - startedAtNanos
        >= (mayTakeOver ? TAKE_OVER_WITHIN_NANOS : CATCH_UP_WITHIN_NANOS);
  }
}
