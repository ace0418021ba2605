package dev.keelson.raft;

import dev.keelson.raft.Membership.Spare;
import dev.keelson.raft.Message.AppendEntries;
import dev.keelson.raft.Message.AppendRejected;
import dev.keelson.raft.Message.AppendResponse;
import dev.keelson.raft.Message.InstallSnapshot;
import dev.keelson.raft.Message.ReadIndex;
import dev.keelson.raft.Message.ReadIndexResponse;
import dev.keelson.raft.Message.Resigned;
import dev.keelson.raft.Message.StaleTerm;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Replicates the log for one term, and decides what is committed. */
final class Leader implements Role {
  /** A little less than four ticks, so that a late tick does not put off the next check. */
  private static final long CHECK_INTERVAL_NANOS = 90_000_000;

  private static final long NEVER = Long.MAX_VALUE;

  final List<Progress> followers = new ArrayList<>();
  private final Raft raft;
  private final Log log;
  private final Host host;
  private final long term;
  private final long termStartIndex;

  /**
   * False for a learner, and for a replica that lacks history. Those lead only to give the voters
   * their log, and step down once an entry of their own has committed.
   */
  private final boolean serves;

  private @Nullable Transfer transfer;
  private long reelectAtNanos = NEVER;
  private long nextCheckAtNanos;
  private long commitAtLastCheck;
  private long lastIndexAtTick;
  private long commitAtTick;
  private boolean holdsEntriesBack;

  // Both are set while these two and this replica are just the three voters, which is the usual
  // case. Learners make no difference to that, since they count toward no majority.
  private @Nullable Progress first;
  private @Nullable Progress second;
  private boolean hasLearners;

  // While the first is no higher, the other two voters have nothing that could commit.
  private long highestAcknowledged;
  private long committedHere;

  private boolean stalled;
  private long stalledSinceNanos;
  private boolean commitRefused;
  private boolean readIndexRefused;
  private long durableAtLastCheck;
  private long progressAtNanos;

  Leader(Raft raft) {
    this.raft = raft;
    this.log = raft.log;
    this.host = raft.host;
    this.term = raft.term();
    this.termStartIndex = log.lastIndex() + 1;
    this.serves = raft.isVoter() && !raft.stateMachine.lacksHistory();
    this.commitAtLastCheck = log.commitIndex();
    this.progressAtNanos = host.nanos();
  }

  /**
   * Entries of earlier terms commit only behind an entry of this term (thesis 3.6.2), so one is
   * appended at once.
   */
  void beginTerm() {
    followMembership();
    append(Entry.Kind.LEADER, 0, 0, raft.stateMachine.leaderEntryPayload());
  }

  @Override
  public long leader() {
    return raft.self();
  }

  long append(Entry.Kind kind, int records, long timeMillis, ByteBuffer payload) {
    if (log.commitIndex() == log.lastIndex()) {
      progressAtNanos = host.nanos();
    }
    long index = log.lastIndex() + 1;
    raft.append(new Entry(index, term, kind, records, timeMillis, payload));
    if (kind == Entry.Kind.MEMBERSHIP) {
      followMembership();
    }
    if (first != null && second != null && !hasLearners) {
      replicateTo(first);
      replicateTo(second);
    } else {
      replicateToAll();
    }
    return index;
  }

  private void replicateToAll() {
    for (Progress follower : followers) {
      replicateTo(follower);
    }
  }

  private void replicateTo(Progress follower) {
    if (follower.isStreaming()) {
      host.replicateTo(follower);
    }
  }

  void send(Progress follower, List<Entry> entries) {
    Raft.check(follower.isStreaming(), "entries go only where the logs are known to agree");
    sendAppend(follower, false, entries);
    follower.next += entries.size();
    follower.commitSent = Math.min(log.commitIndex(), follower.next - 1);
    if (transfer != null) {
      transfer.proceed();
    }
  }

  /**
   * Asks whether the follower has the entry before its next index. If the log no longer has that
   * entry, the follower needs a snapshot, which waits for the host as entries do. So does an empty
   * follower, if that saves it entries, and a spare that has yet to reach its start.
   */
  private void probe(Progress follower) {
    follower.probed(host.nanos());
    if (follower.next > (follower.next == 1 ? snapshotBase() : log.baseIndex())
        && awaitedStartOf(follower) == null) {
      sendAppend(follower, true, List.of());
    } else {
      follower.awaitsSnapshot = true;
      host.replicateTo(follower);
    }
  }

  private long snapshotBase() {
    return Math.max(log.baseIndex(), raft.stateMachine.skippableIndex());
  }

