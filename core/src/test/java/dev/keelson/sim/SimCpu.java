package dev.keelson.sim;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.sim.network.SimNetwork;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One machine's processor, which outlives the processes that run on it. By default work takes no
 * time. Once it does, a cycle's work delays the next cycle, so queues build under load.
 */
public final class SimCpu {
  /** With these, a small publish costs its three replicas about 100 µs in all. */
  private static final long TASK_NANOS = Nanos.micros(3);

  /** A byte from a peer is decoded and acted on. A byte for the disk is only copied. */
  private static final long READ_BYTE_NANOS = 20;

  private static final long STORED_BYTE_NANOS = 1;

  /** The running between two stalls lasts a random time, up to this many times the stall. */
  private static final int MAX_GAP_IN_STALLS = 8;

  private final Scheduler scheduler;
  private final SimNetwork.Host host;
  private final double usualSlowness;
  private @Nullable SimLoop loop;
  private Loop.@Nullable Timer nextStall;
  private double slowness;
  private long stallNanos;
  private long chargedNanos;
  private long extraWorkNanos;
  private long longestCycleNanos;
  private long lastCycleNanos;

  SimCpu(Scheduler scheduler, SimNetwork.Host host, double usualSlowness) {
    this.scheduler = scheduler;
    this.host = host;
    this.usualSlowness = usualSlowness;
    this.slowness = usualSlowness;
  }

  /** Makes every task take {@code factor} times as long as on one ordinary core. */
  public void starve(double factor) {
    slowness = factor;
  }

  /** Stands still for {@code nanos} at a time, at random, for a fifth of the time in all. */
  public void stutter(long nanos) {
    stopStuttering();
    stallNanos = nanos;
    stall(scheduler.newRandom(), (process, _) -> process.standStill(nanos));
  }

  /** As {@link #stutter}, but each time only one of the process's loops stands still. */
  public void stallLoops(long nanos) {
    stopStuttering();
    stallNanos = nanos;
    stall(
        scheduler.newRandom(),
        (process, random) ->
            process.stall(process.loops().get(random.nextInt(process.loops().count())), nanos));
  }

  /**
   * Gives the process a task that takes this long on an ordinary core, as a costly request does.
   */
  public void spend(long nanos) {
    Objects.requireNonNull(loop).execute(() -> extraWorkNanos += nanos);
  }

  /** Ends every fault. A cycle, or a stall of the whole process, that has begun takes its time. */
  public void heal() {
    slowness = usualSlowness;
    stopStuttering();
  }

  public boolean isSick() {
    return slowness != usualSlowness || stallNanos > 0;
  }

  /** How long work that arrives may have to wait for a stall and for a cycle like the last. */
  public long delayNanos() {
    return stallNanos + lastCycleNanos;
  }

  /** The longest that one cycle's work has taken. */
  public long longestCycleNanos() {
    return longestCycleNanos;
  }

  void run(SimLoop process, LongSupplier storedBytes) {
    loop = process;
    LongSupplier workNanos =
        () ->
            extraWorkNanos
                + process.tasksRun() * TASK_NANOS
                + host.readBytes() * READ_BYTE_NANOS
                + storedBytes.getAsLong() * STORED_BYTE_NANOS;
    chargedNanos = workNanos.getAsLong();
    process.setCycleCost(() -> charge(workNanos.getAsLong()));
    process.setCpuShare(() -> slowness > usualSlowness ? usualSlowness / slowness : 1);
  }

  private long charge(long workNanos) {
    lastCycleNanos = (long) (slowness * (double) (workNanos - chargedNanos));
    longestCycleNanos = Math.max(longestCycleNanos, lastCycleNanos);
    chargedNanos = workNanos;
    return lastCycleNanos;
  }

  private void stall(SplittableRandom random, BiConsumer<SimLoop, SplittableRandom> how) {
    if (loop != null) {
      how.accept(loop, random);
    }
    long gapNanos = random.nextLong(MAX_GAP_IN_STALLS * stallNanos);
    nextStall = scheduler.after(stallNanos + gapNanos, () -> stall(random, how));
  }

  private void stopStuttering() {
    stallNanos = 0;
    if (nextStall != null) {
      nextStall.cancel();
    }
    if (loop != null) {
      loop.endStalls();
    }
  }

  @Override
  public String toString() {
    return "CPU %.0f times slower, stalls of %d ms".formatted(slowness, Nanos.toMillis(stallNanos));
  }
}
