package dev.keelson.kafka.produce;

import dev.keelson.loop.Nanos;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes, on one connection, a producer that is retrying a batch which was refused for a gap in
 * its sequence numbers. A client retries from its oldest batch that has no final answer, so going
 * back to a batch is a sign that no earlier one is on its way. {@link ProducerSession} decides how
 * many such signs it takes.
 */
public final class RetryDetector {
  /**
   * How many partitions are tracked at once. Producers to further ones keep retrying until there is
   * room.
   */
  public static final int MAX_PARTITIONS = 256;

  /** If none of a full table's batches comes for so long, they were resent through other nodes. */
  private static final long STALE_NANOS = Nanos.seconds(10);

  private static final int HALF_OF_SEQUENCES = 1 << 30;

  /** What has arrived for a partition since it had a gap. */
  private static final class Gap {
    long latest;
    long wentBackTo;
    int times;

    Gap(long position) {
      latest = position;
    }
  }

  private @Nullable Long2ObjectHashMap<Gap> gaps;

  private long staleAtNanos;

  /** A batch's epoch and first sequence number, in one value. */
  static long position(short epoch, int sequence) {
    return (long) Short.toUnsignedInt(epoch) << 32 | Integer.toUnsignedLong(sequence);
  }

  /**
   * Notes a batch's arrival. If the producer has gone back to it, returns how many times it has
   * done so without going back to any other, and otherwise 0.
   */
  public int arrived(long partitionId, long position) {
    Gap gap = gaps == null ? null : gaps.get(partitionId);
    if (gap == null) {
      return 0;
    }
    long previous = gap.latest;
    gap.latest = position;
    if (previous >>> 32 != position >>> 32
        || ((previous - position) & Integer.MAX_VALUE) >= HALF_OF_SEQUENCES) {
      return 0;
    }
    gap.times = position == gap.wentBackTo ? gap.times + 1 : 1;
    gap.wentBackTo = position;
    return gap.times;
  }

  public void foundGap(long partitionId, long position, long nowNanos) {
    if (gaps == null || (gaps.size() == MAX_PARTITIONS && nowNanos >= staleAtNanos)) {
      gaps = new Long2ObjectHashMap<>();
    }
    if (gaps.size() < MAX_PARTITIONS && !gaps.containsKey(partitionId)) {
      gaps.put(partitionId, new Gap(position));
    }
    if (gaps.containsKey(partitionId)) {
      staleAtNanos = nowNanos + STALE_NANOS;
    }
  }

  public void saved(long partitionId) {
    if (gaps != null) {
      gaps.remove(partitionId);
    }
  }
}
