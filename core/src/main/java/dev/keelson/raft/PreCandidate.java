package dev.keelson.raft;

import dev.keelson.raft.Message.PreVoteResponse;
import java.util.HashSet;
import java.util.Set;

/** Finds out whether an election could be won, before disturbing anyone with it (thesis 9.6). */
final class PreCandidate implements Role {
  private final Raft raft;
  private final long proposedTerm;
  private final Set<Long> granted = new HashSet<>();
  private final Set<Long> answered = new HashSet<>();
  private long retryAtNanos;

  PreCandidate(Raft raft, long proposedTerm, long retryAtNanos) {
    this.raft = raft;
    this.proposedTerm = proposedTerm;
    this.retryAtNanos = retryAtNanos;
  }

  @Override
  public void on(long from, Message message) {
    if (message instanceof PreVoteResponse) {
      answered.add(from);
    }
    if (message instanceof PreVoteResponse vote && vote.granted() && vote.term() == proposedTerm) {
      count(from);
    } else if (message instanceof PreVoteResponse refusal && refusal.voterTerm() >= proposedTerm) {
      raft.election.preVote(); // The term was too low, and a higher one is now known.
    }
  }

  boolean hasAnswerFrom(long voter) {
    return answered.contains(voter);
  }

  void count(long voter) {
    granted.add(voter);
    if (raft.membership().isMajority(granted::contains)) {
      raft.election.campaign();
    }
  }

  /** A member that has just come within reach has not been asked, so the back-off ends. */
  @Override
  public void onLinkChanged(long member) {
    if (raft.host.isReachable(member)) {
      retryAtNanos = raft.host.nanos();
    }
  }

  @Override
  public void tick(long nowNanos) {
    if (nowNanos >= retryAtNanos) {
      raft.election.preVote();
    }
  }
}
