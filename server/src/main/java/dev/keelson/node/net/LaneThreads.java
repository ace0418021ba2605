package dev.keelson.node.net;

import dev.keelson.loop.Lanes;
import dev.keelson.loop.Nanos;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the rounds of a real loop. A small round runs on the loop's own thread. For a larger one
 * other threads are woken, as many as it has work for, and each is started when it is first needed.
 *
 * <p>Each thread takes its own lane first, so that the lane's state stays in one core's cache, and
 * then any lane that is still free. So the loop never waits for a thread that has yet to wake up.
 */
final class LaneThreads implements Lanes.Runner {
  /**
   * Waking a thread costs CPU time and delay, so each must have this much to do. Tests lower it.
   */
  private static final long MIN_NANOS_PER_THREAD =
      Long.getLong("keelson.laneShareNanos", Nanos.micros(300));

  private static final long SPIN_NANOS = Nanos.micros(20);

  private final Thread loopThread = Thread.currentThread();
  private final long minNanosPerThread;
  private final Consumer<Throwable> onFailure;
  private final AtomicReferenceArray<@Nullable Thread> threads;

  /** A bit for each lane that has tasks in this round, and that no thread has taken yet. */
  private final AtomicLong free = new AtomicLong();

  /** A bit for each lane whose thread is wanted, and has not been woken yet. */
  private final AtomicLong toWake = new AtomicLong();

  private final AtomicInteger unfinished = new AtomicInteger();
  private final AtomicLong workedNanos = new AtomicLong();
  private volatile boolean loopIsParked;

  /** Written before {@link #free}, and read only by a thread that has taken a lane from it. */
  private List<Runnable> lanes = List.of();

  /** A task may be one small request or megabytes, so its cost is learned from recent rounds. */
  private double recentNanos;

  private double recentTasks = 1;

  LaneThreads(int count, Consumer<Throwable> onFailure) {
    this(count, MIN_NANOS_PER_THREAD, onFailure);
  }

  LaneThreads(int count, long minNanosPerThread, Consumer<Throwable> onFailure) {
    this.minNanosPerThread = minNanosPerThread;
    this.threads = new AtomicReferenceArray<>(count);
    this.onFailure = onFailure;
  }

  @Override
  public void run(List<Runnable> round, int[] tasks) {
    long busyLanes = 0;
    int total = 0;
    for (int i = 0; i < tasks.length; i++) {
      busyLanes |= tasks[i] > 0 ? 1L << i : 0;
      total += tasks[i];
    }
    lanes = round;
    unfinished.set(Long.bitCount(busyLanes));
    free.set(busyLanes);
    int first = Long.numberOfTrailingZeros(busyLanes);
    boolean helped = wakeFor(total * recentNanos / recentTasks, busyLanes & ~(1L << first));
    // The estimate fails when tasks differ in size, so it is corrected by what the first lanes
    // take.
    long startNanos = System.nanoTime();
    for (int done = 1; runOne(first); done++) {
      long left = free.get();
      helped =
          helped
              || wakeFor(
                  (System.nanoTime() - startNanos) / (double) done * Long.bitCount(left), left);
    }
    toWake.set(0);
    awaitOthers();
    recentNanos += workedNanos.getAndSet(0) - recentNanos / 16;
    recentTasks += total - recentTasks / 16;
  }

  /** Wakes the threads of as many of these lanes as that much work is worth. False if none. */
  private boolean wakeFor(double workNanos, long candidates) {
    long helpers = 0;
    long left = candidates;
    for (int wanted = (int) (workNanos / minNanosPerThread); left != 0 && wanted > 1; wanted--) {
      helpers |= Long.highestOneBit(left);
      left &= ~helpers;
    }
    toWake.set(helpers);
    wakeAnother();
    return helpers != 0;
  }

  /** The loop wakes one thread, and each that wakes wakes two more, so that they share the cost. */
  private void wakeAnother() {
    long before = toWake.getAndUpdate(left -> left & (left - 1));
    if (before != 0) {
      wake(Long.numberOfTrailingZeros(before));
    }
  }

  private void wake(int lane) {
    Thread thread = threads.get(lane);
    if (thread != null) {
      LockSupport.unpark(thread);
      return;
    }
    // Netty's allocator keeps a cache for threads of this class.
    thread = new FastThreadLocalThread(() -> serve(lane), "keelson-lane-" + lane);
    thread.setDaemon(true);
    if (threads.compareAndSet(lane, null, thread)) {
      thread.start();
    }
  }

  private void serve(int lane) {
    try {
      while (true) {
        wakeAnother();
        wakeAnother();
        while (runOne(lane)) {}
        LockSupport.park();
      }
    } catch (Throwable failure) {
      onFailure.accept(failure);
    }
  }

  /** Takes a free lane and runs it. False if there was none. */
  private boolean runOne(int ownLane) {
    for (long left; (left = free.get()) != 0; ) {
      int lane = (left & 1L << ownLane) != 0 ? ownLane : Long.numberOfTrailingZeros(left);
      if (free.compareAndSet(left, left & ~(1L << lane))) {
        long startNanos = System.nanoTime();
        lanes.get(lane).run();
        workedNanos.addAndGet(System.nanoTime() - startNanos);
        if (unfinished.decrementAndGet() == 0 && loopIsParked) {
          LockSupport.unpark(loopThread);
        }
        return true;
      }
    }
    return false;
  }

  /** Spins only briefly, since the awaited thread may need this very core. */
  private void awaitOthers() {
    if (unfinished.get() == 0) {
      return;
    }
    long untilNanos = System.nanoTime() + SPIN_NANOS;
    while (unfinished.get() > 0 && System.nanoTime() - untilNanos < 0) {
      Thread.onSpinWait();
    }
    loopIsParked = true;
    while (unfinished.get() > 0) {
      LockSupport.park();
    }
    loopIsParked = false;
  }
}
