package dev.keelson.raft;

import dev.keelson.raft.Message.FromLeader;
import dev.keelson.raft.Message.InTerm;
import dev.keelson.raft.Message.PreVoteResponse;
import dev.keelson.raft.Message.RequestPreVote;
import dev.keelson.raft.Message.RequestVote;
import dev.keelson.raft.Message.StaleTerm;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;

/**
 * One replica of one group. This class keeps what outlives a role (the term, the vote, the log and
 * the membership) and applies the rules about terms; the roles do the rest.
 *
 * <p>There are no heartbeats here. The host says which members it can reach, and promises that
 * messages are lost only when it reports a change of link. So a group with nothing to do is silent.
 */
public final class Raft {
  /** No member has this id. */
  public static final long NOBODY = -1;

  final Log log;
  final Host host;
  final StateMachine stateMachine;
  final Memberships memberships;
  final Election election = new Election(this);
  private long self;
  private long term;
  private long readIndexRound;
  private boolean committedSinceStart;
  private Role role;
  private long leaderKnownNanos = Long.MIN_VALUE;

  /**
   * Starts as a follower that has already voted in its term (safety rule 6).
   *
   * @param bootTerm the durable term ceiling with which the node started
   * @param membership as of the state machine's snapshot; later entries are then passed to {@link
   *     #recovered}
   */
  public Raft(
      long self,
      long bootTerm,
      Membership membership,
      Log log,
      StateMachine stateMachine,
      Host host) {
    this.stateMachine = stateMachine;
    this.self = self;
    this.log = log;
    this.host = host;
    this.memberships = new Memberships(membership);
    this.term = Math.max(bootTerm, lastTerm());
    election.enterTerm(term, self);
    this.role = new Follower(this, NOBODY, host.nanos());
  }

  /** Takes note of an entry that was found in the log at start-up. */
  public void recovered(Entry entry) {
    if (entry.kind() == Entry.Kind.MEMBERSHIP) {
      memberships.appended(entry);
      memberships.commit(log.commitIndex());
    }
  }

  /** Sets the initial voters, unless a membership is already known. */
  public void bootstrap(List<Long> initialVoters) {
    if (memberships.committed().voters().isEmpty()) {
      memberships.bootstrap(Membership.initial(initialVoters));
      host.changed();
    }
  }

  /**
   * Goes on under a new member id, because the node may have forgotten votes or acknowledgments
   * that it gave under the old one.
   */
  public void rename(long newSelf) {
    stepDown();
    self = newSelf;
  }

  /**
   * Takes note that a recovery is cutting the log after {@code index}, committed or not. Only for a
   * replica that has no leader. The next leader's log says who the members are.
   */
  public void rewindTo(long index) {
    check(leader() == NOBODY, "only a leader's entries replace those of its follower");
    memberships.truncateAfter(index);
    Membership committed = memberships.committed();
    if (committed.index() > index) {
      memberships.reset(committed.at(index, committed.version()));
    }
    host.changed();
  }

  /** What has become of entries from another replica's log. */
  public enum Copied {
    ALL,
    /** See {@link StateMachine#mayTruncateAfter}. */
    NOT_YET,
    DOES_NOT_FIT
  }

  /**
   * Takes entries from a more up-to-date log, while there is no leader. That log is part of the log
   * of the leader that wrote its last entry, so this is as safe as a late message from that leader.
   * Nothing is acknowledged.
   *
   * @param append its term is that of the other log's last entry, which has {@code lastIndex}
   */
  public Copied copyFromBetterLog(Message.AppendEntries append, long lastIndex) {
    check(leader() == NOBODY, "only a leader's entries replace those of its follower");
    if (election.compareWithOwnLog(append.term(), lastIndex) <= 0) {
      return Copied.DOES_NOT_FIT;
    }
    stepDown();
    assumeVotedIn(append.term());
    return new Follower(this, NOBODY, host.nanos()).copy(append);
  }

  /** Goes on to a term in which this replica may have voted, and have forgotten that. */
  public void assumeVotedIn(long usedTerm) {
    if (usedTerm > term) {
      stepDown();
      enterTerm(usedTerm, self);
    }
  }

  /** Holds no election in this term or below. */
  public void campaignAbove(long usedTerm) {
    election.sawTerm(usedTerm);
  }

