package dev.keelson.peer.health;

import dev.keelson.loop.Nanos;
import dev.keelson.peer.health.DiskReport.Fitness;
import dev.keelson.peer.health.Lateness.Symptoms;
import dev.keelson.peer.health.LinkWatch.Flow;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds that this node is late for a reason other than its disk or its load. It measures three
 * {@link Symptoms}, and is sick if one is above its limit by far more than the noise that its peers
 * report in their heartbeats. See journal/three-symptoms.md.
 *
 * <p>Four things are left out, so that they make no node sick: the time for which a thread is busy,
 * the worst half second, the pauses that very many replicas cause, and the worse half of the links.
 */
public final class SickNodeDetector {
  /** A leader that is no later than this can still keep publishes under 20 ms. */
  static final long ALLOWED_NANOS = Nanos.millis(10);

  /**
   * Among peers with no noise: five stalled ticks, 0.3% of the packets, a quarter of the periods.
   */
  private static final Symptoms LIMITS =
      new Symptoms(Nanos.millis(100), 3_000, Nanos.millis(1_200));

  /** So many lost packets may be chance, however few were sent. */
  private static final int LOST_BY_CHANCE = 6;

  private static final int FAR_WORSE = 3;

  /** Such a loss stops writes, so it is compared with the peers' present loss, not their worst. */
  private static final long SEVERE_PER_MILLION = 50_000;

  /** 1.5 s. Over longer, the many packets from before a severe loss would hide it. */
  private static final int SEVERE_PERIODS = 20;

  /** Peers that are this many times over a limit would be no use as leaders either. */
  private static final int HOPELESS = 5;

  /** A full network takes a sound node over the limits, but not by this many times. */
  private static final int PLAINLY_SICK = 10;

  /** A new process stalls, and so does one that many join. Both pass. */
  private static final long WARM_UP_NANOS = Nanos.seconds(5);

  /** How long new replicas can excuse stalls, since streams may be created all day long. */
  private static final long LONGEST_EXCUSE_NANOS = Nanos.seconds(20);

  private static final long WELL_AFTER_NANOS = Nanos.seconds(3);

  /** Time for TCP to send a packet twice more. It makes the longest silence a second. */
  private static final long MOST_PATIENCE_NANOS = Nanos.millis(650);

  /** About what a collection takes to copy one replica's objects. */
  private static final long PAUSE_NANOS_PER_REPLICA = Nanos.micros(5);

  /** The usual slack for silence has room for the pauses that so many replicas cause. */
  private static final int FEW_REPLICAS = 10_000;

  private final LoopWatch loops;
  private final long periodNanos;
  private final HoldDown holdDown = new HoldDown(false);
  private final Probation probation = new Probation();
  private final Window late = new Window();
  private Symptoms noise = Symptoms.NONE;
  private @Nullable Sickness sickness;

  /** A sickness is over before its last stall has left the windows. */
  private boolean isSicknessInWindow;

  private boolean isNoiseShared;
  private boolean areHostsNoisy;
  private boolean relapsed;
  private boolean hasMargin;
  private boolean isDiskCalm = true;
  private boolean isStrained;
  private boolean isPlainlySick;
  private CoReplicas coReplicas = CoReplicas.NONE;
  private Symptoms own = Symptoms.NONE;
  private int periodsSinceBusy = Window.PERIODS;
  private long lostNowPerMillion;
  private int mostPeers;
  private int replicas;
  private long sinceNewPeerNanos;
  private long sinceNewReplicaNanos;
  private long sinceNewMemberNanos = WARM_UP_NANOS;
  private long wellAtNanos;
  private long wellForNanos;

  /** {@link #endPeriod} must be called every {@code periodNanos}. */
  public SickNodeDetector(LoopWatch loops, long periodNanos) {
    this.loops = loops;
    this.periodNanos = periodNanos;
  }

  /** What a heartbeat on this link is to say, given what was sent since the last. */
  public Lateness report(LinkWatch link, Packets sent) {
    link.onSent(sent);
    return new Lateness(loops.waitNanos(), link.ownLateNanos(), sent, noise, lostNowPerMillion);
  }

