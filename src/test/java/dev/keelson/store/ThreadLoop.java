package dev.keelson.store;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** A loop in real time, on the thread that calls {@link #runUntil}. */
final class ThreadLoop implements Loop, Executor {
  private record Due(long nanos, long order, Runnable task) {}

  private final BlockingQueue<Runnable> arrived = new LinkedBlockingQueue<>();
  private final PriorityQueue<Due> timers =
      new PriorityQueue<>(Comparator.comparingLong(Due::nanos).thenComparingLong(Due::order));
  private final Queue<Runnable> cycleEnd = new ArrayDeque<>();
  private final RandomGenerator random = new SplittableRandom();
  private final long originNanos = System.nanoTime();
  private long timersMade;

  void runUntil(BooleanSupplier done) throws InterruptedException {
    while (!done.getAsBoolean()) {
      long waitNanos = timers.isEmpty() ? Nanos.seconds(1) : timers.element().nanos() - nanos();
      Runnable task = arrived.poll(cycleEnd.isEmpty() ? waitNanos : 0, TimeUnit.NANOSECONDS);
      for (; task != null; task = arrived.poll()) {
        task.run();
      }
      for (long now = nanos(); !timers.isEmpty() && timers.element().nanos() < now; ) {
        timers.remove().task().run();
      }
      while (!cycleEnd.isEmpty()) {
        cycleEnd.remove().run();
      }
    }
  }

  @Override
  public void execute(Runnable task) {
    arrived.add(task);
  }

  @Override
  public long nanos() {
    return System.nanoTime() - originNanos;
  }

  @Override
  public long wallMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    Due due = new Due(nanos() + delayNanos, timersMade++, task);
    timers.add(due);
    return () -> timers.remove(due);
  }

  @Override
  public void atCycleEnd(Runnable task) {
    cycleEnd.add(task);
  }
}
