package dev.keelson.peer.health;

import java.util.List;

/** An amount of time or of packets for each of the last 64 periods between heartbeats: 4.8 s. */
final class Window {
  static final int PERIODS = 64;

  /** Half a second: the effects of one stall end within it, even after a retransmission. */
  private static final int PERIODS_OF_ONE_STALL = 7;

  private final long[] amounts = new long[PERIODS];
  private long latest;
  private long total;

  /** Periods are numbered by the clock. Those that this node has slept through count as none. */
  void add(long period, long amount) {
    latest = Math.max(latest, period - PERIODS);
    while (latest < period) {
      int slot = slotOf(++latest);
      total -= amounts[slot];
      amounts[slot] = 0;
    }
    amounts[slotOf(period)] += amount;
    total += amount;
  }

  private static int slotOf(long period) {
    return (int) (period % PERIODS);
  }

  long total() {
    return total;
  }

  /** Of the latest periods. */
  long total(int periods) {
    if (periods == PERIODS) {
      return total;
    }
    long sum = 0;
    for (int i = 0; i < periods; i++) {
      sum += amounts[slotOf(latest + PERIODS - i)];
    }
    return sum;
  }

  /** The total of them all, without the half second in which they were worst together. */
  static long withoutWorstStall(List<Window> windows) {
    return withoutWorstStall(windows, PERIODS);
  }

  static long withoutWorstStall(List<Window> windows, int periods) {
    long[] upTo = new long[periods + 1];
    long worst = 0;
    for (int i = 1; i <= periods; i++) {
      upTo[i] = upTo[i - 1];
      for (Window window : windows) {
        upTo[i] += window.amounts[slotOf(window.latest + PERIODS - periods + i)];
      }
      worst = Math.max(worst, upTo[i] - upTo[Math.max(0, i - PERIODS_OF_ONE_STALL)]);
    }
    return upTo[periods] - worst;
  }
}
