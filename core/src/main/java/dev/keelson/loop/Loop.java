package dev.keelson.loop;

import java.util.random.RandomGenerator;

/**
 * The event loop that owns a node's state. It works in cycles: read the clock, handle what has
 * arrived, then run the cycle-end tasks, which send and write what that produced as batches. Its
 * tasks run on one thread, except those that are posted to its {@link Lanes}.
 */
public interface Loop {
  /** Monotonic time, read once a cycle or round. Never negative. */
  long nanos();

  /** Wall-clock time. It may jump, so no safety rule, timeout or expiry depends on it. */
  long wallMillis();

  RandomGenerator random();

  /** Runs {@code task} on the loop, once, no sooner than {@code delayNanos} from now. */
  Timer schedule(long delayNanos, Runnable task);

  /** Runs {@code task} once before this cycle ends. A task may add further ones to the cycle. */
  void atCycleEnd(Runnable task);

  /**
   * The loop's lanes. Their tasks may call {@link #nanos}, and also {@link #schedule} and {@link
   * #atCycleEnd}, whose tasks then run as serial code.
   */
  Lanes lanes();

  /** Runs {@code task} for ever, with {@code periodNanos} between runs. */
  default void every(long periodNanos, Runnable task) {
    schedule(
        periodNanos,
        () -> {
          every(periodNanos, task);
          task.run();
        });
  }

  /** Stops the node, from code whose caller might catch the failure and carry on. */
  default void fail(Throwable failure) {
    atCycleEnd(
        () -> {
          throw new AssertionError("the node has failed", failure);
        });
  }

  /**
   * Runs a change or a read of the core's state for a client. The Kafka and HTTP servers catch
   * whatever a request throws. An exception here may have left that state half changed, so it stops
   * the node instead.
   */
  default void runOrFail(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error failure) {
      fail(failure);
      throw failure;
    }
  }

  /** A task that has been scheduled. */
  interface Timer {
    void cancel();
  }
}
