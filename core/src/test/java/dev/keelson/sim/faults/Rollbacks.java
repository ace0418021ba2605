package dev.keelson.sim.faults;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.sim.checks.Invariant.ROLLBACK_IS_NOTICED;
import static dev.keelson.sim.faults.FaultsInForce.ACQUAINTED_AFTER_NANOS;

import dev.keelson.cluster.metadata.Placement;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.sim.Dice;
import dev.keelson.sim.RunSettings;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.checks.PartitionHistory;
import dev.keelson.sim.checks.WatchedLog;
import dev.keelson.store.disk.SimDisk;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Puts disks back in time while other faults are in force. A copied folder must always be safe. A
 * volume that is rolled back must be safe too, whoever is away, unless the run limits the restart
 * wait. Where a peer remembers better, the node must also be told of its rollback.
 */
public final class Rollbacks {
  /** After this long with no faults, every peer knows that the first snapshots are out of date. */
  static final long PRELUDE_NANOS = ACQUAINTED_AFTER_NANOS + millis(300);

  private static final long SNAPSHOT_GAP_NANOS = millis(700);
  private static final int MAX_SNAPSHOTS = 16;
  private static final long LONGEST_AWAY_NANOS = seconds(40);

  /** A peer has heard a durable position, and saved it, within this time. */
  private static final long REMEMBERED_AFTER_NANOS = millis(1_500);

  /**
   * The time allowed, once two nodes are healthy and connected, for one to tell the other of its
   * rollback.
   */
  private static final long NOTICE_WITHIN_NANOS = seconds(5);

  private static final class Snapshot {
    final SimNode node;
    final int incarnation;
    final long position;
    final SimDisk.Backup files;
    final boolean hasCluster;

    /** For each partition, the nodes that the node would take for voters if it were put back. */
    final Set<List<Integer>> electorates;

    /**
     * The peers that have heard a later durable position, each with the number of times that its
     * own disk had been tampered with by then.
     */
    final Map<SimNode, Integer> informedPeers = new LinkedHashMap<>();

    long outdatedAtNanos = Long.MAX_VALUE;

    Snapshot(SimNode node, Set<List<Integer>> electorates) {
      this.node = node;
      this.electorates = electorates;
      incarnation = node.store().incarnation();
      position = node.store().appendedPosition();
      files = node.disk().syncedOnly();
      hasCluster = node.metadata().version() > 0;
    }
  }

  private final Simulation simulation;
  private final RunSettings settings;
  private final Nemesis nemesis;
  private final FaultsInForce faults;
  private final LyingDisks lyingDisks;
  private final Dice dice;
  private final List<Snapshot> snapshots = new ArrayList<>();
  private boolean unnoticed;
  private boolean holding;
  private boolean majorityMayBeLost;

  Rollbacks(Simulation simulation, RunSettings settings, Nemesis nemesis, LyingDisks lyingDisks) {
    this.simulation = simulation;
    this.settings = settings;
    this.nemesis = nemesis;
    this.faults = nemesis.faults;
    this.lyingDisks = lyingDisks;
    this.dice = new Dice(simulation.scheduler.newRandom());
  }

  /** Begins to take snapshots, if the run has a use for them. */
  void start() {
    if (settings.faults().contains(FaultKind.ROLLED_BACK_VOLUME)
        || settings.faults().contains(FaultKind.COPIED_FOLDER)) {
      simulation.nodes().forEach(this::takeSnapshot);
      simulation.world.every(SNAPSHOT_GAP_NANOS, () -> takeSnapshot(anyVictim()));
      simulation.world.every(millis(100), () -> snapshots.forEach(this::findInformedPeers));
    }
  }

  /** Whether a volume has been rolled back, and its node has yet to be told. */
  boolean isUnnoticed() {
    return unnoticed;
  }

  /**
   * Whether some partition may have lost its majority, and so stay down until an operator steps in.
   */
  public boolean majorityMayBeLost() {
    return majorityMayBeLost;
  }

  /** Copies an old folder back. In some runs a second follows at once, whatever is then lost. */
  void restoreCopy(SimNode target, long downNanos) {
    restoreOneCopy(lyingDisks.victim(target), downNanos);
    if (settings.losesMajorities() && dice.chance(0.5)) {
      restoreOneCopy(anyVictim(), downNanos);
    }
  }

