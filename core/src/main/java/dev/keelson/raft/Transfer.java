package dev.keelson.raft;

import dev.keelson.raft.Message.TimeoutNow;

/**
 * A leadership transfer (thesis 3.10). The successor needs the whole log, but only in memory, so a
 * transfer finishes even if every disk is frozen.
 */
final class Transfer {
  private static final long TIMEOUT_NANOS = 60_000_000;

  final Progress successor;
  private final Raft raft;
  private final long deadlineNanos;
  private boolean ordered;

  Transfer(Raft raft, Progress successor) {
    this.raft = raft;
    this.successor = successor;
    this.deadlineNanos = raft.host.nanos() + TIMEOUT_NANOS;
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
    return nowNanos >= deadlineNanos;
  }
}
