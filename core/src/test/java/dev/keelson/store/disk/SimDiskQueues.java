package dev.keelson.store.disk;

import dev.keelson.loop.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;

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
  private boolean readsHang;
  private long readNanos;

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

  DiskQueue open(String name) {
    if (name.equals("memory")) {
      return openWithoutDisk();
    }
    var queue = new SimDiskQueue();
    if (!name.startsWith("read") && !name.equals("urgent")) {
      return queue;
    }
    return (job, completions) -> {
      if (!readsHang) {
        queue.submit(
            () -> {
              spend(readNanos);
              return job.run();
            },
            completions);
      }
    };
  }

  /** Its jobs take no time, and a frozen disk does not hold them up. */
  private DiskQueue openWithoutDisk() {
    int owner = process;
    return (job, completions) ->
        world.schedule(
            0,
            () -> {
              if (owner == process) {
                DiskQueue.Completion completion = job.run();
                completions.execute(() -> completion.run(0));
              }
            });
  }

  void hangReads() {
    readsHang = true;
  }

  void setReadNanos(long nanos) {
    readNanos = nanos;
  }

  private record Submitted(DiskQueue.Job job, Executor completions) {}

  private final class SimDiskQueue implements DiskQueue {

    private final int owner = process;
    private final Queue<Submitted> jobs = new ArrayDeque<>();

    private boolean busy;

    @Override
    public void submit(Job job, Executor completions) {
      jobs.add(new Submitted(job, completions));
      if (!busy) {
        busy = true;
        startNext();
      }
    }

    private void startNext() {
      Submitted next = jobs.poll();
      if (next == null) {
        busy = false;
      } else {
        long startNanos = world.nanos();
        world.schedule(0, () -> at(0, () -> start(next, startNanos)));
      }
    }

    private void start(Submitted next, long startNanos) {
      jobNanos = nowNanos();
      Completion completion = next.job.run();
      long endNanos = jobNanos;
      jobNanos = -1;
      busyUntilNanos = Math.max(busyUntilNanos, endNanos);
      at(
          endNanos,
          () -> {
            long tookNanos = world.nanos() - startNanos;
            next.completions.execute(() -> completion.run(tookNanos));
            startNext();
          });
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
