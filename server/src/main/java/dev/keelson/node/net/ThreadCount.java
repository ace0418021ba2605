package dev.keelson.node.net;

/**
 * Decides among how many threads the shards are divided: one, two, four and so on. A light load
 * stays on one thread, where nothing is lost to waking others and all shards share their packets.
 */
final class ThreadCount {
  /** Queues are short up to about this share of a thread's time. */
  private static final double SPLIT_ABOVE = 0.55;

  /** A lone thread may be busier, since no publish waits in another thread's queue as well. */
  private static final double SPLIT_ONE_ABOVE = 0.75;

  /**
   * Threads are merged only when the rest would be this far from a split, and have been a while.
   */
  private static final double MERGE_MARGIN = 0.05;

  private static final int PERIODS_BEFORE_MERGING = 30;

  private final int min;
  private final int max;
  private int threads;
  private double load;
  private int idlePeriods;

  ThreadCount(int min, int max) {
    this.min = min;
    this.max = max;
    threads = min;
  }

  int get() {
    return threads;
  }

  /** Takes the share of the last period for which the busiest thread was busy. */
  void review(double busiest) {
    load = (load + busiest) / 2;
    idlePeriods = 2 * load < splitAbove(threads / 2) - MERGE_MARGIN ? idlePeriods + 1 : 0;
    if (load > splitAbove(threads) && threads < max) {
      threads = Math.min(2 * threads, max);
      load /= 2;
    } else if (idlePeriods > PERIODS_BEFORE_MERGING && threads > min) {
      threads = Math.max(threads / 2, min);
      load *= 2;
      idlePeriods = 0;
    }
  }

  private static double splitAbove(int threads) {
    return threads == 1 ? SPLIT_ONE_ABOVE : SPLIT_ABOVE;
  }
}
