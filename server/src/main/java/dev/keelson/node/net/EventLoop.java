package dev.keelson.node.net;

import dev.keelson.loop.Lane;
import dev.keelson.loop.Lanes;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The real loop, which belongs to the thread that creates it. A cycle waits for sockets, tasks from
 * other threads or the next timer; handles them in that order; then runs the cycle-end tasks. The
 * few methods that lanes may call are synchronized against each other; the cycle itself never runs
 * beside a lane.
 */
public final class EventLoop implements Loop, Executor {
  private static final long MAX_WAIT_NANOS = Nanos.seconds(1);
  private static final long MAX_GATHER_NANOS = Nanos.micros(500);
  private static final int CYCLES_PER_SYNC = 5;
  private static final long UNREAD = -1;

  private final Thread thread = Thread.currentThread();
  private final boolean epoll = Epoll.isAvailable();
  private final ManualIoEventLoop sockets;
  private final Lanes lanes;
  private @Nullable ReadyEvents readyEvents;
  private final TreeSet<ScheduledTask> timers = new TreeSet<>();
  private final ArrayDeque<Runnable> cycleEnd = new ArrayDeque<>();
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());
  private final long originNanos = System.nanoTime();
  private final Consumer<Throwable> onFailure;

  private long nowNanos = UNREAD;
  private long timersMade;
  private long longestCycleNanos;
  private volatile boolean wokenByTask;
  private long gatherNanos;

  /** {@code onFailure} must end the process: after an exception, no state can be trusted. */
  public EventLoop(Consumer<Throwable> onFailure) {
    this(onFailure, 1);
  }

  public EventLoop(Consumer<Throwable> onFailure, int laneCount) {
    this.onFailure = onFailure;
    sockets =
        new ManualIoEventLoop(
            thread,
            epoll
                ? executor ->
                    readyEvents = new ReadyEvents(EpollIoHandler.newFactory().newHandler(executor))
                : NioIoHandler.newFactory());
    var threads = new LaneThreads(laneCount, onFailure);
    lanes =
        new Lanes(
            this,
            laneCount,
            (round, tasks) -> {
              long _ = nanos(); // Lanes must find the clock read.
              threads.run(round, tasks);
            });
  }

  @Override
  public Lanes lanes() {
    return lanes;
  }

  /** See {@link ReadyEvents#divert}. */
  public boolean divertReads(FileDescriptor socket, Runnable onReadable) {
    return readyEvents != null && readyEvents.divert(socket, onReadable);
  }

  /** Runs cycles until one fails. */
  public void run() {
    nowNanos = UNREAD;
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
    longestCycleNanos = Math.max(longestCycleNanos, endedNanos - nanos());
    if (cycleEnd.isEmpty()) {
      endedNanos = gather(endedNanos, nanos() + gatherNanos);
    }
    wokenByTask = false;
    long waitNanos = timers.isEmpty() ? MAX_WAIT_NANOS : timers.first().dueNanos - endedNanos;

    // Netty waits and handles in one call, so the clock is read by whoever first needs it.
    nowNanos = UNREAD;
    if (waitNanos > 0 && cycleEnd.isEmpty()) {
      sockets.run(waitNanos);
    } else {
      sockets.runNow();
    }

    // A timer made here waits for the next cycle, or one with no delay could starve the sockets.
    long now = nanos();
    long madeBefore = timersMade;
    while (!timers.isEmpty() && timers.first().isDue(now, madeBefore)) {
      timers.removeFirst().task.run();
    }
    for (Runnable task; (task = cycleEnd.poll()) != null; ) {
      task.run();
    }
  }

  /**
   * Keeps the starts of cycles a fraction of an fsync apart. Requests that arrive in between would
   * mostly have waited for the disk anyway, and now share one wake-up and one set of packets. An
   * idle loop is never held back.
   */
  public void paceFor(long syncNanos) {
    gatherNanos = Math.min(syncNanos / CYCLES_PER_SYNC, MAX_GATHER_NANOS);
  }

  /**
   * Sleeps without polling sockets. A task from another thread ends the sleep, so that a finished
   * fsync is acted on at once.
   */
  private long gather(long fromNanos, long untilNanos) {
    long now = fromNanos;
    while (now < untilNanos && !wokenByTask) {
      LockSupport.parkNanos(untilNanos - now);
      now = clock();
    }
    return now;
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
    if (nowNanos == UNREAD) {
      nowNanos = clock();
    }
    return nowNanos;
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
  public synchronized Timer schedule(long delayNanos, Runnable task) {
    long dueNanos = nanos() + Math.clamp(delayNanos, 0, Long.MAX_VALUE / 2);
    var timer = new ScheduledTask(dueNanos, timersMade++, task);
    timers.add(timer);
    return timer;
  }

  @Override
  public synchronized void atCycleEnd(Runnable task) {
    cycleEnd.add(task);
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

  private final class ScheduledTask implements Timer, Comparable<ScheduledTask> {
    final long dueNanos;
    final long number;
    final Runnable task;

    ScheduledTask(long dueNanos, long number, Runnable task) {
      this.dueNanos = dueNanos;
      this.number = number;
      this.task = task;
    }

    boolean isDue(long nowNanos, long madeBefore) {
      return dueNanos <= nowNanos && number < madeBefore;
    }

    @Override
    public void cancel() {
      synchronized (EventLoop.this) {
        timers.remove(this);
      }
    }

    @Override
    public int compareTo(ScheduledTask other) {
      int byTime = Long.compare(dueNanos, other.dueNanos);
      return byTime != 0 ? byTime : Long.compare(number, other.number);
    }
  }
}
