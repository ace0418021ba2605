package dev.keelson.kafka.produce;

import org.agrona.collections.Long2LongHashMap;

/**
 * How far one connection has acknowledged its producer's batches in each partition. A client reads
 * a connection's answers before it renumbers, and sends no acknowledged message again. So if it has
 * had all its saved batches acknowledged here, its next epoch's first batch is new, even if that
 * equals a saved one. Nor does a client repeat a batch that has failed for good, so if that comes
 * again, its program wants it stored.
 */
final class Acknowledged {
  private static final long NONE = -1;
  private static final int EMPTY_CAPACITY = new Long2LongHashMap(NONE).capacity();

  /** Stands for the sequence number once the leader has said that nothing later is saved. */
  private static final int ALL = -1;

  /** Stands for the epoch after a failure, when the batch's checksum takes the number's place. */
  private static final int FAILED = Integer.MIN_VALUE;

  /** For each partition, an epoch and the first of its numbers that was not acknowledged here. */
  private final Long2LongHashMap ends = new Long2LongHashMap(NONE);

  /** A batch after a gap does not count: the one before it may still await its answer elsewhere. */
  void note(long partitionId, short epoch, int first, int next) {
    if (first > 0) {
      ends.replace(partitionId, endOf(epoch, first), endOf(epoch, next));
    } else {
      put(partitionId, endOf(epoch, next));
    }
  }

  void noteFailure(long partitionId, int checksum) {
    put(partitionId, endOf(FAILED, checksum));
  }

  private void put(long partitionId, long end) {
    if (ends.size() < RetryDetector.MAX_PARTITIONS || ends.containsKey(partitionId)) {
      ends.put(partitionId, end);
    }
  }

  /**
   * The leader has refused the first batch of {@code epoch}, and has saved the numbers before
   * {@code next}. Returns whether this connection has acknowledged them all.
   */
  boolean vouchFor(long partitionId, short epoch, int next) {
    return ends.replace(partitionId, endOf(epoch - 1, next), endOf(epoch - 1, ALL));
  }

  /** Whether the first batch of this raised epoch is known to be no renumbered retry. */
  boolean isNew(long partitionId, short epoch, int checksum) {
    long end = ends.get(partitionId);
    return end == endOf(epoch - 1, ALL) || end == endOf(FAILED, checksum);
  }

  /** Beyond the empty table, which a connection's fixed cost covers. */
  int heapBytes() {
    return 2 * Long.BYTES * (ends.capacity() - EMPTY_CAPACITY);
  }

  private static long endOf(int epoch, int next) {
    return (long) epoch << 32 | Integer.toUnsignedLong(next);
  }
}
