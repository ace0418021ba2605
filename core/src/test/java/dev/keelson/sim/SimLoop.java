package dev.keelson.sim;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Loops;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.ShardLoop;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The control loop of one simulated process, which also runs that process's shards. Its monotonic
 * clock starts when it does, so no two agree. A restarted node gets a new one.
 */
public final class SimLoop implements Loop {
  /** The wall clock when the simulation starts. */
  public static final long EPOCH_MILLIS = 1_800_000_000_000L;

  private static final int MAX_SHARDS = 4;

  private final String name;
  private final Loops loops;
  private final SplittableRandom order;

  /** Until when each loop's thread stands still. */
  private final long[] stalledUntilNanos;

  private final Scheduler scheduler;
  private final SplittableRandom random;
  private long startNanos;
  private final ArrayDeque<Runnable> arrived = new ArrayDeque<>();
  private final ArrayDeque<Runnable> dueTimers = new ArrayDeque<>();
  private final ArrayDeque<Runnable> cycleEnd = new ArrayDeque<>();
  private final Runnable wake = this::wake;
  private Runnable afterCycle = () -> {};
  private LongSupplier cycleCostNanos = () -> 0;
  private DoubleSupplier cpuShare = () -> 1;
  private long cpuNanos;
  private long maxCycleNanos;
  private long busyUntilNanos;
  private long wallSkewMillis;
  private long tasksRun;
  private long alarmNanos;
  private @Nullable Loop current;
  private boolean inCycle;
  private boolean waking;
  private boolean paused;
  private boolean dead;

  public SimLoop(Scheduler scheduler) {
    this(scheduler, "", 0);
  }

  /** With 0 {@code shards}, the seed decides how many there are. */
  SimLoop(Scheduler scheduler, String name, int shards) {
    this.name = name;
    this.scheduler = scheduler;
    this.random = scheduler.newRandom();
    this.order = random.split();
    this.startNanos = scheduler.nanos();
    this.loops =
        new Loops(
            this, shards > 0 ? shards : 1 + order.nextInt(MAX_SHARDS), order, new ShardRunner());
    this.stalledUntilNanos = new long[loops.count()];
  }

  @Override
  public long nanos() {
    return scheduler.nanos() - startNanos;
  }

  @Override
  public long wallMillis() {
    return EPOCH_MILLIS + Nanos.toMillis(scheduler.nanos()) + wallSkewMillis;
  }

  @Override
  public RandomGenerator random() {
    requireCurrent();
    return random;
  }

  @Override
  public Loops loops() {
    return loops;
  }

  /** Stops one loop, as a hypervisor stops one thread. The others go on. */
  public void stall(Loop loop, long nanos) {
    stalledUntilNanos[loops.indexOf(loop)] = nanos() + nanos;
    scheduler.after(nanos, this::wakeSoon);
  }

  public void endStalls() {
    if (Arrays.stream(stalledUntilNanos).anyMatch(untilNanos -> untilNanos > nanos())) {
      Arrays.fill(stalledUntilNanos, 0);
      wakeSoon();
    }
  }

  /**
   * Runs the loops' cycles in an order that the seed picks, and cuts some short. Where cycles take
   * time, work is now and then left for later, so that other events come in between.
   */
  private void runLoops() {
    for (Loop next; !dead && (next = anyLoopWithWork()) != null; ) {
      if (maxCycleNanos > 0 && order.nextInt(64) == 0) {
        break;
      }
      current = next;
      try {
        if (next instanceof ShardLoop shard) {
          shard.runCycle(order.nextInt(4) == 0 ? 1 + order.nextInt(4) : 256);
          loops.shards().forEach(each -> runAs(each, each::endTurn));
          loops.shards().forEach(each -> runAs(each, each::finishTurn));
        } else {
          runControlCycle();
        }
      } finally {
        current = null;
      }
    }
  }

