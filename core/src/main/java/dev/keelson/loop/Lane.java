package dev.keelson.loop;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A queue of tasks that may run beside those of other lanes: see {@link Lanes}. Each partition and
 * each plain-text Kafka connection belongs to one lane. A task in a lane may change only what
 * belongs to that lane, and may read whatever only serial code changes.
 */
public final class Lane {
  static final ThreadLocal<@Nullable Lane> CURRENT = new ThreadLocal<>();

  private static final int PARTITIONS_PER_TASK = 4;

  private final int index;
  private final Runnable onQueued;
  private final ArrayDeque<Runnable> queue = new ArrayDeque<>();

  /** What this lane's tasks have posted to each other lane in the present round. */
  private final List<List<Runnable>> outboxes = new ArrayList<>();

  private final List<Runnable> handOvers = new ArrayList<>();
  private final List<Runnable> serialTasks = new ArrayList<>();
  private int extraTasks;

  Lane(int index, int count, Runnable onQueued) {
    this.index = index;
    this.onQueued = onQueued;
    while (outboxes.size() < count) {
      outboxes.add(new ArrayList<>());
    }
  }

  /** The lane whose task is running on this thread, or null in serial code. */
  public static @Nullable Lane current() {
    return CURRENT.get();
  }

  /** Runs {@code task} now if this is serial code, and otherwise as soon as the round has ended. */
  public static void serially(Runnable task) {
    Lane lane = current();
    if (lane == null) {
      task.run();
    } else {
      lane.afterRound(task);
    }
  }

  /** Guards node-wide state. The simulator runs lanes too, so it finds a call that breaks this. */
  public static void requireSerial() {
    if (current() != null) {
      throw new AssertionError("broken invariant: only serial code changes node-wide state");
    }
  }

  /** Guards state that belongs to this lane. */
  public void requireOwner() {
    Lane lane = current();
    if (lane != null && lane != this) {
      throw new AssertionError("broken invariant: a lane changes only its own state");
    }
  }

  public int index() {
    return index;
  }

  /**
   * Runs {@code task} in this lane before the cycle ends, and never within this call. Tasks keep
   * their order if they are posted from one lane, or from one lane and serial code by turns.
   */
  public void post(Runnable task) {
    Lane from = current();
    if (from == this) {
      queue.addLast(task);
    } else if (from == null) {
      queue.addLast(task);
      onQueued.run();
    } else {
      from.outboxes.get(index).add(task);
    }
  }

  /**
   * As {@link #post}, for a task that walks many partitions. It counts as several when threads are
   * woken. Only for serial code.
   */
  public void postWalk(int partitions, Runnable task) {
    requireSerial();
    post(task);
    extraTasks += partitions / PARTITIONS_PER_TASK;
  }

  /**
   * As {@link #post}, but never in the present round, so that it does not delay what that round
   * sends.
   */
  public void postForNextRound(Runnable task) {
    if (current() == this) {
      outboxes.get(index).add(task);
    } else {
      post(task);
    }
  }

  /** Runs {@code task} as serial code once this round has ended. Only for this lane's tasks. */
  public void afterRound(Runnable task) {
    serialTasks.add(task);
  }

  /**
   * As {@link #afterRound}, but before any lane's other serial tasks. It is for moving what the
   * lane has collected to its node-wide place, so {@code task} must call back into nothing.
   */
  public void handOver(Runnable task) {
    handOvers.add(task);
  }

  int queued() {
    return queue.isEmpty() ? 0 : queue.size() + extraTasks;
  }

  /** Runs the lane's part of a round, on whichever thread has taken it. */
  void run() {
    CURRENT.set(this);
    try {
      for (Runnable task; (task = queue.poll()) != null; ) {
        task.run();
      }
    } finally {
      CURRENT.set(null);
    }
  }

  void endRound(List<Lane> lanes, ArrayDeque<Runnable> serial) {
    handOvers.forEach(Runnable::run);
    handOvers.clear();
    extraTasks = 0;
    for (Lane other : lanes) {
      List<Runnable> outbox = outboxes.get(other.index);
      outbox.forEach(other.queue::addLast);
      outbox.clear();
    }
    serialTasks.forEach(serial::addLast);
    serialTasks.clear();
  }

  void clear() {
    queue.clear();
  }
}
