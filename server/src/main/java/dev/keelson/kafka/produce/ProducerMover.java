package dev.keelson.kafka.produce;

import dev.keelson.kafka.dialect.Quirk;
import dev.keelson.kafka.network.ClientContext;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import io.netty.util.AttributeKey;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides when a producer whose publishes this node keeps forwarding is sent to the leader, which
 * saves it a round trip. One batch is refused with a leader hint. The batches behind it are still
 * forwarded, and wait at the leader until the retry has arrived. Any loop may ask.
 *
 * <p>Only the Java client is moved, because it retries at once after a hint. librdkafka follows a
 * hint too, but backs off first, which costs more than forwarding does.
 */
final class ProducerMover {
  /** A node takes this long to hand off all its partitions, and a producer should move once. */
  private static final long SETTLE_NANOS = Nanos.seconds(2);

  /** Each move costs the leader a new connection, and some node a Metadata request. */
  private static final long BETWEEN_MOVES_NANOS = Nanos.millis(5);

  /**
   * How long a connection is left alone after a hint, since a client that cannot use the hint backs
   * off instead. Forwarding that is longer ago than this is forgotten.
   */
  private static final long REMEMBER_NANOS = Nanos.seconds(30);

  /** Belongs to the connection's loop. */
  private static final class Turn {
    long dueAtNanos = Long.MIN_VALUE;
  }

  private static final AttributeKey<Turn> TURN = AttributeKey.valueOf("turnToMove");

  private final Loop loop;
  private final AtomicLong nextMoveAtNanos = new AtomicLong();

  ProducerMover(Loop loop) {
    this.loop = loop;
  }

  /**
   * Whether to refuse a batch that would otherwise be forwarded. The batch must be idempotent, and
   * the answer must be able to name the leader.
   */
  boolean tryMove(ClientContext client) {
    if (!client.has(Quirk.FOLLOWS_HINT_AT_ONCE)) {
      return false;
    }
    long nowNanos = loop.nanos();
    Turn turn = client.state(TURN, _ -> new Turn());
    if (nowNanos > turn.dueAtNanos + REMEMBER_NANOS) {
      turn.dueAtNanos = nowNanos + SETTLE_NANOS;
    }
    long nextAtNanos = nextMoveAtNanos.get();
    if (nowNanos < Math.max(turn.dueAtNanos, nextAtNanos)
        || !nextMoveAtNanos.compareAndSet(nextAtNanos, nowNanos + BETWEEN_MOVES_NANOS)) {
      return false;
    }
    turn.dueAtNanos = nowNanos + REMEMBER_NANOS;
    return true;
  }
}