  private void restoreOneCopy(SimNode node, long downNanos) {
    boolean survivable = lyingDisks.canForget(node);
    List<Snapshot> old = snapshots.stream().filter(any -> any.node.equals(node)).toList();
    if (old.isEmpty() || unnoticed || !(survivable || settings.losesMajorities())) {
      return;
    }
    majorityMayBeLost |= !survivable;
    node.crash();
    node.trace(() -> "HAS AN OLD FOLDER COPIED BACK");
    node.tamper(disk -> disk.restore(dice.pick(old).files));
    faults.observe();
    nemesis.keepDown(node, dice.scaled(1, downNanos));
  }

  void revertVolume(SimNode target) {
    SimNode node = lyingDisks.victim(target);
    if (informedPeersMayBeAway() && dice.chance(0.4)) {
      revertWhateverPeersKnow(node);
      return;
    }
    List<Snapshot> old =
        snapshots.stream().filter(any -> any.node.equals(node) && isDecidable(any)).toList();
    if (old.isEmpty() || !lyingDisks.canForget(node)) {
      return;
    }
    if (informedPeersMayBeAway() && faults.isHealthy(node) && dice.chance(0.5)) {
      revertWithInformedPeersAway(node);
    } else {
      revert(dice.pick(old));
    }
  }

  /** Any snapshot comes back, perhaps one that no peer can tell from the present. */
  private void revertWhateverPeersKnow(SimNode node) {
    List<Snapshot> old =
        snapshots.stream().filter(any -> any.node.equals(node) && any.hasCluster).toList();
    if (!old.isEmpty() && lyingDisks.canForget(node)) {
      SimDisk.Backup files = (dice.chance(0.5) ? old.getLast() : dice.pick(old)).files;
      boolean keepsMark = dice.chance(0.3);
      node.crash();
      node.trace(() -> "HAS ITS VOLUME ROLLED BACK" + (keepsMark ? " in place" : ""));
      node.tamper(keepsMark ? disk -> disk.revertInPlaceTo(files) : disk -> disk.revertTo(files));
      faults.observe();
      nemesis.heal(node);
    }
  }

  /**
   * The worst case, which chance alone seldom brings about: a peer misses all that follows a
   * snapshot, and returns just as the volume is rolled back and every peer that could detect the
   * rollback drops out of reach.
   */
  private void revertWithInformedPeersAway(SimNode node) {
    long missedNanos = REMEMBERED_AFTER_NANOS + millis(400);
    List<SimNode> peers = simulation.nodes().stream().filter(any -> !any.equals(node)).toList();
    nemesis.inflict(FaultKind.ISOLATION, dice.pick(peers), missedNanos + millis(1));
    takeSnapshot(node);
    Snapshot snapshot = snapshots.getLast();
    nemesis.hold(true);
    simulation.after(
        missedNanos,
        () -> {
          nemesis.hold(false);
          if (isDecidable(snapshot) && lyingDisks.canForget(node)) {
            long awayNanos = dice.scaled(seconds(2), LONGEST_AWAY_NANOS);
            informedPeersOf(snapshot)
                .forEach(peer -> nemesis.inflict(FaultKind.ISOLATION, peer, awayNanos));
            revert(snapshot);
            faults.struck();
          }
        });
  }

  private void revert(Snapshot snapshot) {
    SimNode node = snapshot.node;
    List<SimNode> informedPeers = informedPeersOf(snapshot);
    unnoticed = true;
    node.trace(() -> "HAS ITS VOLUME ROLLED BACK, as " + informedPeers + " can tell");
    node.restartOnSnapshot(snapshot.files);
    if (informedPeersMayBeAway()) {
      long awayNanos = dice.scaled(seconds(2), LONGEST_AWAY_NANOS);
      awaitNotice(snapshot, awayNanos, () -> bringTogether(snapshot, informedPeers));
    } else {
      requireNotice(snapshot);
    }
  }

  private boolean informedPeersMayBeAway() {
    return settings.disksMayGoBackUnseen();
  }

  /**
   * Whether the node, in each of its partitions, will wait for a voter that can detect the
   * rollback. If the wait is short, such a voter must be within reach already.
   */
  private boolean isDecidable(Snapshot snapshot) {
    SimNode node = snapshot.node;
    List<SimNode> informedPeers = informedPeersOf(snapshot);
    Set<List<Integer>> electorates = electoratesOf(node);
    electorates.addAll(snapshot.electorates);
    return Integer.valueOf(snapshot.incarnation).equals(node.promises.incarnation())
        && !faults.isSuspect(node)
        && !informedPeers.isEmpty()
        && electorates.stream()
            .allMatch(voters -> informedPeers.stream().anyMatch(peer -> voters.contains(peer.id())))
        && (informedPeersMayBeAway()
            || informedPeers.stream()
                .anyMatch(peer -> faults.steadyForNanos(node, peer) >= ACQUAINTED_AFTER_NANOS));
  }

