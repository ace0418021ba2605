package dev.keelson.peer.health;

import dev.keelson.loop.Nanos;

/**
 * How long a node that has recovered must stay well before it is given its partitions back. The
 * time doubles with each relapse, so a node that fails again and again moves each partition only a
 * few times.
 */
public final class HoldDown {
  private static final long FIRST_NANOS = Nanos.seconds(10);
  static final long LONGEST_NANOS = Nanos.seconds(1_280);
  private static final long RESET_AFTER_NANOS = Nanos.seconds(3_600);

  private long lengthNanos;
  private long wellForNanos;
  private boolean holds;

  public HoldDown(boolean holds) {
    this.holds = holds;
  }

  public boolean holds() {
    return holds;
  }

  public void onUnwell() {
    if (!holds) {
      lengthNanos = wellForNanos > RESET_AFTER_NANOS ? 0 : lengthNanos;
      lengthNanos = Math.clamp(2 * lengthNanos, FIRST_NANOS, LONGEST_NANOS);
    }
    holds = true;
    wellForNanos = 0;
  }

  public void onWell(long elapsedNanos) {
    wellForNanos += elapsedNanos;
    holds &= wellForNanos < Math.max(lengthNanos, FIRST_NANOS);
  }
}
