package dev.keelson.peer.health;

import dev.keelson.loop.Loops;
import dev.keelson.loop.ShardLoop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How long work waits in this node's loops, and why. A loop whose thread runs meanwhile is
 * <i>busy</i>, which clients can bring about. A loop whose thread does not run is <i>stalled</i>,
 * as when its core is taken. A shard that ends no cycle for a second is <i>stuck</i>, whichever it
 * is. This belongs to the control loop.
 */
public final class LoopWatch {
  private static final Logger LOG = LoggerFactory.getLogger(LoopWatch.class);

  /** A second. Ticks are counted, and not time, so a pause of the whole process does not count. */
  private static final int TICKS_UNTIL_STUCK = 40;

  /** A busy thread may have to share its core with the node's other threads. */
  private static final int WAIT_PER_CPU_TIME = 2;

  final Window stalled = new Window();

  /** Counts as noise, or a node just over the line would seem far worse than one just under it. */
  final Window nearlyStalled = new Window();

  private final LongStalls longStalls = new LongStalls();
  private final Loops loops;
  private final long tickNanos;
  private final long[] cyclesRun;
  private final int[] ticksWithoutCycle;
  private final long[] stalledSinceCycleNanos;
  private long stalledNanos;
  private long nearlyStalledNanos;
  private long waitNanos;
  private long earlierWaitNanos;
  private boolean anyStuck;
  private boolean longStallsRecur;

  public LoopWatch(Loops loops, long tickNanos) {
    this.loops = loops;
    this.tickNanos = tickNanos;
    cyclesRun = new long[loops.shards().size()];
    ticksWithoutCycle = new int[cyclesRun.length];
    stalledSinceCycleNanos = new long[cyclesRun.length];
  }

  public boolean isAnyStuck() {
    return anyStuck;
  }

  /**
   * Every shard is sent a message at each tick, so even an idle one has work that can wait.
   *
   * @param lateNanos how much later than planned this tick is
   */
  public void tick(long lateNanos) {
    long[] cpuNanos = loops.takeCpuNanos();
    long controlCpuNanos = cpuNanos[loops.indexOf(loops.control())];
    // A long task between two ticks delays neither of them, but it may have delayed a heartbeat.
    waitNanos = Math.max(waitNanos, Math.max(lateNanos, controlCpuNanos));
    long worstNanos = stalledFor(lateNanos, controlCpuNanos);
    ShardLoop stuck = null;
    for (ShardLoop shard : loops.shards()) {
      int i = shard.index();
      long ageNanos = shard.waitNanos();
      waitNanos = Math.max(waitNanos, ageNanos);
      stalledSinceCycleNanos[i] += stalledFor(Math.min(ageNanos, tickNanos), cpuNanos[i]);
      long cycles = shard.cyclesRun();
      if (cycles != cyclesRun[i]) {
        // A stall counts as it ends, so that it falls in one period however long it is.
        worstNanos = Math.max(worstNanos, stalledSinceCycleNanos[i]);
        stalledSinceCycleNanos[i] = 0;
        ticksWithoutCycle[i] = 0;
        cyclesRun[i] = cycles;
      } else if (++ticksWithoutCycle[i] >= TICKS_UNTIL_STUCK) {
        stuck = shard;
      }
    }
    stalledNanos += worstNanos;
    if (stuck != null && !anyStuck) {
      LOG.warn(
          "The thread of {} has stood still for a second. This node leaves its partitions to its peers until it runs again.",
          stuck);
    } else if (stuck == null && anyStuck) {
      LOG.info("Every shard runs again");
    }
    anyStuck = stuck != null;
  }

  /** Each tick is a sample, and stands for the stalls that fell between ticks too. */
  private long stalledFor(long ageNanos, long cpuNanos) {
    long idleNanos = ageNanos - WAIT_PER_CPU_TIME * cpuNanos;
    if (idleNanos > SickNodeDetector.ALLOWED_NANOS) {
      return Math.max(ageNanos, tickNanos);
    }
    nearlyStalledNanos += idleNanos > SickNodeDetector.ALLOWED_NANOS / 2 ? idleNanos : 0;
    return 0;
  }

  /** The age that the oldest work has reached, in this period or the last. */
  long waitNanos() {
    return Math.max(waitNanos, earlierWaitNanos);
  }

  boolean longStallsRecur() {
    return longStallsRecur;
  }

  void recordStalls(long period) {
    stalled.add(period, stalledNanos);
    longStalls.add(period, stalledNanos);
    longStallsRecur = longStalls.recurAt(period);
    stalledNanos = 0;
    nearlyStalled.add(period, nearlyStalledNanos);
    nearlyStalledNanos = 0;
  }

  void endPeriod(long period) {
    recordStalls(period);
    earlierWaitNanos = waitNanos;
    waitNanos = 0;
  }
}