  /** {@code wanted} includes the links that are down. */
  public void endPeriod(long nowNanos, List<LinkWatch> wanted) {
    long period = nowNanos / periodNanos;
    wanted.forEach(link -> link.endPeriod(period, loops.waitNanos()));
    loops.endPeriod(period);
    List<LinkWatch> links = known(wanted);
    sinceNewPeerNanos = links.size() > mostPeers ? 0 : sinceNewPeerNanos + periodNanos;
    mostPeers = Math.max(mostPeers, links.size());

    sinceNewReplicaNanos += periodNanos;
    sinceNewMemberNanos += periodNanos;
    periodsSinceBusy = Math.min(periodsSinceBusy + 1, Window.PERIODS);
    late.add(period, lateNanosOfMost(links));
    Sickness found = judge(nowNanos, links);
    isNoiseShared =
        2 * links.stream().filter(link -> breaksLinks(link.noise())).count()
            > Math.max(2, links.size());
    areHostsNoisy =
        isOfABusyHost(noise)
            || 2 * links.stream().filter(link -> isOfABusyHost(link.noise())).count()
                > links.size();
    // Links that are down lose no time, which is no sign of recovery.
    boolean mostAreDown = 2 * wanted.stream().filter(LinkWatch::isDown).count() > wanted.size();
    wellForNanos = found != null || mostAreDown ? 0 : wellForNanos + periodNanos;
    if (wellForNanos > WELL_AFTER_NANOS) {
      sickness = null;
      wellAtNanos = nowNanos;
      holdDown.onWell(periodNanos);
    }
    if (!holdDown.holds()) {
      probation.onPeriod(nowNanos, periodNanos, hasMargin && isDiskCalm && wellForNanos > 0);
    }
  }

  /**
   * The node has stood still for longer than a period. A starved node's ticks are seconds apart, so
   * this cannot wait for the tick that ends the period.
   */
  public void onStandstill(long nowNanos, List<LinkWatch> wanted) {
    loops.recordStalls(nowNanos / periodNanos);
    judge(nowNanos, known(wanted));
  }

  private static List<LinkWatch> known(List<LinkWatch> wanted) {
    return wanted.stream().filter(LinkWatch::isKnown).toList();
  }

  /** Returns what it finds, even if that is excused. */
  private @Nullable Sickness judge(long nowNanos, List<LinkWatch> links) {
    hasMargin = true;
    isStrained = false;
    Sickness found = links.size() < 2 ? null : diagnose(links);
    if (found != null && sickness == null && !isExcused(found, nowNanos)) {
      sickness = found;
      relapsed = holdDown.holds();
      holdDown.onUnwell();
      probation.onSick(nowNanos);
    }
    if (found != null && sickness == Sickness.FAR_AWAY && stallsMoreThan(links)) {
      sickness = Sickness.STALLING;
    }
    return found;
  }

  /**
   * A starved host delays packets too, and that can pass its limit before the stalls do. Stalls
   * beyond the peers' then show that distance is not the cause.
   */
  private boolean stallsMoreThan(List<LinkWatch> links) {
    return Window.withoutWorstStall(List.of(loops.stalled, loops.nearlyStalled))
        > Math.max(
            LIMITS.stalledNanos() / 2, ofAMajority(links, link -> link.noise().stalledNanos()));
  }

  /** A node that joins through this one is a new peer too, though it opens no link. */
  public void onNewMemberRegistered() {
    sinceNewMemberNanos = 0;
    sinceNewPeerNanos = 0;
  }

  public void setReplicas(int count) {
    replicas = count;
  }

  /** A starved host shows in its fsyncs too, so a trial goes on only while they are calm. */
  void setDiskCalm(boolean isCalm) {
    isDiskCalm = isCalm;
  }

  /** A peer that bears a fault for want of this node cannot wait minutes for a trial. */
  void setCoReplicas(CoReplicas coReplicas) {
    this.coReplicas = coReplicas;
    if (coReplicas.isAnyStrained()) {
      probation.endWait();
    }
  }

  /** See {@link DiskReport#isStrained}. */
  boolean isStrained() {
    return isStrained && sickness == null;
  }

  boolean isPlainlySick() {
    return isPlainlySick;
  }

