package dev.keelson.peer.health;

import dev.keelson.loop.Nanos;

/**
 * How long one peer may be silent before its link counts as down. That is as short as the link's
 * own record allows: the gap that the peer has promised, some slack, and the most by which the peer
 * has lately overrun such a promise.
 */
public final class SilenceTimeout {
  private static final long MIN_SLACK_NANOS = Nanos.millis(100);
  private static final long LONGEST_NANOS = Nanos.millis(350);

  /** An overrun is remembered for between one and two of these. */
  private static final long PERIOD_NANOS = Nanos.seconds(10);

  private boolean hasHadLink;
  private long periodEndNanos;
  private long worstNanos;
  private long earlierWorstNanos;

  /**
   * A first link has no record, so it gets twice the usual slack. A later link gets the most, since
   * the last may have been given up too soon.
   */
  public void onLinkUp(long nowNanos) {
    periodEndNanos = nowNanos + PERIOD_NANOS;
    earlierWorstNanos = hasHadLink ? LONGEST_NANOS : MIN_SLACK_NANOS;
    hasHadLink = true;
  }

  /** The peer has been heard, this much later than it had promised. That is usually negative. */
  public void onHeard(long overrunNanos, long nowNanos) {
    if (nowNanos >= periodEndNanos) {
      periodEndNanos = nowNanos + PERIOD_NANOS;
      earlierWorstNanos = worstNanos;
      worstNanos = 0;
    }
    worstNanos = Math.max(worstNanos, overrunNanos);
  }

  public long nanos(long promisedGapNanos) {
    long overrunNanos = Math.max(worstNanos, earlierWorstNanos);
    return Math.min(promisedGapNanos + MIN_SLACK_NANOS + overrunNanos, LONGEST_NANOS);
  }
}
