package dev.keelson.partition.fetch;

import dev.keelson.loop.Loop;
import dev.keelson.partition.Assignment;
import dev.keelson.partition.PartitionReader;
import dev.keelson.partition.TrafficCounters;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.state.EndingsRoom;
import dev.keelson.peer.health.OwnHealth;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Serves reads at a follower, until its leader or its membership changes. A read is confirmed once
 * the replica has committed as much as the leader had after the read arrived. If that takes long,
 * the reader ends. The methods of {@link Confirmer} are for any loop, and the rest for the
 * partition's shard.
 */
public final class LocalFollower implements Confirmer {
  private record Waiter(long commitIndex, Loop.Timer deadline, Consumer<Boolean> done) {}

  private final Loop loop;
  private final ReadRounds rounds;
  private final int leaderNode;
  private final ReplicaReader reader;
  private final AtomicLong confirmedTicket = new AtomicLong();
  private final AtomicLong confirmedAsOfNanos = new AtomicLong(Long.MIN_VALUE);
  private final List<Waiter> waiters = new ArrayList<>();

  public LocalFollower(
      Loop loop,
      Replica replica,
      ColdReadThrottle coldReads,
      EndingsRoom endings,
      ReadRounds rounds) {
    this.loop = loop;
    this.rounds = rounds;
    leaderNode = replica.leaderNode();
    reader =
        new ReplicaReader(
            loop, replica, coldReads, endings, this, rounds::takeTicket, new TrafficCounters());
  }

  /** A node that is short of memory for its disk's sake is about to be sent no more entries. */
  public static boolean isFit(OwnHealth health) {
    return health.fitness().canLead()
        && !(health.isMemoryShort() && health.isFarBehindPeers(health.report().latencyNanos()));
  }

  /** Compacted partitions are read at their leaders, by whose lease tombstones go. */
  public static boolean canServe(Replica replica) {
    Assignment assignment = replica.assignment();
    long commitIndex = replica.log().commitIndex();
    return assignment != null
        && !assignment.policy().compacts()
        && replica.raft().isVoter()
        && !replica.lacksHistory()
        && replica.raft().sharesWithLeader(Math.max(1, replica.stateIndex()))
        && replica.stateIndex() == commitIndex
        && replica.log().termAt(commitIndex) == replica.raft().term();
  }

  public PartitionReader reader() {
    return reader;
  }

  @Override
  public boolean isConfirmedFor(long ticket) {
    return confirmedTicket.get() >= ticket;
  }

  @Override
  public long currentAsOfNanos(long nowNanos) {
    return confirmedAsOfNanos.get();
  }

  @Override
  public void confirm(long ticket, Consumer<Boolean> done) {
    long askedNanos = loop.loops().nanos();
    Consumer<Boolean> end =
        confirmed -> {
          if (confirmed) {
            confirmedTicket.accumulateAndGet(ticket, Math::max);
            confirmedAsOfNanos.accumulateAndGet(askedNanos, Math::max);
          }
          done.accept(confirmed);
        };
    rounds
        .followerCalls()
        .ask(
            leaderNode,
            reader.partitionId(),
            reader.epoch(),
            index -> {
              if (index != FollowerCalls.REFUSED && index <= reader.commitIndex()) {
                end.accept(true);
              } else {
                Consumer<Boolean> reply = loop.loops().replyHere(end);
                loop.execute(() -> awaitCommit(index, reply));
              }
            });
  }

  private void awaitCommit(long index, Consumer<Boolean> done) {
    if (index == FollowerCalls.REFUSED || reader.isOver()) {
      end();
      done.accept(false);
    } else {
      waiters.add(new Waiter(index, loop.schedule(FollowerCalls.PATIENCE_NANOS, this::end), done));
      answerWaiters();
    }
  }

  public void onAppend() {
    reader.onAppend();
  }

  public void onCommit() {
    if (!reader.isOver()) {
      reader.onCommit();
      answerWaiters();
    }
  }

  public void end() {
    if (!reader.isOver()) {
      reader.close();
      answerWaiters();
    }
  }

  /** Watchers and waiters only post to their loops, so this may run in the middle of a change. */
  private void answerWaiters() {
    reader.notifyWatchers();
    for (int i = waiters.size() - 1; i >= 0; i--) {
      if (reader.isOver() || waiters.get(i).commitIndex <= reader.commitIndex()) {
        Waiter waiter = waiters.remove(i);
        waiter.deadline.cancel();
        waiter.done.accept(!reader.isOver());
      }
    }
  }
}
