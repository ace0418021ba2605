package dev.keelson.http.network;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Threads for work that would hold up the loop. A connection has one task here at most, and what a
 * task holds is counted in a {@link HttpBudget}; those bound the queue.
 */
public final class HttpWorkers {
  /** A client that hangs up leaves its task behind, and an answer to render is in no budget. */
  private static final int MAX_RENDERS = 256;

  private final Executor threads;
  private final Executor loop;
  private int renders;

  public HttpWorkers(Executor threads, Executor loop) {
    this.threads = threads;
    this.loop = loop;
  }

  /** Takes a place for an answer that is to be rendered, if there is one. */
  boolean beginRender() {
    boolean room = renders < MAX_RENDERS;
    renders += room ? 1 : 0;
    return room;
  }

  void endRender() {
    renders--;
  }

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