  /** The size of the symptoms, for the log. */
  String evidence() {
    return "in five seconds it stalled for %d ms, was late for %d ms, and lost %d packets in a million"
        .formatted(
            Nanos.toMillis(own.stalledNanos()),
            Nanos.toMillis(own.lateNanos()),
            own.lostPerMillion());
  }

  /** A load that is nearly too much for this node would swamp a peer that had its own as well. */
  boolean leavesOnlyForPlainFaults() {
    return coReplicas.needThisNode() && periodsSinceBusy < Window.PERIODS;
  }

  /** The links carry so much that the load may be what makes them late. */
  public void onBusyLinks() {
    periodsSinceBusy = 0;
  }

  public void onReplicaCreated() {
    sinceNewReplicaNanos = 0;
  }

  /**
   * A node that others join through has full links and busy cores, and a machine that shares its
   * cores stalls while it opens many replicas. Both pass.
   */
  private boolean isExcused(Sickness found, long nowNanos) {
    return switch (found) {
      case LOSING_PACKETS -> false;
      case FAR_AWAY -> sinceNewMemberNanos < WARM_UP_NANOS;
      case STALLING ->
          sinceNewPeerNanos <= WARM_UP_NANOS
              || (sinceNewReplicaNanos <= WARM_UP_NANOS
                  && nowNanos - wellAtNanos <= LONGEST_EXCUSE_NANOS);
    };
  }

  private @Nullable Sickness diagnose(List<LinkWatch> links) {
    long stalledNanos = Window.withoutWorstStall(List.of(loops.stalled));
    // Rare stalls count for so little that they make a node sick only among quiet peers.
    long rareNanos =
        loops.longStallsRecur() && replicas <= FEW_REPLICAS ? 2 * LIMITS.stalledNanos() : 0;
    own =
        new Symptoms(
            Math.max(rareNanos, stalledNanos - pausesOfReplicasNanos()),
            lostBeyondChance(links, Window.PERIODS),
            Window.withoutWorstStall(List.of(late)));
    // The noise leaves out less than a verdict does, or rare events would leave it at nothing until
    // the unluckiest node had been found sick. A sickness is not remembered as noise.
    var latest =
        new Symptoms(
            Math.min(loops.stalled.total(), stalledNanos + periodNanos)
                + Math.min(loops.nearlyStalled.total(), LIMITS.stalledNanos()),
            lostInAll(links, Window.PERIODS),
            late.total());
    isSicknessInWindow =
        sickness != null || (isSicknessInWindow && wellForNanos <= Window.PERIODS * periodNanos);
    noise = isSicknessInWindow ? latest : noise.onePeriodLater().atLeast(latest);
    lostNowPerMillion = Math.max(latest.lostPerMillion(), lostInAll(links, SEVERE_PERIODS));

    long severe = SEVERE_PER_MILLION + FAR_WORSE * ofAMajority(links, LinkWatch::lostNowPerMillion);
    boolean isSevere = lostBeyondChance(links, SEVERE_PERIODS) > severe;
    isPlainlySick = isSevere;
    int tolerance = leavesOnlyForPlainFaults() ? PLAINLY_SICK : 1;
    Sickness found = null;
    for (Sickness kind : Sickness.values()) {
      long usual = ofAMajority(links, link -> link.noise().of(kind));
      if (usual < HOPELESS * LIMITS.of(kind)) {
        long limit = tolerance * LIMITS.of(kind) + FAR_WORSE * usual;
        long excess = own.of(kind) - FAR_WORSE * usual;
        isStrained |= tolerance > 1 && excess > LIMITS.of(kind);
        isPlainlySick |= excess > PLAINLY_SICK * LIMITS.of(kind);
        hasMargin &= own.of(kind) <= limit / 2;
        found = found == null && own.of(kind) > limit ? kind : found;
      }
    }
    return found == null && isSevere ? Sickness.LOSING_PACKETS : found;
  }

  /** Each period is a sample, and stands for all of its length. */
  private long lateNanosOfMost(List<LinkWatch> links) {
    long[] nanos =
        links.stream()
            .filter(link -> !link.isDown())
            .mapToLong(LinkWatch::lateNanos)
            .sorted()
            .toArray();
    long medianNanos = nanos.length < 2 ? 0 : nanos[(nanos.length - 1) / 2];
    return medianNanos > 0 ? Math.max(medianNanos, periodNanos) : 0;
  }

