package dev.keelson.kafka.produce;

import org.agrona.collections.Long2LongHashMap;

/**
 * How far one connection has acknowledged its producer's batches in each partition. A client reads
 * a connection's answers before it renumbers, and sends no acknowledged message again. So if it has
 * had all its saved batches acknowledged here, its next epoch's first batch is new, even if that
 * equals a saved one.
 */
final class Acknowledged {
  private static final long NONE = -1;

  /** Stands for the sequence number once the leader has said that nothing later is saved. */
  private static final int ALL = -1;

  /** For each partition, an epoch and the first of its numbers that was not acknowledged here. */
  private final Long2LongHashMap ends = new Long2LongHashMap(NONE);

  /** A batch after a gap does not count: the one before it may still await its answer elsewhere. */
  void note(long partitionId, short epoch, int first, int next) {
    if (first > 0) {
      ends.replace(partitionId, endOf(epoch, first), endOf(epoch, next));
    } else if (ends.size() < RetryDetector.MAX_PARTITIONS || ends.containsKey(partitionId)) {
      ends.put(partitionId, endOf(epoch, next));
    }
  }

  /**
   * The leader has refused the first batch of {@code epoch}, and has saved the numbers before
   * {@code next}. Returns whether this connection has acknowledged them all.
   */
  boolean vouchFor(long partitionId, short epoch, int next) {
    return ends.replace(partitionId, endOf(epoch - 1, next), endOf(epoch - 1, ALL));
  }

  boolean hasVouchedFor(long partitionId, short epoch) {
    return epoch > 0 && ends.get(partitionId) == endOf(epoch - 1, ALL);
  }

  private static long endOf(int epoch, int next) {
    return (long) epoch << 32 | Integer.toUnsignedLong(next);
  }
}
