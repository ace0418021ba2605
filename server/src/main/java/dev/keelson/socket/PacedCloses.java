package dev.keelson.socket;

import dev.keelson.loop.Loop;
import java.util.ArrayDeque;

/**
 * The closes that other loops ask of the control loop, a few in each cycle. Thousands of clients
 * can leave at once, and to close them in one cycle would hold up the node's heartbeats.
 */
final class PacedCloses {
  /** Two or three milliseconds of work. */
  private static final int PER_CYCLE = 64;

  private static final ThreadLocal<PacedCloses> OF_THREAD = new ThreadLocal<>();

  private final Loop control;
  private final ArrayDeque<Runnable> waiting = new ArrayDeque<>();

  private PacedCloses(Loop control) {
    this.control = control;
  }

  /** Any loop may call. */
  static void add(Loop control, Runnable close) {
    control.execute(() -> of(control).add(close));
  }

  private static PacedCloses of(Loop control) {
    PacedCloses known = OF_THREAD.get();
    if (known == null || !known.control.equals(control)) {
      known = new PacedCloses(control);
      OF_THREAD.set(known);
    }
    return known;
  }

  private void add(Runnable close) {
    if (waiting.isEmpty()) {
      control.schedule(0, this::closeSome);
    }
    waiting.add(close);
  }

  private void closeSome() {
    for (int left = Math.min(PER_CYCLE, waiting.size()); left > 0; left--) {
      waiting.remove().run();
    }
    if (!waiting.isEmpty()) {
      control.schedule(0, this::closeSome);
    }
  }
}
