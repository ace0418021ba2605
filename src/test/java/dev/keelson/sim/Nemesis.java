package dev.keelson.sim;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Inflicts a run's faults, at random and in ambush, and restarts the nodes that they bring down.
 */
final class Nemesis {
  private static final long SUPERVISE_NANOS = millis(200);
  private static final int MAX_AMBUSHES = 25;
  private static final long UNLIMITED_BYTES = 1L << 40;

  private final Simulation simulation;
  private final Plan plan;
  private final Dice dice;
  private final LyingDisks lyingDisks;
  private final Map<Integer, Long> downUntilNanos = new HashMap<>();

  /** Nodes that will stop of their own accord. */
  private final Set<Integer> doomed = new HashSet<>();

  private int ambushes;
  private int inflicted;
  private boolean holding = true;
  private boolean stopped;

  Nemesis(Simulation simulation, Plan plan) {
    this.simulation = simulation;
    this.plan = plan;
    this.dice = new Dice(simulation.scheduler.newRandom());
    this.lyingDisks = new LyingDisks(simulation, plan, this);
    simulation.network().setLatency(plan.latencyNanos(), plan.latencyNanos());
    simulation.nodes().forEach(this::healDisk);
    simulation.onMoment(this::ambush);
    simulation.onEachProcess(node -> doomed.remove(node.id()));
    simulation.world.every(SUPERVISE_NANOS, () -> simulation.nodes().forEach(this::supervise));
  }

  void start() {
    holding = false;
    strikeLater();
  }

  /** Inflicts nothing more, and leaves what is broken as it is. */
  void stop() {
    stopped = true;
    downUntilNanos.replaceAll((_, until) -> until > simulation.nanos() ? Long.MAX_VALUE : until);
  }

  /** While it holds, no new fault strikes. */
  void hold(boolean value) {
    holding = value;
  }

  boolean isHolding() {
    return holding;
  }

  boolean isDoomed(SimNode node) {
    return doomed.contains(node.id());
  }

  boolean isRotten(SimNode node) {
    return lyingDisks.isRotten(node);
  }

  int inflicted() {
    return inflicted;
  }

  /** Ends every fault of a node's own, and starts it if it is down. */
  void heal(SimNode node) {
    healDisk(node);
    node.host().setLagNanos(0);
    node.resume();
    downUntilNanos.remove(node.id());
    node.start();
  }

  /** Inflicts a fault that lasts until the node is healed. */
  void inflictForGood(Fault fault, SimNode node) {
    inflict(fault, node, seconds(100_000));
  }

  private void healDisk(SimNode node) {
    node.disk().thaw();
    node.disk().setCapacityBytes(UNLIMITED_BYTES);
    node.disk().setSyncNanos(this::usualSyncNanos);
  }

  private long usualSyncNanos() {
    return dice.scaled(plan.syncNanos() / 2, 2 * plan.syncNanos());
  }

  private void strikeLater() {
    simulation.after(
        dice.gap(plan.faultGapNanos()),
        () -> {
          if (!stopped) {
            strike(dice.chance(0.4) ? someLeader() : anyNode());
            strikeLater();
          }
        });
  }

  private void ambush(Moment moment, SimNode node, long stream) {
    double chance = moment == Moment.COMMIT ? 0.005 : 0.3;
    if (!holding
        && ambushes < MAX_AMBUSHES
        && plan.ambushes().contains(moment)
        && dice.chance(chance)) {
      ambushes++;
      long roundNanos = 4 * plan.latencyNanos() + 2 * plan.syncNanos();
      simulation.after(
          dice.chance(0.3) ? 0 : dice.scaled(roundNanos / 50, 2 * roundNanos),
          () -> strike(dice.chance(0.6) ? node : someReplica(stream)));
    }
  }

  private void strike(SimNode node) {
    if (!holding && !stopped) {
      inflict(dice.pick(plan.faults()), node, someDuration());
    }
  }

  private long someDuration() {
    long longestNanos = plan.longestFaultNanos();
    return dice.scaled(dice.chance(0.3) ? millis(1) : longestNanos / 6, longestNanos);
  }

