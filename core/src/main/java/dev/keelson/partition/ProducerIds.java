package dev.keelson.partition;

import java.util.random.RandomGenerator;

/**
 * The IDs that nodes give to Kafka producers. An ID says in which quarter of a day it was given
 * out, and its other 51 bits are random. No producer is forgotten within a day, so a partition that
 * does not know a recent ID has never had a batch of it.
 */
public final class ProducerIds {
  private static final long PERIOD_MILLIS = ProducerLimits.KEPT_MILLIS / 4;
  private static final int RANDOM_BITS = 51;
  private static final long PERIOD_MASK = (1 << (63 - RANDOM_BITS)) - 1;

  private ProducerIds() {}

  public static long issue(long wallMillis, RandomGenerator random) {
    long period = (wallMillis / PERIOD_MILLIS) & PERIOD_MASK;
    return period << RANDOM_BITS | random.nextLong(1L << RANDOM_BITS);
  }

  /** Whether the ID is of this period or the last. Clocks may thus differ by half a day. */
  public static boolean isRecent(long producerId, long wallMillis) {
    return ((wallMillis / PERIOD_MILLIS - (producerId >>> RANDOM_BITS)) & PERIOD_MASK) <= 1;
  }
}
