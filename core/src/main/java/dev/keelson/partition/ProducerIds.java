package dev.keelson.partition;

import java.util.BitSet;
import java.util.random.RandomGenerator;

/**
 * The IDs that nodes give to Kafka producers. An ID says in which quarter of a day it was given
 * out, and its other 51 bits are random. No producer is forgotten within a day, so a partition that
 * does not know a recent ID has never had a batch of it, unless the clocks have gone back.
 */
public final class ProducerIds {
  private static final long PERIOD_MILLIS = ProducerLimits.KEPT_MILLIS / 4;
  private static final int RANDOM_BITS = 51;
  private static final long PERIOD_MASK = (1 << (63 - RANDOM_BITS)) - 1;
  private static final int PERIODS_IN_32_DAYS = 128;

  private ProducerIds() {}

  public static long issue(long wallMillis, RandomGenerator random) {
    long period = (wallMillis / PERIOD_MILLIS) & PERIOD_MASK;
    return period << RANDOM_BITS | random.nextLong(1L << RANDOM_BITS);
  }

  /** Whether the ID is of this period or the last. Clocks may thus differ by half a day. */
  public static boolean isRecent(long producerId, long wallMillis) {
    return ((wallMillis / PERIOD_MILLIS - periodOf(producerId)) & PERIOD_MASK) <= 1;
  }

  /** The quarter of a day in which the ID was given out. These numbers wrap after 1,024 days. */
  public static int periodOf(long producerId) {
    return (int) ((producerId >>> RANDOM_BITS) & PERIOD_MASK);
  }

  /**
   * Adds a period to the set. The 32 days at the far side of the cycle leave it, or else it would
   * be full when the numbers come round again.
   */
  public static void addPeriod(int period, BitSet periods) {
    int opposite = (int) ((period + (PERIOD_MASK + 1) / 2) & PERIOD_MASK);
    int first = opposite - opposite % PERIODS_IN_32_DAYS;
    periods.clear(first, first + PERIODS_IN_32_DAYS);
    periods.set(period);
  }
}
