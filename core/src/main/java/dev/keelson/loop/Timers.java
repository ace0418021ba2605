package dev.keelson.loop;

import java.util.Objects;
import java.util.PriorityQueue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** One loop's timers. Those that are due at the same time run in the order of their making. */
public final class Timers {
  private static final int MIN_TO_PURGE = 64;

  private final Loop loop;
  private final PriorityQueue<Pending> heap = new PriorityQueue<>();
  private long made;
  private int purgeAt = MIN_TO_PURGE;

  public Timers(Loop loop) {
    this.loop = loop;
  }

  /** See {@link Loop#schedule}. */
  public Loop.Timer add(long delayNanos, Runnable task) {
    loop.requireCurrent();
    if (heap.size() >= purgeAt) {
      // A client can have a long wait cancelled with each request, so those must not pile up.
      heap.removeIf(timer -> timer.task == null);
      purgeAt = MIN_TO_PURGE + 2 * heap.size();
    }
    var timer = new Pending(loop.nanos() + Math.clamp(delayNanos, 0, Long.MAX_VALUE / 2), task);
    heap.add(timer);
    return timer;
  }

  /** How many timers are kept, cancelled or not. */
  int size() {
    return heap.size();
  }

  /** When the first is due, or Long.MAX_VALUE. */
  public long dueNanos() {
    while (!heap.isEmpty() && heap.element().task == null) {
      heap.remove();
    }
    return heap.isEmpty() ? Long.MAX_VALUE : heap.element().dueNanos;
  }

  /** A timer made meanwhile waits for the next call, or one with no delay could starve the loop. */
  public void runDue(long nowNanos, Executor runner) {
    for (long madeBefore = made; dueNanos() <= nowNanos && heap.element().number < madeBefore; ) {
      runner.execute(Objects.requireNonNull(heap.remove().task));
    }
  }

  /** Once cancelled it lets go of its task, and leaves the heap later. */
  private final class Pending implements Loop.Timer, Comparable<Pending> {
    private final long dueNanos;
    private final long number = made++;
    private @Nullable Runnable task;

    Pending(long dueNanos, Runnable task) {
      this.dueNanos = dueNanos;
      this.task = task;
    }

    @Override
    public void cancel() {
      loop.requireCurrent();
      task = null;
    }

    @Override
    public int compareTo(Pending other) {
      int byTime = Long.compare(dueNanos, other.dueNanos);
      return byTime != 0 ? byTime : Long.compare(number, other.number);
    }
  }
}
