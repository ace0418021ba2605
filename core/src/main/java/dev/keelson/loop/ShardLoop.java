package dev.keelson.loop;

import java.util.ArrayDeque;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The loop of one shard: a mailbox, timers and cycle-end tasks. It has no thread of its own. Its
 * {@link Loops.Runner} calls {@link #runCycle}, from one thread at a time.
 */
public final class ShardLoop implements Loop {
  private static final int MIN_TIMERS_TO_PURGE = 64;

  private record Posted(Runnable task, long atNanos) {}

  private final Loops loops;
  private final Loops.Runner runner;
  private final int index;
  private final RandomGenerator random;
  private final Queue<Posted> mailbox = new ConcurrentLinkedQueue<>();
  private final PriorityQueue<ScheduledTask> timers = new PriorityQueue<>();
  private final ArrayDeque<Runnable> cycleEnd = new ArrayDeque<>();
  private final ArrayDeque<Runnable> turnEnd = new ArrayDeque<>();
private long cycleNanos;
  private long timersMade;
  private int purgeAtTimers = MIN_TIMERS_TO_PURGE;
  private long tasksRun;
  private volatile long cyclesRun;
  private volatile boolean stopped;

  ShardLoop(Loops loops, Loops.Runner runner, int index, RandomGenerator random) {
    this.loops = loops;
    this.runner = runner;
    this.index = index;
    this.random = random;
  }

  public int index() {
    return index;
  }

  @Override
  public Loops loops() {
    return loops;
  }

  @Override
  public long nanos() {
    return loops.nanos();
  }

  long cycleNanos() {
    return cycleNanos;
  }

  @Override
  public long wallMillis() {
    return loops.control().wallMillis();
  }

  @Override
  public RandomGenerator random() {
    requireCurrent();
    return random;
  }

  @Override
  public void execute(Runnable task) {
    mailbox.add(new Posted(task, nanos()));
    runner.wake(this);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    requireCurrent();
    if (timers.size() >= purgeAtTimers) {
      // A client can have a long wait cancelled with each request, so those must not pile up.
      timers.removeIf(timer -> timer.task == null);
      purgeAtTimers = MIN_TIMERS_TO_PURGE + 2 * timers.size();
    }
    long dueNanos = nanos() + Math.clamp(delayNanos, 0, Long.MAX_VALUE / 2);
    var timer = new ScheduledTask(dueNanos, timersMade++, task);
    timers.add(timer);
    runner.wake(this);
    return timer;
  }

  @Override
  public void atCycleEnd(Runnable task) {
    requireCurrent();
    cycleEnd.add(task);
    runner.wake(this);
  }


@Override public void atTurnEnd(Runnable task) {
    if (equals(runner.current())) {
      turnEnd.add(task);
    } else {
      atCycleEnd(task); // During start-up there is no turn.
    }
  }

  /** How long the oldest task in the mailbox has waited. Any thread may ask. */
  public long waitNanos() {
    Posted oldest = mailbox.peek();
    return oldest == null ? 0 : Math.max(0, nanos() - oldest.atNanos);
  }

  /** Any thread may ask. A shard whose count stands still while tasks wait is stuck. */
  public long cyclesRun() {
    return cyclesRun;
  }

  public long tasksRun() {
    return tasksRun;
  }

  /** When a cycle next has something to do, sockets aside: 0 for now, or Long.MAX_VALUE. */
  public long dueNanos() {
    if (!mailbox.isEmpty() || !cycleEnd.isEmpty() ) { return 0;
    }
    ScheduledTask first = timers.peek();
    return first == null ? Long.MAX_VALUE : first.dueNanos;
  }

  /**
   * Runs one cycle: up to {@code maxTasks} from the mailbox, the timers that are due, {@code
   * readSockets}, and the cycle-end tasks. Work that is under way thus comes before new work.
   * Returns false if it has left tasks for lack of time.
   */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Other threads only read the count.
  public boolean runCycle(long nowNanos, int maxTasks, Runnable readSockets) {
    cycleNanos = nowNanos;
    int tasks = 0;
    for (Posted posted; tasks < maxTasks && (posted = mailbox.poll()) != null; tasks++) {
      run(posted.task);
    }
    // A timer made here waits for the next cycle, or one with no delay could starve the sockets.
    for (long madeBefore = timersMade; isTimerDue(madeBefore); ) {
      run(timers.remove().task);
    }
    readSockets.run();
    while (!cycleEnd.isEmpty()) {
      run(cycleEnd.remove());
    }
    cyclesRun++;
    return tasks < maxTasks;
  }

  /** Called after the last cycle of a thread's turn. */
  public void endTurn() {
    for (Runnable task; (task = turnEnd.poll()) != null; ) {
      run(task);
    }
  }

  private boolean isTimerDue(long madeBefore) {
    ScheduledTask first = timers.peek();
    return first != null && first.dueNanos <= cycleNanos && first.number < madeBefore;
  }

  private void run(@Nullable Runnable task) {
    if (task != null && !stopped) {
      tasksRun++;
      task.run();
    }
  }

  /** No further task starts, as when the process is killed. */
  public void stop() {
    stopped = true;
  }

  @Override
  public String toString() {
    return "shard " + index;
  }

  /** Once cancelled it lets go of its task, and leaves the heap later. */
  private final class ScheduledTask implements Timer, Comparable<ScheduledTask> {
    private final long dueNanos;
    private final long number;
    private @Nullable Runnable task;

    ScheduledTask(long dueNanos, long number, Runnable task) {
      this.dueNanos = dueNanos;
      this.number = number;
      this.task = task;
    }

    @Override
    public void cancel() {
      requireCurrent();
      task = null;
    }

    @Override
    public int compareTo(ScheduledTask other) {
      int byTime = Long.compare(dueNanos, other.dueNanos);
      return byTime != 0 ? byTime : Long.compare(number, other.number);
    }
  }
}
