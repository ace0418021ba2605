package dev.keelson.node.net;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Loops;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.ShardLoop;
import dev.keelson.socket.Poller;
import io.netty.channel.epoll.Epoll;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The threads that run the shards. A thread works in <i>turns</i>: it runs a cycle of each of its
 * shards that has work, reads their sockets, runs what that has caused, sends, and sleeps. Shard
 * {@code i} belongs on thread {@code i} modulo the {@link ThreadCount}. A thread that finds a shard
 * which belongs elsewhere hands it over between two turns, so nothing stops for that.
 */
final class ShardThreads implements Loops.Runner {
  static final long REVIEW_NANOS = Nanos.millis(100);

  private static final int MAX_TASKS_PER_CYCLE = 256;

  /** Shards on one thread answer each other's messages in the same turn, this many times. */
  private static final int MAX_PASSES = 3;

  /** A thread is behind when a task has waited this long in a mailbox. */
  private static final long MAX_BACKLOG_NANOS = Nanos.millis(2);

  private final Thread controlThread = Thread.currentThread();
  private final EventLoop control;
  private final Loops loops;
  private final List<Poller> pollers;
  private final List<Worker> workers;
  private final AtomicReferenceArray<Worker> workerOfShard;
  private final ThreadCount count;
  private final CpuClocks cpuClocks = new CpuClocks();
  private final CpuClocks cpuSinceReview = new CpuClocks();
  private final boolean shuffles;
  private volatile int threads;
  private volatile long gatherNanos;
  private boolean started;
  private long reviewedAtNanos;

  ShardThreads(EventLoop control, EventLoop.Threads settings) {
    int shards = settings.shards();
    this.control = control;
    loops = new Loops(control, shards, new SplittableRandom(new SecureRandom().nextLong()), this);
    pollers = Epoll.isAvailable() ? Stream.generate(Poller::new).limit(shards).toList() : List.of();
    workers = IntStream.range(0, shards).mapToObj(Worker::new).toList();
    count = new ThreadCount(Math.min(settings.min(), shards), Math.min(settings.max(), shards));
    shuffles = settings.shuffles();
    threads = count.get();
    workerOfShard = new AtomicReferenceArray<>(shards);
    loops.shards().forEach(shard -> workerOfShard.set(shard.index(), homeOf(shard.index())));
  }

  Loops loops() {
    return loops;
  }

  List<Poller> pollers() {
    return pollers;
  }

  int threads() {
    return threads;
  }

  /** See {@link EventLoop#paceFor}. */
  void setGatherNanos(long nanos) {
    gatherNanos = nanos;
  }

  /** Ends the start-up. */
  void start() {
    if (!started) {
      started = true;
      use(threads);
    }
  }

  /** Called on the control loop, every {@link #REVIEW_NANOS}. */
  void review() {
    long nowNanos = control.clock();
    double periodNanos = (double) Math.max(1, nowNanos - reviewedAtNanos);
    reviewedAtNanos = nowNanos;
    double[] loads =
        workers.stream().mapToDouble(worker -> takeLoad(worker, periodNanos)).toArray();
    loops.shards().forEach(shard -> shard.setThreadLoad(loads[shard.index() % threads]));
    count.review(Arrays.stream(loads).max().orElse(0));
    int wanted = shuffles ? 1 + control.random().nextInt(workers.size()) : count.get();
    if (wanted != threads) {
      use(wanted);
    }
  }

  /** Time in which a thread could not run is left out: more threads would only lose more of it. */
  private double takeLoad(Worker worker, double periodNanos) {
    long inTurnsNanos = worker.busyNanos.getAndSet(0);
    long ranNanos =
        inTurnsNanos == 0 ? 0 : Math.min(inTurnsNanos, cpuSinceReview.takeNanos(worker));
    double couldRunNanos = Math.max(periodNanos - (inTurnsNanos - ranNanos), periodNanos / 2);
    return Math.clamp(ranNanos / couldRunNanos, 0, 1);
  }

