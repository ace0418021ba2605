package dev.keelson.sim.faults;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.sim.checks.Invariant.ROLLBACK_IS_NOTICED;

import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.sim.Dice;
import dev.keelson.sim.RunSettings;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.checks.MemberIds;
import dev.keelson.store.disk.SimDisk;
import dev.keelson.store.disk.SimDisk.Kind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Destroys durable data, but only as far as any system could survive: on a minority of each
 * partition's nodes.
 */
final class LyingDisks {
  private static final long BACKUP_GAP_NANOS = millis(700);
  private static final long LINK_UP_NANOS = millis(800);

  /** Long enough for a heartbeat to carry the last durable position to every peer. */
  private static final long BE_HEARD_NANOS = millis(200);

  private static final long NOTICE_WITHIN_NANOS = millis(1_000);

  private record Backup(int incarnation, SimDisk.Backup files) {}

  private final Simulation simulation;
  private final Nemesis nemesis;
  private final Dice dice;
  private final boolean mayGoBackUnseen;
  private final Map<Integer, Backup> backups = new HashMap<>();

  /**
   * The node with damaged segments. Such damage may stay unseen for long, so no other disk loses
   * data in that run.
   */
  private final @Nullable SimNode rotten;

  LyingDisks(Simulation simulation, RunSettings settings, Nemesis nemesis) {
    this.simulation = simulation;
    this.nemesis = nemesis;
    this.dice = new Dice(simulation.scheduler.newRandom());
    mayGoBackUnseen = settings.disksMayGoBackUnseen();
    rotten =
        settings.faults().contains(FaultKind.DAMAGED_SEGMENT)
            ? dice.pick(simulation.nodes())
            : null;
    if (settings.faults().contains(FaultKind.OLD_DISK)) {
      simulation.world.every(BACKUP_GAP_NANOS, () -> backUp(victim(dice.pick(simulation.nodes()))));
    }
  }

  void wipe(SimNode target, long downNanos) {
    SimNode node = victim(target);
    if (canForget(node)) {
      if (dice.chance(0.5)) {
        node.cutPower();
      }
      node.wipe();
      nemesis.keepDown(node, downNanos);
    }
  }

  void restoreOld(SimNode target) {
    SimNode node = victim(target);
    Backup backup = backups.get(node.id());
    if (backup != null && Integer.valueOf(backup.incarnation).equals(node.promises.incarnation())) {
      whileAPeerCanReportIt(
          node,
          dice.chance(0.5)
              ? disk -> disk.restore(backup.files)
              : disk -> disk.revertTo(backup.files));
    }
  }

  /**
   * A file that is cut short within the last write can look torn, so this fault too needs a peer
   * that can report the loss.
   */
  void damageLog(SimNode target) {
    whileAPeerCanReportIt(
        victim(target), disk -> damage(disk, dice.chance(0.8) ? Kind.WAL : Kind.CHECKPOINT));
  }

  /**
   * The node must detect a flipped bit itself, whatever else is broken. It restarts at once, so
   * that its loss is known before another disk is damaged. A zeroed sector it may never detect.
   */
  void damageLastWrite(SimNode target, long downNanos) {
    SimNode node = victim(target);
    if (canForget(node) && !nemesis.isDoomed(node)) {
      for (SimNode any : dice.chance(0.5) ? simulation.nodes() : List.of(node)) {
        any.cutPower();
        nemesis.keepDown(any, dice.scaled(1, downNanos));
      }
      node.trace(() -> "HAS ITS LAST WRITE DAMAGED");
      if (mayGoBackUnseen && dice.chance(0.5)) {
        node.tamper(SimDisk::zeroSectorOfLastWrite);
        nemesis.faults.observe();
      } else {
        node.rot(SimDisk::flipBitOfLastWrite);
      }
      nemesis.heal(node);
    }
  }

  void damageSegment() {
    if (rotten != null && canForget(rotten)) {
      rotten.trace(() -> "HAS ITS SEGMENTS DAMAGED");
      rotten.rot(disk -> damage(disk, dice.chance(0.7) ? Kind.SEGMENT : Kind.INDEX));
    }
  }

