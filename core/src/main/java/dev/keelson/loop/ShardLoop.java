package dev.keelson.loop;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * The loop of one shard: a mailbox, timers and cycle-end tasks. It has no thread of its own. Its
 * {@link Loops.Runner} calls {@link #runCycle}, from one thread at a time.
 */
public final class ShardLoop implements Loop {
  private record Posted(Runnable task, long atNanos) {}

  private final Loops loops;
  private final Loops.Runner runner;
  private final int index;
  private final RandomGenerator random;
  private final Queue<Posted> mailbox = new ConcurrentLinkedQueue<>();
  private final Timers timers = new Timers(this);
  private final Executor run = this::run;
  private final ArrayDeque<Runnable> cycleEnd = new ArrayDeque<>();
  private final ArrayDeque<Runnable> turnEnd = new ArrayDeque<>();
  private final ArrayDeque<Runnable> afterTurn = new ArrayDeque<>();

  private long tasksRun;
  private volatile long cyclesRun;
  private volatile double load;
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

  /**
   * Runs {@code task} within this call, if the caller shares this shard's thread and no earlier
   * task would be overtaken. The caller must not be a task that was itself run in this way.
   */
  public boolean tryRunNow(Runnable task) {
    return mailbox.isEmpty() && !stopped && runner.tryRunAs(this, task);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    Timer timer = timers.add(delayNanos, task);
    runner.wake(this);
    return timer;
  }

  @Override
  public void atCycleEnd(Runnable task) {
    requireCurrent();
    cycleEnd.add(task);
    runner.wake(this);
  }

  @Override
  public void atTurnEnd(Runnable task) {
    addInTurn(turnEnd, task);
  }

  @Override
  public void afterTurn(Runnable task) {
    addInTurn(afterTurn, task);
  }

  private void addInTurn(Queue<Runnable> tasks, Runnable task) {
    if (equals(runner.current())) {
      tasks.add(task);
    } else {
      atCycleEnd(task); // During start-up there is no turn.
    }
  }

  @Override
  public void waitedSince(long startNanos, Stage stage) {
    loops.stageListener.waited(this, stage, Math.max(0, nanos() - startNanos));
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

  /** The share of the recent past for which this shard kept a thread busy. Any thread may ask. */
  public double load() {
    return load;
  }

  /** For the {@link Loops.Runner}. */
  public void setLoad(double share) {
    load = share;
  }

  public long tasksRun() {
    return tasksRun;
  }

  /** When a cycle next has something to do, sockets aside: 0 for now, or Long.MAX_VALUE. */
  public long dueNanos() {
    return mailbox.isEmpty() && cycleEnd.isEmpty() ? timers.dueNanos() : 0;
  }

  /**
   * Runs one cycle: up to {@code maxTasks} from the mailbox, the timers that are due, and the
   * cycle-end tasks. Returns false if it has left tasks for lack of time.
   */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Other threads only read the count.
  public boolean runCycle(int maxTasks) {
    int tasks = 0;
    for (Posted posted; tasks < maxTasks && (posted = mailbox.poll()) != null; tasks++) {
      if (tasks == 0) {
        waitedSince(posted.atNanos, Stage.MAILBOX);
      }
      run(posted.task);
    }
    timers.runDue(nanos(), run);
    runAll(cycleEnd);
    cyclesRun++;
    return tasks < maxTasks;
  }

  /** Called after the last cycle of a thread's turn. Returns whether there was work. */
  public boolean endTurn() {
    long before = tasksRun;
    runAll(turnEnd);
    return tasksRun > before;
  }

  /** Called after {@link #endTurn}. It leaves nothing that was to be done in this turn. */
  public boolean finishTurn() {
    long before = tasksRun;
    do {
      runAll(afterTurn);
      runAll(cycleEnd);
      runAll(turnEnd);
    } while (!afterTurn.isEmpty() || !cycleEnd.isEmpty());
    return tasksRun > before;
  }

  private void runAll(Queue<Runnable> tasks) {
    for (Runnable task; (task = tasks.poll()) != null; ) {
      run(task);
    }
  }

  private void run(Runnable task) {
    if (!stopped) {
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
}