  private void use(int wanted) {
    for (Worker worker : workers.subList(0, wanted)) {
      if (worker.getState() == Thread.State.NEW) {
        worker.start();
      }
    }
    threads = wanted;
    workers.forEach(Worker::askToTakeStock);
  }

  private Worker homeOf(int shard) {
    return workers.get(shard % threads);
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
    if (!(Thread.currentThread() instanceof Worker worker && worker.own.contains(shard))) {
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
    int inUse = threads;
    for (int i = 0; i < workers.size(); i++) {
      nanos[i] = i < inUse ? cpuClocks.takeNanos(workers.get(i)) + pauseNanos : nanos[i % inUse];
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
  private final class Worker extends FastThreadLocalThread implements Poller.Reader {
    private final int number;
    private final @Nullable Poller poller;
    private final AtomicLong busyNanos = new AtomicLong();
    private final List<ShardLoop> own = new ArrayList<>();
    private @Nullable ShardLoop running;
    private long nowNanos;
    private boolean hasWorked;
    private boolean hasMore;
    private volatile Sleep sleep = Sleep.NONE;
    private volatile boolean woken;
    private volatile boolean wokenAtOnce;
    private volatile boolean mustTakeStock = true;

    Worker(int number) {
      super("keelson-shards-" + number);
      setDaemon(true);
      this.number = number;
      poller = pollers.isEmpty() ? null : pollers.get(number);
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
      nowNanos = control.clock();
      return nowNanos;
    }

    @Override
    public void run() {
      try {
        while (true) {
          woken = false;
          wokenAtOnce = false;
          long startNanos = advanceClock();
          turn(startNanos);
          busyNanos.addAndGet(advanceClock() - startNanos);
          if (!hasMore && hasWorked) {
            gatherUntil(startNanos + gatherNanos);
          } else if (!hasMore) {
            awaitWork();
          }
          sleep = Sleep.NONE;
        }
      } catch (Throwable failure) {
        control.fail(failure);
      }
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
        enter(own.getFirst());
        Poller.Input input = poller.read(this, hasMore && isBehind());
        hasWorked |= input != Poller.Input.NONE;
        hasMore |= input == Poller.Input.MORE;
      }
      for (int pass = 0; pass < Math.min(MAX_PASSES, own.size()); pass++) {
        runCycles(startNanos);
      }
      for (int i = 0; i < own.size(); i++) {
        enter(own.get(i));
        own.get(i).endTurn();
      }
      for (int i = 0; i < own.size(); i++) {
        enter(own.get(i));
        own.get(i).finishTurn();
      }
      running = null;
      // The first to run may use up the credit or the budget, so each has that place in turn.
      Collections.rotate(own, 1);
    }

    private void runCycles(long startNanos) {
      for (int i = 0; i < own.size(); i++) {
        ShardLoop shard = own.get(i);
        if (shard.dueNanos() <= startNanos) {
          enter(shard);
          hasWorked = true;
          hasMore |= !shard.runCycle(MAX_TASKS_PER_CYCLE);
          advanceClock();
        }
      }
    }

    private boolean isBehind() {
      return own.stream().anyMatch(shard -> shard.waitNanos() > MAX_BACKLOG_NANOS);
    }

    /** Hands over the shards that belong elsewhere, and takes those that it has been handed. */
    private void takeStock() {
      mustTakeStock = false;
      own.clear();
      for (ShardLoop shard : loops.shards()) {
        if (!equals(workerOfShard.get(shard.index()))) {
          continue;
        }
        Worker home = homeOf(shard.index());
        if (equals(home)) {
          own.add(shard);
        } else {
          enter(shard);
          if (poller != null) {
            poller.release(shard);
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
      long dueNanos = Long.MAX_VALUE;
      for (ShardLoop shard : own) {
        dueNanos = Math.min(dueNanos, shard.dueNanos());
      }
      sleep = Sleep.IDLE;
      long waitNanos = woken ? 0 : Math.max(0, dueNanos - nowNanos);
      if (poller == null) {
        LockSupport.parkNanos(waitNanos);
      } else {
        poller.await(waitNanos);
      }
    }
  }
}
