package dev.keelson.store.disk;

import java.util.function.IntPredicate;

/** Binary search over anything that can be indexed. */
public final class BinarySearch {
  private BinarySearch() {}

  /** The last of 0 to {@code count - 1} that passes, or -1. Those that pass must come first. */
  public static int last(int count, IntPredicate passes) {
    return between(-1, count, passes);
  }

  /** The same, with few steps and few cache misses when the answer is near the end. */
  public static int lastNearEnd(int count, IntPredicate passes) {
    int high = count;
    for (int step = 1; step <= high; step *= 2) {
      if (passes.test(high - step)) {
        return between(high - step, high, passes);
      }
      high -= step;
    }
    return between(-1, high, passes);
  }

  private static int between(int passing, int failing, IntPredicate passes) {
    int low = passing;
    int high = failing;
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
