package dev.keelson.kafka.produce;

import dev.keelson.kafka.dialect.Quirk;
import dev.keelson.kafka.network.ClientContext;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.concurrent.atomic.AtomicInteger;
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
   * To forward this many batches costs more than a move, so the next then comes sooner. A client
   * that must sign in again keeps to the usual pace, since its move costs ten times as much.
   */
  private static final int BATCHES_WORTH_A_MOVE = 16;

  /** However much is forwarded, the leaders' control loops must keep time for their heartbeats. */
  private static final long SHORTEST_BETWEEN_MOVES_NANOS = Nanos.micros(500);

  /**
   * How long a connection is left alone after a hint, since a client that cannot use the hint backs
   * off instead. Forwarding that is longer ago than this is forgotten.
   */
  private static final long REMEMBER_NANOS = Nanos.seconds(30);

  private final Loop loop;
  private final AtomicLong movedAtNanos = new AtomicLong(-BETWEEN_MOVES_NANOS);
  private final AtomicInteger forwardedSinceMove = new AtomicInteger();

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
    ProducerSession producer = ProducerSession.of(client);
    if (nowNanos > producer.movesAtNanos + REMEMBER_NANOS) {
      producer.movesAtNanos = nowNanos + SETTLE_NANOS;
    }
    if (nowNanos < producer.movesAtNanos) {
      return false;
    }
    boolean isWorthIt =
        forwardedSinceMove.incrementAndGet() > BATCHES_WORTH_A_MOVE && !client.isSignedIn();
    long lastNanos = movedAtNanos.get();
    if (nowNanos - lastNanos < (isWorthIt ? SHORTEST_BETWEEN_MOVES_NANOS : BETWEEN_MOVES_NANOS)
        || !movedAtNanos.compareAndSet(lastNanos, nowNanos)) {
      return false;
    }
    forwardedSinceMove.set(0);
    producer.movesAtNanos = nowNanos + REMEMBER_NANOS;
    return true;
  }
}
