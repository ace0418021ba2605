package dev.keelson.sim.faults;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.sim.faults.FaultsInForce.Ailment.FULL_DISK;
import static dev.keelson.sim.faults.FaultsInForce.Ailment.SLOW_DISK;
import static dev.keelson.sim.faults.FaultsInForce.Ailment.WILL_STOP;

import dev.keelson.sim.Dice;
import dev.keelson.sim.Moment;
import dev.keelson.sim.RunSettings;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.checks.PartitionHistory;
import dev.keelson.sim.network.SimNetwork.Host;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Inflicts a run's faults, at random times and at chosen {@code Moment}s, and restarts the nodes
 * that they bring down.
 */
public final class Nemesis {
  private static final long SUPERVISE_NANOS = millis(200);
  private static final int MAX_AMBUSHES = 25;
  private static final long UNLIMITED_BYTES = 1L << 40;

  private static final List<FaultKind> GIVEN_SPARES =
      List.of(
          FaultKind.FROZEN_DISK,
          FaultKind.FROZEN_DISK,
          FaultKind.SLOW_DISK,
          FaultKind.POWER_CUT,
          FaultKind.CRASH,
          FaultKind.PAUSE,
          FaultKind.ISOLATION,
          FaultKind.STUTTER);

  public final FaultsInForce faults;
  public final Rollbacks rollbacks;
  private final Simulation simulation;
  private final RunSettings settings;
  private final Dice dice;
  private final LyingDisks lyingDisks;

  /** The nodes that are kept down, each with the number of the outage that keeps it so. */
  private final Map<Integer, Integer> outages = new HashMap<>();

  /** The ends of faults that fell due while the faults were being kept. */
  private final List<Runnable> postponed = new ArrayList<>();

  private int lastOutage;
  private int ambushes;
  private int inflicted;
  private int holds = 1;
  private boolean keeping;
  private boolean stopped;

  public Nemesis(Simulation simulation, RunSettings settings) {
    this.simulation = simulation;
    this.settings = settings;
    this.dice = new Dice(simulation.scheduler.newRandom());
    this.faults = new FaultsInForce(simulation);
    this.lyingDisks = new LyingDisks(simulation, settings, this);
    this.rollbacks = new Rollbacks(simulation, settings, this, lyingDisks);
    simulation.network().setLatency(settings.latencyNanos(), settings.latencyNanos());
    simulation.nodes().forEach(this::healDisk);
    simulation.onMoment(this::ambush);
    simulation.onEachProcess(node -> faults.end(node, WILL_STOP));
    simulation.world.every(SUPERVISE_NANOS, () -> simulation.nodes().forEach(this::supervise));
  }

  public void start() {
    rollbacks.start();
    if (settings.faults().contains(FaultKind.ROLLED_BACK_VOLUME)) {
      simulation.runFor(Rollbacks.PRELUDE_NANOS);
    }
    hold(false);
    strikeLater();
    if (settings.hasBadNodes()) {
      makeANodeBad();
    }
  }

  /** The next such fault may begin before this one has ended, and may strike one of its spares. */
  private void makeANodeBad() {
    long forNanos = dice.scaled(seconds(3), seconds(25));
    if (mayStrike()) {
      inflict(dice.pick(GIVEN_SPARES), anyNode(), forNanos);
    }
    if (!stopped) {
      simulation.after(dice.scaled(forNanos / 3, 2 * forNanos), this::makeANodeBad);
    }
  }

  /** Inflicts nothing more, and leaves what is broken as it is. */
  public void stop() {
    stopped = true;
    keeping = false;
  }

  /** While any hold is in place, no new fault strikes. Each hold must be released once. */
  void hold(boolean value) {
    holds += value ? 1 : -1;
    faults.mended();
  }

  /**
   * While this is set no fault begins, and none ends unless a fault that destroys durable data
   * requires it.
   */
  public void keepFaults(boolean value) {
    if (value == keeping || stopped) {
      return;
    }
    simulation.trace.add("", () -> value ? "=== faults stay as they are" : "=== faults go on");
    keeping = value;
    if (!keeping) {
      postponed.forEach(how -> undo(dice.scaled(1, millis(200)), how));
      postponed.clear();
    }
  }

  /**
   * Whether the nemesis is in the middle of a fault that must be completed before the run can end.
   */
  public boolean isBusy() {
    return holds > 0 || rollbacks.isUnnoticed();
  }

