package dev.keelson.sim;

import dev.keelson.loop.Lane;
import dev.keelson.loop.Lanes;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The loop of one simulated process. Its monotonic clock starts when it does, so no two agree. A
 * restarted node gets a new one.
 */
public final class SimLoop implements Loop, Executor {
  /** The wall clock when the simulation starts. */
  public static final long EPOCH_MILLIS = 1_800_000_000_000L;

  private static final int MAX_LANES = 4;

  private final String name;
  private final Lanes lanes;
  private final SplittableRandom laneOrder;
  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final long startNanos;
  private final ArrayDeque<Runnable> arrived = new ArrayDeque<>();
  private final ArrayDeque<Runnable> dueTimers = new ArrayDeque<>();
  private final ArrayDeque<Runnable> cycleEnd = new ArrayDeque<>();
  private final Runnable wake = this::wake;
  private Runnable afterCycle = () -> {};
  private LongSupplier cycleCostNanos = () -> 0;
  private long maxCycleNanos;
  private long busyUntilNanos;
  private long wallSkewMillis;
  private long tasksRun;
  private long laneAlarmNanos;
  private boolean pauseWanted;
  private boolean inCycle;
  private boolean waking;
  private boolean paused;
  private boolean dead;

  public SimLoop(Scheduler scheduler) {
    this(scheduler, "");
  }

  SimLoop(Scheduler scheduler, String name) {
    this.name = name;
    this.scheduler = scheduler;
    this.random = scheduler.newRandom();
    this.laneOrder = random.split();
    this.startNanos = scheduler.nanos();
    this.lanes = new Lanes(this, 1 + laneOrder.nextInt(MAX_LANES), new LaneRunner());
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
    Lane.requireSerial();
    return random;
  }

  @Override
  public Lanes lanes() {
    return lanes;
  }

  /**
   * Runs rounds of the lanes, and pauses, in an order that the seed picks. Where cycles take time,
   * work is now and then left for the next cycle, so that other serial code comes in between.
   */
  private void runLanes() {
    BooleanSupplier mustEnd =
        () -> {
          tasksRun++;
          return dead || laneOrder.nextInt(16) == 0;
        };
    while (!dead) {
      Lane lane = anyLaneWithWork();
      if (lane == null && !pauseWanted) {
        break;
      } else if (maxCycleNanos > 0 && laneOrder.nextInt(64) == 0) {
        wakeSoon();
        break;
      } else if (lane == null || (pauseWanted && laneOrder.nextInt(4) == 0)) {
        beginPause();
        run(cycleEnd, Integer.MAX_VALUE);
      } else {
        lane.runRound(mustEnd);
      }
    }
    wakeForLaneTimers();
  }

  private void beginPause() {
    pauseWanted = false;
    lanes.runSerialTasks();
  }

  private @Nullable Lane anyLaneWithWork() {
    int first = laneOrder.nextInt(lanes.count());
    for (int i = 0; i < lanes.count(); i++) {
      Lane lane = lanes.get((first + i) % lanes.count());
      if (lane.hasTasks() || lane.nextTimerNanos() <= nanos()) {
        return lane;
      }
    }
    return null;
  }

  private void wakeForLaneTimers() {
    long dueNanos = Long.MAX_VALUE;
    for (int i = 0; i < lanes.count(); i++) {
      dueNanos = Math.min(dueNanos, lanes.get(i).nextTimerNanos());
    }
    if (dueNanos != Long.MAX_VALUE && (dueNanos < laneAlarmNanos || laneAlarmNanos <= nanos())) {
      laneAlarmNanos = dueNanos;
      schedule(Math.max(0, dueNanos - nanos()), () -> {});
    }
  }

  private final class LaneRunner implements Lanes.Runner {
    @Override
    public void wake(Lane lane, boolean atOnce) {
      if (!inCycle && !dead) {
        wakeSoon();
      }
    }

    @Override
    public void pauseSoon() {
      pauseWanted = true;
      if (!inCycle && !dead) {
        wakeSoon();
      }
    }
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    var timer = new PendingTimer(task);
    scheduler.after(delayNanos, timer);
    return timer;
  }

  @Override
  public void atCycleEnd(Runnable task) {
    if (Lane.current() != null) {
      Lane.serially(() -> atCycleEnd(task));
    } else if (!dead) {
      cycleEnd.add(task);
      if (!inCycle) {
        wakeSoon();
      }
    }
  }

  /** Runs {@code task} in a coming cycle, never inside this call. Tasks keep their order. */
  @Override
  public void execute(Runnable task) {
    if (!dead) {
      arrived.add(task);
      wakeSoon();
    }
  }

  /** As {@link #execute}, but an idle loop runs its cycle inside this call. */
  public void deliver(Runnable task) {
    if (!dead) {
      arrived.add(task);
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

  /** How many tasks have run so far, timers and the lanes' tasks included. */
  public long tasksRun() {
    return tasksRun;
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
    lanes.stop();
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
    beginPause();
    // A process that wakes from a pause may see its timers before its sockets, or after.
    if (!dueTimers.isEmpty() && !arrived.isEmpty() && random.nextBoolean()) {
      run(dueTimers, dueTimers.size());
    }
    run(arrived, arrived.size());
    run(dueTimers, dueTimers.size());
    run(cycleEnd, Integer.MAX_VALUE);
    runLanes();
    // Real lanes leave these for later. Here observers and tests look at the node between cycles.
    beginPause();
    run(cycleEnd, Integer.MAX_VALUE);
    inCycle = false;
    if (anyLaneWithWork() != null && !dead) {
      wakeSoon();
    }
    busyUntilNanos = Math.max(busyUntilNanos, scheduler.nanos() + cycleCostNanos.getAsLong());
    if (!dead) {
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
      task = null;
    }
  }
}
