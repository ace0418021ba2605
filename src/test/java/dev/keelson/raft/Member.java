package dev.keelson.raft;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Member 1 of a group of three, whose peers are played by a test. Its disk syncs at once. */
final class LoneReplica implements Host, Log {
  final List<Message> sent = new ArrayList<>();
  final Raft raft;
  private final List<Long> terms = new ArrayList<>(List.of(0L));
  private long commitIndex;

  /** Starts with an empty log, as a node does whose durable ceiling is {@code bootTerm}. */
  LoneReplica(long bootTerm) {
    raft = new Raft(1, bootTerm, new Membership(0, 0, List.of(1L, 2L, 3L), List.of()), this, this);
  }

  /** Wins the next term with the vote of member 3. */
  void getElected() {
    raft.election.stand();
    raft.receive(3, new Message.Vote(raft.term()));
  }

  @Override
  public long baseIndex() {
    return 0;
  }

  @Override
  public long lastIndex() {
    return terms.size() - 1L;
  }

  @Override
  public long termAt(long index) {
    return terms.get((int) index);
  }

  @Override
  public long durableIndex() {
    return lastIndex();
  }

  @Override
  public void append(Entry entry) {
    terms.add(entry.term());
  }

  @Override
  public void truncateAfter(long index) {
    terms.subList((int) index + 1, terms.size()).clear();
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
    return 0;
  }

  @Override
  public boolean isReachable(long member) {
    return true;
  }

  @Override
  public boolean canVote(long member, long term) {
    return true;
  }

  @Override
  public void sawTerm(long term) {}

  @Override
  public long electionDelayNanos() {
    return 0;
  }

  @Override
  public long jitterNanos(long boundNanos) {
    return 0;
  }

  @Override
  public void send(long to, Message message) {
    sent.add(message);
  }

  @Override
  public void feed(Progress follower) {}

  @Override
  public ByteBuffer openingPayload() {
    return ByteBuffer.allocate(0);
  }

  @Override
  public long stateIndex() {
    return commitIndex;
  }

  @Override
  public ByteBuffer state() {
    return ByteBuffer.allocate(0);
  }

  @Override
  public void install(Message.Install install) {}

  @Override
  public void appended(Entry entry) {}

  @Override
  public void truncatedAfter(long index) {}

  @Override
  public void committed(long index) {}

  @Override
  public void confirmed(long round) {}

  @Override
  public void changed() {}
}
