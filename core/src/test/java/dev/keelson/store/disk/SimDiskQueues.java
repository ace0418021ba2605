package dev.keelson.store.disk;

import dev.keelson.loop.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * The threads and the clock of a simulated disk. A job runs all at once when it starts, but each of
 * its operations is stamped with the time at which it would have happened, so that a crash can undo
 * the later ones. The clock stands still while the disk is frozen.
 */
final class SimDiskQueues {
  private final Loop world;
  private final List<Runnable> waitingForThaw = new ArrayList<>();
  private long frozenSinceNanos = -1;
  private long frozenForNanos;
  private long jobNanos = -1;
  private long busyUntilNanos;
  private int process;

  SimDiskQueues(Loop world) {
    this.world = world;
  }

  long nowNanos() {
    return (frozenSinceNanos < 0 ? world.nanos() : frozenSinceNanos) - frozenForNanos;
  }

  /** The time at which an operation of the given length ends. Those of start-up take none. */
  long spend(long nanos) {
    if (jobNanos < 0) {
      return nowNanos();
    }
    jobNanos += nanos;
    return jobNanos;
  }

  /** Holds up the job that is running, if any, until that time. */
  void waitUntil(long nanos) {
    if (jobNanos >= 0) {
      jobNanos = Math.max(jobNanos, nanos);
    }
  }

  void freeze() {
    if (frozenSinceNanos < 0) {
      frozenSinceNanos = world.nanos();
    }
  }

  boolean isFrozen() {
    return frozenSinceNanos >= 0;
  }

  void thaw() {
    if (frozenSinceNanos >= 0) {
      frozenForNanos += world.nanos() - frozenSinceNanos;
      frozenSinceNanos = -1;
      waitingForThaw.forEach(task -> world.schedule(0, task));
      waitingForThaw.clear();
    }
  }

  /** Ends every disk queue opened so far. */
  void kill() {
    process++;
    busyUntilNanos = 0;
  }

  long busyForNanos() {
    return Math.max(0, busyUntilNanos - nowNanos());
  }

  DiskQueue open(Loop node) {
    return new SimDiskQueue(node);
  }

  private final class SimDiskQueue implements DiskQueue {
    private final Loop node;
    private final int owner = process;
    private final Queue<Job> jobs = new ArrayDeque<>();
    private final Queue<Runnable> finished = new ArrayDeque<>();
    private boolean busy;

    SimDiskQueue(Loop node) {
      this.node = node;
    }

    @Override
    public void submit(Job job) {
      jobs.add(job);
      if (!busy) {
        busy = true;
        long submittedNanos = world.nanos();
        world.schedule(0, () -> at(0, () -> start(submittedNanos)));
      }
    }

    private void start(long startNanos) {
      Job job = jobs.poll();
      if (job == null) {
        busy = false;
        return;
      }
      jobNanos = nowNanos();
      Completion completion = job.run();
      long endNanos = jobNanos;
      jobNanos = -1;
      busyUntilNanos = Math.max(busyUntilNanos, endNanos);
      at(endNanos, () -> finish(completion, world.nanos() - startNanos));
    }

    private void finish(Completion completion, long tookNanos) {
      finished.add(() -> completion.run(tookNanos));
      node.schedule(0, this::deliver);
      start(world.nanos());
    }

    /** Takes the oldest, so that order holds however the loop breaks ties between timers. */
    private void deliver() {
      if (owner == process) {
        finished.remove().run();
      }
    }

    private void at(long diskNanos, Runnable task) {
      if (owner != process) {
        return;
      }
      if (frozenSinceNanos >= 0) {
        waitingForThaw.add(() -> at(diskNanos, task));
      } else if (nowNanos() < diskNanos) {
        world.schedule(diskNanos - nowNanos(), () -> at(diskNanos, task));
      } else {
        task.run();
      }
    }
  }
}
