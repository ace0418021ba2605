package dev.keelson.store.disk;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** A disk thread of which the control loop can tell whether it has stopped finishing its jobs. */
final class WatchedQueue implements DiskQueue {
  final ReadMemory readMemory = new ReadMemory();

  private final DiskQueue queue;
  private final AtomicLong submitted = new AtomicLong();
  private final AtomicLong finished = new AtomicLong();

  // These belong to the control loop.
  private long finishedAtLastLook;
  private long movedAtNanos;

  WatchedQueue(DiskQueue queue) {
    this.queue = queue;
  }

  @Override
  public void submit(Job job, Executor completions) {
    submitted.incrementAndGet();
    queue.submit(job, new Counting(finished, completions));
  }

  private record Counting(AtomicLong finished, Executor completions) implements Executor {
    @Override
    public void execute(Runnable completion) {
      finished.incrementAndGet();
      completions.execute(completion);
    }
  }

  long jobs() {
    return submitted.get() - finished.get();
  }

  /** For how long it has had a job and finished none, as far as earlier calls have seen. */
  long stalledNanos(long nowNanos) {
    long finishedNow = finished.get();
    if (movedAtNanos == 0 || finishedNow != finishedAtLastLook || finishedNow == submitted.get()) {
      finishedAtLastLook = finishedNow;
      movedAtNanos = nowNanos;
    }
    return nowNanos - movedAtNanos;
  }
}
