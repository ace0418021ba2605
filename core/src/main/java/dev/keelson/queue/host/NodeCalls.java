package dev.keelson.queue.host;

import dev.keelson.cluster.Cluster;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Loops;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.transport.PeerRpc;
import java.util.function.Consumer;
import java.util.function.Function;

/** Asks a node that need not lead the partition, once. Any loop may call. */
record NodeCalls(Loops loops, Function<Loop, PeerRpc> rpcs, Cluster cluster) {
  private static final int FIRST_WIRE_VERSION = 8;
  private static final long TIMEOUT_NANOS = Nanos.seconds(2);

  /** The answer is {@link QueueReply#NOT_HERE} if the node gives none. */
  void ask(int node, long partitionId, QueueRequest request, Consumer<QueueReply> done) {
    Consumer<QueueReply> back = loops.replyHere(done);
    Loop shard = loops.shardOf(partitionId);
    shard.execute(
        () -> {
          PeerRpc rpc = rpcs.apply(shard);
          if (node == cluster.self() || understands(rpc, node)) {
            QueueCalls.PROTOCOL.call(
                rpc,
                node,
                partitionId,
                request,
                TIMEOUT_NANOS,
                reply -> back.accept(reply == null ? QueueReply.NOT_HERE : reply));
          } else {
            back.accept(QueueReply.NOT_HERE);
          }
        });
  }

  private static boolean understands(PeerRpc rpc, int node) {
    var hello = rpc.pathTo(node) == null ? null : rpc.paths().helloOf(node);
    return hello != null && hello.release().wireVersions().max() >= FIRST_WIRE_VERSION;
  }
}
