package dev.keelson.node.net;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Loops;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.ShardLoop;
import dev.keelson.loop.Stage;
import dev.keelson.peer.node.Links;
import dev.keelson.socket.Poller;
import dev.keelson.socket.ThreadPoller;
import io.netty.channel.epoll.Epoll;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The threads that run the shards. A thread works in <i>turns</i>: it runs a cycle of each of its
 * shards that has work, reads their sockets, runs what that has caused, sends, and sleeps. The
 * {@link ThreadPlan} says where each shard belongs. A thread that finds a shard which belongs
 * elsewhere hands it over between two turns, so nothing stops for that.
 */
final class ShardThreads implements Loops.Runner {
  static final long REVIEW_NANOS = 2 * Links.TICK_NANOS;

  private static final int MAX_TASKS_PER_CYCLE = 256;

  /** Shards on one thread answer each other's messages in the same turn, this many times. */
  private static final int MAX_PASSES = 3;

  /** A thread is behind when a task has waited this long in a mailbox. */
  private static final long MAX_BACKLOG_NANOS = Nanos.millis(2);

  /**
   * A thread has a backlog when it has had more to do at the end of each turn for this long, times
   * the number of threads. A burst after a lull needs more at once, whereas many busy threads are
   * often behind for a moment.
   */
  private static final long BACKLOG_AFTER_NANOS = Nanos.millis(3);

  /**
   * A thread that runs for this share of its turns counts as having a core. A host may steal the
   * rest from every core alike, and more threads do make up for that.
   */
  private static final double HAS_A_CORE = 0.75;

  private final Thread controlThread = Thread.currentThread();
  private final EventLoop control;
  private final Loops loops;
  private final List<Poller> pollers;
  private final List<Worker> workers;
  private final AtomicReferenceArray<Worker> workerOfShard;
  private final AtomicLongArray busyNanosOfShard;
  private final ThreadPlan plan;
  private final CpuClocks cpuClocks = new CpuClocks();
  private final CpuClocks cpuSinceReview = new CpuClocks();
  private final boolean shuffles;
  private volatile List<Worker> homeOfShard;
  private volatile long spacingNanos;
  private volatile long backlogAfterNanos = BACKLOG_AFTER_NANOS;
  private boolean started;
  private long reviewedAtNanos;

  ShardThreads(EventLoop control, EventLoop.Threads settings) {
    int shards = settings.shards();
    this.control = control;
    loops = new Loops(control, shards, new SplittableRandom(new SecureRandom().nextLong()), this);
    pollers = Epoll.isAvailable() ? Poller.of(loops.shards()) : List.of();
    workers = IntStream.range(0, shards).mapToObj(Worker::new).toList();
    plan =
        new ThreadPlan(shards, Math.min(settings.min(), shards), Math.min(settings.max(), shards));
    shuffles = settings.shuffles();
    homeOfShard = plannedHomes();
    workerOfShard = new AtomicReferenceArray<>(homeOfShard.toArray(Worker[]::new));
    busyNanosOfShard = new AtomicLongArray(shards);
  }

  Loops loops() {
    return loops;
  }

  List<Poller> pollers() {
    return pollers;
  }

  int threads() {
    return plan.threads();
  }

  /** Ends the start-up. */
  void start() {
    if (!started) {
      started = true;
      startWorkers();
    }
  }

  /** Called on the control loop, every {@link #REVIEW_NANOS}. */
  void review() {
    long nowNanos = control.clock();
    double periodNanos = (double) Math.max(1, nowNanos - reviewedAtNanos);
    reviewedAtNanos = nowNanos;
    double[] running = workers.stream().mapToDouble(this::takeShareRunning).toArray();
    double[] loads = new double[workers.size()];
    for (int shard = 0; shard < loads.length; shard++) {
      double ranNanos =
          busyNanosOfShard.getAndSet(shard, 0) * running[workerOfShard.get(shard).number];
      loads[shard] = Math.min(1, ranNanos / periodNanos);
    }
    plan.review(loads);
    if (shuffles) {
      plan.use(1 + control.random().nextInt(workers.size()));
    }
    followPlan();
  }

  /** For how much of its turns a thread had a core. More threads would only wait longer for one. */
  private double takeShareRunning(Worker worker) {
    long inTurnsNanos = worker.busyNanos.getAndSet(0);
    return inTurnsNanos == 0
        ? 1
        : Math.min(1, cpuSinceReview.takeNanos(worker) / (HAS_A_CORE * inTurnsNanos));
  }

  /** Threads that fall behind together are one reason for more. */
  private void onBacklog(Worker worker, List<Worker> underHomes) {
    if (underHomes.equals(homeOfShard)) {
      plan.onBacklog(worker.number);
      followPlan();
    }
  }

  private void followPlan() {
    spacingNanos = plan.spacingNanos();
    backlogAfterNanos = plan.threads() * BACKLOG_AFTER_NANOS;
    for (ShardLoop shard : loops.shards()) {
      shard.setLoad(plan.loadOfShard(shard.index()));
    }
    List<Worker> homes = plannedHomes();
    if (!homes.equals(homeOfShard)) {
      homeOfShard = homes;
      startWorkers();
    }
  }

