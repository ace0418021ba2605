package dev.keelson.partition.replication;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.transport.PeerRpc;
import dev.keelson.peer.transport.Service;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Acknowledgments that catch-up data has arrived, which come before it is durable. A leader asks
 * for one behind the chunks that it sends, so the answer says that they have left the link. It also
 * says how many leaders are sending catch-up data to the follower's node: each leader sees only its
 * own link, and together they could saturate that node's network. Each shard of a leader's node
 * counts as a leader. The control loop answers.
 */
public final class CatchUpAcks {
  /**
   * A leader counts as sending for this long after it last asked: several times the gap between two
   * chunks at the slowest rate.
   */
  private static final long ACTIVE_LEADER_NANOS = Nanos.millis(300);

  private static final long TIMEOUT_NANOS = Nanos.seconds(10);

  private record Leader(int node, int shard) {}

  private final Loop loop;
  private final Map<Leader, Long> askedAtNanosByLeader = new HashMap<>();

  public CatchUpAcks(Loop loop, PeerRpc rpc) {
    this.loop = loop;

    rpc.respond(
        Service.CATCH_UP_ACK,
        in -> in.hasRemaining() ? in.get() : 0,
        (from, shard, reply) -> acknowledge(new Leader(from, shard), reply));
  }

  /** {@code done} gets the number of leaders, at least 1, and is called if the link fails too. */
  static void ask(PeerRpc rpc, Loop shard, int follower, IntConsumer done) {
    rpc.call(
        follower,
        Service.CATCH_UP_ACK,
        ByteBuffer.allocate(1).put(0, (byte) shard.loops().indexOf(shard)),
        TIMEOUT_NANOS,
        ByteBuffer::getInt,
        leaders -> done.accept(leaders == null ? 1 : Math.max(1, leaders)));
  }

  private void acknowledge(Leader leader, Consumer<ByteBuffer> reply) {
    long nowNanos = loop.nanos();
    askedAtNanosByLeader.put(leader, nowNanos);
    askedAtNanosByLeader
        .values()
        .removeIf(askedAtNanos -> nowNanos - askedAtNanos > ACTIVE_LEADER_NANOS);
    reply.accept(ByteBuffer.allocate(Integer.BYTES).putInt(0, askedAtNanosByLeader.size()));
  }
}
