package dev.keelson.peer.health;

import dev.keelson.loop.Nanos;
import dev.keelson.peer.health.DiskReport.Fitness;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds a node that is slow for any reason but its disk. A node cannot tell its own fault from its
 * peers', so each judges the others: it compares every peer's {@link RoundTrips} with the rest, and
 * says in its heartbeats what it finds. A node is sick if its peers find it late far more often
 * than they would excuse, leaving out the peer that finds it worst.
 *
 * <p>So when all nodes are equally noisy or overloaded, none is sick. Nor is either end of one bad
 * link, since commits can go by the others.
 */
public final class SickNodeDetector {
  /** A leader whose answers are no later than this can still keep publishes under 20 ms. */
  private static final long NEVER_LATE_BELOW_NANOS = Nanos.millis(8);

  /**
   * Measured against the other peers' slower answers, so that the noisier they are, the worse a
   * sick one must be.
   */
  private static final int LATE_AT_TIMES_TAIL = 4;

  /**
   * A peer whose usual answer is beyond both of these multiples of the others' times is not merely
   * noisy, and gets no further allowance.
   */
  private static final int FAR_AT_TIMES_USUAL = 4;

  private static final int FAR_AT_TIMES_TAIL = 2;

  /** How much more often than the other peers a peer must be late. */
  private static final int TIMES_AS_OFTEN = 6;

  /** On top of that, over a second or two. */
  private static final double SEVERE_SHARE = 0.05;

  /** Or over a quarter of a minute. */
  private static final double MILD_SHARE = 0.025;

  /** So a loss of 2% is severe. */
  private static final double LATE_PINGS_PER_LOST_HEARTBEAT = 2.5;

  /** Fewer links carry too few heartbeats in a second or two to tell a loss from bad luck. */
  private static final int FEWEST_PEERS_TO_COUNT_LOSSES = 7;

  private static final long QUIET_BEFORE_RECOVERY_NANOS = Nanos.seconds(3);

  /**
   * A node is busy for a while when it starts, when a large cluster forms around it, and when it is
   * given new replicas. That passes, so it counts as settled only this long after any of those.
   */
  private static final long WARM_UP_NANOS = Nanos.seconds(5);

  /** How long a node that is not settled must be accused. Streams may be created all day long. */
  private static final long PATIENCE_WHILE_UNSETTLED_NANOS = Nanos.seconds(20);

  private static final long OWN_STALLS_AVERAGED_OVER_NANOS = Nanos.seconds(2);

  private final HoldDown holdDown = new HoldDown(false);
  private @Nullable Sickness sickness;
  private boolean relapsed;
  private long unaccusedForNanos;
  private long settledForNanos;
  private long sinceNewReplicaNanos;
  private int mostPeers;
  private long accusedForNanos;
  private double ownStallShare;

  /** Counts the pings that have become late. Called each tick, with the peers that are linked. */
  public static void review(List<RoundTrips> peers, long nowNanos) {
    for (RoundTrips peer : peers) {
      double tailNanos = medianOfOthers(peers, peer, RoundTrips::tailNanos);
      double usualNanos = medianOfOthers(peers, peer, RoundTrips::usualNanos);
      double farNanos = Math.max(FAR_AT_TIMES_USUAL * usualNanos, FAR_AT_TIMES_TAIL * tailNanos);
      double lateNanos = peer.usualNanos() > farNanos ? farNanos : LATE_AT_TIMES_TAIL * tailNanos;
      peer.review(nowNanos, Math.max(NEVER_LATE_BELOW_NANOS, (long) lateNanos));
    }
  }

  public static Lateness judge(RoundTrips peer, List<RoundTrips> peers) {
    if (!peer.isKnown() || peers.stream().noneMatch(other -> other != peer && other.isKnown())) {
      return Lateness.UNKNOWN;
    }
    Lateness pings = judgePings(peer, peers);
    if (peers.stream().filter(RoundTrips::isKnown).count() < FEWEST_PEERS_TO_COUNT_LOSSES) {
      return pings;
    }
    LostHeartbeats lost = peer.lostHeartbeats();
    double share = LATE_PINGS_PER_LOST_HEARTBEAT * lost.recentShare();
    double excusedShare =
        LATE_PINGS_PER_LOST_HEARTBEAT * excused(meanLostShareOfOthers(peer, peers));
    return share - excusedShare > pings.recent() - pings.recentExcused()
        ? new Lateness(
            share, excusedShare, pings.longTerm(), pings.longTermExcused(), lost.quarters())
        : pings;
  }

  /** Losses are too rare for a median. Leaving out the worst lets two peers be found at once. */
  private static double meanLostShareOfOthers(RoundTrips peer, List<RoundTrips> peers) {
    return meanWithoutWorst(
        peers.stream().filter(other -> other != peer && other.isKnown()).toList(),
        other -> other.lostHeartbeats().highestShare());
  }