  private void runAs(ShardLoop shard, Runnable task) {
    Loop caller = current;
    current = shard;
    try {
      task.run();
    } finally {
      current = caller;
    }
  }

  private void runControlCycle() {
    // A process that wakes from a pause may see its timers before its sockets, or after.
    if (!dueTimers.isEmpty() && !arrived.isEmpty() && random.nextBoolean()) {
      run(dueTimers, dueTimers.size());
    }
    run(arrived, arrived.size());
    run(dueTimers, dueTimers.size());
    run(cycleEnd, Integer.MAX_VALUE);
  }

  private @Nullable Loop anyLoopWithWork() {
    int first = order.nextInt(loops.count());
    for (int i = 0; i < loops.count(); i++) {
      int index = (first + i) % loops.count();
      if (dueNanos(index) <= nanos()) {
        return loops.get(index);
      }
    }
    return null;
  }

  private long dueNanos(int index) {
    boolean controlIsIdle = arrived.isEmpty() && dueTimers.isEmpty() && cycleEnd.isEmpty();
    long dueNanos =
        loops.get(index) instanceof ShardLoop shard
            ? shard.dueNanos()
            : controlIsIdle ? Long.MAX_VALUE : 0;
    return Math.max(dueNanos, stalledUntilNanos[index]);
  }

  private void wakeWhenDue() {
    long dueNanos = Long.MAX_VALUE;
    for (int i = 0; i < loops.count(); i++) {
      dueNanos = Math.min(dueNanos, dueNanos(i));
    }
    if (dueNanos <= nanos()) {
      wakeSoon();
    } else if (dueNanos != Long.MAX_VALUE && (dueNanos < alarmNanos || alarmNanos <= nanos())) {
      alarmNanos = dueNanos;
      scheduler.after(dueNanos - nanos(), this::cycleIfIdle);
    }
  }

  private final class ShardRunner implements Loops.Runner {
    @Override
    public long nanos() {
      return SimLoop.this.nanos();
    }

    /**
     * Shards share their frames as on one thread, but nothing else makes them wait for each other.
     */
    @Override
    public int thread() {
      return current instanceof ShardLoop ? 0 : loops.indexOf(SimLoop.this);
    }

    @Override
    public boolean tryRunAs(ShardLoop shard, Runnable task) {
      Loop caller = current;
      if (!(caller instanceof ShardLoop)
          || stalledUntilNanos[shard.index()] > nanos()
          || order.nextBoolean()) {
        return false;
      }
      runAs(shard, task);
      return true;
    }

    @Override
    public @Nullable Loop current() {
      return current;
    }

    /** A test may touch any loop between cycles. */
    @Override
    public boolean isAtRest() {
      return true;
    }

    @Override
    public void wake(ShardLoop shard) {
      wakeUnlessRunning();
    }

    /** All the loops share one core. */
    @Override
    public long[] takeCpuNanos() {
      long[] nanos = new long[loops.count()];
      Arrays.fill(nanos, cpuNanos);
      cpuNanos = 0;
      return nanos;
    }
  }

  private void wakeUnlessRunning() {
    if (!inCycle && !dead) {
      wakeSoon();
    }
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    requireCurrent();
    var timer = new PendingTimer(task);
    scheduler.after(delayNanos, timer);
    return timer;
  }

  @Override
  public void atCycleEnd(Runnable task) {
    requireCurrent();
    if (!dead) {
      cycleEnd.add(task);
      wakeUnlessRunning();
    }
  }

  /** Runs {@code task} in a coming cycle, never inside this call. Tasks keep their order. */
  @Override
  public void execute(Runnable task) {
    if (!dead) {
      arrived.add(task);
      wakeUnlessRunning();
    }
  }

  /** Gives a task to one of the loops. An idle process runs its cycle inside this call. */
  public void deliver(Loop to, Runnable task) {
    if (!dead) {
      boolean wasWaking = waking;
      waking = true; // No need for a later cycle as well.
      to.execute(task);
      waking = wasWaking;
      cycleIfIdle();
    }
  }