  /** A spare only ever starts where the membership says, also when its disk has gone back. */
  private @Nullable Spare awaitedStartOf(Progress follower) {
    Spare spare = raft.membership().spare(follower.member);
    return spare != null && spare.index() >= follower.next && spare.index() > snapshotBase()
        ? spare
        : null;
  }

  /**
   * The last entry that the spare may lack. A leader whose change was lost may have started it at a
   * later commit than the membership names. That is ruled out if this leader has started it, or if
   * the start was named after a commit in this term or the one just before.
   */
  long lastIndexLackedBy(Spare spare) {
    Progress follower = progressOf(spare.member());
    boolean isLatestStart =
        spare.index() >= log.baseIndex()
            && log.termAt(spare.index()) >= term - 1
            && log.termAt(spare.index()) == log.termAt(raft.membership().index());
    return isLatestStart || (follower != null && follower.wasStartedHere)
        ? spare.index()
        : Math.max(spare.index(), termStartIndex - 1);
  }

  int sendSnapshot(Progress follower) {
    Raft.check(!raft.stateMachine.lacksHistory(), "a snapshot would pass on what its sender lacks");
    Raft.check(
        follower.awaitsSnapshot || follower.next <= snapshotBase(),
        "a snapshot goes only where it is needed");
    Spare spare = awaitedStartOf(follower);
    long base = spare == null ? snapshotBase() : spare.index();
    follower.reportedDurable = 0;
    follower.wasStartedHere = spare != null;
    follower.probed(host.nanos());
    follower.next = base + 1;
    ByteBuffer state =
        spare == null
            ? raft.stateMachine.encodeState(base)
            : raft.stateMachine.encodeStateFor(spare);
    int bytes = state.remaining();
    host.send(
        follower.member,
        new InstallSnapshot(
            term,
            base,
            log.termAt(base),
            raft.stateMachine.stateIndex(),
            raft.committedMembership(),
            state,
            spare != null));
    return bytes;
  }

  private void probeFromEnd(Progress follower) {
    follower.next = log.lastIndex() + 1;
    probe(follower);
  }

  private void sendAppend(Progress follower, boolean probe, List<Entry> entries) {
    long prev = follower.next - 1;
    host.send(
        follower.member,
        new AppendEntries(term, prev, log.termAt(prev), log.commitIndex(), probe, entries));
  }

  @Override
  public void on(long from, Message message) {
    Progress follower = progressOf(from);
    if (follower == null) {
      return;
    }
    follower.heard(host.nanos());
    if (message instanceof AppendResponse response) {
      onAppendResponse(follower, response);
    } else if (message instanceof AppendRejected rejected) {
      onAppendRejected(follower, rejected);
    } else if (message instanceof ReadIndexResponse response) {
      follower.readIndexRound = Math.max(follower.readIndexRound, response.round());
      countReadIndexResponses();
    } else if (message instanceof StaleTerm stale && stale.term() > term) {
      onStaleTerm(follower, stale);
    }
  }

  private void onAppendResponse(Progress follower, AppendResponse response) {
    Raft.check(response.verified() <= log.lastIndex(), "a follower verifies only what was sent");
    follower.durable = Math.max(follower.durable, response.durable());
    follower.reportedDurable = response.durable();
    follower.lacksHistory = response.lacksHistory();
    highestAcknowledged = Math.max(highestAcknowledged, response.durable());
    if (!follower.isStreaming()) {
      follower.startStreaming(response.verified());
      host.replicateTo(follower);
      sendReadIndex(follower);
    }
    advanceCommit();
  }

  private void onAppendRejected(Progress follower, AppendRejected rejected) {
    if (follower.isStreaming() || rejected.prevIndex() == follower.next - 1) {
      follower.next = raft.lastIndexWithTermAtMost(rejected.hintTerm(), rejected.hintIndex()) + 1;
      probe(follower);
    }
  }

  /**
   * A follower that has restarted is at its term ceiling, and can follow only above it. That is no
   * reason to stop serving: this leader carries on with the others, and re-elects itself once the
   * ceilings allow. The wait lets a real election, if that is what this is, finish first.
   */
  private void onStaleTerm(Progress follower, StaleTerm stale) {
    if (stale.hasLeader()) {
      raft.stepDown();
    } else {
      follower.stopStreaming(host.nanos());
      reelectAtNanos = Math.min(reelectAtNanos, host.nanos() + Election.PATIENCE_NANOS);
    }
  }

  @Override
  public void onDurable() {
    if (holdsEntriesBack && !raft.isLeavingSoleRule()) {
      holdsEntriesBack = false;
      replicateToAll();
    }
    advanceCommit();
  }