  /**
   * Makes this replica the only voter, without the consent of a majority. The caller must have made
   * sure that no other member can be elected or be heard. The change is stored along with the next
   * entry to commit, so until then a restart undoes it.
   */
  public void forceSoleVoter(long version) {
    stepDown();
    memberships.forced(Membership.initial(List.of(self)).at(log.lastIndex() + 1, version));
  }

  public void receive(long from, Message message) {
    switch (message) {
      case RequestPreVote request -> election.answer(from, request);
      case PreVoteResponse vote -> {
        election.sawTerm(vote.voterTerm());
        role.on(from, vote);
      }
      case StaleTerm stale -> {
        election.sawTerm(stale.term());
        role.on(from, stale);
      }
      case InTerm inTerm -> receiveInTerm(from, inTerm);
    }
  }

  private void receiveInTerm(long from, InTerm message) {
    long theirTerm = message.term();
    if (theirTerm < term) {
      if (message instanceof FromLeader) {
        host.send(from, new StaleTerm(term, leader() != NOBODY));
      }
      return;
    }
    if (theirTerm > term) {
      stepDown();
      enterTerm(theirTerm, NOBODY);
    }
    if (message instanceof FromLeader && leader() != from) {
      check(leader() == NOBODY, "a term has one leader");
      election.succeeded();
      become(new Follower(this, from, 0));
    }
    if (message instanceof RequestVote request) {
      election.answer(from, request);
    } else {
      role.on(from, message);
    }
  }

  /** Drives the timers of elections and probes. Called every few tens of milliseconds. */
  public void tick() {
    role.tick(host.nanos());
  }

  /** Whether ticks can be left out, until this replica is next given something to do. */
  public boolean isQuiet() {
    return role.isQuiet();
  }

  /**
   * Whether this replica leads, and needs a tick only every 100 ms for as long as it does nothing
   * but append and commit.
   */
  public boolean isSteady() {
    return role instanceof Leader leader && leader.isSteady();
  }

  public void onDurable() {
    role.onDurable();
  }

  /** See {@link StateMachine#mayTruncateAfter}. */
  public void onReadyToCut() {
    if (role instanceof Follower follower) {
      follower.askAgain();
    }
  }

  public void onLinkChanged(long member) {
    role.onLinkChanged(member);
  }

  /**
   * Asks a member that is no voter here for a pre-vote. If its log is the better one and it has no
   * leader, it then campaigns, even as a learner.
   */
  public void promptToCampaign(long member) {
    if (leader() == NOBODY && !membership().voters().contains(member)) {
      host.send(member, new RequestPreVote(election.nextTerm(), log.lastIndex(), lastTerm()));
    }
  }

  /** Gives up any role and any leader, and lets others campaign first. */
  public void stepDown() {
    become(new Follower(this, NOBODY, host.nanos() + Election.PATIENCE_NANOS));
  }

  /** Steps down and stays out of the next election, which its longer log would let it win again. */
  public void stepDownAndAbstain() {
    election.abstain();
    stepDown();
  }

  /** Whether this replica leads, as a voter, and is not handing over. */
  public boolean isAccepting() {
    return role instanceof Leader leader && leader.isAccepting();
  }

  /** Appends an entry and returns its index. Only while {@link #isAccepting()}. */
  public long propose(Entry.Kind kind, int records, long timeMillis, ByteBuffer payload) {
    check(isAccepting(), "only a leader proposes");
    return leading().append(kind, records, timeMillis, payload);
  }

  /**
   * One change at a time, and only after this leader has committed in its own term: otherwise two
   * changes by different leaders could leave majorities that do not overlap (safety rule 9).
   */
  public boolean canChangeMembership() {
    return leadsCommittedVoters() && isEstablished() && membership().index() <= log.commitIndex();
  }

  /** Whether this replica takes entries, and knows that the last change of voters has committed. */
  public boolean leadsCommittedVoters() {
    return isAccepting() && membership().hasVotersOf(committedMembership());
  }

