package dev.keelson.raft;

import static dev.keelson.raft.Raft.NOBODY;

import dev.keelson.raft.Message.PreVoteResponse;
import dev.keelson.raft.Message.RequestPreVote;
import dev.keelson.raft.Message.RequestVote;
import dev.keelson.raft.Message.VoteGranted;

/**
 * A replica's part in elections: whom it votes for, and when it campaigns. None of it uses a disk.
 */
final class Election {
  /** How long an election that is under way is left to finish. */
  static final long PATIENCE_NANOS = 150_000_000;

  private static final long ABSTAIN_NANOS = 1_000_000_000;
  private static final long FIRST_RETRY_NANOS = 10_000_000;
  private static final int MAX_DOUBLINGS = 6;

  private final Raft raft;
  private long votedFor = NOBODY;
  private long refusePreVotesUntilNanos;
  private long abstainUntilNanos;
  private long highestTermSeen;
  private int attempts;

  Election(Raft raft) {
    this.raft = raft;
  }

  void enterTerm(long term, long vote) {
    votedFor = vote;
    sawTerm(term);
  }

  /**
   * Remembers a term, so that the next campaign is above it. The term is not adopted, since this
   * replica would then refuse its present leader.
   */
  void sawTerm(long term) {
    if (term > highestTermSeen) {
      highestTermSeen = term;
      raft.host.sawTerm(term);
    }
  }

  long nextTerm() {
    return highestTermSeen + 1;
  }

  void abstain() {
    abstainUntilNanos = raft.host.nanos() + ABSTAIN_NANOS;
  }

  void succeeded() {
    attempts = 0;
  }

  /**
   * Whether the member and a majority are reachable, and have ceilings that allow the next term.
   */
  boolean couldWin(long member) {
    long term = nextTerm();
    return raft.membership().contains(member)
        && raft.host.canVote(member, term)
        && raft.membership().isMajority(voter -> raft.host.canVote(voter, term));
  }

  /** A replica whose state is ahead of its log is still being filled, and could not win. */
  boolean canCampaign() {
    return raft.host.nanos() >= abstainUntilNanos
        && couldWin(raft.self())
        && raft.log.lastIndex() >= raft.stateMachine.stateIndex();
  }

  /** Starts a pre-vote, if this replica could win. */
  void preVote() {
    preVote(raft.isVoter());
  }

  private void preVote(boolean eligible) {
    if (eligible && canCampaign() && raft.host.admitElection()) {
      var role = new PreCandidate(raft, nextTerm(), retryAtNanos());
      raft.become(role);
      askVoters(new RequestPreVote(nextTerm(), raft.log.lastIndex(), raft.lastTerm()));
      role.count(raft.self());
    } else if (!(raft.role() instanceof Follower)) {
      raft.stepDown();
    }
  }

  /** Starts a real election, if this replica could win. */
  void campaign() {
    if (canCampaign() && raft.host.mayElect(raft.lastTerm(), raft.log.lastIndex())) {
      var role = new Candidate(raft, retryAtNanos() + PATIENCE_NANOS);
      raft.become(role);
      raft.enterTerm(nextTerm(), raft.self());
      askVoters(new RequestVote(raft.term(), raft.log.lastIndex(), raft.lastTerm()));
      role.count(raft.self());
    }
  }

  /** The request is of the current term. */
  void answer(long from, RequestVote request) {
    if ((votedFor == NOBODY || votedFor == from)
        && raft.host.canVote(raft.self(), request.term())
        && raft.host.mayElect(request.lastTerm(), request.lastIndex())
        && compareWithOwnLog(request.lastTerm(), request.lastIndex()) >= 0) {
      votedFor = from;
      refusePreVotesUntilNanos = raft.host.nanos() + PATIENCE_NANOS;
      raft.host.send(from, new VoteGranted(request.term()));
    }
  }

  void answer(long from, RequestPreVote request) {
    if (raft.leader() == from) {
      raft.stepDown();
    }
    raft.host.sawTerm(request.term());
    int theirLog = compareWithOwnLog(request.lastTerm(), request.lastIndex());
    boolean free = mayGrantPreVote();
    boolean prefersItself = theirLog < 0 || (theirLog == 0 && winsTieWith(from));
    boolean granted =
        free
            && !prefersItself
            && request.term() > raft.term()
            && raft.host.mayElect(request.lastTerm(), request.lastIndex())
            && raft.host.canVote(raft.self(), request.term());
    raft.host.send(from, new PreVoteResponse(request.term(), granted, raft.term()));
    if (granted) {
      raft.stepDown();
    } else if (raft.role() instanceof Leader leader) {
      leader.onLinkChanged(from);
    } else if (raft.role() instanceof Follower follower && follower.leader() != NOBODY) {
      follower.onPreVoteRefused(from, request);
    } else if (free && prefersItself && !(raft.isVoter() && raft.host.campaignsLast())) {
      // The sender has no leader and cannot win, so this replica campaigns at once, without its
      // back-off. Even a learner campaigns: the sender takes it for a voter, and perhaps no other
      // log can win (thesis 4.2.2).
      preVote(true);
    }
  }

  /** A replica that has a leader, or is about to, does not help to depose it (thesis 4.2.3). */
  private boolean mayGrantPreVote() {
    return raft.leader() == NOBODY
        && !raft.isCandidate()
        && raft.host.nanos() >= refusePreVotesUntilNanos;
  }

  /**
   * Two replicas whose pre-votes cross would each give way to the other, so the one with the lower
   * id goes on. But a rival that has already answered this replica's pre-vote, and now sends its
   * own, shows that this replica has not won, and so is granted its pre-vote.
   */
  private boolean winsTieWith(long rival) {
    return raft.role() instanceof PreCandidate asking
        && raft.self() < rival
        && !asking.hasAnswerFrom(rival);
  }

  int compareWithOwnLog(long lastTerm, long lastIndex) {
    return lastTerm != raft.lastTerm()
        ? Long.compare(lastTerm, raft.lastTerm())
        : Long.compare(lastIndex, raft.log.lastIndex());
  }

  private long retryAtNanos() {
    long backOffNanos = FIRST_RETRY_NANOS << Math.min(attempts++, MAX_DOUBLINGS);
    return raft.host.nanos() + backOffNanos + raft.host.jitterNanos(backOffNanos);
  }

  private void askVoters(Message request) {
    for (long voter : raft.membership().voters()) {
      if (voter != raft.self()) {
        raft.host.send(voter, request);
      }
    }
  }
}
