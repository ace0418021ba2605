package dev.keelson.node.net;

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
  private final CpuClocks cpuClocks = new CpuClocks();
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
    long nowNanos = clock();
    long busiestNanos =
        workers.stream().mapToLong(worker -> worker.busyNanos.getAndSet(0)).max().orElse(0);
    count.review(Math.min(1, busiestNanos / (double) Math.max(1, nowNanos - reviewedAtNanos)));
    reviewedAtNanos = nowNanos;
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

  /** Shards post to each other for every publish, so that does not end a thread's gathering. */
  @Override
  public void wake(ShardLoop shard) {
    Worker worker = workerOfShard.get(shard.index());
    Thread caller = Thread.currentThread();
    if (!worker.equals(caller)) {
      worker.wake(!(caller instanceof Worker));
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
  private final class Worker extends FastThreadLocalThread {
    private final @Nullable PollWait sockets = pollers.isEmpty() ? null : new PollWait();
    private final AtomicLong busyNanos = new AtomicLong();
    private final List<ShardLoop> own = new ArrayList<>();
    private @Nullable ShardLoop running;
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
      boolean hasMore = runCycles(startNanos);
      for (int i = 0; i < own.size() && sockets != null; i++) {
        running = own.get(i);
        Poller poller = pollers.get(running.index());
        poller.flush();
        hasMore |= poller.takeHasMore();
      }
      running = null;
      hasMore |= takeStock();
      busyNanos.addAndGet(clock() - startNanos);
      await(hasMore ? 0 : startNanos + gatherNanos, hasMore);
    }

    /** Returns whether there may be more to do. */
    private boolean runCycles(long startNanos) {
      long nowNanos = startNanos;
      boolean isBehind = false;
      for (int pass = 0; pass < MAX_PASSES; pass++) {
        boolean ranAny = false;
        for (int i = 0; i < own.size(); i++) {
          ShardLoop shard = own.get(i);
          Poller poller = pass > 0 || sockets == null ? null : pollers.get(shard.index());
          if (shard.dueNanos() <= startNanos || (poller != null && poller.isReady())) {
            running = shard;
            isBehind |=
                !shard.runCycle(
                    nowNanos, MAX_TASKS_PER_CYCLE, poller == null ? () -> {} : poller.reader());
            nowNanos = clock();
            ranAny = true;
          }
        }
        // Work from other threads keeps coming, and can wait for the next turn.
        if (!ranAny || own.size() == 1) {
          break;
        }
      }
      // The first to read may use up the credit or the budget, so each has that place in turn.
      Collections.rotate(own, 1);
      return isBehind;
    }

    /** Hands over the shards that belong elsewhere, and returns whether it has been handed any. */
    private boolean takeStock() {
      boolean gained = false;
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
            gained = true;
          }
        }
      }
      return gained;
    }

    private void await(long gatherUntilNanos, boolean hasMore) {
      long timerNanos = Long.MAX_VALUE;
      for (int i = 0; i < own.size(); i++) {
        timerNanos = Math.min(timerNanos, own.get(i).dueNanos());
      }
      long nowNanos = clock();
      sleep = Sleep.GATHERING;
      while (nowNanos < gatherUntilNanos && !wokenAtOnce) {
        LockSupport.parkNanos(gatherUntilNanos - nowNanos);
        nowNanos = clock();
      }
      for (int i = 0; i < own.size() && sockets != null; i++) {
        running = own.get(i);
        Poller poller = pollers.get(running.index());
        boolean holds = poller.holdsPublishers();
        sockets.add(poller, !holds);
        if (holds || poller.isReady()) {
          timerNanos = Math.min(timerNanos, nowNanos + (holds ? RECHECK_CONGESTION_NANOS : 0));
        }
      }
      running = null;
      sleep = Sleep.IDLE;
      long waitNanos = woken || hasMore ? 0 : Math.max(0, timerNanos - nowNanos);
      if (sockets == null) {
        LockSupport.parkNanos(waitNanos);
      } else {
        sockets.await(waitNanos);
      }
      sleep = Sleep.NONE;
    }
  }
}
