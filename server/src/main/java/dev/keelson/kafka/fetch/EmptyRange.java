package dev.keelson.kafka.fetch;

import dev.keelson.kafka.dialect.Quirk;
import dev.keelson.kafka.network.Call;
import dev.keelson.partition.Transaction;
import dev.keelson.partition.state.BatchFilter;
import dev.keelson.partition.state.Payload;
import dev.keelson.partition.state.TransactionalBatches;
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

  private static final Transaction OF_NOBODY = Transaction.firstOf(Long.MAX_VALUE, (short) 0);

  /** What a client is sent for a range that no message follows yet. */
  enum Form {
    EMPTY_BATCH,
    MARKER,
    /** The client waits before the range. Some of the oldest understand neither of the others. */
    NOTHING;

    static Form of(Call fetch) {
      if (fetch.client().has(Quirk.MISREADS_EMPTY_BATCH)) {
        return MARKER;
      }
      return fetch.version() == FetchVersions.OLDEST ? NOTHING : EMPTY_BATCH;
    }
  }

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
  ByteBuffer batch(Form form) {
    ByteBuffer payload =
        form == Form.MARKER
            ? Payload.of(0, TransactionalBatches.marker(OF_NOBODY, false, 0))
            : BatchFilter.INSTANCE.placeholder(toOffset);
    Payload.stamp(payload, toOffset - 1, leaderEpoch);
    return Payload.batch(payload);
  }
}
