package dev.keelson.kafka.produce;

import dev.keelson.kafka.dialect.Quirk;
import dev.keelson.kafka.network.ClientContext;
import dev.keelson.loop.Nanos;
import io.netty.util.AttributeKey;

/**
 * Decides when a sick or stopping gateway may send kafkajs away. That client looks up the leader of
 * each topic of a send in turn, and connects to it before the next. If its gateway changes
 * meanwhile, the send goes to both. It then drops whichever part is refused, since its retry skips
 * the node that has answered. So no publish is refused while it may be such a part: soon after its
 * connection was made, or soon after a refusal, which has made the client connect to another node.
 */
public final class SplitSends {
  /** kafkajs allows a second to connect and ten to sign in. */
  private static final long CONNECT_NANOS = Nanos.seconds(11);

  /** How long after the metadata has changed a client may still be acting on the old. */
  private static final long STALE_NANOS = Nanos.seconds(1);

  /** Belongs to the connection's loop. */
  private static final class LastRefusal {
    long atNanos = Long.MIN_VALUE;
  }

  private static final AttributeKey<LastRefusal> KEY = AttributeKey.valueOf("sentAway");

  private SplitSends() {}

  static boolean tryToSendAway(ClientContext client, long nowNanos) {
    LastRefusal last = client.state(KEY, _ -> new LastRefusal());
    boolean isWhole = Math.max(client.connectedNanos(), last.atNanos) <= nowNanos - CONNECT_NANOS;
    if (isWhole) {
      last.atNanos = nowNanos;
    }
    return isWhole;
  }

  /**
   * Whether a part may be on its way from a client that was connecting as this node began to stop.
   */
  public static boolean mayBeComing(ClientContext client, long stopNanos) {
    return client.has(Quirk.MAY_HAVE_GATEWAY)
        && client.use() != ClientContext.Use.READS
        && client.connectedNanos() > stopNanos - STALE_NANOS;
  }
}
