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

  private static final int HALF_OF_SEQUENCES = 1 << 30;

  /** What has arrived for a partition since it had a gap. */
  private static final class Gap {
    long latest;
    int rounds;
    boolean hasFailedABatch;

    /** The batch that the partition expects. */
    final long missing;

    Gap(long missing, long position) {
      this.missing = missing;
      latest = position;
    }
  }

  private @Nullable Long2ObjectHashMap<Gap> gaps;

  /**
   * If none of a full table's batches comes for so long, they were resent through other nodes. Or
   * else the client is that slow to retry, so this doubles each time.
   */
  private long staleNanos = Nanos.seconds(10);

  private long foundAtNanos;

  /** A batch's epoch and first sequence number, in one value. */
  static long position(short epoch, int sequence) {
    return (long) Short.toUnsignedInt(epoch) << 32 | Integer.toUnsignedLong(sequence);
  }

  /**
   * Notes a batch's arrival. If the producer has gone back to it, returns how many times it has
   * gone back without sending the missing batch, and otherwise 0.
   */
  public int arrived(long partitionId, long position) {
    Gap gap = gaps == null ? null : gaps.get(partitionId);
    if (gap == null) {
      return 0;
    }
    long previous = gap.latest;
    gap.latest = position;
    if (position == gap.missing) {
      gap.rounds = 0;
    } else if (isSameEpoch(previous, position) && !isAfter(position, previous)) {
      return ++gap.rounds;
    }
    return 0;
  }

  /** Notes that a batch was refused because the partition expects another number. */
  public void foundGap(long partitionId, int expected, long position, long nowNanos) {
    if (gaps == null) {
      gaps = new Long2ObjectHashMap<>();
    }
    Gap gap = gaps.get(partitionId);
    if (gap == null && gaps.size() == MAX_PARTITIONS) {
      if (nowNanos - foundAtNanos < staleNanos) {
        return;
      }
      gaps.clear();
      staleNanos *= 2;
    }
    foundAtNanos = nowNanos;
    long missing = position((short) (position >>> 32), expected);
    if (gap == null || gap.missing != missing) {
      gaps.put(partitionId, new Gap(missing, gap == null ? position : gap.latest));
    }
  }

  /** True only the first time for each gap. */
  boolean failsFirstBatch(long partitionId) {
    Gap gap = gaps == null ? null : gaps.get(partitionId);
    if (gap == null || gap.hasFailedABatch) {
      return false;
    }
    gap.hasFailedABatch = true;
    return true;
  }

  private static boolean isSameEpoch(long position, long other) {
    return position >>> 32 == other >>> 32;
  }

  private static boolean isAfter(long position, long other) {
    return ((other - position) & Integer.MAX_VALUE) >= HALF_OF_SEQUENCES;
  }

  public void saved(long partitionId) {
    if (gaps != null) {
      gaps.remove(partitionId);
    }
  }
}
