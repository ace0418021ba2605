package dev.keelson.record;

import dev.keelson.partition.Outcome;
import dev.keelson.partition.Partitions;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Asks a partition's leader whether a numbered batch is saved. A stream's settings may refuse a
 * batch for good only if it is not, since they may have admitted an earlier attempt.
 *
 * <p>The question is a batch with no records, which a leader answers and does not append.
 */
public record SequenceQuestion(
    long partitionId, long producerKey, short epoch, int sequence, int records) {
  public static SequenceQuestion about(
      long partitionId, long producerKey, DefaultRecordBatch batch) {
    return new SequenceQuestion(
        partitionId, producerKey, batch.producerEpoch(), batch.baseSequence(), batch.countOrNull());
  }

  /**
   * Asks, and stores nothing.
   *
   * @param done gets {@link Outcome.Duplicate} if all of the batch is saved, and {@link
   *     Outcome.OutOfSequence} if not, even where the batch's own number is expected. Any other
   *     outcome leaves that open.
   */
  public void ask(Partitions partitions, Consumer<Outcome> done) {
    partitions.publish(partitionId, producerKey, emptyBatch(), done);
  }

  private ByteBuffer emptyBatch() {
    var batch = ByteBuffer.allocate(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
    DefaultRecordBatch.writeEmptyHeader(
        batch,
        RecordBatch.MAGIC_VALUE_V2,
        producerKey & Long.MAX_VALUE,
        epoch,
        sequence,
        0,
        records - 1,
        RecordBatch.NO_PARTITION_LEADER_EPOCH,
        TimestampType.CREATE_TIME,
        RecordBatch.NO_TIMESTAMP,
        false,
        false);
    return batch.flip();
  }
}
