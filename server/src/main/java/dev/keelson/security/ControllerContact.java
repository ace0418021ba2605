package dev.keelson.security;

import dev.keelson.cluster.Cluster;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.function.BooleanSupplier;

/**
 * Has the controller confirm this node's metadata every second. A refusal is decided at once, on
 * any loop, and so cannot wait for a confirmation of its own.
 */
final class ControllerContact {
  private static final long PERIOD_NANOS = Nanos.seconds(1);
  private static final long TICK_NANOS = Nanos.millis(250);
  private static final long PAUSE_NANOS = Nanos.seconds(1);

  /** Leaves time for the election of a controller. */
  private static final long TRUST_NANOS = Nanos.seconds(3);

  /** A confirmation that was asked for. Until {@code dueNanos} the one before it will do. */
  private record Round(BooleanSupplier isConfirmed, long dueNanos) {}

  private final Loop control;
  private final Cluster cluster;
  private volatile Round round = new Round(() -> true, 0);
  private volatile long tickedAtNanos;
  private long askedAtNanos;

  ControllerContact(Loop control, Cluster cluster) {
    this.control = control;
    this.cluster = cluster;
    tickedAtNanos = control.nanos();
    control.every(TICK_NANOS, this::tick);
  }

  /** Any loop may ask. */
  boolean isLost() {
    long nowNanos = control.nanos();
    if (hasStoodStill(nowNanos)) {
      return true;
    }
    Round latest = round;
    return nowNanos > latest.dueNanos && !latest.isConfirmed.getAsBoolean();
  }

  private boolean hasStoodStill(long nowNanos) {
    return nowNanos - tickedAtNanos > PAUSE_NANOS;
  }

  /** A confirmation that was on its way when this node was paused says nothing of the pause. */
  private void tick() {
    long nowNanos = control.nanos();
    boolean wasPaused = hasStoodStill(nowNanos);
    boolean isDue = round.isConfirmed.getAsBoolean() && nowNanos - askedAtNanos >= PERIOD_NANOS;
    if ((wasPaused || isDue) && cluster.isSyncedWithController()) {
      long dueNanos = wasPaused ? 0 : nowNanos + TRUST_NANOS - PERIOD_NANOS;
      round = new Round(cluster.confirmMetadata(), dueNanos);
      askedAtNanos = nowNanos;
    }
    tickedAtNanos = nowNanos;
  }
}