  public boolean isDoomed(SimNode node) {
    return faults.has(node, WILL_STOP);
  }

  public boolean isRotten(SimNode node) {
    return lyingDisks.isRotten(node);
  }

  public int inflicted() {
    return inflicted;
  }

  /** Ends every fault of a node's own, and starts it if it is down. */
  public void heal(SimNode node) {
    healDisk(node);
    node.host().setLagNanos(0);
    node.host().setLossShare(0);
    node.cpu().heal();
    node.resume();
    outages.remove(node.id());
    node.start();
    faults.mended();
  }

  /** Inflicts a fault that lasts until the node is healed. */
  public void inflictForGood(FaultKind fault, SimNode node) {
    inflict(fault, node, seconds(100_000));
  }

  private void healDisk(SimNode node) {
    node.disk().thaw();
    makeRoom(node);
    speedUp(node);
  }

  private void makeRoom(SimNode node) {
    node.disk().setCapacityBytes(UNLIMITED_BYTES);
    faults.end(node, FULL_DISK);
  }

  private void speedUp(SimNode node) {
    node.disk().setSyncNanos(this::usualSyncNanos);
    faults.end(node, SLOW_DISK);
  }

  private long usualSyncNanos() {
    return dice.scaled(settings.syncNanos() / 2, 2 * settings.syncNanos());
  }

  private void strikeLater() {
    simulation.after(
        dice.gap(settings.faultGapNanos()),
        () -> {
          if (!stopped) {
            strike(dice.chance(0.4) ? someLeader() : anyNode());
            strikeLater();
          }
        });
  }

  private void ambush(Moment moment, SimNode node, long partitionId) {
    double chance = moment == Moment.COMMIT ? 0.005 : 0.3;
    if (mayStrike()
        && ambushes < MAX_AMBUSHES
        && settings.ambushes().contains(moment)
        && dice.chance(chance)) {
      ambushes++;
      long roundNanos = 4 * settings.latencyNanos() + 2 * settings.syncNanos();
      simulation.after(
          dice.chance(0.3) ? 0 : dice.scaled(roundNanos / 50, 2 * roundNanos),
          () -> strike(dice.chance(0.6) ? node : someReplica(partitionId)));
    }
  }

  private void strike(SimNode node) {
    if (mayStrike()) {
      inflict(dice.pick(settings.faults()), node, someDuration());
    }
  }

  private boolean mayStrike() {
    return holds == 0 && !keeping && !stopped;
  }

  private long someDuration() {
    long longestNanos = settings.longestFaultNanos();
    return dice.scaled(dice.chance(0.3) ? millis(1) : longestNanos / 6, longestNanos);
  }

