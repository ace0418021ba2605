package dev.keelson.loop;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A queue of tasks that may run beside those of other lanes: see {@link Lanes}. Each partition,
 * link and Kafka connection belongs to one lane. A task in a lane may change only what belongs to
 * that lane, and may read whatever only serial code changes.
 *
 * <p>A lane works in <i>rounds</i>. What its tasks post to other lanes, or leave for serial code,
 * is passed on in one batch as the round ends. Serial code runs only between rounds.
 */
public final class Lane {
  static final ThreadLocal<@Nullable Lane> CURRENT = new ThreadLocal<>();

  private static final int MIN_TIMERS_TO_PURGE = 64;

  private record Batch(List<Runnable> tasks, long postedNanos) {}

  private final Lanes lanes;
  private final int index;

  /** Batches of tasks from other lanes and other threads. No other field is shared. */
  private final Queue<Batch> mailbox = new ConcurrentLinkedQueue<>();

  private final ArrayDeque<Runnable> queue = new ArrayDeque<>();
  private final PriorityQueue<Timer> timers = new PriorityQueue<>();
  private final List<List<Runnable>> outboxes = new ArrayList<>();
  private final List<Runnable> roundEnd = new ArrayList<>();
  private final List<Runnable> serialTasks = new ArrayList<>();
  private final List<Runnable> afterPosted = new ArrayList<>();

  /** A bit for each outbox that is not empty. */
  private long usedOutboxes;

  /** When the first task was posted of those that have kept the queue from being empty. */
  private long queuedNanos;

  private boolean pauseWanted;
  private long timersMade;
  private int purgeAtTimers = MIN_TIMERS_TO_PURGE;

  Lane(Lanes lanes, int index, int count) {
    this.lanes = lanes;
    this.index = index;
    while (outboxes.size() < count) {
      outboxes.add(new ArrayList<>());
    }
  }

  /** The lane whose task is running on this thread, or null in serial code. */
  public static @Nullable Lane current() {
    return CURRENT.get();
  }

  /** Runs {@code task} now if this is serial code, and otherwise asks for a pause to run it in. */
  public static void serially(Runnable task) {
    Lane lane = current();
    if (lane == null) {
      task.run();
    } else {
      lane.serialTasks.add(task);
      lane.pauseWanted = true;
    }
  }