  private void inflict(Fault fault, SimNode node, long forNanos) {
    inflicted++;
    node.trace(() -> "*** %s for %.3f s".formatted(fault, forNanos / 1e9));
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
        if (node.isRunning() && doomed.add(node.id())) {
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
      case SLOW_DISK, SPIKY_DISK -> {
        long slowNanos = dice.scaled(millis(10), seconds(2));
        double share = fault == Fault.SLOW_DISK ? 1 : 0.1;
        node.disk().setSyncNanos(() -> dice.chance(share) ? slowNanos : usualSyncNanos());
        undo(forNanos, () -> node.disk().setSyncNanos(this::usualSyncNanos));
      }
      case FROZEN_DISK -> freeze(node, forNanos);
      case FROZEN_EVERYWHERE -> simulation.nodes().forEach(any -> freeze(any, someDuration()));
      case FREEZE_THEN_POWER_CUT -> {
        freeze(node, forNanos);
        later(forNanos - 1, () -> cutPower(node, someDuration()));
      }
      case FAILED_SYNC -> {
        doomed.add(node.id());
        node.disk().failNextSync();
      }
      case FULL_DISK -> {
        long freeBytes = plan.store().reserveBytes() * dice.between(1, 12) / 10;
        node.disk().setCapacityBytes(node.disk().usedBytes() + freeBytes);
        undo(forNanos, () -> node.disk().setCapacityBytes(UNLIMITED_BYTES));
      }
      case ISOLATION -> {
        node.host().isolate();
        undo(forNanos, node.host()::rejoin);
      }
      case SPLIT -> split(forNanos);
      case BROKEN_LINK -> {
        SimNode other = anyNode();
        cut(node, other, forNanos);
        cut(other, node, forNanos);
      }
      case ONE_WAY_PARTITION -> {
        boolean deaf = dice.chance(0.5);
        for (SimNode other : dice.chance(0.5) ? simulation.nodes() : List.of(anyNode())) {
          cut(deaf ? other : node, deaf ? node : other, forNanos);
        }
      }
      case LAG -> {
        node.host().setLagNanos(dice.scaled(millis(2), millis(300)));
        undo(forNanos, () -> node.host().setLagNanos(0));
      }
      case CONNECTION_RESET -> {
        if (dice.chance(0.5)) {
          node.host().resetOneConnection();
        } else {
          node.host().resetConnections();
        }
      }
      case WIPED_DISK -> lyingDisks.wipe(node, forNanos);
      case OLD_DISK -> lyingDisks.restoreOld(node);
      case DAMAGED_LOG -> lyingDisks.damageLog(node);
      case DAMAGED_LAST_WRITE -> lyingDisks.damageLastWrite(node, forNanos);
      case DAMAGED_SEGMENT -> lyingDisks.damageSegment();
    }
  }

  private void cutPower(SimNode node, long forNanos) {
    node.cutPower();
    keepDown(node, forNanos);
  }

  void keepDown(SimNode node, long forNanos) {
    downUntilNanos.put(node.id(), simulation.nanos() + forNanos);
    undo(forNanos, () -> supervise(node));
  }

  private void supervise(SimNode node) {
    if (simulation.nanos() >= downUntilNanos.getOrDefault(node.id(), 0L)) {
      node.start();
    }
  }

  private void freeze(SimNode node, long forNanos) {
    node.disk().freeze();
    undo(forNanos, node.disk()::thaw);
  }

  private void split(long forNanos) {
    List<SimNode> side = simulation.nodes().stream().filter(_ -> dice.chance(0.5)).toList();
    for (SimNode one : side) {
      for (SimNode other : simulation.nodes()) {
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
          if (!holding) {
            rest.run();
          }
        });
  }

  private void undo(long delayNanos, Runnable how) {
    simulation.after(
        delayNanos,
        () -> {
          if (!stopped) {
            how.run();
          }
        });
  }

  private SimNode anyNode() {
    return dice.pick(simulation.nodes());
  }

  private SimNode someLeader() {
    List<StreamHistory> streams = List.copyOf(simulation.history.streams());
    SimNode leader =
        streams.isEmpty() ? null : simulation.currentLeaderOf(dice.pick(streams).stream);
    return leader == null ? anyNode() : leader;
  }

  private SimNode someReplica(long stream) {
    List<SimNode> holders =
        simulation.nodes().stream().filter(node -> node.log(stream) != null).toList();
    return holders.isEmpty() ? anyNode() : dice.pick(holders);
  }
}
