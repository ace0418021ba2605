package dev.keelson.queue.host;

import dev.keelson.cluster.Cluster;
import dev.keelson.partition.window.Holder;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * The holders that are tied to this node, and have not ended. A node that starts has none, so its
 * earlier locks end however briefly it was away. Any loop may call.
 */
final class Sessions {
  private final Cluster cluster;
  private final NodeCalls nodes;
  private final Set<Long> open = ConcurrentHashMap.newKeySet();

  Sessions(Cluster cluster, NodeCalls nodes) {
    this.cluster = cluster;
    this.nodes = nodes;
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
  void ask(long partitionId, int node, List<Holder> holders, Consumer<List<Holder>> ended) {
    nodes.ask(
        node,
        partitionId,
        new QueueRequest.WhichHaveEnded(holders),
        reply -> {
          if (reply instanceof QueueReply.EndedSessions(List<Holder> some)) {
            ended.accept(some);
          }
        });
  }
}
