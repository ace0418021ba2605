package dev.keelson.coordinator;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.transport.PeerRpc;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Carries requests to one partition's leader, wherever it is. A request may be carried out more
 * than once.
 */
public final class LeaderCalls<Q, R> {
  private static final long MAX_PAUSE_NANOS = Nanos.millis(250);

  private final Loop loop;
  private final PeerRpc rpc;
  private final Cluster cluster;
  private final long partitionId;
  private final Protocol<Q, R> protocol;
  private final R notHere;
  private int lastAnsweredBy = -1;

  /** It belongs to {@code loop}, which must be the partition's shard. */
  public LeaderCalls(
      Loop loop, PeerRpc rpc, Cluster cluster, long partitionId, Protocol<Q, R> protocol) {
    this.loop = loop;
    this.rpc = rpc;
    this.cluster = cluster;
    this.partitionId = partitionId;
    this.protocol = protocol;
    notHere = protocol.notHere();
  }

  /**
   * Asks until a leader answers. If none has in time, the reply is {@link Protocol#notHere}. Each
   * attempt gets the request anew, and null ends the call.
   */
  public void call(
      Supplier<@Nullable Q> request, long timeoutNanos, long patienceNanos, Consumer<R> done) {
    repeatWhile(then -> then.accept(true), request, timeoutNanos, patienceNanos, done);
  }

  /** The same, but each attempt after the first is made only once {@code isWanted} says yes. */
  public void repeatWhile(
      Consumer<Consumer<Boolean>> isWanted,
      Supplier<@Nullable Q> request,
      long timeoutNanos,
      long patienceNanos,
      Consumer<R> done) {
    attempt(isWanted, request, timeoutNanos, loop.nanos() + patienceNanos, 0, done);
  }

  private void attempt(
      Consumer<Consumer<Boolean>> isWanted,
      Supplier<@Nullable Q> request,
      long timeoutNanos,
      long deadlineNanos,
      int failures,
      Consumer<R> done) {
    Q asked = request.get();
    if (asked == null) {
      done.accept(notHere);
      return;
    }
    int node = nodeToAsk(failures);
    Consumer<Boolean> again =
        wanted -> {
          if (wanted) {
            attempt(isWanted, request, timeoutNanos, deadlineNanos, failures + 1, done);
          } else {
            done.accept(notHere);
          }
        };
    Consumer<@Nullable R> take =
        reply -> {
          if (reply != null && !reply.equals(notHere)) {
            lastAnsweredBy = node;
            done.accept(reply);
          } else if (loop.nanos() >= deadlineNanos) {
            done.accept(notHere);
          } else {
            lastAnsweredBy = lastAnsweredBy == node ? -1 : lastAnsweredBy;
            loop.schedule(
                Math.min(Nanos.millis((long) failures * failures), MAX_PAUSE_NANOS),
                () -> isWanted.accept(again));
          }
        };
    if (node == cluster.self() || rpc.pathTo(node) != null) {
      protocol.call(rpc, node, partitionId, asked, timeoutNanos, take);
    } else {
      take.accept(null); // A link is being opened, but the node may be dead.
    }
  }

  /**
   * Every other attempt goes to a replica, since replicas know of a new leader before gossip does.
   */
  private int nodeToAsk(int failures) {
    LeaderAndEpoch leader = cluster.leaderOf(partitionId);
    Placement placement = cluster.metadata().placement(partitionId);
    if (lastAnsweredBy >= 0) {
      return lastAnsweredBy;
    } else if (leader == null || placement == null) {
      return cluster.self();
    } else if (failures % 2 == 0 && cluster.isUp(leader.node())) {
      return leader.node();
    }
    return placement.allSlots().get(failures / 2 % placement.allSlots().size()).node();
  }
}