  /**
   * Commits what a majority has fsynced. The leader's own disk is just one of the votes (thesis
   * 10.2.1), and only entries of this term commit by counting (safety rule 3).
   */
  private void advanceCommit() {
    if (first != null && highestAcknowledged <= committedHere) {
      return; // No follower has acknowledged anything new, so nothing can commit.
    }
    long durableOnMajority = durableOnMajority();
    boolean isDue = durableOnMajority >= termStartIndex && durableOnMajority > log.commitIndex();
    commitRefused = isDue && !host.mayCommit();
    if (isDue && !commitRefused) {
      boolean isFirst = log.commitIndex() < termStartIndex;
      committedHere = durableOnMajority;
      raft.commit(durableOnMajority);
      if (isFirst) {
        // The previous leader may be holding answers for entries that have just committed.
        followers.forEach(this::announceCommit);
        host.changed();
      }
      if (!serves) {
        raft.stepDown();
      }
    }
  }

  private long durableOnMajority() {
    if (holdsEntriesBack) {
      return Math.min(log.durableIndex(), reachedByMajority(log.durableIndex(), f -> f.durable));
    }
    if (first != null && second != null) {
      // This comes up several times for each entry: the median of three.
      long lower = Math.min(first.durable, second.durable);
      return Math.clamp(log.durableIndex(), lower, Math.max(first.durable, second.durable));
    }
    return reachedByMajority(log.durableIndex(), follower -> follower.durable);
  }

  /** The highest value that a majority of the voters have reached. */
  private long reachedByMajority(long own, ToLongFunction<Progress> value) {
    long best = isReachedByMajority(own, own, value) ? own : 0;
    for (Progress follower : followers) {
      long theirs = value.applyAsLong(follower);
      if (theirs > best && isReachedByMajority(theirs, own, value)) {
        best = theirs;
      }
    }
    return best;
  }

  private boolean isReachedByMajority(long target, long own, ToLongFunction<Progress> value) {
    return raft.membership()
        .isMajority(
            member -> {
              Progress follower = progressOf(member);
              return (follower == null ? own : value.applyAsLong(follower)) >= target;
            });
  }

  void announceCommit(Progress follower) {
    if (follower.isStreaming()
        && follower.next > log.baseIndex()
        && follower.commitSent < Math.min(log.commitIndex(), follower.next - 1)) {
      send(follower, List.of());
    }
  }

  void sendReadIndex() {
    followers.forEach(this::sendReadIndex);
    countReadIndexResponses();
  }

  private void sendReadIndex(Progress follower) {
    if (follower.voter
        && follower.isStreaming()
        && follower.readIndexRound < raft.readIndexRound()) {
      host.send(follower.member, new ReadIndex(term, raft.readIndexRound()));
    }
  }

  /** A majority that may not commit may have been given up, so its word confirms nothing either. */
  private void countReadIndexResponses() {
    readIndexRefused = !host.mayCommit();
    if (readIndexRefused) {
      host.changed(); // It needs ticks, at which to look again.
    } else {
      host.readIndexConfirmed(
          reachedByMajority(raft.readIndexRound(), follower -> follower.readIndexRound));
    }
  }

  void transferTo(Progress follower) {
    transfer = new Transfer(raft, follower);
    transfer.proceed();
  }

  boolean isAccepting() {
    return serves && transfer == null;
  }

  long stuckNanos() {
    return log.commitIndex() == log.lastIndex() ? 0 : host.nanos() - progressAtNanos;
  }

  boolean holdsEntriesBack() {
    return holdsEntriesBack;
  }

  boolean isStalled() {
    return stalled;
  }

  long stalledNanos() {
    return stalled ? host.nanos() - stalledSinceNanos : 0;
  }

  @Override
  public void onLinkChanged(long member) {
    Progress follower = progressOf(member);
    if (follower != null) {
      // The follower may come back with less than it had, so its acknowledgments of uncommitted
      // entries count only once it has repeated them.
      follower.durable = Math.min(follower.durable, log.commitIndex());
      follower.reportedDurable = 0;
      follower.heard(host.nanos());
      probeFromEnd(follower);
      checkQuorum();
    }
  }

  @Override
  public void tick(long nowNanos) {
    stalledSinceNanos = stalled ? stalledSinceNanos : host.nanos();
    stalled = log.commitIndex() == commitAtTick && commitAtTick < lastIndexAtTick;
    commitAtTick = log.commitIndex();
    lastIndexAtTick = log.lastIndex();
    if (transfer != null && transfer.hasFailed(nowNanos)) {
      transfer.successor.failedTransfers++;
      transfer = null;
      host.changed();
    }
    if (transfer == null && raft.stateMachine.lacksHistory()) {
      handOverToAWholeVoter();
    }
    if (readIndexRefused && host.mayCommit()) {
      countReadIndexResponses();
    }
    if (commitRefused && host.mayCommit()) {
      advanceCommit();
    } else if (nowNanos >= reelectAtNanos
        && transfer == null
        && raft.election.canCampaign()
        && host.admitElection()) {
      raft.election.campaign();
    } else if (nowNanos >= nextCheckAtNanos) {
      checkFollowers(nowNanos);
    }
  }

