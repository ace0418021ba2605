package dev.keelson.peer.health;

import dev.keelson.loop.Nanos;
import org.jspecify.annotations.Nullable;

/**
 * How late the network makes the link to one peer, as either end sees it. The time for which work
 * has waited at the two ends is taken off, so neither a busy node nor a stalled one makes its links
 * look bad. It belongs to the control loop, and outlives any one link.
 */
public final class LinkWatch {
  /** A lost link counts as the shortest silence that would have ended it. */
  private static final long LOSS_NANOS = Nanos.millis(125);

  /** The worse of the two directions, in each period. */
  final LateTime late = new LateTime();

  final LateTime inbound = new LateTime();
  final LateTime outbound = new LateTime();
  private Lateness theirs = Lateness.NONE;

  /** The peer's noise before its link was last lost. If it has restarted, it has forgotten that. */
  private Lateness earlier = Lateness.NONE;

  private int periodsUnheard = LateTime.PERIODS;
  private boolean isDown;
  private boolean isPeerSick;
  private long worstDelayNanos;
  private long theirWorstNanos;
  private long lastLateNanos;

  /**
   * Takes a heartbeat that has just come.
   *
   * @param delayNanos the heartbeat's round trip or, if longer, how late the data is that was sent
   *     before it
   * @param report null if the peer's release is too early to send one
   */
  public void onHeartbeat(long delayNanos, @Nullable Lateness report) {
    isDown = false;
    if (report != null) {
      theirs = report;
      periodsUnheard = 0;
      worstDelayNanos = Math.max(worstDelayNanos, delayNanos - report.waitNanos());
      theirWorstNanos = Math.max(theirWorstNanos, report.linkNanos());
    }
  }

  /** Takes what the peer's latest heartbeat says of it. */
  public void onPeersReport(DiskReport report) {
    isPeerSick = report.fitness() == DiskReport.Fitness.SICK;
  }

  public void onLinkDown() {
    isDown = true;
    earlier = theirs();
    worstDelayNanos = Math.max(worstDelayNanos, LOSS_NANOS);
  }

  void endPeriod(long period, long ownWaitNanos) {
    lastLateNanos = Math.max(0, worstDelayNanos - ownWaitNanos - LateTime.ALLOWED_NANOS);
    long worseNanos = Math.max(lastLateNanos, theirWorstNanos);
    late.put(period, worseNanos);
    inbound.put(period, lastLateNanos);
    // The peer cannot report on a link that is down.
    outbound.put(period, isDown ? worseNanos : theirWorstNanos);
    worstDelayNanos = 0;
    theirWorstNanos = 0;
    periodsUnheard++;
    if (!isDown) {
      earlier = earlier.withNoiseTimes(SickNodeDetector.KEPT_EACH_PERIOD);
    }
  }

  /** A link that keeps going down still counts. That of a peer which stays away soon does not. */
  boolean isKnown() {
    return periodsUnheard < LateTime.PERIODS;
  }

  boolean isDown() {
    return isDown;
  }

  boolean isPeerSick() {
    return isPeerSick;
  }

  /** By this end's own measure. */
  long lastLateNanos() {
    return lastLateNanos;
  }

  Lateness theirs() {
    return theirs.withNoiseOfAtLeast(earlier);
  }
}
