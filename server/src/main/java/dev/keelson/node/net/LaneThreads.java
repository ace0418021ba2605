package dev.keelson.node.net;

import dev.keelson.loop.Lane;
import dev.keelson.loop.Lanes;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.socket.DirectSocket;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.FileDescriptor;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The threads that run a real loop's lanes. Each waits for its lanes' sockets, tasks and timers,
 * and runs their rounds in turn. {@link LanePlacement} says how many there are, and which lanes
 * each has.
 *
 * <p>The loop's thread stops them all for a {@link #pause}. They begin paused.
 */
final class LaneThreads implements Lanes.Runner, DirectSocket.Poller {
  /** What the threads need from their loop. Any thread may call. */
  interface Owner {
    /** Reads the clock, and so brings {@link Loop#nanos} up to date. */
    long advanceClock();

    /** The present time, which {@link Loop#nanos} need not have reached. */
    long clock();

    void pauseSoon();

    void fail(Throwable failure);
  }

  static final long REVIEW_NANOS = Nanos.millis(100);

  private static final long SPIN_NANOS = Nanos.micros(10);

  /** A thread whose lanes keep finding work for each other looks at its sockets this often. */
  private static final int MAX_PASSES = 4;

  private final Thread loopThread = Thread.currentThread();
  private final Owner owner;
  private final Lanes lanes;
  private final LanePlacement placement;
  private final List<Worker> workers = new ArrayList<>();

  /** Each lane's worker, by the lane's index. Disk threads read it too. */
  private volatile Worker[] workerOfLane;

  /** By file descriptor. */
  private final Int2ObjectHashMap<SocketWatch> watches = new Int2ObjectHashMap<>();

  private long gatherNanos;
  private long reviewedAtNanos;

  LaneThreads(Loop loop, int shards, int minThreads, int maxThreads, Owner owner) {
    this.owner = owner;
    lanes = new Lanes(loop, shards, this);
    placement = new LanePlacement(lanes.count(), minThreads, maxThreads);
    workerOfLane = new Worker[0];
    place();
  }

  Lanes lanes() {
    return lanes;
  }

  int threadsInUse() {
    return placement.threads();
  }

  /** See {@link EventLoop#paceFor}. */
  void setGatherNanos(long nanos) {
    gatherNanos = nanos;
  }

  /** Moves lanes between threads if their load calls for it. */
  void review(long nowNanos) {
    double[] busy = new double[lanes.count()];
    for (Worker worker : workers) {
      for (int lane = 0; lane < busy.length; lane++) {
        busy[lane] += worker.busyNanos[lane] / (double) Math.max(1, nowNanos - reviewedAtNanos);
        worker.busyNanos[lane] = 0;
      }
    }
    reviewedAtNanos = nowNanos;
    if (placement.review(busy)) {
      place();
    }
  }

  private void place() {
    while (workers.size() < placement.threads()) {
      workers.add(new Worker(workers.size()));
    }
    var placed = new Worker[lanes.count()];
    Arrays.setAll(placed, lane -> workers.get(placement.threadOf(lane)));
    workerOfLane = placed;
    for (Worker worker : workers) {
      worker.own =
          Stream.iterate(0, i -> i < placed.length, i -> i + 1)
              .filter(i -> placed[i] == worker)
              .map(lanes::get)
              .toArray(Lane[]::new);
      worker.hasLongTasks = Arrays.stream(worker.own).anyMatch(lanes.forConsumers()::contains);
      worker.wake(true);
    }
  }

  /**
   * Returns once no lane is running. Threads whose tasks may be long are stopped first, so that the
   * others work meanwhile.
   */
  void pause() {
    stop(true);
    stop(false);
  }

  private void stop(boolean withLongTasks) {
    for (Worker worker : workers) {
      if (worker.hasLongTasks == withLongTasks) {
        worker.stopped = true;
      }
    }
    for (Worker worker : workers) {
      if (worker.hasLongTasks == withLongTasks && worker.running) {
        for (long untilNanos = System.nanoTime() + SPIN_NANOS; worker.running; ) {
          if (System.nanoTime() - untilNanos < 0) {
            Thread.onSpinWait();
          } else {
            LockSupport.park();
          }
        }
      }
    }
  }

  /** Ends the pause. Returns whether any thread was waiting for that. */
  boolean resume() {
    boolean anyWaited = false;
    for (Worker worker : workers) {
      worker.stopped = false;
      if (worker.thread.getState() == Thread.State.NEW) {
        worker.thread.start();
      } else if (worker.awaitsResume) {
        anyWaited = true;
        LockSupport.unpark(worker.thread);
      }
    }
    return anyWaited;
  }

  @Override
  public void wake(Lane lane, boolean atOnce) {
    workerOfLane[lane.index()].wake(atOnce);
  }

  @Override
  public void pauseSoon() {
    owner.pauseSoon();
  }

  @Override
  public DirectSocket.@Nullable Watch watch(FileDescriptor socket, Lane lane, Runnable onReadable) {
    Lane.requireSerial();
    if (!Epoll.isAvailable()) {
      return null;
    }
    var watch = new SocketWatch(socket, lane, onReadable);
    watches.put(socket.intValue(), watch);
    watch.setReading(true);
    return watch;
  }

  /**
   * A socket stays in a thread's set when its lane moves away, or it moves to another lane. That
   * thread passes it on with its next event, so a move costs nothing for sockets that are idle.
   */
  private final class SocketWatch implements DirectSocket.Watch {
    private final FileDescriptor socket;
    private final Runnable onReadable;
    private volatile Lane lane;
    private @Nullable EpollSet in;

