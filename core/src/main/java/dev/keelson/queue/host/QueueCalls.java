package dev.keelson.queue.host;

import dev.keelson.cluster.Cluster;
import dev.keelson.coordinator.LeaderCalls;
import dev.keelson.coordinator.Protocol;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Loops;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.PerLoop;
import dev.keelson.partition.Partitions;
import dev.keelson.peer.transport.PeerRpc;
import dev.keelson.peer.transport.Service;
import dev.keelson.queue.QueueOutcome;
import dev.keelson.queue.QueueOutcome.Reason;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Carries requests to partitions' leaders. Any loop may call, and is answered later. */
final class QueueCalls {
  /** Makes each attempt's request. */
  interface Attempts {
    QueueRequest next(boolean isRetry);
  }

  static final Protocol<QueueRequest, QueueReply> PROTOCOL =
      new Protocol<>(
          Service.QUEUES,
          QueueRequest::write,
          QueueRequest::read,
          QueueReply::write,
          QueueReply::read,
          QueueReply.NOT_HERE);

  private static final long CHANGE_TIMEOUT_NANOS = Nanos.seconds(5);
  private static final long CHANGE_PATIENCE_NANOS = Nanos.seconds(10);

  /** A shard remembers who last answered for so many partitions. */
  private static final int MAX_REMEMBERED = 1_024;

  private final Loops loops;
  private final Function<Loop, PeerRpc> rpcs;
  private final Partitions partitions;
  private final Cluster cluster;
  private final PerLoop<QueueShard> shards;
  private final PerLoop<Map<Long, LeaderCalls<QueueRequest, QueueReply>>> remembered;

  QueueCalls(
      Loops loops,
      Function<Loop, PeerRpc> rpcs,
      Partitions partitions,
      Cluster cluster,
      PerLoop<QueueShard> shards) {
    this.loops = loops;
    this.rpcs = rpcs;
    this.partitions = partitions;
    this.cluster = cluster;
    this.shards = shards;
    remembered = loops.each(_ -> new HashMap<>());
    for (Loop shard : loops.shards()) {
      PeerRpc rpc = rpcs.apply(shard);
      var outlets = new HashMap<Integer, Outlet>();
      PROTOCOL.serve(
          rpc,
          (from, partitionId, request, reply) -> {
            Outlet outlet =
                outlets.computeIfAbsent(from, _ -> new Outlet(rpc, from, loops.shards().size()));
            shards.get().serve(partitionId, request, outlet, reply);
          });
    }
  }

  /** Repeats the order until a leader has answered. The log tells a retry from a new order. */
  void change(
      String group, long partitionId, QueueRequest.Order order, Consumer<QueueOutcome> done) {
    long id = loops.current().random().nextLong();
    call(
        partitionId,
        isRetry -> new QueueRequest.Change(group, id, isRetry, order),
        CHANGE_TIMEOUT_NANOS,
        CHANGE_PATIENCE_NANOS,
        reply ->
            done.accept(
                reply instanceof QueueReply.Ended(QueueOutcome outcome)
                    ? outcome
                    : new QueueOutcome.Unknown()));
  }

  /** With no patience there is just one attempt. */
  void call(
      long partitionId,
      Attempts attempts,
      long timeoutNanos,
      long patienceNanos,
      Consumer<QueueReply> done) {
    var call = new Call(partitionId, attempts, timeoutNanos, patienceNanos, loops.replyHere(done));
    loops.shardOf(partitionId).execute(call::begin);
  }

  private final class Call {
    private final long partitionId;
    private final Attempts attempts;
    private final long timeoutNanos;
    private final long patienceNanos;
    private final Consumer<QueueReply> reply;
    private boolean isRetry;

    Call(
        long partitionId,
        Attempts attempts,
        long timeoutNanos,
        long patienceNanos,
        Consumer<QueueReply> reply) {
      this.partitionId = partitionId;
      this.attempts = attempts;
      this.timeoutNanos = timeoutNanos;
      this.patienceNanos = patienceNanos;
      this.reply = reply;
    }

    void begin() {
      if (!hasStream()) {
        reply.accept(QueueReply.refused(Reason.NO_LEADER));
      } else if (partitions.leadership(partitionId) == null) {
        askLeader();
      } else {
        isRetry = true;
        shards.get().serve(partitionId, attempts.next(false), null, this::onOwnReply);
      }
    }

    private boolean hasStream() {
      return cluster.metadata().topicOf(partitionId) != null;
    }

    private void onOwnReply(QueueReply answer) {
      if (answer.equals(QueueReply.NOT_HERE) && patienceNanos > 0) {
        askLeader();
      } else {
        reply.accept(answer);
      }
    }

    private void askLeader() {
      Map<Long, LeaderCalls<QueueRequest, QueueReply>> known = remembered.get();
      if (known.size() > MAX_REMEMBERED) {
        known.clear();
      }
      Loop shard = loops.current();
      known
          .computeIfAbsent(
              partitionId,
              _ -> new LeaderCalls<>(shard, rpcs.apply(shard), cluster, partitionId, PROTOCOL))
          .call(this::next, timeoutNanos, patienceNanos, reply);
    }

    private @Nullable QueueRequest next() {
      QueueRequest request = hasStream() ? attempts.next(isRetry) : null;
      isRetry = true;
      return request;
    }
  }
}
