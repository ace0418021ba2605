package dev.keelson.http.network;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;

/**
 * A first-in, first-out queue that runs a few tasks in each cycle of the loop, and none while
 * {@code isBlocked} is true.
 */
public final class AdmissionQueue {
  private static final long RECHECK_NANOS = Nanos.millis(1);
  private static final int PASSES_AT_ONCE = 32;
  private static final int SLOW_PASSES_AT_ONCE = 4;

  private final Loop loop;
  private final BooleanSupplier isBlocked;
  private final int passesAtOnce;
  private final long restNanos;
  private final SequencedSet<Runnable> waiting = new LinkedHashSet<>();
  private boolean rechecking;

  public AdmissionQueue(Loop loop, BooleanSupplier isShut) {
    this(loop, isShut, PASSES_AT_ONCE, 0);
  }

  /** A queue that leaves the loop idle for most of the time, however many tasks wait. */
  public static AdmissionQueue slow(Loop loop) {
    return new AdmissionQueue(loop, () -> false, SLOW_PASSES_AT_ONCE, RECHECK_NANOS);
  }

  private AdmissionQueue(Loop loop, BooleanSupplier isShut, int passesAtOnce, long restNanos) {
    this.passesAtOnce = passesAtOnce;
    this.restNanos = restNanos;
    this.loop = loop;
    this.isBlocked = isShut;
  }

  public boolean isOpen() {
    return waiting.isEmpty() && !isBlocked.getAsBoolean();
  }

  /**
   * Runs {@code proceed} in its turn, never at once, so that tasks that come in large numbers do
   * not all run in one cycle.
   */
  public void queue(Runnable proceed) {
    waiting.add(proceed);
    recheckIn(restNanos);
  }

  void cancel(Runnable proceed) {
    waiting.remove(proceed);
  }

  private void recheckIn(long delayNanos) {
    if (!rechecking && !waiting.isEmpty()) {
      rechecking = true;
      loop.schedule(delayNanos, this::recheck);
    }
  }

  private void recheck() {
    int passed = 0;
    for (; passed < passesAtOnce && !waiting.isEmpty() && !isBlocked.getAsBoolean(); passed++) {
      waiting.removeFirst().run();
    }
    rechecking = false;
    recheckIn(passed == passesAtOnce ? restNanos : RECHECK_NANOS);
  }
}