    SocketWatch(FileDescriptor socket, Lane lane, Runnable onReadable) {
      this.socket = socket;
      this.lane = lane;
      this.onReadable = onReadable;
    }

    @Override
    public void moveTo(Lane next) {
      lane = next;
    }

    @Override
    public synchronized void setReading(boolean reading) {
      EpollSet wanted = reading ? workerOfLane[lane.index()].sockets : null;
      // The descriptor of a closed socket may be another's by now.
      if (wanted != in && socket.isOpen()) {
        try {
          if (in != null) {
            in.remove(socket);
          }
          if (wanted != null) {
            wanted.add(socket);
          }
        } catch (IOException e) {
          owner.fail(e);
        }
      }
      in = wanted;
    }

    synchronized void followLane() {
      setReading(in != null);
    }

    @Override
    public void cancel() {
      setReading(false);
      if (watches.get(socket.intValue()) == this) {
        watches.remove(socket.intValue());
      }
    }
  }

  private enum Sleep {
    NONE,
    /** A short sleep, in which work gathers. It does not watch the sockets. */
    GATHERING,
    IDLE
  }

  private final class Worker {
    final Thread thread;
    final @Nullable EpollSet sockets = Epoll.isAvailable() ? new EpollSet() : null;
    final long[] busyNanos = new long[lanes.count()];
    Lane[] own = {};
    boolean hasLongTasks;

    // A thread sets its flag and then reads the other's, so at most one of the two goes ahead.
    volatile boolean running;
    volatile boolean stopped = true;

    volatile boolean awaitsResume;
    private final BooleanSupplier mustEndRound = this::isStopped;
    private volatile Sleep sleep = Sleep.NONE;
    private volatile boolean woken;
    private volatile boolean wokenAtOnce;

    Worker(int number) {
      // Netty's allocator keeps a cache for threads of this class.
      thread = new FastThreadLocalThread(this::serve, "keelson-lanes-" + number);
      thread.setDaemon(true);
    }

    private boolean isStopped() {
      return stopped;
    }

    void wake(boolean atOnce) {
      if (thread.equals(Thread.currentThread()) || (woken && (wokenAtOnce || !atOnce))) {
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
        LockSupport.unpark(thread);
      }
    }

    private void serve() {
      try {
        for (int events = 0; ; ) {
          enter();
          woken = false;
          wokenAtOnce = false;
          long startNanos = owner.advanceClock();
          postReads(events);
          boolean hasMore = runLanes(startNanos);
          long timerNanos = nextTimerNanos();
          long gatherUntilNanos = Math.min(timerNanos, startNanos + gatherNanos);
          leave();
          events = hasMore ? poll(0) : await(gatherUntilNanos, timerNanos);
        }
      } catch (Throwable failure) {
        running = false;
        LockSupport.unpark(loopThread);
        owner.fail(failure);
      }
    }

    private void enter() {
      for (running = true; stopped; running = true) {
        awaitsResume = true;
        leave();
        while (stopped) {
          LockSupport.park();
        }
        awaitsResume = false;
      }
    }

    private void leave() {
      running = false;
      if (stopped) {
        LockSupport.unpark(loopThread);
      }
    }

    private void postReads(int events) {
      for (int i = 0; sockets != null && i < events; i++) {
        SocketWatch watch = watches.get(sockets.descriptor(i));
        if (watch != null) {
          Lane lane = watch.lane;
          lane.post(watch.onReadable);
          if (workerOfLane[lane.index()] != this) {
            watch.followLane();
          }
        }
      }
    }

    /** Returns whether there may be more to do. */
    private boolean runLanes(long startNanos) {
      long nowNanos = startNanos;
      for (int pass = 0; pass < MAX_PASSES; pass++) {
        boolean ranAny = false;
        for (int i = 0; i < own.length; i++) {
          Lane lane = own[i];
          if (lane.hasTasks() || lane.nextTimerNanos() <= nowNanos) {
            lane.runRound(mustEndRound);
            long endNanos = owner.advanceClock();
            busyNanos[lane.index()] += endNanos - nowNanos;
            nowNanos = endNanos;
            ranAny = true;
            if (stopped) {
              enter();
              nowNanos = owner.advanceClock();
            }
          }
        }
        if (!ranAny) {
          return false;
        }
      }
      return true;
    }

    private long nextTimerNanos() {
      long dueNanos = Long.MAX_VALUE;
      for (Lane lane : own) {
        dueNanos = Math.min(dueNanos, lane.nextTimerNanos());
      }
      return dueNanos;
    }

    /** Sleeps until there is work, and returns the number of sockets' events. */
    private int await(long gatherUntilNanos, long timerNanos) {
      long nowNanos = owner.clock();
      sleep = Sleep.GATHERING;
      while (nowNanos < gatherUntilNanos && !wokenAtOnce) {
        LockSupport.parkNanos(gatherUntilNanos - nowNanos);
        nowNanos = owner.clock();
      }
      sleep = Sleep.IDLE;
      int events = poll(woken ? 0 : Math.max(0, timerNanos - nowNanos));
      sleep = Sleep.NONE;
      return events;
    }

    private int poll(long waitNanos) {
      if (sockets == null) {
        LockSupport.parkNanos(waitNanos);
        return 0;
      }
      return sockets.await(waitNanos);
    }
  }
}
