package dev.keelson.peer.health;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.health.DiskReport.Fitness;
import dev.keelson.store.Store;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Times this node's writes, and compares them with what the peers report of their disks. */
public final class DiskHealth {
  private static final Logger LOG = LoggerFactory.getLogger(DiskHealth.class);
  private static final long AVERAGING_NANOS = Nanos.seconds(1);

  /** A longer wait says no more of a disk, and one of minutes would overflow the average. */
  private static final long MAX_AVERAGED_NANOS = Nanos.seconds(60);

  /** When the latency falls by this factor, the average adapts this many times faster. */
  private static final int RECOVERY_FACTOR = 8;

  private static final long PROBE_WHEN_HEALTHY_NANOS = Nanos.millis(1_500);
  private static final long PROBE_WHEN_IN_DOUBT_NANOS = Nanos.millis(50);
  private static final int SPEED_UP_WHEN_MEMORY_IS_SHORT = 4;
  private static final long LONGEST_BURST_NANOS = Nanos.millis(500);
  private static final long TOLERATED_WAIT_NANOS = Nanos.millis(3);

  /** A disk that is far behind this is slow, however slow all the others are. */
  private static final long SLOWEST_STANDARD_NANOS = Nanos.millis(50);

  /** Neither a starved host nor a high load makes a sound disk's fsyncs average this. */
  private static final long PLAINLY_SLOW_NANOS = Nanos.millis(200);

  private final Loop loop;
  private final Store store;
  private final long tickNanos;

  /** Decides whether partitions should move, which needs a majority of quick disks elsewhere. */
  private final SlowDiskDetector detector;

  /** Decides what is reported, which a second slow disk must not change. */
  private final SlowDiskDetector inItself = new SlowDiskDetector(true);

  private final SlowReads reads = new SlowReads();
  private final StandBy standBy = new StandBy();
  private final LateShare lateShare;
  private final SickNodeDetector sickNode;
  private Fitness announced;
  private Fitness logged;
  private boolean leaving;
  private boolean awaitsCalm;
  private boolean isCalm = true;
  private boolean isLoaded;

  /** The worst average since the disk was found slow, or 0 if it is not slow. */
  private long worstWhileSlowNanos;

  private long lastSyncNanos;
  private long syncedAtNanos;
  private long ticksWithoutRoom;
  private long typicalNanos;
  private long peersNanos;
  private long secondQuickestPeerNanos;
  private long pendingAtTickNanos;

  /** How slow both this disk and its peers were as the oldest pending write became the oldest. */
  private long sharedLatencyNanos;

  /** {@link #assess} must be called every {@code tickNanos}. */
  public DiskHealth(
      Loop loop, Store store, long tickNanos, boolean isNew, SickNodeDetector sickNode) {
    this.sickNode = sickNode;
    this.loop = loop;
    this.store = store;
    this.tickNanos = tickNanos;
    detector = new SlowDiskDetector(isNew);
    lateShare = new LateShare(tickNanos);
    announced = detector.fitness();
    logged = announced;
    store.onSync(
        durationNanos -> {
          lastSyncNanos = durationNanos;
          syncedAtNanos = loop.nanos();
        });
  }

  public DiskReport report() {
    boolean isFull = store.isFull();
    return new DiskReport(
        typicalNanos,
        store.oldestPendingWriteNanos(),
        fitness(),
        isFull ? store.bytesForMessages() : DiskReport.NO_LIMIT,
        isFull ? store.bytesForLastMessages() : DiskReport.NO_LIMIT,
        isFull ? store.bytesForState() : DiskReport.NO_LIMIT,
        inItself.fitness() == Fitness.SLOW,
        fitness().canLead() ? trial() : null,
        reads.endedNanos(),
        lateShare.perMille(),
        isLoaded,
        sickNode.isStrained());
  }

  private @Nullable Trial trial() {
    if (standBy.holds()) {
      return Trial.STANDING_BY;
    }
    return diskFitness() == Fitness.FIT ? sickNode.trial() : null;
  }

