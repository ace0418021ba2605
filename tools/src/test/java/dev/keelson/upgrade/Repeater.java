package dev.keelson.upgrade;

import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;

/** Runs numbered rounds on a thread of its own, and passes a failure on to whoever waits. */
final class Repeater implements AutoCloseable {
  interface Round {
    void run(long number) throws Exception;
  }

  private static final long GAP_MILLIS = 10;

  private final AtomicLong finished = new AtomicLong();
  private final FutureTask<Long> task;
  private volatile boolean isEnding;

  Repeater(Round round) {
    task =
        new FutureTask<>(
            () -> {
              for (; !isEnding; Thread.sleep(GAP_MILLIS)) {
                round.run(finished.get());
                finished.incrementAndGet();
              }
              return finished.get();
            });
    Thread.ofPlatform().daemon().start(task);
  }

  void awaitRounds(int more) throws Exception {
    for (long goal = finished.get() + more; finished.get() < goal; Thread.sleep(GAP_MILLIS)) {
      if (task.isDone()) {
        throw new AssertionError("it has ended, after " + task.get() + " rounds");
      }
    }
  }

  /** Returns how many rounds there were. */
  long finish() throws Exception {
    isEnding = true;
    return task.get();
  }

  @Override
  public void close() {
    task.cancel(true);
  }
}
