package dev.keelson.kafka.fetch;

import dev.keelson.partition.state.BatchFilter;
import dev.keelson.partition.state.Payload;
import java.nio.ByteBuffer;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Offsets that have no records, since compaction has removed them or a recovery has jumped over
 * them. The log has empty batches there, which several clients do not move past, and one cannot
 * parse two in a row. So a response has an empty batch only as its last, where other clients need
 * it to reach the end, and that batch does not end a fetch's wait.
 */
record EmptyRange(long fromOffset, long toOffset, int leaderEpoch) {
  static final int BATCH_BYTES = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;

  /**
   * The range of an empty batch that was read at {@code offset}, with the one that it continues.
   */
  static EmptyRange of(@Nullable EmptyRange last, long offset, ByteBuffer batch) {
    return new EmptyRange(
        last != null && last.toOffset == offset ? last.fromOffset : offset,
        Payload.endOffsetOfBatch(batch),
        Payload.leaderEpochOfBatch(batch));
  }

  boolean holds(long offset) {
    return fromOffset <= offset && offset < toOffset;
  }

  /** A batch that takes a consumer to the end of the range. */
  ByteBuffer batch() {
    ByteBuffer payload = BatchFilter.INSTANCE.placeholder(toOffset);
    Payload.stamp(payload, toOffset - 1, leaderEpoch);
    return Payload.batch(payload);
  }
}
