package dev.keelson.partition.fetch;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.PartitionReader;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.TrafficCounters;
import dev.keelson.partition.Transaction;
import dev.keelson.partition.milestone.Milestones;
import dev.keelson.partition.produce.LeaderAppender;
import dev.keelson.partition.produce.ProduceService;
import dev.keelson.partition.replica.Cleanup;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.state.CleanupCommand;
import dev.keelson.partition.state.EndingsRoom;
import dev.keelson.partition.state.Payload;
import dev.keelson.partition.window.QueueLog;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.raft.Entry;
import dev.keelson.raft.Progress;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A replica's {@link LeaderHandle}: it confirms reads, and makes appends that are valid only within
 * this leadership. The methods of that interface are for any loop. They read only what is final or
 * volatile here, and pass all else to the partition's shard.
 */
public final class LocalLeader implements LeaderHandle, Confirmer {
  private record PendingReadIndex(long round, Consumer<Boolean> done) {}

  /** Longer than any fetch waits, since a follower asks once for each. */
  private static final long ANNOUNCE_FOR_NANOS = Nanos.seconds(35);

  private final Loop loop;
  private final LoopLinks links;
  private final ReadRounds rounds;
  private final LeaderAppender appender;
  private final ProduceService produce;

  private final Replica replica;
  private final Cleanup cleanup;
  private final int epoch;
  private final ArrayDeque<PendingReadIndex> pendingReadIndexes = new ArrayDeque<>(0);
  private final ReplicaReader reader;
  private long confirmedRound;
  private volatile @Nullable Pledges pledges;

  /** The followers that have readers, and so hear of each commit at once: a bit for each node. */
  private volatile long readNodes;

  private volatile long announceUntilNanos;

  public LocalLeader(
      Loop loop,
      LoopLinks links,
      ReadRounds rounds,
      Replica replica,
      Cleanup cleanup,
      LeaderAppender appender,
      ProduceService produce,
      ColdReadThrottle coldReads,
      EndingsRoom endings) {
    this.loop = loop;
    this.links = links;
    this.rounds = rounds;
    this.replica = replica;
    this.cleanup = cleanup;
    this.appender = appender;
    this.produce = produce;
    this.reader =
        new ReplicaReader(
            loop, replica, coldReads, endings, this, rounds::takeTicket, appender.traffic());
    this.epoch = reader.epoch();
  }

  public void onCommit() {
    reader.onCommit();
  }

  /** A leader that re-elects itself, with no other in between, has had one unbroken leadership. */
  public boolean continues() {
    return (replica.raft().isLeader() || replica.raft().isCandidate())
        && replica.state().logEpoch().number() == epoch;
  }

  @Override
  public long partitionId() {
    return replica.partitionId();
  }

  @Override
  public int epoch() {
    return epoch;
  }

  @Override
  public boolean isOver() {
    return reader.isOver();
  }

  @Override
  public PartitionReader reader() {
    return reader;
  }

  @Override
  public void lastOffsetsOfProducers(int most, Consumer<List<Long>> done) {
    onShard(reply -> reply.accept(replica.state().producers().lastOffsets(most)), done);
  }

  @Override
  public void spreads(Consumer<List<Integer>> done) {
    onShard(reply -> reply.accept(replica.state().logGates().spreads()), done);
  }

  @Override
  public void closedAt(Consumer<? super Integer> done) {
    onShard(reply -> reply.accept(replica.state().gates().spread()), done);
  }

  @Override
  public void milestones(Consumer<? super Milestones> done) {
    onShard(
        reply ->
            reply.accept(
                replica
                    .state()
                    .milestones()
                    .with(replica.latestMilestone(), replica.state().endOffset())),
        done);
  }

  @Override
  public void openTransactions(Consumer<List<Transaction.Open>> done) {
    onShard(reply -> reply.accept(replica.state().openTransactions()), done);
  }

  private <T> void onShard(Consumer<Consumer<T>> work, Consumer<T> done) {
    Consumer<T> reply = loop.loops().replyHere(done);
    loop.execute(() -> work.accept(reply));
  }

  @Override
  public void readIndex(Consumer<Boolean> done) {
    onShard(
        reply -> {
          if (isOver()) {
            reply.accept(false);
          } else {
            pendingReadIndexes.addLast(new PendingReadIndex(beginRound(), reply));
          }
        },
        done);
  }

  private long beginRound() {
    Pledges held = pledges;
    if (held != null && !held.areOutdated(links)) {
      return replica.raft().requestReadIndex();
    }
    Pledges asked = Pledges.ask(replica.raft(), links);
    pledges = asked;
    return asked == null ? replica.raft().requestReadIndex() : asked.round();
  }

  /** The replica's role or membership is changing. It has yet to vote for anyone. */
  public void onChanged() {
    pledges = null;
  }

  @Override
  public boolean isConfirmedFor(long ticket) {
    return isConfirmedFor(ticket, Pledges.NOBODY);
  }

