package dev.keelson.store;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/** Real lanes: a thread for each. The loop shares no lock with them. */
public final class DiskThreads implements Lane.Source, AutoCloseable {
  private final Executor loop;
  private final Queue<Thread> threads = new ConcurrentLinkedQueue<>();
  private volatile boolean closed;

  /** {@code loop} is called from any thread, and runs its tasks on the loop in order. */
  public DiskThreads(Executor loop) {
    this.loop = loop;
  }

  @Override
  public Lane open(String name) {
    Queue<Lane.Job> jobs = new ConcurrentLinkedQueue<>();
    Thread thread = Thread.ofPlatform().name("disk-" + name).daemon().start(() -> work(jobs));
    threads.add(thread);
    return job -> {
      jobs.add(job);
      LockSupport.unpark(thread);
    };
  }

  private void work(Queue<Lane.Job> jobs) {
    while (!closed) {
      Lane.Job job = jobs.poll();
      if (job == null) {
        LockSupport.park();
        continue;
      }
      long startNanos = System.nanoTime();
      Lane.Completion completion = job.run();
      long tookNanos = System.nanoTime() - startNanos;
      if (!closed) {
        loop.execute(() -> completion.run(tookNanos));
      }
    }
  }

  /** Drops the jobs that have not begun. It does not wait for the rest: they may never return. */
  @Override
  public void close() {
    closed = true;
    threads.forEach(LockSupport::unpark);
  }
}
