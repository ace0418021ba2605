package dev.keelson.fault;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.keelson.loop.Loop;
import dev.keelson.os.Libc;
import java.io.File;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes processor time away from this node, by means that need no privilege. */
public final class FaultyCpu {
  private static final Logger LOG = LoggerFactory.getLogger(FaultyCpu.class);

  /** The running between two stalls lasts a random time, up to this many times the stall. */
  private static final int MAX_GAP_IN_STALLS = 8;

  private final Loop loop;

  /** Starving reads /proc and starts threads, which the loop must not wait for. */
  private final Executor worker =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("keelson-fault").daemon().factory());

  private Loop.@Nullable Timer nextStall;

  /** Only the worker touches this. */
  private @Nullable Starvation starvation;

  public FaultyCpu(Loop loop) {
    this.loop = loop;
  }

  /** Stops every loop for {@code nanos} at a time, at random, for a fifth of the time in all. */
  public void stutter(long nanos) {
    heal();
    stallAfter(loop.random().nextLong(nanos), nanos);
  }

  /** Confines every thread of the node to one core, which {@code factor - 1} busy threads share. */
  public void starve(int factor) {
    heal();
    worker.execute(() -> starvation = new Starvation(factor - 1));
  }

  public void heal() {
    if (nextStall != null) {
      nextStall.cancel();
    }
    worker.execute(
        () -> {
          if (starvation != null) {
            starvation.end();
            starvation = null;
          }
        });
  }

  private void stallAfter(long delayNanos, long stallNanos) {
    nextStall =
        loop.schedule(
            delayNanos,
            () -> {
              stallAfter(
                  stallNanos + loop.random().nextLong(MAX_GAP_IN_STALLS * stallNanos), stallNanos);
              long endNanos = System.nanoTime() + stallNanos;
              loop.loops()
                  .shards()
                  .forEach(shard -> shard.execute(() -> standStillUntil(endNanos)));
              standStillUntil(endNanos);
            });
  }

  private static void standStillUntil(long endNanos) {
    for (long left; (left = endNanos - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(left);
    }
  }

  /**
   * The busy threads wait for a spin lock in the C library. If they spun in Java, each would need a
   * turn on the core before a garbage collection could begin, unlike a neighbour's processes.
   */
  private static final class Starvation {
    private static final long MASK_BYTES = 1_024;
    private static final Libc GET_AFFINITY =
        new Libc("sched_getaffinity", JAVA_INT, JAVA_LONG, ADDRESS);
    private static final Libc SET_AFFINITY =
        new Libc("sched_setaffinity", JAVA_INT, JAVA_LONG, ADDRESS);
    private static final Libc INIT = new Libc("pthread_spin_init", ADDRESS, JAVA_INT);
    private static final Libc LOCK = new Libc("pthread_spin_lock", ADDRESS);
    private static final Libc UNLOCK = new Libc("pthread_spin_unlock", ADDRESS);

    private final MemorySegment usualCores = Arena.ofAuto().allocate(MASK_BYTES, Long.BYTES);
    private final MemorySegment lock = Arena.ofAuto().allocate(JAVA_LONG);

    Starvation(int busyThreads) {
      INIT.call(lock, 0);
      LOCK.call(lock);
      if (GET_AFFINITY.call(0, MASK_BYTES, usualCores) != 0) {
        LOG.warn("This system cannot confine a process to one core, so the node is not starved.");
        return;
      }
      int[] cores = BitSet.valueOf(usualCores.toArray(JAVA_LONG)).stream().toArray();
      // By process ID, so that nodes which share a machine seldom share the core.
      int core = cores[(int) (ProcessHandle.current().pid() % cores.length)];
      MemorySegment oneCore = Arena.ofAuto().allocate(MASK_BYTES, Long.BYTES);
      oneCore.setAtIndex(JAVA_LONG, core / Long.SIZE, 1L << (core % Long.SIZE));
      confineEveryThread(oneCore);
      for (int i = 0; i < busyThreads; i++) {
        Thread.ofPlatform().name("keelson-busy-" + i).daemon().start(this::spin);
      }
    }

    private void spin() {
      LOCK.call(lock);
      UNLOCK.call(lock);
    }

    void end() {
      UNLOCK.call(lock);
      confineEveryThread(usualCores);
    }

    private static void confineEveryThread(MemorySegment cores) {
      for (String thread :
          Objects.requireNonNullElse(new File("/proc/self/task").list(), new String[0])) {
        SET_AFFINITY.call(Integer.parseInt(thread), MASK_BYTES, cores);
      }
    }
  }
}
