package dev.keelson.sim;

import dev.keelson.loop.Loop;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The one virtual clock. Events run in order of time, and then in the order they were added. */
public final class Scheduler {
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SplittableRandom random;
  private long nanos;
  private long added;
  private String runningNow = "";

  public Scheduler(long seed) {
    random = new SplittableRandom(seed);
  }

  public long nanos() {
    return nanos;
  }

  /** A generator of the caller's own, so that its draws do not disturb anyone else's. */
  public SplittableRandom newRandom() {
    return random.split();
  }

  /** Runs {@code task} on no node's loop, as the outside world. */
  public Loop.Timer after(long delayNanos, Runnable task) {
    var event = new Event(nanos + Math.clamp(delayNanos, 0, Long.MAX_VALUE - nanos), added++, task);
    events.add(event);
    return event;
  }

  public void runFor(long durationNanos) {
    runUntil(() -> false, durationNanos);
  }

  /** Stops at the first event after which {@code done} holds. False if the time ran out first. */
  public boolean runUntil(BooleanSupplier done, long limitNanos) {
    long endNanos = nanos + limitNanos;
    while (!done.getAsBoolean()) {
      Event next = events.peek();
      if (next == null || next.dueNanos > endNanos) {
        nanos = endNanos;
        return false;
      }
      events.remove();
      nanos = next.dueNanos;
      if (next.task != null) {
        next.task.run();
      }
    }
    return true;
  }

  /** How many events have been added so far: a measure of work, and a fingerprint of a run. */
  public long eventCount() {
    return added;
  }

  /** The name of the loop whose cycle began last. */
  String runningNow() {
    return runningNow;
  }

  void nowRunning(String name) {
    runningNow = name;
  }

  private static final class Event implements Loop.Timer, Comparable<Event> {
    private final long dueNanos;
    private final long order;
    private @Nullable Runnable task;

    Event(long dueNanos, long order, Runnable task) {
      this.dueNanos = dueNanos;
      this.order = order;
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
    }

    @Override
    public int compareTo(Event other) {
      return dueNanos != other.dueNanos
          ? Long.compare(dueNanos, other.dueNanos)
          : Long.compare(order, other.order);
    }
  }
}
