package dev.keelson.node.net;

/**
 * Decides among how many threads the shards are divided: one, two, four and so on. A light load
 * stays on one thread, where nothing is lost to waking others and all shards share their packets.
 *
 * <p>Much of a thread's time goes on each turn and not on each message, so nobody can tell how busy
 * fewer threads would be. A merge is therefore a trial, and the wait before it doubles if it fails.
 */
final class ThreadCount {
  /** Queues are short up to about this share of a thread's time. */
  private static final double SPLIT_ABOVE = 0.55;

  /** A lone thread may be busier, since no publish waits in another thread's queue as well. */
  private static final double SPLIT_ONE_ABOVE = 0.75;

  /** Half the threads are each about this much busier, or less. */
  private static final double MERGED_LOAD_FACTOR = 1.7;

  private static final int SHORTEST_WAIT_PERIODS = 30;
  private static final int LONGEST_WAIT_PERIODS = 3_000;

  /** A merge has failed if it is undone this soon. */
  private static final int TRIAL_PERIODS = 10;

  private final int min;
  private final int max;
  private int threads;
  private double load;
  private int idlePeriods;
  private int waitPeriods = SHORTEST_WAIT_PERIODS;
  private int trialPeriodsLeft;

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
    idlePeriods =
        MERGED_LOAD_FACTOR * load < splitAbove(threads / 2)
            ? idlePeriods + 1
            : Math.max(0, idlePeriods - SHORTEST_WAIT_PERIODS);
    if (load > splitAbove(threads) && threads < max) {
      threads = Math.min(2 * threads, max);
      load /= 2;
      idlePeriods = 0;
      if (trialPeriodsLeft > 0) {
        waitPeriods = Math.min(2 * waitPeriods, LONGEST_WAIT_PERIODS);
        trialPeriodsLeft = 0;
      }
    } else if (idlePeriods > waitPeriods && threads > min) {
      threads = Math.max(threads / 2, min);
      idlePeriods = 0;
      trialPeriodsLeft = TRIAL_PERIODS;
    } else if (trialPeriodsLeft > 0 && --trialPeriodsLeft == 0) {
      waitPeriods = SHORTEST_WAIT_PERIODS;
    }
  }

  private static double splitAbove(int threads) {
    return threads == 1 ? SPLIT_ONE_ABOVE : SPLIT_ABOVE;
  }
}
