package dev.keelson.kafka.produce;

import dev.keelson.kafka.dialect.Quirk;
import dev.keelson.kafka.network.ClientContext;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import io.netty.util.AttributeKey;
import java.util.function.BooleanSupplier;

/**
 * Keeps kafkajs from dropping a part of a send. That client looks up the leader of each topic of a
 * send in turn, and connects to it before the next. If its gateway changes meanwhile, the send goes
 * to both. It then drops a part that gets a retriable error or loses its connection, since its
 * retry skips the node that has answered. Any loop may ask.
 */
public final class SplitSends {
  /** kafkajs allows a second to connect to the other gateway, and ten to sign in. */
  private static final long CONNECT_NANOS = Nanos.seconds(11);

  /** For so long after a node is fit again, or has begun to stop, others may say otherwise. */
  private static final long STALE_NANOS = Nanos.seconds(1);

  private static final long LOOK_NANOS = Nanos.millis(50);

  /** A little less than the silence at which the other nodes name another gateway. */
  private static final long STALL_NANOS = Nanos.millis(400);

  /** Belongs to the connection's loop. */
  private static final class LastRefusal {
    long atNanos = Long.MIN_VALUE;
  }

  private static final AttributeKey<LastRefusal> KEY = AttributeKey.valueOf("sentAway");

  /** A time in which this node may have been passed over as a gateway. */
  private record Spell(long fromNanos, long toNanos) {}

  private final Loop control;
  private final BooleanSupplier isUnfit;
  private long lookedAtNanos;
  private volatile Spell spell = new Spell(Long.MIN_VALUE, Long.MIN_VALUE);

  /** {@code isUnfit} says whether this node is sick, stopping or cut off. */
  public SplitSends(Loop control, BooleanSupplier isUnfit) {
    this.control = control;
    this.isUnfit = isUnfit;
    lookedAtNanos = control.nanos();
    control.every(LOOK_NANOS, this::look);
  }

  /** Notes whether this node is unfit, or has just stood still. Only for the control loop. */
  public void look() {
    long nowNanos = control.nanos();
    if (nowNanos - lookedAtNanos > STALL_NANOS || isUnfit.getAsBoolean()) {
      boolean goesOn = spell.toNanos > nowNanos - CONNECT_NANOS;
      // The answer to a sign-in from just before the last look may not have left.
      spell =
          new Spell(goesOn ? spell.fromNanos : lookedAtNanos - LOOK_NANOS, nowNanos + STALE_NANOS);
    }
    lookedAtNanos = nowNanos;
  }

  /**
   * Whether a sick or stopping gateway may refuse a publish. It may not soon after the connection
   * was made, or soon after a refusal, which has made the client connect to another node.
   */
  boolean tryToSendAway(ClientContext client) {
    long nowNanos = control.loops().nanos();
    LastRefusal last = client.state(KEY, _ -> new LastRefusal());
    boolean isWhole = Math.max(client.connectedNanos(), last.atNanos) <= nowNanos - CONNECT_NANOS;
    if (isWhole) {
      last.atNanos = nowNanos;
    }
    return isWhole;
  }

  /**
   * Whether the client's gateway has probably changed while it signed in here, and a part may still
   * come. Its publishes are then saved or fail for good, and its connection stays open.
   */
  public boolean isLikely(ClientContext client) {
    return isLikelyFor(0, client);
  }

  /** Whether a likely part can wait for a node that is cut off, and still get its answer. */
  boolean mayWait(ClientContext client) {
    return isLikelyFor(STALE_NANOS, client);
  }

  private boolean isLikelyFor(long moreNanos, ClientContext client) {
    Spell latest = spell;
    long letInNanos = client.connectedNanos();
    return latest.fromNanos <= letInNanos
        && letInNanos <= latest.toNanos
        && control.loops().nanos() + moreNanos < letInNanos + CONNECT_NANOS
        && client.isSignedIn()
        && !client.hasAskedForVersions()
        && client.use() != ClientContext.Use.READS;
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
