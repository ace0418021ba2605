package dev.keelson.raft;

import static dev.keelson.raft.Raft.NOBODY;

import dev.keelson.raft.Message.AppendEntries;
import dev.keelson.raft.Message.AppendRejected;
import dev.keelson.raft.Message.AppendResponse;
import dev.keelson.raft.Message.FromLeader;
import dev.keelson.raft.Message.InstallSnapshot;
import dev.keelson.raft.Message.ReadIndex;
import dev.keelson.raft.Message.ReadIndexResponse;
import dev.keelson.raft.Message.RequestPreVote;
import dev.keelson.raft.Message.Resigned;
import dev.keelson.raft.Message.TimeoutNow;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies one leader's log for one term, or waits for a leader. Learners are followers too. */
final class Follower implements Role {
  private final Raft raft;
  private final Log log;
  private final long leader;
  private final long leaderlessFromNanos;

  /**
   * How far the log is known to match this leader's. It starts at 0 with each new leader, because
   * what is durable may be another leader's entries (safety rule 1).
   */
  private long verified;

  private long acknowledged;
  private boolean saidItLacksHistory;

  /** The highest index that this leader has said is committed. */
  private long leaderCommit;

  /** The lowest committed index at which this leader's log is known to differ. */
  private long conflictIndex = Long.MAX_VALUE;

  private record RefusedPreVote(long from, RequestPreVote request, long atNanos) {}

  private @Nullable RefusedPreVote refused;

  /**
   * Asks for the entries that were dropped while the log could not be cut. Sent at once, it would
   * only have the leader send them again and again.
   */
  private @Nullable AppendRejected dropped;

  Follower(Raft raft, long leader, long leaderlessFromNanos) {
    this.raft = raft;
    this.log = raft.log;
    this.leader = leader;
    this.leaderlessFromNanos = leaderlessFromNanos;
  }

  @Override
  public long leader() {
    return leader;
  }

  long verifiedIndex() {
    return verified;
  }

  @Override
  public void on(long from, Message message) {
    if (message instanceof FromLeader order) {
      switch (order) {
        case AppendEntries append -> append(append);
        case InstallSnapshot install -> install(install);
        case TimeoutNow request -> timeoutNow(request);
        case ReadIndex request ->
            raft.host.send(leader, new ReadIndexResponse(raft.term(), request.round()));
      }
    } else if (message instanceof Resigned && from == leader) {
      raft.stepDown();
    }
  }

  private void append(AppendEntries append) {
    leaderCommit = Math.max(leaderCommit, append.commit());
    long prevIndex = append.prevIndex();
    if (!holds(prevIndex, append.prevTerm())) {
      if (dropped == null || append.probe()) {
        reject(prevIndex, append.prevTerm());
      }
      return;
    }
    if (take(append)) {
      acknowledge(append.probe());
    }
  }

  /** See {@link Raft#copyFromBetterLog}. */
  Raft.Copied copy(AppendEntries append) {
    boolean fits =
        holds(append.prevIndex(), append.prevTerm())
            && append.entries().stream()
                .allMatch(
                    each -> each.index() > log.commitIndex() || holds(each.index(), each.term()));
    if (!fits) {
      return Raft.Copied.DOES_NOT_FIT;
    }
    return take(append) ? Raft.Copied.ALL : Raft.Copied.NOT_YET;
  }

  /** Returns whether the log now has all of the entries. It must hold the one before them. */
  private boolean take(AppendEntries append) {
    for (int i = 0; i < append.entries().size(); i++) {
      Entry entry = append.entries().get(i);
      if (!holds(entry.index(), entry.term())) {
        if (contradictsCommitted(entry.index())) {
          return false;
        }
        if (entry.index() <= log.lastIndex()) {
          long kept = entry.index() - 1;
          if (!raft.stateMachine.mayTruncateAfter(kept)) {
            dropped = new AppendRejected(raft.term(), entry.index(), kept, log.termAt(kept));
            return false;
          }
          dropped = null;
          raft.truncateAfter(kept);
        }
        raft.append(entry);
      }
    }
    verified = Math.max(verified, append.prevIndex() + append.entries().size());
    // Beyond the verified index, this log may hold other entries than the leader's (safety rule 7).
    raft.commit(Math.min(append.commit(), verified));
    return true;
  }

