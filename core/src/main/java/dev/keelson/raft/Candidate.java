package dev.keelson.raft;

import dev.keelson.raft.Message.VoteGranted;
import java.util.HashSet;
import java.util.Set;

/** Collects votes for the current term (thesis 3.4). */
final class Candidate implements Role {
  private final Raft raft;
  private final Set<Long> granted = new HashSet<>();
  private final long retryAtNanos;

  Candidate(Raft raft, long retryAtNanos) {
    this.raft = raft;
    this.retryAtNanos = retryAtNanos;
  }

  @Override
  public void on(long from, Message message) {
    if (message instanceof VoteGranted) {
      count(from);
    }
  }

  void count(long voter) {
    granted.add(voter);
    if (raft.membership().isMajority(granted::contains)) {
      raft.election.succeeded();
      var leader = new Leader(raft);
      raft.become(leader);
      leader.beginTerm();
    }
  }

  @Override
  public void tick(long nowNanos) {
    if (nowNanos >= retryAtNanos) {
      raft.election.preVote();
    }
  }
}
