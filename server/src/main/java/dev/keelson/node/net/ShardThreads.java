package dev.keelson.node.net;
import java.util.Arrays;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Loops;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.ShardLoop;
import dev.keelson.socket.PollWait;
import dev.keelson.socket.Poller;
import io.netty.channel.epoll.Epoll;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The threads that run the shards. A thread works in <i>turns</i>: it runs a cycle of each of its
 * shards that has work, writes what they have for peers, and sleeps. Shard {@code i} belongs on
 * thread {@code i} modulo the {@link ThreadCount}. A thread that finds a shard which belongs
 * elsewhere hands it over between two turns, so nothing stops for that.
 */
final class ShardThreads implements Loops.Runner {
  static final long REVIEW_NANOS = Nanos.millis(100);

  private static final int MAX_TASKS_PER_CYCLE = 256;

  /** Shards on one thread answer each other's messages in the same turn, this many times. */
  private static final int MAX_PASSES = 4;

  private static final long RECHECK_CONGESTION_NANOS = Nanos.millis(1);

  private final Thread controlThread = Thread.currentThread();
  private final EventLoop control;
  private final Loops loops;
  private final List<Poller> pollers;
  private final List<Worker> workers;
  private final AtomicReferenceArray<Worker> workerOfShard;
  private final ThreadCount count;
  private final boolean shuffles;
  private volatile int threads;
  private volatile long gatherNanos;
  private boolean started;
  private long reviewedAtNanos;

  ShardThreads(EventLoop control, EventLoop.Threads settings) {
    int shards = settings.shards();
    this.control = control;
    loops = new Loops(control, shards, new SplittableRandom(new SecureRandom().nextLong()), this);
    pollers = Epoll.isAvailable() ? loops.shards().stream().map(Poller::new).toList() : List.of();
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
    gatherNanos = Long.getLong("x.gather", nanos / 1000) * 1000;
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
    long nowNanos = clock();
    double periodNanos = (double) Math.max(1, nowNanos - reviewedAtNanos);
    reviewedAtNanos = nowNanos;
    double[] loads = workers.stream().mapToDouble(worker -> Math.min(1, worker.busyNanos.getAndSet(0) / periodNanos)).toArray();
    loops.shards().forEach(shard -> shard.setThreadLoad(loads[shard.index() % threads]));
    count.review(Arrays.stream(loads).max().orElse(0));
    int wanted = shuffles ? 1 + control.random().nextInt(workers.size()) : count.get();
    if (wanted != threads) {
      use(wanted);
    }
  }

  private void use(int wanted) {
    for (Worker worker : workers.subList(0, wanted)) {
      if (worker.getState() == Thread.State.NEW) {
        worker.start();
      }
    }
    threads = wanted;
    workers.forEach(worker -> worker.wake(true));
  }

  private Worker homeOf(int shard) {
    return workers.get(shard % threads);
  }

  @Override
  public long clock() {
    return control.clock();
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

  private enum Sleep {
    NONE,
    /** A short sleep, in which work gathers. It does not watch the sockets. */
    GATHERING,
    IDLE
  }

  /** Netty's allocator keeps a cache for threads of this class. */
  private final class Worker extends FastThreadLocalThread {
    private final @Nullable PollWait sockets = pollers.isEmpty() ? null : new PollWait();
    private final AtomicLong busyNanos = new AtomicLong();
    private final List<ShardLoop> own = new ArrayList<>();
    private @Nullable ShardLoop running;
    private boolean hasWorked;
private boolean hasMore;
private volatile Sleep sleep = Sleep.NONE;
    private volatile boolean woken;
    private volatile boolean wokenAtOnce;

    Worker(int number) {
      super("keelson-shards-" + number);
      setDaemon(true);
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
      if (now == Sleep.IDLE && sockets != null) {
        sockets.wake();
      } else if (now == Sleep.IDLE || (now == Sleep.GATHERING && atOnce)) {
        LockSupport.unpark(this);
      }
    }

    @Override
    public void run() {
      try {
        while (true) {
          turn();
        }
      } catch (Throwable failure) {
        control.fail(failure);
      }
    }

private void turn() {
      woken = false;
      wokenAtOnce = false;
      long startNanos = clock();
      hasWorked = false;
      hasMore = false;
      runCycles(startNanos);
      for (int i = 0; i < own.size(); i++) {
        running = own.get(i);
        running.endTurn(); }
for (int i = 0; i < own.size(); i++) { running = own.get(i); running.finishTurn(); }
      running = null;
      takeStock();
      busyNanos.addAndGet(clock() - startNanos);
      if (!hasWorked && !hasMore) {
        awaitWork();
      } else if (!hasMore) {
        gatherUntil(startNanos + gatherNanos);
      }
      sleep = Sleep.NONE;
    }

private void runCycles(long startNanos) {
      for (int i = 0; i < own.size(); i++) {
        ShardLoop shard = own.get(i);
        if (sockets == null) {
          runCycle(shard, () -> {});
        } else {
          Poller poller = pollers.get(shard.index());
          runCycle(shard, poller.reader());
          hasWorked |= poller.hasRead();
          hasMore |= poller.hasMore();
        }
      }
      // What a lone shard has been sent meanwhile came from other threads, and can wait.
      for (int pass = 1; pass < MAX_PASSES && own.size() > 1; pass++) {
        for (int i = 0; i < own.size(); i++) {
          if (own.get(i).dueNanos() <= startNanos) {
            runCycle(own.get(i), () -> {});
          }
        }
      }
      // The first to read may use up the credit or the budget, so each has that place in turn.
      Collections.rotate(own, 1);
    }

    private void runCycle(ShardLoop shard, Runnable readSockets) {
      running = shard;
      long tasksBefore = shard.tasksRun();
      hasMore |= !shard.runCycle(clock(), MAX_TASKS_PER_CYCLE, readSockets);
      hasWorked |= shard.tasksRun() != tasksBefore;
    }

    /** Hands over the shards that belong elsewhere, and takes those that it has been handed. */
private void takeStock() {
      for (int i = 0; i < workerOfShard.length(); i++) {
        if (equals(workerOfShard.get(i))) {
          Worker home = homeOf(i);
          ShardLoop shard = loops.shards().get(i);
          if (!equals(home)) {
            own.remove(shard);
            workerOfShard.set(i, home);
            home.wake(true);
          } else if (!own.contains(shard)) {
            own.add(shard);
            hasMore = true;
          }
        }
      }
      
    }

private void gatherUntil(long untilNanos) {
      sleep = Sleep.GATHERING;
      for (long nowNanos; !wokenAtOnce && (nowNanos = clock()) < untilNanos; ) {
        LockSupport.parkNanos(untilNanos - nowNanos);
      }
    }

    private void awaitWork() {
      long nowNanos = clock();
      long dueNanos = Long.MAX_VALUE;
      for (ShardLoop shard : own) {
        dueNanos = Math.min(dueNanos, shard.dueNanos());
        if (sockets != null) {
          running = shard;
          Poller poller = pollers.get(shard.index());
          boolean isCongested = poller.isCongested();
          sockets.add(poller, !isCongested);
          dueNanos = isCongested ? Math.min(dueNanos, nowNanos + RECHECK_CONGESTION_NANOS) : dueNanos;
        }
      }
      running = null;
      sleep = Sleep.IDLE;
      long waitNanos = woken ? 0 : Math.max(0, dueNanos - nowNanos);
      if (sockets == null) {
        LockSupport.parkNanos(waitNanos);
      } else {
        sockets.await(waitNanos);
      }
    }
  }
}