  private void bringTogether(Snapshot snapshot, List<SimNode> informedPeers) {
    SimNode node = snapshot.node;
    for (SimNode peer : informedPeers) {
      peer.host().rejoin();
      peer.host().mendTo(node.host());
      node.host().mendTo(peer.host());
      nemesis.heal(peer);
    }
    node.host().rejoin();
    nemesis.heal(node);
    requireNotice(snapshot);
  }

  /**
   * Holds new faults back, so that nothing comes between the node and the peers that can detect its
   * rollback.
   */
  private void requireNotice(Snapshot snapshot) {
    nemesis.hold(true);
    holding = true;
    awaitNotice(
        snapshot,
        NOTICE_WITHIN_NANOS,
        () -> {
          throw ROLLBACK_IS_NOTICED.broken(
              "%s was heard by %s".formatted(snapshot.node, informedPeersOf(snapshot)));
        });
  }

  private void awaitNotice(Snapshot snapshot, long forNanos, Runnable otherwise) {
    Integer incarnation = snapshot.node.promises.incarnation();
    if (incarnation != null && incarnation != snapshot.incarnation) {
      unnoticed = false;
      if (holding) {
        holding = false;
        nemesis.hold(false);
      }
    } else if (forNanos <= 0) {
      otherwise.run();
    } else {
      simulation.after(millis(50), () -> awaitNotice(snapshot, forNanos - millis(50), otherwise));
    }
  }

  private void takeSnapshot(SimNode node) {
    if (node.isRunning() && node.promises.incarnation() != null && !faults.isSuspect(node)) {
      if (snapshots.size() == MAX_SNAPSHOTS) {
        snapshots.remove(dice.below(MAX_SNAPSHOTS));
      }
      snapshots.add(new Snapshot(node, electoratesOf(node)));
    }
  }

  private void findInformedPeers(Snapshot snapshot) {
    SimNode node = snapshot.node;
    if (!node.isRunning() || node.store().incarnation() != snapshot.incarnation) {
      return;
    }
    if (node.store().durablePosition() > snapshot.position) {
      snapshot.outdatedAtNanos = Math.min(snapshot.outdatedAtNanos, simulation.nanos());
    }
    if (simulation.nanos() - snapshot.outdatedAtNanos >= REMEMBERED_AFTER_NANOS) {
      for (SimNode peer : simulation.nodes()) {
        if (!peer.equals(node)
            && faults.steadyForNanos(node, peer) >= ACQUAINTED_AFTER_NANOS
            && snapshot.electorates.stream().anyMatch(voters -> voters.contains(peer.id()))) {
          snapshot.informedPeers.put(peer, peer.tamperings());
        }
      }
    }
  }

  private List<SimNode> informedPeersOf(Snapshot snapshot) {
    return snapshot.informedPeers.entrySet().stream()
        .filter(informedPeer -> informedPeer.getKey().tamperings() == informedPeer.getValue())
        .map(Map.Entry::getKey)
        .filter(peer -> !faults.has(peer, FaultsInForce.Ailment.REMOVED))
        .toList();
  }

  /**
   * Each set of voters that includes the node: the present ones, those that its logs name, and each
   * partition's first voters.
   */
  private Set<List<Integer>> electoratesOf(SimNode node) {
    var electorates = new LinkedHashSet<List<Integer>>();
    for (Placement placement : simulation.metadata().placements()) {
      PartitionHistory history = simulation.history.of(placement.partitionId());
      var all = new ArrayList<>(history.votersInPlay());
      WatchedLog log = node.log(placement.partitionId());
      all.add(placement.initialVoters());
      if (log != null) {
        all.add(history.votersAt(log.durable()));
      }
      all.stream()
          .map(voters -> voters.stream().map(ReplicaSlot::nodeOf).toList())
          .filter(voters -> voters.contains(node.id()))
          .forEach(electorates::add);
    }
    return electorates;
  }

  private SimNode anyVictim() {
    return lyingDisks.victim(dice.pick(simulation.nodes()));
  }
}