  /**
   * As {@link #canChangeMembership}, but with only the waits that this change needs, since beside
   * two slow disks each commit takes seconds. Changes that left the voters alone need not have
   * committed. And a new leader may at once add a learner or begin a swap: every majority is then
   * still one of the present voters, and so overlaps with any that an earlier leader has proposed.
   */
  public boolean canChangeTo(Membership next) {
    return leadsCommittedVoters()
        && (isEstablished()
            || (!membership().swapping() && (next.swapping() || next.hasVotersOf(membership()))));
  }

  /**
   * The rule that makes spares safe: at most one of the new voters lacks history, and a majority of
   * them have fsynced all that it lacks. A swap is judged when it begins. See
   * journal/spares-model.md.
   */
  public boolean keepsHistory(Membership next) {
    if (next.spares().isEmpty() || membership().swapping() || next.hasVotersOf(membership())) {
      return true;
    }
    Membership after = next.afterSwap();
    List<Membership.Spare> voting = after.votingSpares().toList();
    if (voting.size() != 1) {
      return voting.isEmpty();
    }
    long lacked = leading().lastIndexLackedBy(voting.getFirst());
    return after.isMajority(voter -> !after.isSpare(voter) && isKnownToHold(voter, lacked));
  }

  /** Whether this leader knows that the member has fsynced all up to the index, and keeps it. */
  public boolean isKnownToHold(long member, long index) {
    // A follower that is behind this log's base is about to give its own up for a snapshot.
    long neededIndex = Math.max(index, log.baseIndex());
    return (member != self || log.durableIndex() >= neededIndex)
        && isSelfOrFollower(member, follower -> follower.hasAllUpTo(neededIndex));
  }

  /**
   * Proposes a membership whose voters differ from the present ones by one at most, or that gives
   * the only voter two more: see {@link #sendableIndex}.
   */
  public void changeMembership(Membership next, long version) {
    check(canChangeTo(next), "one change of voters at a time");
    check(keepsHistory(next), "what a spare lacks is on a majority of the voters");
    check(next.voters().contains(self), "a leader hands over before it is removed");
    var payload = ByteBuffer.allocate(next.encodedBytes());
    next.at(log.lastIndex() + 1, version).encode(payload);
    leading().append(Entry.Kind.MEMBERSHIP, 0, 0, payload.flip());
  }

  /**
   * The last entry that a leader may send. An only voter that takes two more at once has no
   * majority in common with them. So until its own disk has that change it keeps the change to
   * itself, and commits only what that disk has. Otherwise it could restart as the only voter,
   * while the other two elected a leader. Once it has the change, nobody can be elected without it.
   */
  public long sendableIndex() {
    return role instanceof Leader leader && leader.holdsEntriesBack() && isLeavingSoleRule()
        ? membership().index() - 1
        : log.lastIndex();
  }

  boolean isLeavingSoleRule() {
    return committedMembership().voters().size() == 1
        && membership().voters().size() > 2
        && log.durableIndex() < membership().index();
  }

  /** Sends a streaming follower the entries from its next index on. */
  public void send(Progress follower, List<Entry> entries) {
    leading().send(follower, entries);
  }

  /** Tells a follower of the commit index now, unless it has been told. */
  public void announceCommit(Progress follower) {
    leading().announceCommit(follower);
  }

  /** For a follower whose next entry the log no longer has. Returns the state's size in bytes. */
  public int sendSnapshot(Progress follower) {
    return leading().sendSnapshot(follower);
  }

  /** Whether the follower is answering, or has only just been asked. */
  public boolean isInTouch(Progress follower) {
    return follower.isInTouch(host.nanos()) && host.isReachable(follower.member);
  }

  /** Whether the follower could win an election now, were it sent the rest of the log. */
  public boolean canTransferTo(Progress follower) {
    return isAccepting()
        && follower.isVoter()
        && follower.isCaughtUp()
        && leading().mayLeadAfterThis(follower);
  }

  /** Stops taking entries and hands over (thesis 3.10). If that fails, it soon resumes. */
  public void transferTo(Progress follower) {
    leading().transferTo(follower);
  }

  /**
   * Starts a ReadIndex round (thesis 6.4), which asks a majority whether this replica still leads,
   * and returns its number. The answer comes through {@link Host#readIndexConfirmed}.
   */
  public long requestReadIndex() {
    readIndexRound++;
    if (role instanceof Leader leader) {
      leader.sendReadIndex();
    }
    return readIndexRound;
  }

  public long self() {
    return self;
  }

