package dev.keelson.http.network;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.ArrayDeque;
import java.util.Queue;

/** A first-in, first-out queue that runs a few tasks in each cycle of the loop. */
public final class AdmissionQueue {
  private static final int PASSES_AT_ONCE = 32;
  private static final int SLOW_PASSES_AT_ONCE = 4;
  private static final long SLOW_REST_NANOS = Nanos.millis(1);

  private final Loop loop;
  private final int passesAtOnce;
  private final long restNanos;
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private boolean willRun;

  public AdmissionQueue(Loop loop) {
    this(loop, PASSES_AT_ONCE, 0);
  }

  /** A queue that leaves the loop idle for most of the time, however many tasks wait. */
  public static AdmissionQueue slow(Loop loop) {
    return new AdmissionQueue(loop, SLOW_PASSES_AT_ONCE, SLOW_REST_NANOS);
  }

  private AdmissionQueue(Loop loop, int passesAtOnce, long restNanos) {
    this.passesAtOnce = passesAtOnce;
    this.restNanos = restNanos;
    this.loop = loop;
  }

  /**
   * Runs {@code proceed} in its turn, never at once, so that tasks that come in large numbers do
   * not all run in one cycle.
   */
  public void queue(Runnable proceed) {
    waiting.add(proceed);
    runLater();
  }

  private void runLater() {
    if (!willRun && !waiting.isEmpty()) {
      willRun = true;
      loop.schedule(restNanos, this::runSome);
    }
  }

  private void runSome() {
    for (int i = 0; i < passesAtOnce && !waiting.isEmpty(); i++) {
      waiting.remove().run();
    }
    willRun = false;
    runLater();
  }
}
