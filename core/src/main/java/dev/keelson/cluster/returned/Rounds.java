package dev.keelson.cluster.returned;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Repeats a round of work, one at a time and with a rest before each, for as long as there is any.
 */
final class Rounds {
  private static final long REST_NANOS = Nanos.millis(200);

  private final Loop loop;
  private final BooleanSupplier hasWork;
  private final Consumer<Runnable> round;
  private boolean isUnderWay;

  /** {@code round} runs its argument when it has ended. */
  Rounds(Loop loop, BooleanSupplier hasWork, Consumer<Runnable> round) {
    this.loop = loop;
    this.hasWork = hasWork;
    this.round = round;
  }

  /** To be called whenever there may be new work. */
  void wake() {
    if (!isUnderWay && hasWork.getAsBoolean()) {
      isUnderWay = true;
      loop.schedule(REST_NANOS, () -> round.accept(this::end));
    }
  }

  private void end() {
    isUnderWay = false;
    wake();
  }
}
