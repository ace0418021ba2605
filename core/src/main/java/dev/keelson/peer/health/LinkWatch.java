package dev.keelson.peer.health;

import dev.keelson.peer.health.Lateness.Symptoms;
import org.jspecify.annotations.Nullable;

/**
 * The packets that the link to one peer loses, and how late the network makes it, as either end
 * sees it. The time for which work has waited at the two ends is taken off, so neither a busy node
 * nor a stalled one makes its links look late. It belongs to the control loop, and outlives any one
 * link.
 */
public final class LinkWatch {
  /** The packets of one direction. */
  static final class Flow {
    final Window sent = new Window();
    final Window lost = new Window();
    private Packets inThisPeriod = Packets.NONE;

    private void add(Packets packets) {
      inThisPeriod = inThisPeriod.plus(packets);
    }

    private void endPeriod(long period) {
      sent.add(period, inThisPeriod.sent());
      lost.add(period, inThisPeriod.lost());
      inThisPeriod = Packets.NONE;
    }

    double lostShare() {
      return (double) lost.total() / Math.max(1, sent.total());
    }
  }

  final Flow inbound = new Flow();
  final Flow outbound = new Flow();

  private Symptoms noise = Symptoms.NONE;

  /** The peer's noise before its link was last lost. If it has restarted, it has forgotten that. */
  private Symptoms earlierNoise = Symptoms.NONE;

  private int periodsUnheard = Window.PERIODS;
  private boolean isDown;
  private long lostNowPerMillion = Lateness.UNKNOWN_LOSS;
  private long delayNanos;
  private long theirLateNanos;
  private long ownLateNanos;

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
      noise = report.noise();
      lostNowPerMillion = report.lostNowPerMillion();
      periodsUnheard = 0;
      this.delayNanos = delayNanos - report.waitNanos();
      theirLateNanos = report.linkNanos();
      inbound.add(report.packets());
    }
  }

  void onSent(Packets packets) {
    outbound.add(packets);
  }

  public void onLinkDown() {
    isDown = true;
    earlierNoise = noise();
    delayNanos = 0;
    theirLateNanos = 0;
  }

  /** A period with no heartbeat is as late as the one before. */
  void endPeriod(long period, long ownWaitNanos) {
    if (periodsUnheard++ == 0 || isDown) {
      ownLateNanos = Math.max(0, delayNanos - ownWaitNanos - SickNodeDetector.ALLOWED_NANOS);
    }
    inbound.endPeriod(period);
    outbound.endPeriod(period);
    if (!isDown) {
      earlierNoise = earlierNoise.onePeriodLater();
    }
  }

  /** A link that keeps going down still counts. That of a peer which stays away soon does not. */
  boolean isKnown() {
    return periodsUnheard < Window.PERIODS;
  }

  boolean isDown() {
    return isDown;
  }

  long ownLateNanos() {
    return ownLateNanos;
  }

  long lateNanos() {
    return Math.max(ownLateNanos, theirLateNanos);
  }

  Symptoms noise() {
    return noise.atLeast(earlierNoise);
  }

  long lostNowPerMillion() {
    return lostNowPerMillion;
  }
}