  boolean isRotten(SimNode node) {
    return node.equals(rotten);
  }

  private void damage(SimDisk disk, Kind kind) {
    for (long blows = dice.scaled(1, 6); blows > 0; blows--) {
      switch (dice.below(8)) {
        case 0 -> disk.truncate(kind);
        case 1 -> disk.remove(kind);
        default -> disk.flipBit(kind);
      }
    }
  }

  SimNode victim(SimNode target) {
    return rotten == null ? target : rotten;
  }

  private void backUp(SimNode node) {
    Integer incarnation = node.promises.incarnation();
    if (incarnation != null) {
      backups.put(node.id(), new Backup(incarnation, node.disk().syncedOnly()));
    }
  }

  /**
   * Holds other faults back until a peer has heard the node's last durable position, and has
   * reported it to the restarted node.
   */
  private void whileAPeerCanReportIt(SimNode node, Consumer<SimDisk> lie) {
    nemesis.hold(true);
    simulation.network().heal();
    simulation.nodes().stream().filter(SimNode::isRunning).forEach(nemesis::heal);
    nemesis.heal(node);
    simulation.after(
        LINK_UP_NANOS,
        () -> {
          node.disk().freeze();
          List<SimNode> informedPeers = informedPeersOf(node);
          simulation.after(BE_HEARD_NANOS, () -> tell(node, informedPeers, lie));
        });
  }

  private void tell(SimNode node, List<SimNode> informedPeers, Consumer<SimDisk> lie) {
    if (informedPeersOf(node).stream().noneMatch(informedPeers::contains) || !canForget(node)) {
      node.disk().thaw();
      nemesis.hold(false);
      return;
    }
    int incarnation = node.store().incarnation();
    long heardPosition = node.store().durablePosition();
    node.crash();
    node.trace(() -> "HAS ITS DISK CHANGED");
    node.tamper(lie);
    nemesis.heal(node);
    boolean lost = node.isRunning() && node.store().durablePosition() < heardPosition;
    simulation.after(
        NOTICE_WITHIN_NANOS,
        () -> {
          if (lost && node.isRunning() && node.store().incarnation() == incarnation) {
            throw ROLLBACK_IS_NOTICED.broken("%s was heard by %s".formatted(node, informedPeers));
          }
          nemesis.hold(false);
        });
  }

  private List<SimNode> informedPeersOf(SimNode node) {
    return !node.isRunning() || nemesis.isDoomed(node)
        ? List.of()
        : node.core().peers().up().stream()
            .map(simulation::node)
            .filter(peer -> peer.isRunning() && !nemesis.isDoomed(peer))
            .filter(peer -> peer.core().peers().isUp(node.id()))
            .filter(peer -> peer.metadata().node(peer.id()) != null)
            .filter(peer -> peer.metadata().node(node.id()) != null)
            .toList();
  }

  /** Whether every partition, and any that is about to be made, has a majority without the node. */
  boolean canForget(SimNode node) {
    Metadata metadata = simulation.metadata();
    if (metadata.version() == 0
        || nemesis.rollbacks.isUnnoticed()
        || metadata.version() < simulation.history.of(0).answers.endOffset()) {
      return false;
    }
    for (Node known : metadata.nodes()) {
      Integer incarnation = simulation.node(known.id()).promises.incarnation();
      if (known.id() != node.id() && (incarnation == null || incarnation != known.incarnation())) {
        return false;
      }
    }
    if (simulation.nodes().stream()
        .anyMatch(other -> !other.equals(node) && nemesis.faults.isSuspect(other))) {
      return false;
    }
    return metadata.placements().stream().allMatch(placement -> survives(placement, node));
  }

  private boolean survives(Placement placement, SimNode lost) {
    for (List<Long> voters : simulation.history.of(placement.partitionId()).votersInPlay()) {
      long nodes = voters.stream().map(ReplicaSlot::nodeOf).distinct().count();
      long whole =
          voters.stream()
              .filter(voter -> ReplicaSlot.nodeOf(voter) != lost.id())
              .filter(voter -> MemberIds.exists(voter, placement, simulation))
              .count();
      if (whole <= nodes / 2) {
        return false;
      }
    }
    return true;
  }
}
