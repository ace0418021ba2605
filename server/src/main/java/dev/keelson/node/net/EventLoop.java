package dev.keelson.node.net;

import dev.keelson.loop.Lane;
import dev.keelson.loop.Lanes;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.socket.DirectSocket;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * The real loop, which belongs to the thread that creates it. A cycle waits for sockets, tasks from
 * other threads or the next timer, while the lanes run. It then pauses the lanes; runs what they
 * have left, and what it waited for; and runs the cycle-end tasks. All of that is serial code.
 */
public final class EventLoop implements Loop, Executor {
  private static final long MAX_WAIT_NANOS = Nanos.seconds(1);
  private static final long MAX_GATHER_NANOS = Nanos.micros(500);
  private static final int CYCLES_PER_SYNC = 5;

  /** After a pause, lanes that it held up run this many times as long before the next. */
  private static final int RESPITE_FACTOR = 4;

  private static final long MAX_RESPITE_NANOS = Nanos.millis(2);

  private final Thread thread = Thread.currentThread();
  private final boolean epoll = Epoll.isAvailable();
  private final ManualIoEventLoop sockets;
  private final LaneThreads laneThreads;
  private final TreeSet<ScheduledTask> timers = new TreeSet<>();
  private final ArrayDeque<Runnable> cycleEnd = new ArrayDeque<>();
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private final long originNanos = System.nanoTime();
  private final Consumer<Throwable> onFailure;

  private final AtomicLong nowNanos = new AtomicLong();
  private final AtomicBoolean pauseAsked = new AtomicBoolean();
  private final Map<String, Long> pausesByCause = new HashMap<>();
  private long totalStoppingNanos;
  private long totalSerialNanos;
  private boolean paused = true;
  private long stoppingAtNanos;
  private long pausedAtNanos;
  private long timersMade;
  private long longestCycleNanos;
  private volatile boolean wokenByTask;
  private long gatherNanos;

  /** {@code onFailure} must end the process: after an exception, no state can be trusted. */
  public EventLoop(Consumer<Throwable> onFailure) {
    this(onFailure, 1, 1, 1);
  }

  /** The lanes get between {@code minThreads} and {@code maxThreads}, as their load calls for. */
  public EventLoop(Consumer<Throwable> onFailure, int shards, int minThreads, int maxThreads) {
    this.onFailure = onFailure;
    IoHandlerFactory handlers = epoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
    sockets =
        new ManualIoEventLoop(
            thread,
            executor ->
                new PausingIoHandler(
                    handlers.newHandler(executor), this::pause, () -> pause(true)));
    laneThreads = new LaneThreads(this, shards, minThreads, maxThreads, new LaneOwner());
    every(LaneThreads.REVIEW_NANOS, () -> laneThreads.review(nanos()));
  }

  @Override
  public Lanes lanes() {
    return laneThreads.lanes();
  }

  /** Lets lanes read their own sockets. */
  public DirectSocket.Poller poller() {
    return laneThreads;
  }

  /** How many threads the lanes are spread over now. */
  public int laneThreads() {
    return laneThreads.threadsInUse();
  }

  /** Runs cycles until one fails. */
  public void run() {
    pausedAtNanos = advanceClock();
    stoppingAtNanos = pausedAtNanos;
    try {
      while (true) {
        cycle();
      }
    } catch (Throwable failure) {
      fail(failure);
    }
  }

  void cycle() {
    long endedNanos = clock();
    long tookNanos = endedNanos - pausedAtNanos;
    longestCycleNanos = Math.max(longestCycleNanos, tookNanos);
    totalStoppingNanos += pausedAtNanos - stoppingAtNanos;
    totalSerialNanos += tookNanos;
    paused = false;
    if (laneThreads.resume()) {
      // However much serial work there is, the lanes get their share of the time.
      long stoodNanos = endedNanos - stoppingAtNanos;
      sleepUntil(endedNanos + Math.min(RESPITE_FACTOR * stoodNanos, MAX_RESPITE_NANOS), false);
    }
    if (cycleEnd.isEmpty()) {
      sleepUntil(pausedAtNanos + gatherNanos, laneThreads() == 1);
    }
    wokenByTask = false;
    long waitNanos = timers.isEmpty() ? MAX_WAIT_NANOS : timers.first().dueNanos - clock();
    if (waitNanos > 0 && cycleEnd.isEmpty()) {
      sockets.run(waitNanos);
    } else {
      sockets.runNow();
    }
    pause();

    // A timer made here waits for the next cycle, or one with no delay could starve the sockets.
    long now = nanos();
    long madeBefore = timersMade;
    while (!timers.isEmpty() && timers.first().isDue(now, madeBefore)) {
      timers.removeFirst().run();
    }
    for (Runnable task; (task = cycleEnd.poll()) != null; ) {
      task.run();
    }
  }

  private void pause() {
    pause(false);
  }

  private void pause(boolean forSocket) {
    if (!paused) {
      paused = true;
      stoppingAtNanos = clock();
      pausesByCause.merge(forSocket ? "socket" : causeOfWaking(), 1L, Long::sum);
      laneThreads.pause();
      pausedAtNanos = advanceClock();
      pauseAsked.set(false);
      try {
        lanes().runSerialTasks();
      } catch (Throwable failure) {
        fail(failure);
      }
    }
  }

