package dev.keelson.loop;

import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;

/** Spreads a walk over all of a shard's replicas across cycles, so that no cycle is long. */
public final class Slices {
  /** A millisecond or two of work, when each item costs a few cache misses. */
  public static final int ITEMS_PER_CYCLE = 1_000;

  private Slices() {}

  /**
   * Visits the items that there are now, then runs {@code done}. With few items all that happens
   * inside this call. With many, later items are visited in later cycles, and may have changed or
   * been removed by then.
   */
  public static <T> void forEach(Loop loop, Collection<T> items, Consumer<T> visit, Runnable done) {
    visitFrom(0, loop, List.copyOf(items), visit, done);
  }

  private static <T> void visitFrom(
      int start, Loop loop, List<T> items, Consumer<T> visit, Runnable done) {
    int end = Math.min(items.size(), start + ITEMS_PER_CYCLE);
    items.subList(start, end).forEach(visit);
    if (end < items.size()) {
      loop.schedule(0, () -> visitFrom(end, loop, items, visit, done));
    } else {
      done.run();
    }
  }
}