  private List<Worker> plannedHomes() {
    return Arrays.stream(plan.threadOfShard()).mapToObj(workers::get).toList();
  }

  private void startWorkers() {
    for (Worker worker : homeOfShard) {
      if (worker.getState() == Thread.State.NEW) {
        worker.start();
      }
    }
    workers.forEach(Worker::askToTakeStock);
  }

  @Override
  public long nanos() {
    Thread thread = Thread.currentThread();
    if (thread instanceof Worker worker) {
      return worker.nowNanos;
    }
    return thread.equals(controlThread) && started ? control.nanos() : control.clock();
  }

  @Override
  public int thread() {
    return Thread.currentThread() instanceof Worker worker ? worker.number : workers.size();
  }

  @Override
  public boolean tryRunAs(ShardLoop shard, Runnable task) {
    if (!(Thread.currentThread() instanceof Worker worker && worker.own.contains(shard))
        || worker.isFinishingTurn) {
      return false;
    }
    ShardLoop caller = worker.running;
    worker.running = shard;
    task.run(); // If it throws, the node stops.
    worker.running = caller;
    return true;
  }

  @Override
  public @Nullable Loop current() {
    Thread thread = Thread.currentThread();
    if (thread instanceof Worker worker) {
      return worker.running;
    }
    return thread.equals(controlThread) && started ? control : null;
  }

  @Override
  public boolean isAtRest() {
    return Thread.currentThread().equals(controlThread) && !started;
  }

  /** Loops post to each other all the time, so only a disk thread ends a thread's gathering. */
  @Override
  public void wake(ShardLoop shard) {
    Worker worker = workerOfShard.get(shard.index());
    Thread caller = Thread.currentThread();
    if (!worker.equals(caller)) {
      worker.wake(!(caller instanceof Worker) && !caller.equals(controlThread));
    }
  }

  @Override
  public long[] takeCpuNanos() {
    long[] nanos = new long[loops.count()];
    long pauseNanos = cpuClocks.takePauseNanos();
    long[] ofThread =
        workers.stream()
            .mapToLong(worker -> worker.isAlive() ? cpuClocks.takeNanos(worker) : 0)
            .toArray();
    for (int i = 0; i < workers.size(); i++) {
      nanos[i] = ofThread[workerOfShard.get(i).number] + pauseNanos;
    }
    nanos[workers.size()] = cpuClocks.takeNanos(controlThread) + pauseNanos;
    return nanos;
  }

  private enum Sleep {
    NONE,
    /** A short sleep, in which work gathers. It does not watch the sockets. */
    GATHERING,
    IDLE
  }

  /** Netty's allocator keeps a cache for threads of this class. */
  private final class Worker extends FastThreadLocalThread implements ThreadPoller.Reader {
    private final int number;
    private final @Nullable ThreadPoller poller;
    private final AtomicLong busyNanos = new AtomicLong();
    private final List<ShardLoop> own = new ArrayList<>();
    private final long[] unreportedNanos = new long[Loops.MAX_SHARDS];
    private @Nullable ShardLoop running;
    private long behindSinceNanos = -1;
    private long cpuWhenBehindNanos;
    private long nowNanos;
    private boolean hasWorked;
    private boolean hasMore;

    /** A shard whose turn is over must not run, or its turn-end tasks would be left over. */
    private boolean isFinishingTurn;

    private volatile Sleep sleep = Sleep.NONE;
    private volatile boolean woken;
    private volatile boolean wokenAtOnce;
    private volatile boolean mustTakeStock = true;

    Worker(int number) {
      super("keelson-shards-" + number);
      setDaemon(true);
      this.number = number;
      poller = pollers.isEmpty() ? null : new ThreadPoller();
    }

    void wake(boolean atOnce) {
      if (woken && (wokenAtOnce || !atOnce)) {
        return;
      }
      if (atOnce) {
        wokenAtOnce = true;
      }
      woken = true;
      Sleep now = sleep;
      if (now == Sleep.IDLE && poller != null) {
        poller.wake();
      } else if (now == Sleep.IDLE || (now == Sleep.GATHERING && atOnce)) {
        LockSupport.unpark(this);
      }
    }

    void askToTakeStock() {
      mustTakeStock = true;
      wake(true);
    }

    @Override
    public void enter(ShardLoop shard) {
      running = shard;
    }

    @Override
    public long advanceClock() {
      long beforeNanos = nowNanos;
      nowNanos = control.clock();
      if (running != null) {
        unreportedNanos[running.index()] += nowNanos - beforeNanos;
      }
      return nowNanos;
    }

    @Override
    public void run() {
      try {
        // This method never returns, and so stays in the interpreter for minutes.
        while (true) {
          turnAndSleep();
        }
      } catch (Throwable failure) {
        control.fail(failure);
      }
    }