  void inflict(FaultKind fault, SimNode node, long forNanos) {
    inflicted++;
    node.trace(() -> "*** %s for %.3f s".formatted(fault, forNanos / 1e9));
    faults.observe();
    switch (fault) {
      case CRASH -> {
        node.crash();
        keepDown(node, forNanos);
      }
      case POWER_CUT -> cutPower(node, forNanos);
      case POWER_CUT_EVERYWHERE -> simulation.nodes().forEach(any -> cutPower(any, someDuration()));
      case CRASH_THEN_POWER_CUT -> {
        node.restart();
        later(dice.scaled(1_000, millis(500)), () -> cutPower(node, forNanos));
      }
      case DEATH_DURING_RECOVERY -> {
        node.crash();
        for (int deaths = dice.between(1, 3); deaths > 0; deaths--) {
          node.startAndFail((int) dice.scaled(1, 200), dice.chance(0.5));
        }
        keepDown(node, forNanos);
      }
      case GRACEFUL_LEAVE -> {
        if (node.isRunning() && !isDoomed(node)) {
          faults.begin(node, WILL_STOP);
          node.leave();
        }
      }
      case PAUSE -> {
        if (node.isRunning()) {
          node.pause();
          undo(forNanos, node::resume);
        }
      }
      case CLOCK_JUMP -> {
        if (node.isRunning()) {
          node.loop().jumpWallClock(dice.scaled(1, 600_000) * (dice.chance(0.5) ? 1 : -1));
        }
      }
      case SLOW_DISK -> slowDown(node, 1, forNanos);
      case SPIKY_DISK -> slowDown(node, 0.1, forNanos);
      case MANY_SLOW_DISKS -> slowDownMany(node, forNanos);
      case FROZEN_DISK -> freeze(node, forNanos);
      case FROZEN_EVERYWHERE -> simulation.nodes().forEach(any -> freeze(any, someDuration()));
      case FREEZE_THEN_POWER_CUT -> {
        freeze(node, forNanos);
        later(forNanos - 1, () -> cutPower(node, someDuration()));
      }
      case FAILED_SYNC -> {
        faults.begin(node, WILL_STOP);
        node.disk().failNextSync();
      }
      case FULL_DISK -> {
        long freeBytes = settings.store().reserveBytes() * dice.between(1, 12) / 10;
        node.disk().setCapacityBytes(node.disk().usedBytes() + freeBytes);
        faults.begin(node, FULL_DISK);
        undo(forNanos, () -> makeRoom(node));
      }
      case ISOLATION -> {
        node.host().isolate();
        undo(forNanos, node.host()::rejoin);
      }
      case SPLIT -> split(simulation.nodes(), forNanos);
      case BRIDGE -> split(allBut(node), forNanos);
      case BROKEN_LINK -> {
        SimNode other = dice.pick(allBut(node));
        cut(node, other, forNanos);
        cut(other, node, forNanos);
      }
      case ONE_WAY_PARTITION -> {
        boolean deaf = dice.chance(0.5);
        for (SimNode other : dice.chance(0.5) ? simulation.nodes() : List.of(anyNode())) {
          cut(deaf ? other : node, deaf ? node : other, forNanos);
        }
      }
      case STALLED_CONNECTION -> {
        undo(forNanos, node.host().stallOneConnection(dice.chance(0.5)));
        faults.interrupted(node);
      }
      case STALLED_DATA -> {
        impair(node, Host::stallDataTo, forNanos);
        faults.interrupted(node);
      }
      case BLOCKED_DATA -> impair(node, Host::blockDataTo, forNanos);
      case LARGE_PACKETS_LOST -> impair(node, Host::loseLargePacketsTo, forNanos);
      case LAG -> {
        node.host().setLagNanos(dice.scaled(millis(2), millis(300)));
        undo(forNanos, () -> node.host().setLagNanos(0));
      }
      case LOSSY -> {
        node.host().setLossShare((double) dice.scaled(5, 300) / 1000);
        undo(forNanos, () -> node.host().setLossShare(0));
      }
      case STUTTER -> {
        node.cpu().stutter(dice.scaled(millis(5), millis(600)));
        undo(forNanos, node.cpu()::heal);
      }
      case STALLED_LOOP -> {
        node.cpu()
            .stallLoops(
                dice.chance(0.3)
                    ? dice.scaled(seconds(1), seconds(3))
                    : dice.scaled(millis(1), millis(600)));
        undo(forNanos, node.cpu()::heal);
      }
      case STARVED_CPU -> {
        node.cpu().starve((double) dice.scaled(5, 500));
        undo(forNanos, node.cpu()::heal);
      }
      case RACK_CUT -> separate(rackOf(node), simulation.nodes(), forNanos);
      case CONNECTION_RESET -> {
        if (dice.chance(0.5)) {
          node.host().resetOneConnection();
        } else {
          node.host().resetConnections();
        }
        faults.interrupted(node);
      }
      case WIPED_DISK -> lyingDisks.wipe(node, forNanos);
      case OLD_DISK -> lyingDisks.restoreOld(node);
      case COPIED_FOLDER -> rollbacks.restoreCopy(node, forNanos);
      case ROLLED_BACK_VOLUME -> rollbacks.revertVolume(node);
      case DAMAGED_LOG -> lyingDisks.damageLog(node);
      case DAMAGED_LAST_WRITE -> lyingDisks.damageLastWrite(node, forNanos);
      case DAMAGED_SEGMENT -> lyingDisks.damageSegment();
    }
    faults.struck();
  }

  private void cutPower(SimNode node, long forNanos) {
    node.cutPower();
    keepDown(node, forNanos);
  }

  public void keepDown(SimNode node, long forNanos) {
    int outage = ++lastOutage;
    outages.put(node.id(), outage);
    undo(
        forNanos,
        () -> {
          outages.remove(node.id(), outage);
          supervise(node);
        });
  }