  public long term() {
    return term;
  }

  public long leader() {
    return role.leader();
  }

  public boolean isLeader() {
    return role instanceof Leader;
  }

  public boolean isCandidate() {
    return role instanceof Candidate;
  }

  /** Whether this replica campaigns, or has won and has yet to commit an entry of its own term. */
  public boolean isElecting() {
    return !(role instanceof Follower) && !isEstablished();
  }

  /** Whether this replica follows a leader that is known to hold its entries up to the index. */
  public boolean sharesWithLeader(long index) {
    return role instanceof Follower follower && follower.verifiedIndex() >= index;
  }

  /** Whether this replica leads and has committed an entry of its own term. */
  public boolean isEstablished() {
    return isLeader() && log.termAt(log.commitIndex()) == term;
  }

  /** Whether this replica leads and an entry has waited a tick or more with no commit at all. */
  public boolean isStalled() {
    return role instanceof Leader leader && leader.isStalled();
  }

  /** For how long {@link #isStalled} has been true. */
  public long stalledNanos() {
    return role instanceof Leader leader ? leader.stalledNanos() : 0;
  }

  /** How long this leader has had entries to commit and has come no nearer to committing them. */
  public long stuckNanos() {
    return role instanceof Leader leader ? leader.stuckNanos() : 0;
  }

  public Membership membership() {
    return memberships.current();
  }

  public Membership committedMembership() {
    return memberships.committed();
  }

  /** Empty unless this replica leads. */
  public List<Progress> followers() {
    return role instanceof Leader leader ? leader.followers : List.of();
  }

  /** Whether this replica is the member, or leads it and finds that it meets the condition. */
  public boolean isSelfOrFollower(long member, Predicate<Progress> condition) {
    Progress follower = role instanceof Leader leader ? leader.progressOf(member) : null;
    return follower == null ? member == self : condition.test(follower);
  }

  public boolean isVoter() {
    return membership().voters().contains(self);
  }

  Role role() {
    return role;
  }

  long readIndexRound() {
    return readIndexRound;
  }

  /**
   * Whether the commit index has advanced since this replica started. If so, its entry was
   * certainly committed in the present term or an earlier one.
   */
  boolean hasCommittedSinceStart() {
    return committedSinceStart;
  }

  long lastTerm() {
    return log.termAt(log.lastIndex());
  }

  void enterTerm(long newTerm, long votedFor) {
    term = newTerm;
    election.enterTerm(newTerm, votedFor);
  }

  /** Whether this member knows no leader, but knew one less than {@code nanos} ago. */
  public boolean hasLostLeaderWithin(long nanos) {
    return leader() == NOBODY && leaderKnownNanos > host.nanos() - nanos;
  }

  void become(Role next) {
    if (leader() != NOBODY) {
      leaderKnownNanos = host.nanos();
    }
    if (role instanceof Leader leader) {
      leader.retire();
    }
    role = next;
    host.changed();
  }

  void append(Entry entry) {
    log.append(entry);
    stateMachine.appended(entry);
    if (entry.kind() == Entry.Kind.MEMBERSHIP) {
      memberships.appended(entry);
      host.changed();
    }
  }

  void truncateAfter(long index) {
    check(index >= log.commitIndex(), "committed entries stay");
    log.truncateAfter(index);
    memberships.truncateAfter(index);
    stateMachine.truncatedAfter(index);
    host.changed();
  }

  void commit(long index) {
    if (index > log.commitIndex()) {
      committedSinceStart = true;
      log.commit(index);
      memberships.commit(index);
      stateMachine.committed(index);
    }
  }

  /**
   * The last index up to {@code index} whose term is at most {@code maxTerm}; or below the base.
   */
  long lastIndexWithTermAtMost(long maxTerm, long index) {
    long low = log.baseIndex() - 1;
    long high = Math.min(index, log.lastIndex());
    while (low < high) {
      long middle = high - (high - low) / 2;
      if (log.termAt(middle) <= maxTerm) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return high;
  }

  private Leader leading() {
    return (Leader) role;
  }

  /** Invariants are checked in production too: stopping is better than a wrong answer. */
  static void check(boolean holds, String invariant) {
    if (!holds) {
      throw new AssertionError("broken invariant: " + invariant);
    }
  }
}
