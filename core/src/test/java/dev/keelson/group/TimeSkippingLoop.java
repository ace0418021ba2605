package dev.keelson.group;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Loops;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** A loop on which days can pass without their heartbeats being simulated. */
record TimeSkippingLoop(Loop loop, LongSupplier skippedNanos) implements Loop {
  @Override
  public long nanos() {
    return loop.nanos() + skippedNanos.getAsLong();
  }

  @Override
  public long wallMillis() {
    return loop.wallMillis() + skippedNanos.getAsLong() / 1_000_000;
  }

  @Override
  public RandomGenerator random() {
    return loop.random();
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    return loop.schedule(delayNanos, task);
  }

  @Override
  public void atCycleEnd(Runnable task) {
    loop.atCycleEnd(task);
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  @Override
  public Loops loops() {
    return loop.loops();
  }

  @Override
  public void requireCurrent() {
    loop.requireCurrent();
  }
}