  /** The whole node's: the worse of what its disk shows and what {@link SickNodeDetector} finds. */
  public Fitness fitness() {
    if (leaving || store.isFull()) {
      return leaving ? Fitness.LEAVING : Fitness.FULL;
    }
    Fitness node = sickNode.fitness();
    return detector.fitness() == Fitness.SLOW || node == Fitness.FIT ? diskFitness() : node;
  }

  private Fitness diskFitness() {
    return awaitsCalm && detector.fitness() == Fitness.FIT
        ? Fitness.RECOVERING
        : detector.fitness();
  }

  /** Whether a node that has been slow or sick must wait for its fsyncs to be calm. */
  public boolean isKeptOutByNoise() {
    return !isCalm
        && !standBy.holds()
        && detector.fitness() == Fitness.FIT
        && fitness() == Fitness.RECOVERING;
  }

  public OwnHealth now() {
    return new OwnHealth(
        report(), peersNanos, secondQuickestPeerNanos, isMemoryShort(), hasMildFault());
  }

  private boolean hasMildFault() {
    return (fitness() == Fitness.SLOW || fitness() == Fitness.SICK)
        && worstWhileSlowNanos < PLAINLY_SLOW_NANOS
        && !isMemoryShort()
        && !sickNode.isPlainlySick();
  }

  private boolean isMemoryShort() {
    return store.roomBytes() < store.capacityBytes() / 3;
  }

  /** Reports from now on that the node is shutting down, so that it is given nothing to lead. */
  public void leave() {
    leaving = true;
  }

  /** See {@link DiskReport#isLoaded}. */
  public void setLoaded(boolean isLoaded) {
    this.isLoaded = isLoaded;
  }

  /** Called each tick. Returns whether the fitness has changed. */
  public boolean assess(List<DiskReport> peers, CoReplicas coReplicas) {
    // A frozen disk completes nothing, so the write still outstanding counts too.
    long pendingNanos = store.oldestPendingWriteNanos();
    long latencyNanos = Math.max(lastSyncNanos, pendingNanos);
    long averagingNanos =
        latencyNanos < typicalNanos / RECOVERY_FACTOR
            ? AVERAGING_NANOS / RECOVERY_FACTOR
            : AVERAGING_NANOS;
    typicalNanos +=
        (Math.min(latencyNanos, MAX_AVERAGED_NANOS) - typicalNanos) * tickNanos / averagingNanos;
    long[] theirs = peers.stream().mapToLong(DiskReport::latencyNanos).sorted().toArray();
    peersNanos = theirs.length == 0 ? latencyNanos : theirs[theirs.length / 2];
    secondQuickestPeerNanos = theirs.length < 2 ? peersNanos : theirs[1];
    // When all disks recover together, one of them is the last to end its slow write.
    if (pendingNanos <= pendingAtTickNanos || pendingNanos < tickNanos) {
      sharedLatencyNanos = Math.min(lastSyncNanos, secondQuickestPeerNanos);
    } else if (pendingNanos > 2 * sharedLatencyNanos) {
      sharedLatencyNanos = 0; // A write may take two syncs. Beyond that the disk may be frozen.
    }
    pendingAtTickNanos = pendingNanos;

    int speedUp = isMemoryShort() ? SPEED_UP_WHEN_MEMORY_IS_SHORT : 1;
    long outOfMemoryNanos = outOfMemoryNanos();
    long hungReadNanos = reads.hungNanos(loop.nanos(), store.stalledReadNanos(), peers);
    long waitNanos = Math.max(latencyNanos, Math.max(outOfMemoryNanos, hungReadNanos));
    // A leader with no memory to write into holds up its streams, so the past is no excuse.
    long excusedNanos = outOfMemoryNanos > 0 ? 0 : sharedLatencyNanos;
    boolean behind = now().isFarBehindPeers(waitNanos);
    long standardNanos = Math.max(secondQuickestPeerNanos, excusedNanos);
    detector.observe(
        tickNanos * (behind ? speedUp : 1), isBorne(waitNanos) ? 0 : waitNanos, standardNanos);
    lateShare.onTick(SlowDiskDetector.isFarBehind(waitNanos, standardNanos));
    reviewStandBy(coReplicas);
    isCalm = !standBy.holds() && (coReplicas.needThisNode() || lateShare.isCalmBeside(peers));
    awaitsCalm =
        detector.fitness() == Fitness.SLOW
            || (awaitsCalm && !(isCalm && detector.fitness() == Fitness.FIT));
    sickNode.setDiskCalm(isCalm);
    sickNode.setCoReplicas(coReplicas);
    long quickestNanos = theirs.length == 0 ? SLOWEST_STANDARD_NANOS : theirs[0];
    inItself.observe(tickNanos, waitNanos, Math.min(quickestNanos, SLOWEST_STANDARD_NANOS));

    // An idle disk gets a test write, to notice if it fails and to give a slow peer a fair
    // comparison.
    boolean inDoubt =
        behind
            || (theirs.length > 0
                && SlowDiskDetector.isFarBehind(theirs[theirs.length - 1], latencyNanos));
    long idleNanos = pendingNanos > 0 ? 0 : loop.nanos() - syncedAtNanos;
    if (idleNanos > (inDoubt ? PROBE_WHEN_IN_DOUBT_NANOS : PROBE_WHEN_HEALTHY_NANOS)) {
      store.probe();
    }
    loop.loops().headroom().tick(loop.nanos(), isBehind(pendingNanos));
    return announce(waitNanos);
  }

