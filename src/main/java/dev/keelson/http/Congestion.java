package dev.keelson.http;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;

/** Holds publishes back, with their bodies unread, while the node has too many unanswered. */
final class Congestion {
  private static final long RECHECK_NANOS = Nanos.millis(1);
  private static final int RELEASES_AT_ONCE = 64;

  private final Loop loop;
  private final BooleanSupplier isCongested;
  private final SequencedSet<Runnable> waiting = new LinkedHashSet<>();
  private boolean rechecking;

  Congestion(Loop loop, BooleanSupplier isCongested) {
    this.loop = loop;
    this.isCongested = isCongested;
  }

  /** Runs {@code proceed} when there is room, in order of arrival. */
  void await(Runnable proceed) {
    if (waiting.isEmpty() && !isCongested.getAsBoolean()) {
      proceed.run();
      return;
    }
    waiting.add(proceed);
    recheckSoon();
  }

  void cancel(Runnable proceed) {
    waiting.remove(proceed);
  }

  private void recheckSoon() {
    if (!rechecking && !waiting.isEmpty()) {
      rechecking = true;
      loop.schedule(RECHECK_NANOS, this::recheck);
    }
  }

  private void recheck() {
    rechecking = false;
    for (int i = 0;
        i < RELEASES_AT_ONCE && !waiting.isEmpty() && !isCongested.getAsBoolean();
        i++) {
      waiting.removeFirst().run();
    }
    recheckSoon();
  }
}
