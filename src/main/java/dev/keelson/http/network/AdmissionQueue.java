package dev.keelson.http.network;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;

/** Lets work through in order, a little each cycle, and holds it back while it is shut. */
public final class AdmissionQueue {
  private static final long RECHECK_NANOS = Nanos.millis(1);
  private static final int PASSES_AT_ONCE = 32;

  private final Loop loop;
  private final BooleanSupplier isShut;
  private final SequencedSet<Runnable> waiting = new LinkedHashSet<>();
  private boolean rechecking;

  public AdmissionQueue(Loop loop, BooleanSupplier isShut) {
    this.loop = loop;
    this.isShut = isShut;
  }

  public boolean isOpen() {
    return waiting.isEmpty() && !isShut.getAsBoolean();
  }

  /** Runs {@code proceed} now if there is room and no queue, and otherwise in its turn. */
  void pass(Runnable proceed) {
    if (isOpen()) {
      proceed.run();
    } else {
      queue(proceed);
    }
  }

  /** For one of a crowd, which must not all go through in one cycle even if there is room. */
  public void queue(Runnable proceed) {
    waiting.add(proceed);
    recheckIn(0);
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
    for (; passed < PASSES_AT_ONCE && !waiting.isEmpty() && !isShut.getAsBoolean(); passed++) {
      waiting.removeFirst().run();
    }
    rechecking = false;
    recheckIn(passed == PASSES_AT_ONCE ? 0 : RECHECK_NANOS);
  }
}