  /** A majority that may not commit may have been given up, so its word confirms nothing. */
  private boolean isConfirmedFor(long ticket, int asker) {
    Pledges held = links.mayCommitAll() ? pledges : null;
    return held != null && held.confirm(ticket, asker);
  }

  @Override
  public void confirm(long ticket, Consumer<Boolean> done) {
    Pledges held = pledges;
    if (isConfirmedFor(ticket)) {
      done.accept(true);
    } else if (held == null || !new LinkRound(held, ticket, done).begin()) {
      readIndex(done);
    }
  }

  /** Waits for the links' echoes, and falls back on the partition's own round if they fail. */
  private final class LinkRound implements Runnable {
    private final Pledges held;
    private final long ticket;
    private final Consumer<Boolean> done;
    private final LinkCalls calls = rounds.linkCalls();
    private int awaited;

    LinkRound(Pledges held, long ticket, Consumer<Boolean> done) {
      this.held = held;
      this.ticket = ticket;
      this.done = done;
    }

    boolean begin() {
      awaited = held.hurry(ticket, calls, this);
      return awaited > 0;
    }

    @Override
    public void run() {
      if (awaited-- <= 0) {
        return;
      } else if (isConfirmedFor(ticket)) {
        awaited = 0;
        done.accept(true);
      } else if (awaited == 0 || !held.equals(pledges) || held.areOutdated(calls.links())) {
        awaited = 0;
        readIndex(done);
      }
    }
  }

  /** Gives a follower the commit index, for a read that has arrived there. Any loop may call. */
  void confirmFor(int follower, LongConsumer done) {
    if ((readNodes & 1L << follower) == 0
        || announceUntilNanos - loop.nanos() < ANNOUNCE_FOR_NANOS) {
      loop.execute(() -> announceCommitsTo(follower));
    }
    if (isConfirmedFor(Long.MAX_VALUE, follower)) {
      done.accept(reader.commitIndex());
    } else {
      confirm(
          rounds.takeTicket(),
          leads -> done.accept(leads ? reader.commitIndex() : FollowerCalls.REFUSED));
    }
  }

  private void announceCommitsTo(int follower) {
    long others = loop.nanos() < announceUntilNanos ? readNodes : 0;
    readNodes = others | 1L << follower;
    announceUntilNanos = loop.nanos() + 2 * ANNOUNCE_FOR_NANOS;
    announceCommit();
  }

  private void announceCommit() {
    for (Progress follower : replica.raft().followers()) {
      if ((readNodes & 1L << ReplicaSlot.nodeOf(follower.member())) != 0) {
        replica.raft().announceCommit(follower);
      }
    }
  }

  /** A majority has answered this ReadIndex round. Returns whether no earlier call had said so. */
  public boolean onReadIndexConfirmed(long round) {
    Pledges held = pledges;
    if (held != null) {
      held.onAnswer();
    }
    boolean advanced = round > confirmedRound && continues();
    if (advanced) {
      confirmedRound = round;
    }
    return advanced;
  }

  @Override
  public void append(ByteBuffer batch, Consumer<Outcome> done) {
    write(Entry.Kind.DATA, Payload.of(Partitions.NO_PRODUCER, batch), done);
  }

  @Override
  public void settleCleanup(boolean interrupts, Consumer<Boolean> done) {
    onShard(
        reply -> {
          if (!isOver() && cleanup.settle(interrupts)) {
            readIndex(reply); // A successor would have a log of its own.
          } else {
            reply.accept(false);
          }
        },
        done);
  }

  @Override
  public void trimBefore(long offset, Consumer<Outcome> done) {
    write(Entry.Kind.COMMAND, new CleanupCommand.Trim(offset).encode(), done);
  }

  private void write(Entry.Kind kind, ByteBuffer payload, Consumer<Outcome> done) {
    onShard(
        reply -> {
          if (isOver()) {
            reply.accept(new Outcome.Refused(Outcome.Reason.NO_LEADER));
          } else {
            produce.appendInEpoch(appender, epoch, kind, payload, reply);
          }
        },
        done);
  }

  @Override
  public QueueLog queues() {
    return new LeadersQueueLog(this, replica, appender, produce);
  }

  @Override
  public TrafficCounters traffic() {
    return appender.traffic();
  }

  /**
   * Completes the confirmed ReadIndex requests, and runs the watchers if the end offset has grown.
   */
  public void notifyWaiting() {
    if (readNodes != 0 && loop.nanos() < announceUntilNanos) {
      announceCommit();
    }
    reader.notifyWatchers();
    while (!pendingReadIndexes.isEmpty() && pendingReadIndexes.getFirst().round <= confirmedRound) {
      pendingReadIndexes.removeFirst().done.accept(true);
    }
  }

  public void end() {
    pledges = null;
    reader.close();
    appender.refuseWithin(epoch);
    while (!pendingReadIndexes.isEmpty()) {
      pendingReadIndexes.removeFirst().done.accept(false);
    }
    reader.notifyWatchers();
  }
}
