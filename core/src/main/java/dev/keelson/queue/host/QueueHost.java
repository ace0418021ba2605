package dev.keelson.queue.host;

import dev.keelson.cluster.Cluster;
import dev.keelson.coordinator.SharedRoom;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Loops;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.PerLoop;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.window.Holder;
import dev.keelson.peer.transport.PeerRpc;
import dev.keelson.queue.Acknowledgment;
import dev.keelson.queue.QueueCounts;
import dev.keelson.queue.QueueOutcome;
import dev.keelson.queue.QueueOutcome.Reason;
import dev.keelson.queue.Queues;
import dev.keelson.queue.Take;
import dev.keelson.queue.Taken;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A node's {@link Queues}. It also serves the other nodes, for the partitions that it leads. */
public final class QueueHost implements Queues {
  private static final long DESCRIBE_NANOS = Nanos.seconds(3);

  private final Loops loops;
  private final Partitions partitions;
  private final QueueRoom room;
  private final QueueRoom roomForTakes;
  private final PerLoop<QueueShard> shards;
  private final QueueCalls calls;
  private final NodeCalls nodes;
  private final Sessions sessions;
  private final LongAdder lettersWithoutCopies = new LongAdder();
  private final PerLoop<JobLanes> lanes;

  /**
   * Only for start-up.
   *
   * @param roomBytes the heap that all this node's queues may take. Its workers' takes may have as
   *     much again.
   * @param mayRead whether a user may read a stream. Any loop may ask.
   */
  public QueueHost(
      Loop control,
      Function<Loop, PeerRpc> rpcs,
      Partitions partitions,
      Cluster cluster,
      long roomBytes,
      BiPredicate<String, String> mayRead) {
    this.partitions = partitions;
    loops = control.loops();
    room = new QueueRoom(roomBytes);
    roomForTakes = new QueueRoom(roomBytes);
    nodes = new NodeCalls(loops, rpcs, cluster);
    sessions = new Sessions(cluster, nodes);
    var desk = new DeadLetters.Desk(mayRead, lettersWithoutCopies);
    shards = loops.each(loop -> new QueueShard(loop, partitions, cluster, room, desk, sessions));
    calls = new QueueCalls(loops, rpcs, partitions, cluster, shards);
    lanes = loops.each(loop -> new JobLanes(loop, calls, roomForTakes));
    partitions.onLeadership(
        leadership ->
            loops
                .shardOf(leadership.partitionId())
                .execute(() -> shards.get().onLeadership(leadership)));
  }

  @Override
  public Poll take(Take take, Consumer<Taken> done) {
    sessions.onTake(take.holder());
    return new PostedPoll(take, done);
  }

  @Override
  public void endSession(Holder holder) {
    sessions.end(holder);
  }

  /** The caller's end of a poll. It may be cancelled while its answer is on the way. */
  private final class PostedPoll implements Poll {
    private final Loop home;
    private final JobPoll poll;
    private final Consumer<Taken> done;
    private boolean isCancelled;

    PostedPoll(Take take, Consumer<Taken> done) {
      this.done = done;
      home = loops.shardOf(take.group().hashCode());
      poll = new JobPoll(home, calls, lanes.of(home), take, loops.replyHere(this::onAnswer));
      List<Long> partitionIds = List.copyOf(take.partitionIds());

      home.execute(() -> poll.start(partitionIds));
    }

    private void onAnswer(Taken taken) {
      if (isCancelled) {
        taken.jobs().forEach(poll::giveBack);
      } else {
        done.accept(taken);
      }
    }

    @Override
    public void finish() {
      home.execute(poll::finish);
    }

    @Override
    public void cancel() {
      isCancelled = true;
      home.execute(poll::answer);
    }
  }

  @Override
  public void acknowledge(
      String group,
      long partitionId,
      Holder holder,
      List<Acknowledgment> acknowledgments,
      Consumer<QueueOutcome> done) {
    var order = new QueueRequest.Acknowledge(holder, List.copyOf(acknowledgments));
    change(group, partitionId, order, done);
  }

  @Override
  public void release(String group, long partitionId, Holder holder, Consumer<QueueOutcome> done) {
    change(group, partitionId, new QueueRequest.ReleaseAll(holder, true), done);
  }

  @Override
  public void findStart(long partitionId, long fromMillis, Consumer<OptionalLong> done) {
    new QueueStartFinder(
            loops.current(), partitions, nodes, partitionId, fromMillis, loops.replyHere(done))
        .askLeader();
  }

  @Override
  public void open(
      String group, String user, long partitionId, long offset, Consumer<QueueOutcome> done) {
    change(group, partitionId, new QueueRequest.Open(offset, false, true, user), done);
  }

  @Override
  public void moveStart(
      String group, String user, long partitionId, long offset, Consumer<QueueOutcome> done) {
    change(group, partitionId, new QueueRequest.Open(offset, true, false, user), done);
  }

  @Override
  public void delete(String group, long partitionId, Consumer<QueueOutcome> done) {
    change(group, partitionId, new QueueRequest.Delete(false), done);
  }

  @Override
  public void deleteIfUnused(String group, long partitionId, Consumer<QueueOutcome> done) {
    change(group, partitionId, new QueueRequest.Delete(true), done);
  }

  private void change(
      String group, long partitionId, QueueRequest.Order order, Consumer<QueueOutcome> done) {
    if (group.length() > MAX_GROUP_CHARS) {
      refuse(Reason.NAME_TOO_LONG, done);
    } else {
      calls.change(group, partitionId, order, done);
    }
  }

  private void refuse(Reason reason, Consumer<QueueOutcome> done) {
    loops.replyHere(done).accept(new QueueOutcome.Refused(reason));
  }

  @Override
  public void describe(
      long partitionId, @Nullable String group, Consumer<@Nullable List<QueueCounts>> done) {
    calls.call(
        partitionId,
        _ -> new QueueRequest.Describe(group),
        DESCRIBE_NANOS,
        DESCRIBE_NANOS,
        reply -> {
          if (reply instanceof QueueReply.Described(var queues)) {
            done.accept(queues);
          } else {
            done.accept(null);
          }
        });
  }

  @Override
  public List<QueueCounts> ledHere() {
    return shards.all().stream().flatMap(shard -> shard.counts().stream()).toList();
  }

  @Override
  public double fullness() {
    return room.fullness();
  }

  @Override
  public long lettersWithoutCopies() {
    return lettersWithoutCopies.sum();
  }

  /** The rooms of queues, and of takes. */
  public List<SharedRoom> rooms() {
    return List.of(room.shared(1.5), roomForTakes.shared(1));
  }

  /** The heap that queues and takes have now. Any loop may ask. */
  public long usedBytes() {
    return room.usedBytes() + roomForTakes.usedBytes();
  }
}
