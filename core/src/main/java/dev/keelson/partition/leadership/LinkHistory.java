package dev.keelson.partition.leadership;

import dev.keelson.loop.Nanos;

/**
 * How long the link to a peer must have been up before that peer is handed its partitions back. The
 * time doubles whenever the link is lost soon after a hand-back, so a node that keeps dropping out
 * is soon left without partitions, though no single failure makes it sick.
 */
final class LinkHistory {
  private static final long FIRST_NANOS = Nanos.seconds(5);
  private static final long LONGEST_NANOS = Nanos.seconds(1_280);

  /** A link that has lasted this much longer than it had to is forgiven its past. */
  private static final long FORGIVEN_AFTER_NANOS = Nanos.seconds(300);

  private long linkedAtNanos;
  private long steadyAfterNanos = FIRST_NANOS;

  /** {@code wasHandedBack} tells of the peer's last link. */
  void onLinkUp(long nowNanos, boolean wasHandedBack) {
    if (nowNanos - linkedAtNanos > steadyAfterNanos + FORGIVEN_AFTER_NANOS) {
      steadyAfterNanos = FIRST_NANOS;
    } else if (wasHandedBack) {
      steadyAfterNanos = Math.min(2 * steadyAfterNanos, LONGEST_NANOS);
    }
    linkedAtNanos = nowNanos;
  }

  boolean isSteady(long nowNanos) {
    return nowNanos >= steadyAtNanos();
  }

  long steadyAtNanos() {
    return linkedAtNanos + steadyAfterNanos;
  }

  boolean hasRelapsed() {
    return steadyAfterNanos > FIRST_NANOS;
  }
}