  private void reject(long prevIndex, long prevTerm) {
    if (prevIndex >= log.baseIndex() && contradictsCommitted(prevIndex)) {
      return;
    }
    long hint = Math.max(log.baseIndex(), raft.lastIndexWithTermAtMost(prevTerm, prevIndex));
    raft.host.send(leader, new AppendRejected(raft.term(), prevIndex, hint, log.termAt(hint)));
  }

  void askAgain() {
    if (dropped != null) {
      raft.host.send(leader, dropped);
      dropped = null;
    }
  }

  private void install(InstallSnapshot install) {
    leaderCommit = Math.max(leaderCommit, install.stateIndex());
    if (install.baseIndex() > log.commitIndex()
        && !holds(install.baseIndex(), install.baseTerm())) {
      // The leader has no terms from before its base, so only the states can be compared.
      if (raft.stateMachine.isContradictedBy(install) && contradictsCommitted(log.commitIndex())) {
        return;
      }
      if (!raft.stateMachine.mayInstall(install)) {
        return; // The leader probes again.
      }
      dropped = null;
      raft.memberships.reset(install.membership());
      raft.stateMachine.install(install);
      raft.host.changed();
    }
    append(
        new AppendEntries(
            install.term(), install.baseIndex(), install.baseTerm(), 0, true, List.of()));
  }

  private void timeoutNow(TimeoutNow order) {
    if (verified >= order.lastIndex()) {
      raft.election.sawTerm(order.aboveTerm());
      raft.election.campaign();
    }
  }

  private boolean holds(long index, long term) {
    return index >= log.baseIndex() && index <= log.lastIndex() && log.termAt(index) == term;
  }

  /**
   * A committed entry is never replaced, and the host is told of each leader that would replace
   * one. That leader may be harmless: a replica follows at any term but remembers only its ceiling,
   * so after a restart it can meet a leader that was deposed long ago. Two things rule that out. A
   * deposed leader cannot have committed its own entry at that index (thesis 3.6.3). And if this
   * replica has committed anything since it started, then the leader's term is no older than the
   * commit, so the leader must hold the entry (thesis 3.6.1).
   */
  private boolean contradictsCommitted(long differingIndex) {
    if (differingIndex > log.commitIndex()) {
      return false;
    }
    conflictIndex = Math.min(conflictIndex, differingIndex);
    boolean proven = leaderCommit >= conflictIndex || raft.hasCommittedSinceStart();
    raft.host.conflicted(leader, conflictIndex, proven);
    return true;
  }

  private void acknowledge(boolean evenIfNothingNew) {
    long durable = Math.min(log.durableIndex(), verified);
    boolean lacksHistory = raft.stateMachine.lacksHistory();
    if (durable > acknowledged || evenIfNothingNew || (saidItLacksHistory && !lacksHistory)) {
      acknowledged = durable;
      saidItLacksHistory = lacksHistory;
      raft.host.send(leader, new AppendResponse(raft.term(), durable, verified, lacksHistory));
    }
  }

  @Override
  public void onDurable() {
    acknowledge(false);
  }

  /**
   * The sender may only have been the first to miss the leader. If this replica soon misses the
   * leader too, it answers again, so that the election need not wait for the sender's back-off.
   */
  void onPreVoteRefused(long from, RequestPreVote request) {
    refused = new RefusedPreVote(from, request, raft.host.nanos());
  }

  @Override
  public void onLinkChanged(long member) {
    if (member == leader) {
      raft.become(new Follower(raft, NOBODY, raft.host.nanos()));
      if (refused != null && raft.host.nanos() < refused.atNanos + Election.PATIENCE_NANOS) {
        raft.election.answer(refused.from, refused.request);
      }
      raft.tick();
    }
  }

  @Override
  public boolean isQuiet() {
    return leader != NOBODY;
  }

  @Override
  public void tick(long nowNanos) {
    if (leader == NOBODY && nowNanos >= leaderlessFromNanos + raft.host.electionDelayNanos()) {
      raft.election.preVote();
    }
  }
}
