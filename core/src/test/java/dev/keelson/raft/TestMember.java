package dev.keelson.raft;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A replica of a {@link TestGroup}, with its log in memory. Its disk syncs at once, unless frozen.
 */
final class TestMember implements Host, Log, StateMachine {
  private static final long PER_RANK_NANOS = 60_000_000;
  private static final ByteBuffer EMPTY = ByteBuffer.allocate(0);

  Raft raft;
  long ceiling = Long.MAX_VALUE;
  long floorIndex;
  boolean frozen;

  long confirmedRound;

  record Conflict(long leader, long index, boolean proven) {}

  final List<Conflict> conflicts = new ArrayList<>();

  private final TestGroup group;
  private final long id;
  private final List<Message> sent = new ArrayList<>();
  private final List<Entry> entries = new ArrayList<>();
  private long baseIndex;
  private long baseTerm;
  private long durableIndex;
  private long commitIndex;
  private long installedIndex;
  private boolean lacksHistory;

  TestMember(TestGroup group, long id, Membership known) {
    this.group = group;
    this.id = id;
    raft = new Raft(id, 0, known, this, this, this);
  }

  /** Starts again with its log, as a node does whose durable ceiling is {@code bootTerm}. */
  void restart(long bootTerm) {
    raft = new Raft(id, bootTerm, raft.committedMembership(), this, this, this);
  }

  /** Wins the next term with a vote of member 3, which knows nothing of it. */
  void getElected() {
    raft.election.campaign();
    raft.receive(3, new Message.VoteGranted(raft.term()));
  }

  long propose() {
    return raft.propose(Entry.Kind.DATA, 1, 0, EMPTY);
  }

  /**
   * Delivers a message that the test has made up to this member. Returns what the member sends as a
   * result.
   */
  List<Message> hears(long from, Message message) {
    sent.clear();
    raft.receive(from, message);
    return List.copyOf(sent);
  }

  Progress progressOf(long member) {
    return raft.followers().stream().filter(f -> f.member() == member).findFirst().orElseThrow();
  }

  List<Long> terms() {
    return entries.stream().map(Entry::term).toList();
  }

  void dropUpTo(long index) {
    baseTerm = termAt(index);
    entries.subList(0, (int) (index - baseIndex)).clear();
    baseIndex = index;
  }

  /** Does what a node does at the end of a cycle: sends entries, and hears from its disk. */
  void work() {
    for (Progress follower : List.copyOf(raft.followers())) {
      long next = follower.nextIndex();
      if (follower.awaitsSnapshot() || (follower.isStreaming() && next <= baseIndex)) {
        if (!lacksHistory) {
          raft.sendSnapshot(follower);
        }
      } else if (follower.isStreaming() && next <= lastIndex()) {
        int first = (int) (next - baseIndex - 1);
        raft.send(follower, List.copyOf(entries.subList(first, entries.size())));
      }
    }
    if (!frozen) {
      raft.onDurable();
    }
  }

  @Override
  public long baseIndex() {
    return baseIndex;
  }

  @Override
  public long lastIndex() {
    return baseIndex + entries.size();
  }

  @Override
  public long termAt(long index) {
    return index == baseIndex ? baseTerm : entries.get((int) (index - baseIndex - 1)).term();
  }

  @Override
  public long durableIndex() {
    return frozen ? durableIndex : lastIndex();
  }

  @Override
  public void append(Entry entry) {
    entries.add(entry);
    durableIndex = durableIndex();
  }

  @Override
  public void truncateAfter(long index) {
    entries.subList((int) (index - baseIndex), entries.size()).clear();
    durableIndex = Math.min(durableIndex, index);
  }

  @Override
  public void commit(long index) {
    commitIndex = index;
  }

  @Override
  public long commitIndex() {
    return commitIndex;
  }

  @Override
  public long nanos() {
    return group.nanos();
  }

  @Override
  public boolean isReachable(long member) {
    return group.isLinked(id, member);
  }

  @Override
  public boolean canVote(long member, long term) {
    return isReachable(member) && group.member(member).ceiling >= term;
  }

  @Override
  public boolean mayElect(long lastTerm, long lastIndex) {
    return lastIndex >= floorIndex;
  }

  @Override
  public void sawTerm(long term) {}

  @Override
  public long electionDelayNanos() {
    return (id - 1) * PER_RANK_NANOS;
  }

  @Override
  public long jitterNanos(long boundNanos) {
    return 0;
  }

  @Override
  public void send(long to, Message message) {
    sent.add(message);
    group.post(id, to, message);
  }

  @Override
  public void replicateTo(Progress follower) {}

  @Override
  public ByteBuffer leaderEntryPayload() {
    return EMPTY;
  }

  @Override
  public long stateIndex() {
    return Math.max(commitIndex, installedIndex);
  }

  @Override
  public ByteBuffer encodeState(long baseIndex) {
    return EMPTY;
  }

  @Override
  public void install(Message.InstallSnapshot install) {
    entries.clear();
    baseIndex = install.baseIndex();
    baseTerm = install.baseTerm();
    commitIndex = baseIndex;
    installedIndex = install.stateIndex();
    lacksHistory = install.startsSpare();
  }

  @Override
  public boolean lacksHistory() {
    return lacksHistory;
  }

  @Override
  public void appended(Entry entry) {}

  @Override
  public void truncatedAfter(long index) {}

  @Override
  public void committed(long index) {}

  @Override
  public void readIndexConfirmed(long round) {
    confirmedRound = Math.max(confirmedRound, round);
  }

  @Override
  public void conflicted(long leader, long index, boolean proven) {
    conflicts.add(new Conflict(leader, index, proven));
  }

  @Override
  public void changed() {}
}