  /** Per million, in the latest periods. */
  private static long lostInAll(List<LinkWatch> links, int periods) {
    return lostPerMillion(
        links, periods, lost -> lost.stream().mapToLong(each -> each.total(periods)).sum());
  }

  private static long lostBeyondChance(List<LinkWatch> links, int periods) {
    return lostPerMillion(
        links,
        periods,
        lost -> {
          long count = Window.withoutWorstStall(lost, periods);
          return count > LOST_BY_CHANCE ? count : 0;
        });
  }

  /** On the better half of the links, in the worse direction. */
  private static long lostPerMillion(
      List<LinkWatch> links, int periods, ToLongFunction<List<Window>> count) {
    return Math.max(
        lostPerMillion(links, periods, link -> link.inbound, count),
        lostPerMillion(links, periods, link -> link.outbound, count));
  }

  /** Links that are down give no more evidence, and are left out unless they are most. */
  private static long lostPerMillion(
      List<LinkWatch> links,
      int periods,
      Function<LinkWatch, Flow> direction,
      ToLongFunction<List<Window>> count) {
    List<LinkWatch> up = links.stream().filter(link -> !link.isDown()).toList();
    List<LinkWatch> judged = 2 * up.size() < links.size() ? links : up;
    List<Flow> all =
        judged.stream().map(direction).sorted(Comparator.comparingDouble(Flow::lostShare)).toList();
    List<Flow> better = all.subList(0, (all.size() + 1) / 2);
    long sent =
        better.stream().mapToLong(flow -> Math.max(flow.sent.total(periods), periods)).sum();
    return 1_000_000 * count.applyAsLong(better.stream().map(flow -> flow.lost).toList()) / sent;
  }

  /**
   * That of the worst node in the best majority that leaves this one out. Unless that is far
   * better, commits would wait whoever led. A peer whose link has just gone counts too, since
   * shared starvation breaks links.
   */
  private static long ofAMajority(List<LinkWatch> links, ToLongFunction<LinkWatch> figure) {
    long[] leastFirst = links.stream().mapToLong(figure).sorted().toArray();
    return leastFirst[(links.size() + 1) / 2];
  }

  private static boolean isOfABusyHost(Symptoms noise) {
    return noise.stalledNanos() > LIMITS.stalledNanos() / 4
        || noise.lateNanos() > LIMITS.lateNanos() / 4;
  }

  /** Whether this node, or most of its peers, have lately stalled or been late. */
  boolean areHostsNoisy() {
    return areHostsNoisy;
  }

  private static boolean breaksLinks(Symptoms noise) {
    return noise.stalledNanos() >= HOPELESS * LIMITS.stalledNanos()
        || noise.lostPerMillion() >= LIMITS.lostPerMillion();
  }

  /** For this long, data may stand still though the network is sound. */
  public long waitAtBothEndsNanos(@Nullable Lateness theirs) {
    return loops.waitNanos() + (theirs == null ? 0 : theirs.waitNanos());
  }

  /**
   * How much longer than usual a peer may be silent. A short silence means nothing while most peers
   * are starved or lose packets. Otherwise a peer is taken to hold as many replicas as this node.
   */
  public long extraPatienceNanos() {
    return isNoiseShared ? MOST_PATIENCE_NANOS : pausesOfReplicasNanos();
  }

  /** How long a healthy node may stand still for its replicas. See journal/large-metadata.md. */
  private long pausesOfReplicasNanos() {
    return Math.clamp((replicas - FEW_REPLICAS) * PAUSE_NANOS_PER_REPLICA, 0, MOST_PATIENCE_NANOS);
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
    return sickness != null ? Fitness.SICK : probation.isOn() ? Fitness.RECOVERING : Fitness.FIT;
  }

  /** Null unless the node has served its hold-down, and has yet to pass a trial. */
  @Nullable Trial trial() {
    return probation.isOn() && !holdDown.holds() ? probation.trial() : null;
  }
}
