package dev.keelson.queue.host;

import dev.keelson.cluster.Cluster;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.window.Holder;
import dev.keelson.peer.transport.PeerRpc;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The holders that are tied to this node, and have not ended. A node that starts has none, so its
 * earlier locks end however briefly it was away. Any loop may call.
 */
final class Sessions {
  private static final int FIRST_WIRE_VERSION = 8;
  private static final long TIMEOUT_NANOS = Nanos.seconds(2);

  private final Cluster cluster;
  private final Function<Loop, PeerRpc> rpcs;
  private final Set<Long> open = ConcurrentHashMap.newKeySet();

  Sessions(Cluster cluster, Function<Loop, PeerRpc> rpcs) {
    this.cluster = cluster;
    this.rpcs = rpcs;
  }

  void onTake(Holder holder) {
    if (holder.node() == cluster.self() && !open.contains(holder.id())) {
      open.add(holder.id());
    }
  }

  void end(Holder holder) {
    open.remove(holder.id());
  }

  /** False for another node's holder, of which only {@link #ask} can tell. */
  boolean hasEnded(Holder holder) {
    return holder.node() == cluster.self() && !open.contains(holder.id());
  }

  /** Asks another node which of its holders have ended. Without an answer, none has. */
  void ask(
      Loop shard, long partitionId, int node, List<Holder> holders, Consumer<List<Holder>> ended) {
    PeerRpc rpc = rpcs.apply(shard);
    var hello = rpc.pathTo(node) == null ? null : rpc.paths().helloOf(node);
    if (hello != null && hello.release().wireVersions().max() >= FIRST_WIRE_VERSION) {
      QueueCalls.PROTOCOL.call(
          rpc,
          node,
          partitionId,
          new QueueRequest.WhichHaveEnded(holders),
          TIMEOUT_NANOS,
          reply -> {
            if (reply instanceof QueueReply.EndedSessions(List<Holder> some)) {
              ended.accept(some);
            }
          });
    }
  }
}
