package dev.keelson.store.disk;

import dev.keelson.loop.Lane;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/**
 * The real {@link DiskQueue}s, each with a thread of its own that starts with its first job. The
 * loop shares no lock with those threads.
 */
public final class DiskThreads implements DiskQueue.Factory {
  private final Executor loop;

  /** {@code loop} is called from any thread, and runs its tasks on the loop in order. */
  public DiskThreads(Executor loop) {
    this.loop = loop;
  }

  @Override
  public DiskQueue open(String name) {
    return open(name, loop);
  }

  @Override
  public DiskQueue open(String name, Lane lane) {
    return open(name, (Executor) lane::post);
  }

  private static DiskQueue open(String name, Executor completions) {
    Queue<DiskQueue.Job> jobs = new ConcurrentLinkedQueue<>();
    Thread thread =
        Thread.ofPlatform().name("disk-" + name).daemon().unstarted(() -> work(jobs, completions));
    return job -> {
      jobs.add(job);
      if (thread.getState() == Thread.State.NEW) {
        thread.start();
      } else {
        LockSupport.unpark(thread);
      }
    };
  }

  private static void work(Queue<DiskQueue.Job> jobs, Executor completions) {
    while (true) {
      DiskQueue.Job job = jobs.poll();
      if (job == null) {
        LockSupport.park();
        continue;
      }
      long startNanos = System.nanoTime();
      DiskQueue.Completion completion = job.run();
      long tookNanos = System.nanoTime() - startNanos;
      completions.execute(() -> completion.run(tookNanos));
    }
  }
}