  private String causeOfWaking() {
    if (pauseAsked.get()) {
      return "lane";
    }
    if (!timers.isEmpty() && timers.first().dueNanos <= stoppingAtNanos) {
      return "timer";
    }
    return "task";
  }

  /** How many pauses there have been. One with several causes counts under the first found. */
  public Map<String, Long> pausesByCause() {
    return Map.copyOf(pausesByCause);
  }

  /** The time spent waiting for the lanes to stop, and then in serial code. */
  public Map<String, Double> pauseSecondsByPhase() {
    return Map.of("stopping", totalStoppingNanos / 1e9, "serial", totalSerialNanos / 1e9);
  }

  /**
   * Keeps the starts of cycles, and of each thread's turns of its lanes, a fraction of an fsync
   * apart. Requests that arrive in between would mostly have waited for the disk anyway, and now
   * share one wake-up and one set of packets. An idle loop is never held back.
   */
  public void paceFor(long syncNanos) {
    gatherNanos = Math.min(syncNanos / CYCLES_PER_SYNC, MAX_GATHER_NANOS);
    laneThreads.setGatherNanos(gatherNanos);
  }

  /** Sleeps without polling sockets. */
  private void sleepUntil(long untilNanos, boolean untilTask) {
    for (long now; (now = clock()) < untilNanos && !(untilTask && wokenByTask); ) {
      LockSupport.parkNanos(untilNanos - now);
    }
  }

  /** For code that Netty calls, since Netty would log an exception and carry on. */
  @Override
  public void fail(Throwable failure) {
    onFailure.accept(failure);
  }

  /** Runs {@code task} on the loop. Any thread may call; it wakes the loop only if that sleeps. */
  @Override
  public void execute(Runnable task) {
    sockets.execute(
        () -> {
          try {
            task.run();
          } catch (Throwable failure) {
            fail(failure);
          }
        });
    wokenByTask = true;
    LockSupport.unpark(thread);
  }

  @Override
  public long nanos() {
    return nowNanos.get();
  }

  private long advanceClock() {
    return nowNanos.accumulateAndGet(clock(), Math::max);
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public RandomGenerator random() {
    Lane.requireSerial();
    return random;
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    var timer = new ScheduledTask(nanos() + Math.clamp(delayNanos, 0, Long.MAX_VALUE / 2), task);
    Lane.serially(timer::start);
    return timer;
  }

  @Override
  public void atCycleEnd(Runnable task) {
    if (Lane.current() == null) {
      cycleEnd.add(task);
    } else {
      Lane.serially(() -> cycleEnd.add(task));
    }
  }

  /** The longest cycle since the last call, not counting its wait. */
  public long takeLongestCycleNanos() {
    long longest = longestCycleNanos;
    longestCycleNanos = 0;
    return longest;
  }

  ServerBootstrap serverSocket() {
    return new ServerBootstrap()
        .group(sockets)
        .channel(epoll ? EpollServerSocketChannel.class : NioServerSocketChannel.class);
  }

  /** A socket that is served by this loop, and not yet connected. */
  Channel newSocket() throws IOException {
    try {
      Channel channel = epoll ? new EpollSocketChannel() : new NioSocketChannel();
      ((EventLoopGroup) sockets).register(channel);
      return channel;
    } catch (ChannelException e) {
      throw new IOException(e);
    }
  }

  /** Lets Netty finish an operation that needs no waiting, such as a bind. Only for start-up. */
  void complete(ChannelFuture operation) {
    while (!operation.isDone()) {
      sockets.runNow();
    }
  }

  private long clock() {
    return System.nanoTime() - originNanos;
  }

  private final class LaneOwner implements LaneThreads.Owner {
    @Override
    public long advanceClock() {
      return EventLoop.this.advanceClock();
    }

    @Override
    public long clock() {
      return EventLoop.this.clock();
    }

    @Override
    public void pauseSoon() {
      if (!pauseAsked.getAndSet(true)) {
        execute(() -> lanes().runSerialTasks());
      }
    }

    @Override
    public void fail(Throwable failure) {
      EventLoop.this.fail(failure);
    }
  }

  private final class ScheduledTask implements Timer, Comparable<ScheduledTask> {
    final long dueNanos;
    private final Runnable task;
    private long number = -1;
    private boolean cancelled;

    ScheduledTask(long dueNanos, Runnable task) {
      this.dueNanos = dueNanos;
      this.task = task;
    }

    void start() {
      if (!cancelled) {
        number = timersMade++;
        timers.add(this);
      }
    }

    void run() {
      if (!cancelled) {
        task.run();
      }
    }

    boolean isDue(long nowNanos, long madeBefore) {
      return dueNanos <= nowNanos && number < madeBefore;
    }

    @Override
    public void cancel() {
      cancelled = true;
      Lane.atNextPause(() -> timers.remove(this));
    }

    @Override
    public int compareTo(ScheduledTask other) {
      int byTime = Long.compare(dueNanos, other.dueNanos);
      return byTime != 0 ? byTime : Long.compare(number, other.number);
    }
  }
}