  /**
   * A spare cannot wait for a commit. During a swap that may need a voter which is behind the
   * spare's start, and which only a whole leader can help.
   */
  private void handOverToAWholeVoter() {
    followers.stream()
        .filter(each -> each.voter && each.isStreaming() && mayLeadAfterThis(each))
        .min(Comparator.comparingInt(Progress::failedTransfers))
        .ifPresent(this::transferTo);
  }

  boolean mayLeadAfterThis(Progress follower) {
    return !follower.lacksHistory && raft.election.couldWin(follower.member);
  }

  @Override
  public boolean isQuiet() {
    long last = log.lastIndex();
    return commitAtLastCheck == last
        && !readIndexRefused
        && transfer == null
        && reelectAtNanos == NEVER
        && followers.stream().allMatch(follower -> needsNothing(follower, last));
  }

  /** See {@link Raft#isSteady}. */
  boolean isSteady() {
    for (Progress follower : followers) {
      if (!follower.isStreaming() && host.isReachable(follower.member)) {
        return false;
      }
    }
    return isAccepting()
        && !stalled
        && !commitRefused
        && !readIndexRefused
        && reelectAtNanos == NEVER;
  }

  /** A follower that is out of reach is probed when its link comes back. */
  private boolean needsNothing(Progress follower, long lastIndex) {
    return follower.isUpToDateWith(lastIndex) || !host.isReachable(follower.member);
  }

  /**
   * The leader's periodic work: repeats probes, announces the commit index and checks the quorum.
   * Once a group is caught up and idle, this sends nothing.
   */
  private void checkFollowers(long nowNanos) {
    for (Progress follower : followers) {
      follower.measureAgainst(commitAtLastCheck);
      if (follower.isProbeOverdue(nowNanos)) {
        probeFromEnd(follower);
      } else {
        announceCommit(follower);
      }
    }
    if (durableOnMajority() > durableAtLastCheck) {
      durableAtLastCheck = durableOnMajority();
      progressAtNanos = nowNanos;
    }
    commitAtLastCheck = log.commitIndex();
    nextCheckAtNanos = nowNanos + CHECK_INTERVAL_NANOS;
    checkQuorum();
  }

  /** A leader that cannot reach a majority steps down, so that its clients move on (thesis 6.2). */
  private void checkQuorum() {
    if (!isInTouchWithMajority()) {
      raft.stepDown();
    }
  }

  private boolean isInTouchWithMajority() {
    if (first != null && second != null) {
      return raft.isInTouch(first) || raft.isInTouch(second);
    }
    return isReachedByMajority(1, 1, follower -> raft.isInTouch(follower) ? 1 : 0);
  }

  void retire() {
    followers.forEach(this::release);
  }

  private void release(Progress follower) {
    follower.stopStreaming(host.nanos());
    host.send(follower.member, new Resigned(term));
  }

  private void followMembership() {
    Membership membership = raft.membership();
    holdsEntriesBack = raft.isLeavingSoleRule();
    first = null;
    second = null;
    for (Progress follower : List.copyOf(followers)) {
      if (!membership.contains(follower.member)) {
        release(follower);
        followers.remove(follower);
      }
    }
    for (long member : membership.members()) {
      if (member != raft.self() && progressOf(member) == null) {
        followers.add(new Progress(member, host.nanos()));
        probeFromEnd(followers.getLast());
      }
    }
    for (Progress follower : followers) {
      follower.voter = membership.voters().contains(follower.member);
    }
    List<Progress> voting = followers.stream().filter(Progress::isVoter).toList();
    boolean areThreeVoters =
        voting.size() == 2 && membership.voters().size() == 3 && !membership.swapping();
    first = areThreeVoters ? voting.getFirst() : null;
    second = areThreeVoters ? voting.getLast() : null;
    hasLearners = voting.size() < followers.size();
    sendReadIndex(); // A different majority may be needed now, or be there already.
  }

  /** Null for this replica itself, and for a member that is not in the membership. */
  @Nullable Progress progressOf(long member) {
    if (first != null && first.member == member) {
      return first;
    } else if (second != null && second.member == member) {
      return second;
    }
    for (Progress follower : followers) {
      if (follower.member == member) {
        return follower;
      }
    }
    return null;
  }
}
