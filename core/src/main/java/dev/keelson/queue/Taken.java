package dev.keelson.queue;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/**
 * The answer to a {@link Take}.
 *
 * @param jobs one element at most for each partition, and none if the wait ended first
 * @param refusals the partitions that could not be asked, by ID. Others may have given jobs.
 */
public record Taken(List<Jobs> jobs, Map<Long, QueueOutcome.Refused> refusals) {
  /**
   * One partition's jobs.
   *
   * @param batches Kafka record batches, in order, which may be kept but not changed. They may have
   *     other records too. None is a marker.
   * @param locked in rising order. Each of these offsets is a record in the batches.
   * @param lockMillis how long the locks last, unless they are renewed
   */
  public record Jobs(
      long partitionId, List<ByteBuffer> batches, List<Locked> locked, int lockMillis) {
    /** All the batches in one buffer. */
    public ByteBuffer joinedBatches() {
      if (batches.size() == 1) {
        return batches.getFirst().slice();
      }
      var all = ByteBuffer.allocate(batches.stream().mapToInt(ByteBuffer::remaining).sum());
      batches.forEach(batch -> all.put(batch.duplicate()));
      return all.flip();
    }

    public long sizeBytes() {
      long bytes = 0;
      for (ByteBuffer batch : batches) {
        bytes += batch.remaining();
      }
      return bytes;
    }

    public int count() {
      int count = 0;
      for (Locked range : locked) {
        count += (int) (range.lastOffset - range.firstOffset + 1);
      }
      return count;
    }
  }

  /** {@code delivery} is 1 the first time. */
  public record Locked(long firstOffset, long lastOffset, int delivery) {}
}
