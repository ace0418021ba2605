package dev.keelson.peer.health;

import dev.keelson.loop.Nanos;
import java.util.ArrayDeque;

/**
 * How promptly one peer answers pings. They travel with the data, and are answered by the threads
 * that handle it, so they are late when a publish would be: for lost packets, a long way, or a
 * process that is not running. A ping that is still unanswered counts as soon as it is late.
 *
 * <p>It belongs to the control loop.
 */
public final class RoundTrips {
  /** The latest pings that are kept, one bit each: 1.6 s of them, while they go at every tick. */
  static final int WINDOW = Long.SIZE;

  private static final int QUARTER = WINDOW / 4;
  private static final int LONG_WINDOW = 600;
  private static final int MAX_UNANSWERED = 64;
  private static final double TAIL_STEP = 0.1;
  private static final long IDLE_AFTER_NANOS = Nanos.millis(100);

  /** When each unanswered ping was sent, oldest first. */
  private final ArrayDeque<Long> unanswered = new ArrayDeque<>();

  /** How many of the oldest unanswered pings have been counted already, or are not to be. */
  private int settled;

  private final LostHeartbeats lostHeartbeats = new LostHeartbeats();
  private long lateNanos = Long.MAX_VALUE;
  private long lateBits;
  private int samples;
  private double longTermLateShare;

  private long usualNanos;
  private double tailNanos = Nanos.millis(1);
  private long pingedAtNanos = Long.MIN_VALUE / 2;

  /** Records a ping, or returns false if too many are unanswered to send another. */
  public boolean trySend(long nowNanos) {
    if (unanswered.size() >= MAX_UNANSWERED) {
      return false;
    }
    unanswered.addLast(nowNanos);
    pingedAtNanos = nowNanos;
    return true;
  }

  public void onAnswer(long nowNanos) {
    Long sentNanos = unanswered.pollFirst();
    if (sentNanos == null) {
      return;
    }
    long tookNanos = nowNanos - sentNanos;
    followUsual(tookNanos);
    if (settled > 0) {
      settled--;
    } else {
      record(tookNanos);
    }
  }

  /** An idle link gets no pings, and its heartbeats stand in for them. */
  public void onHeartbeat(long tookNanos, long nowNanos) {
    lostHeartbeats.record(tookNanos, lateNanos);
    if (unanswered.isEmpty() && nowNanos - pingedAtNanos > IDLE_AFTER_NANOS) {
      followUsual(tookNanos);
      record(tookNanos);
    }
  }

  /**
   * Follows the median and the 95th percentile, in steps, so that one very late answer moves them
   * little.
   */
  private void followUsual(long tookNanos) {
    long stepNanos = samples == 0 ? Long.MAX_VALUE : Math.max(usualNanos / 8, Nanos.micros(50));
    usualNanos += Math.clamp(tookNanos - usualNanos, -stepNanos, stepNanos);
    tailNanos =
        Math.max(
            (double) Nanos.micros(100),
            tailNanos * Math.exp(TAIL_STEP * (tookNanos > tailNanos ? 0.95 : -0.05)));
  }

  /** The unanswered pings are behind a large message, so their times say nothing of the peer. */
  public void excuseUnanswered() {
    settled = unanswered.size();
  }

  /**
   * Takes a tick in which the link has carried so much that pings queue behind the data. What
   * counts then is whether the peer has kept answering.
   */
  public void onBulkTick(long longestSilenceNanos) {
    excuseUnanswered();
    record(longestSilenceNanos);
  }

  public boolean hasUnansweredSince(long nanos) {
    return !unanswered.isEmpty() && unanswered.getFirst() < nanos;
  }

  public void onLinkDown() {
    unanswered.clear();
    settled = 0;
  }

  /** Sets how long a ping may take, and counts those that have waited longer. */
  void review(long nowNanos, long newLateNanos) {
    lateNanos = newLateNanos;
    int overdue = 0;
    for (long sentNanos : unanswered) {
      overdue += nowNanos - sentNanos > lateNanos ? 1 : 0;
    }
    for (; settled < overdue; settled++) {
      record(Long.MAX_VALUE);
    }
  }

  private void record(long tookNanos) {
    boolean late = tookNanos > lateNanos;
    lateBits = lateBits << 1 | (late ? 1 : 0);
    samples = Math.min(samples + 1, LONG_WINDOW);
    longTermLateShare += ((late ? 1 : 0) - longTermLateShare) / LONG_WINDOW;
  }

  boolean isKnown() {
    return samples >= QUARTER;
  }

  long usualNanos() {
    return usualNanos;
  }

  double recentLateShare() {
    return Long.bitCount(lateBits) / (double) WINDOW;
  }

  double longTermLateShare() {
    return longTermLateShare;
  }

  /** The time within which nineteen answers in twenty come. */
  double tailNanos() {
    return tailNanos;
  }

  /** See {@link Lateness#lateQuarters}. */
  int lateQuarters() {
    return Lateness.quartersOf(lateBits, QUARTER);
  }

  LostHeartbeats lostHeartbeats() {
    return lostHeartbeats;
  }
}
