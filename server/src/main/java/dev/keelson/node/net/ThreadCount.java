package dev.keelson.node.net;

/**
 * Decides among how many threads the shards are divided: one, two, four and so on. A light load
 * stays on one thread, where nothing is lost to waking others and all shards share their packets.
 */
final class ThreadCount {
  /** Queues are short up to about this share of a thread's time. */
  private static final double SPLIT_ABOVE = 0.75;

  /** Threads are merged only when the rest would be this idle, and have been for a while. */
  private static final double MERGE_BELOW = 0.7;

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
    idlePeriods = 2 * load < (threads == 2 ? MERGE_BELOW : Integer.getInteger("x.split", 75) / 100.0 - 0.05) ? idlePeriods + 1 : 0;
    if (load > (threads == 1 ? SPLIT_ABOVE : Integer.getInteger("x.split", 75) / 100.0) && threads < max) {
      threads = Math.min(2 * threads, max);
      load /= 2;
    } else if (idlePeriods > PERIODS_BEFORE_MERGING && threads > min) {
      threads = Math.max(threads / 2, min);
      load *= 2;
      idlePeriods = 0;
    }
  }
}