  /**
   * Commits do not wait for a leader's disk. So a mildly slow one, which a heavy load can bring
   * about, is no reason to add that load to the peers'.
   */
  private boolean isBorne(long waitNanos) {
    return (isLoaded || sickNode.leavesOnlyForPlainFaults())
        && waitNanos < PLAINLY_SLOW_NANOS
        && !isMemoryShort();
  }

  private void reviewStandBy(CoReplicas coReplicas) {
    boolean isSlow = detector.fitness() == Fitness.SLOW;
    boolean wasMildlySlow =
        !isSlow && worstWhileSlowNanos > 0 && worstWhileSlowNanos < PLAINLY_SLOW_NANOS;
    worstWhileSlowNanos = isSlow ? Math.max(worstWhileSlowNanos, typicalNanos) : 0;
    if (wasMildlySlow || sickNode.sickness() != null) {
      standBy.onStarved(loop.nanos());
    } else {
      standBy.review(loop.nanos(), sickNode.areHostsNoisy(), coReplicas);
    }
  }

  /** Whether the disk has more work than it keeps up with, long before it would be called slow. */
  private boolean isBehind(long pendingNanos) {
    return pendingNanos > 2 * peersNanos + TOLERATED_WAIT_NANOS
        || store.roomBytes() < store.capacityBytes() * 2 / 5;
  }

  /**
   * How long the store has had no room for a write, once that is too long for a burst of load. The
   * log's syncs can be quick while the one job that would free its memory is stuck.
   */
  private long outOfMemoryNanos() {
    ticksWithoutRoom = store.roomBytes() > 0 ? 0 : ticksWithoutRoom + 1;
    long nanos = ticksWithoutRoom * tickNanos;
    return nanos < LONGEST_BURST_NANOS ? 0 : nanos;
  }

  private boolean announce(long latencyNanos) {
    Fitness shown = report().shownFitness();
    boolean hasChanged = fitness() != announced;
    announced = fitness();
    if (shown != logged || hasChanged) {
      logged = shown;
      log(latencyNanos);
    }
    return hasChanged;
  }

  private void log(long latencyNanos) {
    Sickness sickness = sickNode.sickness();
    if (sickness != null && logged == Fitness.SICK) {
      LOG.warn(
          "This node is far later than its peers. It {}, and gives up its partitions: {}.",
          sickness.words(),
          sickNode.evidence());
    } else {
      LOG.info(
          "this node is now {}: the disk takes {} ms here and {} ms on its peers{}{}",
          logged,
          Nanos.toMillis(latencyNanos),
          Nanos.toMillis(secondQuickestPeerNanos),
          isMemoryShort() ? ", and its memory is short" : "",
          logged == announced ? "" : ", but it may go on leading");
    }
  }
}
