package dev.keelson.http;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Threads for work that would hold up the loop. A connection has one task here at most, and what a
 * task holds is counted in a {@link Budget}; those bound the queue.
 */
record Workers(Executor threads, Executor loop) {
  /** Runs {@code work} off the loop, then {@code done} or {@code failed} on it. */
  <T> void run(Supplier<T> work, Consumer<T> done, Consumer<RuntimeException> failed) {
    threads.execute(
        () -> {
          try {
            T result = work.get();
            loop.execute(() -> done.accept(result));
          } catch (RuntimeException e) {
            loop.execute(() -> failed.accept(e));
          }
        });
  }
}
