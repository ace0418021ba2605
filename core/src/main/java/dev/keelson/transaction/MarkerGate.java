package dev.keelson.transaction;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds one coordinator's markers back for a moment, so that a backup can find an instant at which
 * each transaction has all its markers or none. Decisions are made and answered meanwhile.
 */
final class MarkerGate {
  /**
   * A marker that takes longer than this is waiting for a partition that is down. The hold is then
   * given up, so that other transactions' markers do not wait too.
   */
  private static final long MAX_DRAIN_NANOS = Nanos.millis(250);

  private static final long MAX_HOLD_NANOS = Nanos.seconds(2);

  private final Loop loop;
  private final ArrayDeque<Runnable> held = new ArrayDeque<>();
  private int underWay;
  private boolean isClosed;
  private long cut;
  private @Nullable Consumer<Boolean> onDrained;

  MarkerGate(Loop loop) {
    this.loop = loop;
  }

  /** Begins a decision's markers, now or soon. {@link #onWritten} must follow. */
  void pass(Runnable write) {
    held.add(write);
    letThrough();
  }

  void onWritten() {
    if (--underWay == 0) {
      endDrain(true);
    }
  }

  /** {@code done} is told whether the markers that were on their way have all been saved. */
  void hold(long id, Consumer<Boolean> done) {
    release(cut);
    isClosed = true;
    cut = id;
    onDrained = done;
    if (underWay == 0) {
      endDrain(true);
    }
    loop.schedule(MAX_HOLD_NANOS, () -> release(id));
    loop.schedule(
        MAX_DRAIN_NANOS,
        () -> {
          if (onDrained != null) {
            release(id);
          }
        });
  }

  /** Returns whether it had stayed closed for that cut. */
  boolean release(long id) {
    if (!isClosed || id != cut) {
      return false;
    }
    isClosed = false;
    endDrain(false);
    letThrough();
    return true;
  }

  private void letThrough() {
    while (!isClosed && !held.isEmpty()) {
      underWay++;
      held.remove().run();
    }
  }

  private void endDrain(boolean isDrained) {
    Consumer<Boolean> waiter = onDrained;
    onDrained = null;
    if (waiter != null) {
      waiter.accept(isDrained);
    }
  }
}
