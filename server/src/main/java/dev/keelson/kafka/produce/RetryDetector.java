package dev.keelson.kafka.produce;

import dev.keelson.loop.Nanos;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes, on one connection, a producer that is retrying a batch which was refused for a gap in
 * its sequence numbers. A client retries from its oldest batch that has no final answer. So once
 * such a batch comes again, no earlier batch is still on its way, and the gap is permanent.
 */
public final class RetryDetector {
  /**
   * How many partitions are tracked at once. Producers to further ones keep retrying until there is
   * room.
   */
  public static final int MAX_PARTITIONS = 256;

  /** If a full table has not changed for so long, its batches were resent through other nodes. */
  private static final long STALE_NANOS = Nanos.seconds(10);

  private static final long NONE = -1;
  private static final int HALF_OF_SEQUENCES = 1 << 30;

  /** The epoch and sequence number of the latest batch, for each partition that has had a gap. */
  private @Nullable Long2LongHashMap latest;

  private long staleAtNanos;

  /** A batch's epoch and first sequence number, in one value. */
  static long position(short epoch, int sequence) {
    return (long) Short.toUnsignedInt(epoch) << 32 | Integer.toUnsignedLong(sequence);
  }

  /** Notes a batch's arrival, and says whether the producer has gone back to it. */
  public boolean arrived(long partitionId, long position) {
    if (latest == null || !latest.containsKey(partitionId)) {
      return false;
    }
    long previous = latest.put(partitionId, position);
    return previous >>> 32 == position >>> 32
        && ((previous - position) & Integer.MAX_VALUE) < HALF_OF_SEQUENCES;
  }

  public void foundGap(long partitionId, long position, long nowNanos) {
    if (latest == null || (latest.size() == MAX_PARTITIONS && nowNanos >= staleAtNanos)) {
      latest = new Long2LongHashMap(NONE);
    }
    if (latest.size() < MAX_PARTITIONS && !latest.containsKey(partitionId)) {
      latest.put(partitionId, position);
      staleAtNanos = nowNanos + STALE_NANOS;
    }
  }

  public void saved(long partitionId) {
    if (latest != null) {
      latest.remove(partitionId);
    }
  }
}