  /** Makes each cycle take a random time up to this, so that what arrives meanwhile is batched. */
  public void setMaxCycleNanos(long nanos) {
    maxCycleNanos = nanos;
  }

  /** Asked after each cycle how long its work took. The next cycle waits until that has passed. */
  public void setCycleCost(LongSupplier nanos) {
    cycleCostNanos = nanos;
  }

  /** The share of a cycle's cost for which the process runs. A neighbour takes the rest. */
  void setCpuShare(DoubleSupplier share) {
    cpuShare = share;
  }

  /** Runs {@code observer} after every cycle, when the node's state is at rest. */
  public void afterEachCycle(Runnable observer) {
    afterCycle = observer;
  }

  /** As SIGSTOP: time passes and work piles up. */
  public void pause() {
    paused = true;
  }

  /** Begins no cycle for this long. */
  public void standStill(long nanos) {
    busyUntilNanos = Math.max(busyUntilNanos, scheduler.nanos() + nanos);
  }

  /** How many tasks have run so far, timers and the shards' tasks included. */
  public long tasksRun() {
    return tasksRun + loops.shards().stream().mapToLong(ShardLoop::tasksRun).sum();
  }

  public void resume() {
    paused = false;
    wakeSoon();
  }

  public boolean isPaused() {
    return paused;
  }

  /** Nothing runs on this loop again, not even the rest of the present cycle. */
  public void kill() {
    dead = true;
    loops.shards().forEach(ShardLoop::stop);
    arrived.clear();
    dueTimers.clear();
    cycleEnd.clear();
  }

  public boolean isDead() {
    return dead;
  }

  public void jumpWallClock(long millis) {
    wallSkewMillis += millis;
  }

  /** Takes a pause of this length off the clock, as suspending a virtual machine can. */
  public void hidePause(long nanos) {
    startNanos += nanos;
    alarmNanos = 0;
  }

  /** Forward only, as a fault of a hypervisor would. */
  public void jumpMonotonicClock(long nanos) {
    startNanos -= nanos;
    alarmNanos = 0;
    wakeSoon();
  }

  private void wakeSoon() {
    if (!waking) {
      waking = true;
      scheduler.after(busyUntilNanos - scheduler.nanos(), wake);
    }
  }

  private void wake() {
    waking = false;
    cycleIfIdle();
  }

  private void cycleIfIdle() {
    if (paused || dead) {
      return;
    }
    if (inCycle || scheduler.nanos() < busyUntilNanos) {
      wakeSoon();
      return;
    }
    inCycle = true;
    scheduler.nowRunning(name);
    if (maxCycleNanos > 0) {
      busyUntilNanos = scheduler.nanos() + random.nextLong(maxCycleNanos);
    }
    runLoops();
    inCycle = false;
    long costNanos = cycleCostNanos.getAsLong();
    cpuNanos += (long) ((double) costNanos * cpuShare.getAsDouble());
    busyUntilNanos = Math.max(busyUntilNanos, scheduler.nanos() + costNanos);
    if (!dead) {
      wakeWhenDue();
      afterCycle.run();
    }
  }

  private void run(ArrayDeque<Runnable> tasks, int most) {
    for (int i = 0; i < most && !tasks.isEmpty(); i++) {
      tasksRun++;
      tasks.remove().run();
    }
  }

  /** A timer that can still be cancelled between falling due and being run. */
  private final class PendingTimer implements Timer, Runnable {
    private @Nullable Runnable task;
    private boolean due;

    PendingTimer(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      if (task == null || dead) {
        return;
      }
      if (due) {
        task.run();
      } else {
        due = true;
        dueTimers.add(this);
        cycleIfIdle();
      }
    }

    @Override
    public void cancel() {
      requireCurrent();
      task = null;
    }
  }
}