  private void supervise(SimNode node) {
    if (!outages.containsKey(node.id()) && (!keeping || holds > 0)) {
      node.start();
    }
  }

  /** Makes a share of the disk's syncs slow. */
  private void slowDown(SimNode node, double share, long forNanos) {
    long slowNanos = dice.scaled(millis(10), seconds(2));
    node.disk().setSyncNanos(() -> dice.chance(share) ? slowNanos : usualSyncNanos());
    faults.begin(node, SLOW_DISK);
    undo(forNanos, () -> speedUp(node));
  }

  /** The node's disk and at least half of its peers', so that a slow disk is the typical one. */
  private void slowDownMany(SimNode node, long forNanos) {
    var others = new ArrayList<>(allBut(node));
    var victims = new ArrayList<>(List.of(node));
    while (victims.size() <= simulation.nodes().size() / 2) {
      victims.add(others.remove(dice.below(others.size())));
    }
    boolean frozen = dice.chance(0.6);
    for (SimNode victim : victims) {
      if (frozen) {
        freeze(victim, forNanos);
      } else {
        slowDown(victim, 1, forNanos);
      }
    }
  }

  private void freeze(SimNode node, long forNanos) {
    node.disk().freeze();
    undo(forNanos, node.disk()::thaw);
  }

  /** Impairs one link of the node or all of them, outwards, inwards or both. */
  private void impair(SimNode node, BiConsumer<Host, Host> fault, long forNanos) {
    boolean outwards = dice.chance(0.75);
    boolean inwards = !outwards || dice.chance(0.6);
    for (SimNode other : dice.chance(0.6) ? allBut(node) : List.of(dice.pick(allBut(node)))) {
      if (outwards) {
        impair(node.host(), other.host(), fault, forNanos);
      }
      if (inwards) {
        impair(other.host(), node.host(), fault, forNanos);
      }
    }
  }

  private void impair(Host from, Host to, BiConsumer<Host, Host> fault, long forNanos) {
    simulation.trace.add("", () -> "the way from " + from + " to " + to + " is impaired");
    fault.accept(from, to);
    undo(forNanos, () -> from.mendTo(to));
  }

  private void split(List<SimNode> nodes, long forNanos) {
    separate(nodes.stream().filter(_ -> dice.chance(0.5)).toList(), nodes, forNanos);
  }

  private List<SimNode> rackOf(SimNode node) {
    return node.rack().isEmpty()
        ? simulation.nodes().stream().filter(any -> any.id() % 3 == node.id() % 3).toList()
        : simulation.rackOf(node);
  }

  private void separate(List<SimNode> side, List<SimNode> nodes, long forNanos) {
    for (SimNode one : side) {
      for (SimNode other : nodes) {
        if (!side.contains(other)) {
          cut(one, other, forNanos);
          cut(other, one, forNanos);
        }
      }
    }
  }

  private void cut(SimNode from, SimNode to, long forNanos) {
    from.trace(() -> "cannot reach " + to);
    from.host().cutTo(to.host());
    undo(forNanos, () -> from.host().mendTo(to.host()));
  }

  /** Runs the second half of a fault, unless faults are over or on hold by then. */
  private void later(long delayNanos, Runnable rest) {
    undo(
        delayNanos,
        () -> {
          if (holds == 0) {
            rest.run();
          }
        });
  }

  private void undo(long delayNanos, Runnable how) {
    simulation.after(
        delayNanos,
        () -> {
          if (keeping) {
            postponed.add(how);
          } else if (!stopped) {
            how.run();
            faults.mended();
          }
        });
  }

  private SimNode anyNode() {
    return dice.pick(simulation.nodes());
  }

  private List<SimNode> allBut(SimNode node) {
    return simulation.nodes().stream().filter(other -> !other.equals(node)).toList();
  }

  private SimNode someLeader() {
    List<PartitionHistory> partitions = List.copyOf(simulation.history.partitions());
    SimNode leader =
        partitions.isEmpty() ? null : simulation.currentLeaderOf(dice.pick(partitions).partitionId);
    return leader == null ? anyNode() : leader;
  }

  private SimNode someReplica(long partitionId) {
    List<SimNode> holders =
        simulation.nodes().stream().filter(node -> node.log(partitionId) != null).toList();
    return holders.isEmpty() ? anyNode() : dice.pick(holders);
  }
}
