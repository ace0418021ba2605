package dev.keelson.store;

import java.util.function.IntPredicate;

/** Binary search. */
final class Search {
  private Search() {}

  /** The last of 0 to {@code count - 1} that passes, or -1. Those that pass must come first. */
  static int last(int count, IntPredicate passes) {
    int low = -1;
    int high = count;
    while (high - low > 1) {
      int middle = (low + high) >>> 1;
      if (passes.test(middle)) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