    private void turnAndSleep() {
      woken = false;
      wokenAtOnce = false;
      long startNanos = advanceClock();
      turn(startNanos);
      busyNanos.addAndGet(advanceClock() - startNanos);
      watchForBacklog();
      if (!hasMore && hasWorked) {
        gatherUntil(startNanos + spacingNanos);
      }
      if (hasWorked && !own.isEmpty()) {
        own.getFirst().waitedSince(startNanos, Stage.TURN);
      }
      awaitWork();
      sleep = Sleep.NONE;
    }

    /** Work that is under way comes before new work. */
    private void turn(long startNanos) {
      hasWorked = false;
      hasMore = false;
      if (mustTakeStock) {
        takeStock();
      }
      runCycles(startNanos);
      if (poller != null && !own.isEmpty()) {
        if (own.size() < workers.size()) {
          poller.readShared(this);
        }
        ThreadPoller.Input input = poller.read(this, hasMore && isBehind());
        hasWorked |= input != ThreadPoller.Input.NONE;
        hasMore |= input == ThreadPoller.Input.MORE;
      }
      int passes = Math.min(MAX_PASSES, own.size());
      while (passes > 0 && runCycles(startNanos)) {
        passes--;
      }
      for (int i = 0; i < own.size(); i++) {
        enter(own.get(i));
        if (own.get(i).endTurn()) {
          advanceClock();
        }
      }
      isFinishingTurn = true;
      for (int i = 0; i < own.size(); i++) {
        enter(own.get(i));
        if (own.get(i).finishTurn()) {
          advanceClock();
        }
        reportTime(own.get(i).index());
      }
      isFinishingTurn = false;
      running = null;
      // The first to run may use up the credit or the budget, so each has that place in turn.
      Collections.rotate(own, 1);
    }

    private void reportTime(int shard) {
      if (unreportedNanos[shard] > 0) {
        busyNanosOfShard.addAndGet(shard, unreportedNanos[shard]);
        unreportedNanos[shard] = 0;
      }
    }

    /** Asks for more threads, unless this one has been waiting for a core, or for the collector. */
    private void watchForBacklog() {
      if (!hasMore) {
        behindSinceNanos = -1;
      } else if (behindSinceNanos < 0) {
        behindSinceNanos = nowNanos;
        cpuWhenBehindNanos = cpuClocks.ownNanos();
      } else if (nowNanos - behindSinceNanos > backlogAfterNanos) {
        if (cpuClocks.ownNanos() - cpuWhenBehindNanos
            > HAS_A_CORE * (nowNanos - behindSinceNanos)) {
          reportBacklog(homeOfShard);
        }
        behindSinceNanos = -1;
      }
    }

    private void reportBacklog(List<Worker> homes) {
      control.execute(() -> onBacklog(this, homes));
    }

    /** Returns whether any shard had work. */
    private boolean runCycles(long startNanos) {
      boolean anyRan = false;
      for (int i = 0; i < own.size(); i++) {
        ShardLoop shard = own.get(i);
        if (shard.dueNanos() <= startNanos) {
          enter(shard);
          anyRan = true;
          hasMore |= !shard.runCycle(MAX_TASKS_PER_CYCLE);
          advanceClock();
        }
      }
      hasWorked |= anyRan;
      return anyRan;
    }

    private boolean isBehind() {
      return own.stream().anyMatch(shard -> shard.waitNanos() > MAX_BACKLOG_NANOS);
    }

    /** Hands over the shards that belong elsewhere, and takes those that it has been handed. */
    private void takeStock() {
      mustTakeStock = false;

      for (ShardLoop shard : loops.shards()) {
        if (!equals(workerOfShard.get(shard.index()))) {
          continue;
        }
        Worker home = homeOfShard.get(shard.index());
        if (equals(home) && !own.contains(shard)) {
          own.add(shard);
          if (poller != null) {
            poller.adopt(pollers.get(shard.index()));
          }
        } else if (!equals(home)) {
          if (own.remove(shard) && poller != null) {
            poller.release(pollers.get(shard.index()));
          }
          workerOfShard.set(shard.index(), home);
          home.askToTakeStock();
        }
      }
      advanceClock(); // A shard's last thread may have read the clock since this turn began.
    }

    private void gatherUntil(long untilNanos) {
      sleep = Sleep.GATHERING;
      while (!wokenAtOnce && advanceClock() < untilNanos) {
        LockSupport.parkNanos(untilNanos - nowNanos);
      }
    }

    private void awaitWork() {
      // Input has gathered by now, and to set a timer in vain is dear on a virtual machine.
      if (spacingNanos > 0
          && hasWorked
          && !hasMore
          && poller != null
          && poller.await(nowNanos, 0)) {
        return;
      }
      long dueNanos = hasMore ? 0 : Long.MAX_VALUE;
      for (int i = 0; i < own.size(); i++) {
        dueNanos = Math.min(dueNanos, own.get(i).dueNanos());
      }
      if (dueNanos > nowNanos) {
        sleep = Sleep.IDLE;
      }
      dueNanos = woken ? 0 : dueNanos;
      if (poller == null) {
        LockSupport.parkNanos(dueNanos - nowNanos);
      } else {
        poller.await(nowNanos, dueNanos);
      }
    }
  }
}
