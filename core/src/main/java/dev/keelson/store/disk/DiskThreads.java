package dev.keelson.store.disk;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * The real {@link DiskQueue}s, each with a thread of its own that starts with its first job. No
 * loop shares a lock with those threads.
 */
public final class DiskThreads implements DiskQueue.Factory {
  private record Submitted(DiskQueue.Job job, Executor completions) {}

  private record Finished(DiskQueue.Completion completion, long tookNanos) implements Runnable {
    @Override
    public void run() {
      completion.run(tookNanos);
    }
  }

  @Override
  public DiskQueue open(String name) {
    Queue<Submitted> jobs = new ConcurrentLinkedQueue<>();
    Thread thread = Thread.ofPlatform().name("disk-" + name).daemon().unstarted(() -> work(jobs));
    var started = new AtomicBoolean();
    return (job, completions) -> {
      jobs.add(new Submitted(job, completions));
      if (!started.get() && started.compareAndSet(false, true)) {
        thread.start();
      }
      LockSupport.unpark(thread);
    };
  }

  private static void work(Queue<Submitted> jobs) {
    // This method never returns, and so stays in the interpreter for minutes.
    while (true) {
      runNextOrWait(jobs);
    }
  }

  private static void runNextOrWait(Queue<Submitted> jobs) {
    Submitted next = jobs.poll();
    if (next == null) {
      LockSupport.park();
    } else {
      long startNanos = System.nanoTime();
      DiskQueue.Completion completion = next.job.run();
      long tookNanos = System.nanoTime() - startNanos;
      next.completions.execute(new Finished(completion, tookNanos));
    }
  }
}
