package dev.keelson.partition.replication;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.transport.PeerRpc;
import dev.keelson.peer.transport.Service;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;

/**
 * Acknowledgments that catch-up data has arrived, which come before it is durable. A leader asks
 * for one behind the chunks that it sends, so the answer says that they have left the link. It also
 * says how many leaders are sending catch-up data to the follower's node: each leader sees only its
 * own link, and together they could saturate that node's network.
 */
public final class CatchUpAcks {
  /**
   * A leader counts as sending for this long after it last asked: several times the gap between two
   * chunks at the slowest rate.
   */
  private static final long ACTIVE_LEADER_NANOS = Nanos.millis(300);

  private static final long TIMEOUT_NANOS = Nanos.seconds(10);

  private final Loop loop;
  private final PeerRpc rpc;
  private final Map<Integer, Long> askedAtNanosByNode = new HashMap<>();

  public CatchUpAcks(Loop loop, PeerRpc rpc) {
    this.loop = loop;
    this.rpc = rpc;
    rpc.respond(
        Service.CATCH_UP_ACK, Function.identity(), (from, _, reply) -> acknowledge(from, reply));
  }

  /** {@code done} gets the number of leaders, at least 1, and is called if the link fails too. */
  void ask(int follower, IntConsumer done) {
    rpc.call(
        follower,
        Service.CATCH_UP_ACK,
        ByteBuffer.allocate(0),
        TIMEOUT_NANOS,
        ByteBuffer::getInt,
        leaders -> done.accept(leaders == null ? 1 : Math.max(1, leaders)));
  }

  private void acknowledge(int leader, Consumer<ByteBuffer> reply) {
    long nowNanos = loop.nanos();
    askedAtNanosByNode.put(leader, nowNanos);
    askedAtNanosByNode
        .values()
        .removeIf(askedAtNanos -> nowNanos - askedAtNanos > ACTIVE_LEADER_NANOS);
    reply.accept(ByteBuffer.allocate(Integer.BYTES).putInt(0, askedAtNanosByNode.size()));
  }
}