  /**
   * As {@link #serially}, but it asks for no pause, so the task may wait for the next tick. It
   * still runs before any serial code that begins after this round.
   */
  public static void atNextPause(Runnable task) {
    Lane lane = current();
    if (lane == null) {
      task.run();
    } else {
      lane.serialTasks.add(task);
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
   * Runs {@code task} in this lane, and never within this call. Any thread may call. Tasks keep
   * their order if they are posted from one lane, or from one lane and serial code by turns.
   */
  public void post(Runnable task) {
    Lane from = current();
    if (from == this) {
      queue.addLast(task);
    } else if (from == null) {
      mailbox.add(new Batch(List.of(task), lanes.nanos()));
      lanes.runner().wake(this, true);
    } else {
      from.addToOutbox(index, task);
    }
  }

  /**
   * As {@link #post}, but never in the present round, so that it does not delay that round's end.
   */
  public void postForNextRound(Runnable task) {
    if (current() == this) {
      addToOutbox(index, task);
    } else {
      post(task);
    }
  }

  private void addToOutbox(int to, Runnable task) {
    outboxes.get(to).add(task);
    usedOutboxes |= 1L << to;
  }

  /** Runs {@code task} in this lane after a delay. Only for this lane's tasks, and serial code. */
  public Loop.Timer schedule(long delayNanos, Runnable task) {
    requireOwner();
    if (timers.size() >= purgeAtTimers) {
      // A client can have a long wait cancelled with each request, so those must not pile up.
      timers.removeIf(timer -> timer.task == null);
      purgeAtTimers = MIN_TIMERS_TO_PURGE + 2 * timers.size();
    }
    var timer = new Timer(lanes.nanos() + delayNanos, timersMade++, task);
    timers.add(timer);
    if (current() == null) {
      lanes.runner().wake(this, true);
    }
    return timer;
  }

  /**
   * Runs {@code task} as this round ends, to pass on what the round has collected. Only for this
   * lane's tasks.
   */
  public void atRoundEnd(Runnable task) {
    roundEnd.add(task);
  }

  /**
   * Runs {@code task}, in any lane, once all that this round posts has run. That is when memory
   * which was lent to those tasks can be taken back. Only for this lane's tasks.
   */
  public void afterPostedTasks(Runnable task) {
    afterPosted.add(task);
  }

  /** Whether a round would have a task to run, leaving timers aside. */
  public boolean hasTasks() {
    return !queue.isEmpty() || !mailbox.isEmpty();
  }

  /** When the oldest waiting task was posted, or the present time if none waits. */
  long oldestPostedNanos() {
    if (!queue.isEmpty()) {
      return queuedNanos;
    }
    Batch first = mailbox.peek();
    return first == null ? lanes.nanos() : first.postedNanos;
  }

  /** When the next timer is due, or {@code Long.MAX_VALUE}. */
  public long nextTimerNanos() {
    Timer first = timers.peek();
    return first == null ? Long.MAX_VALUE : first.dueNanos;
  }

  /**
   * Runs one round on the calling thread: the tasks that have arrived, the timers that are due, and
   * whatever they post to this lane. It ends early, after any task, if {@code mustEnd} says so.
   */
  public void runRound(BooleanSupplier mustEnd) {
    CURRENT.set(this);
    try {
      queuedNanos = oldestPostedNanos();
      for (Batch batch; (batch = mailbox.poll()) != null; ) {
        for (int i = 0; i < batch.tasks.size(); i++) {
          queue.addLast(batch.tasks.get(i));
        }
      }
      for (long nowNanos = lanes.nanos(); nextTimerNanos() <= nowNanos; ) {
        queue.addLast(timers.remove());
      }
      for (Runnable task; (task = queue.poll()) != null; ) {
        task.run();
        if (mustEnd.getAsBoolean()) {
          break;
        }
      }
      endRound();
    } finally {
      CURRENT.set(null);
    }
  }

  private void endRound() {
    for (int i = 0; i < roundEnd.size(); i++) {
      roundEnd.get(i).run();
    }
    roundEnd.clear();
    if (!afterPosted.isEmpty()) {
      countDownBehindPosts(List.copyOf(afterPosted));
      afterPosted.clear();
    }
    // Before the outboxes, so that serial tasks run in the order of their causes.
    if (!serialTasks.isEmpty()) {
      lanes.leave(serialTasks, pauseWanted);
      serialTasks.clear();
      pauseWanted = false;
    }
    for (; usedOutboxes != 0; usedOutboxes &= usedOutboxes - 1) {
      Lane to = lanes.get(Long.numberOfTrailingZeros(usedOutboxes));
      List<Runnable> outbox = outboxes.get(to.index);
      Runnable[] tasks = outbox.toArray(new Runnable[outbox.size()]);
      to.mailbox.add(new Batch(Arrays.asList(tasks), lanes.nanos()));
      outbox.clear();
      lanes.runner().wake(to, false);
    }
  }

  private void countDownBehindPosts(List<Runnable> tasks) {
    long waitFor = usedOutboxes | (usedOutboxes == 0 || !queue.isEmpty() ? 1L << index : 0);
    var left = new AtomicInteger(Long.bitCount(waitFor));
    Runnable countDown =
        () -> {
          if (left.decrementAndGet() == 0) {
            tasks.forEach(Runnable::run);
          }
        };
    for (; waitFor != 0; waitFor &= waitFor - 1) {
      addToOutbox(Long.numberOfTrailingZeros(waitFor), countDown);
    }
  }

  /** Any lane may cancel it. It lets go of its task then, and leaves the heap later. */
  private static final class Timer implements Loop.Timer, Runnable, Comparable<Timer> {
    private final long dueNanos;
    private final long number;
    private volatile @Nullable Runnable task;

    Timer(long dueNanos, long number, Runnable task) {
      this.dueNanos = dueNanos;
      this.number = number;
      this.task = task;
    }

    @Override
    public void run() {
      Runnable wanted = task;
      if (wanted != null) {
        wanted.run();
      }
    }

    @Override
    public void cancel() {
      task = null;
    }

    @Override
    public int compareTo(Timer other) {
      int byTime = Long.compare(dueNanos, other.dueNanos);
      return byTime != 0 ? byTime : Long.compare(number, other.number);
    }
  }
}