  private static Lateness judgePings(RoundTrips peer, List<RoundTrips> peers) {
    double longTermShare = medianOfOthers(peers, peer, RoundTrips::longTermLateShare);
    double recentShare =
        Math.max(longTermShare, medianOfOthers(peers, peer, RoundTrips::recentLateShare));

    return new Lateness(
        peer.recentLateShare(),
        excused(recentShare),
        peer.longTermLateShare(),
        excused(longTermShare),
        peer.lateQuarters());
  }

  /** Six times a large share could never be reached, though a peer were always late. */
  private static double excused(double othersShare) {
    return Math.min(TIMES_AS_OFTEN * othersShare, 2 * othersShare + 0.4);
  }

  private static boolean isAccused(List<Lateness> all) {
    List<Lateness> known = all.stream().filter(Lateness::isKnown).toList();
    int quarters = known.stream().mapToInt(Lateness::lateQuarters).reduce(0, (a, b) -> a | b);
    // One stall, however long, spans two quarters at most before its links count as down.
    return known.size() >= 2
        && Integer.bitCount(quarters) >= 3
        && (meanWithoutWorst(known, each -> each.recent() - each.recentExcused()) > SEVERE_SHARE
            || meanWithoutWorst(known, each -> each.longTerm() - each.longTermExcused())
                > MILD_SHARE);
  }

  private static <T> double meanWithoutWorst(List<T> all, ToDoubleFunction<T> figure) {
    DoubleSummaryStatistics figures = all.stream().mapToDouble(figure).summaryStatistics();
    return (figures.getSum() - figures.getMax()) / (double) (figures.getCount() - 1);
  }

  /** Of two others, the better: the worse may be sick as well. */
  private static double medianOfOthers(
      List<RoundTrips> peers, RoundTrips leftOut, ToDoubleFunction<RoundTrips> figure) {
    double[] figures = new double[peers.size()];
    int count = 0;
    for (RoundTrips peer : peers) {
      if (peer != leftOut && peer.isKnown()) {
        figures[count++] = figure.applyAsDouble(peer);
      }
    }
    Arrays.sort(figures, 0, count);
    return count == 0 ? 0 : figures[(count - 1) / 2];
  }

  /**
   * Takes one tick.
   *
   * @param stalledNanos how much later than planned the tick is, or the work of any shard
   * @param verdicts what each linked peer last said of this node
   */
  public void observe(
      long tickNanos, long stalledNanos, List<Lateness> verdicts, List<RoundTrips> peers) {
    long elapsedNanos = tickNanos + stalledNanos;
    double stalledShare =
        stalledNanos > NEVER_LATE_BELOW_NANOS / 2 ? stalledNanos / (double) elapsedNanos : 0;
    ownStallShare +=
        (stalledShare - ownStallShare)
            * Math.min(1, elapsedNanos / (double) OWN_STALLS_AVERAGED_OVER_NANOS);
    settledForNanos = verdicts.size() > mostPeers ? 0 : settledForNanos + tickNanos;
    mostPeers = Math.max(mostPeers, verdicts.size());
    sinceNewReplicaNanos += tickNanos;

    boolean accused = isAccused(verdicts);
    accusedForNanos = Math.max(0, accusedForNanos + (accused ? tickNanos : -tickNanos));
    if (accused
        && (sickness != null || isSettled() || accusedForNanos > PATIENCE_WHILE_UNSETTLED_NANOS)) {
      accusedForNanos = 0;
      relapsed = sickness == null ? holdDown.holds() : relapsed;
      sickness = guessSickness(peers);
      unaccusedForNanos = 0;
      holdDown.onUnwell();
    } else if ((unaccusedForNanos += tickNanos) > QUIET_BEFORE_RECOVERY_NANOS) {
      sickness = null;
      holdDown.onWell(tickNanos);
    }
  }

  /**
   * New replicas cost CPU, so they excuse only a node whose own ticks are late. A cluster that
   * forms can also swamp a node's network, which the node's ticks do not show.
   */
  private boolean isSettled() {
    return settledForNanos > WARM_UP_NANOS
        && (sinceNewReplicaNanos > WARM_UP_NANOS || ownStallShare <= MILD_SHARE);
  }

  /** The node has been given a new replica. */
  public void unsettle() {
    sinceNewReplicaNanos = 0;
  }

  private Sickness guessSickness(List<RoundTrips> peers) {
    if (ownStallShare > MILD_SHARE) {
      return Sickness.STALLING;
    }
    boolean alwaysLate =
        peers.stream()
            .allMatch(peer -> !peer.isKnown() || peer.usualNanos() > NEVER_LATE_BELOW_NANOS);
    return alwaysLate ? Sickness.FAR_AWAY : Sickness.LOSING_PACKETS;
  }

  /** Null unless the node is sick. */
  public @Nullable Sickness sickness() {
    return sickness;
  }

  /** Whether the latest sickness began during the hold-down for an earlier sickness. */
  public boolean hasRelapsed() {
    return relapsed;
  }

  Fitness fitness() {
    return sickness != null ? Fitness.SICK : holdDown.holds() ? Fitness.RECOVERING : Fitness.FIT;
  }
}
