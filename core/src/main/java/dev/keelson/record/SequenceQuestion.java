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
 * <p>The question is a batch with no records, which a leader answers and does not append. A leader
 * of an earlier release would append one that has the producer's next number. So the first question
 * has a number far from the batch's, and the batch's own follow only if the producer is past them.
 */
public record SequenceQuestion(
    long partitionId, long producerKey, short epoch, int sequence, int records) {
  private static final int FAR = 1 << 29;
  private static final int HALF_OF_SEQUENCES = 1 << 30;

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
    // Never 0, which is the next number of a producer that is unknown.
    int far = ((sequence + FAR) & Integer.MAX_VALUE) | 1;
    partitions.publish(
        partitionId,
        producerKey,
        emptyBatch(far, 1),
        outcome -> {
          if (mayBePast(outcome)) {
            // Only the leader knows the offset, and the number at which the producer began.
            partitions.publish(partitionId, producerKey, emptyBatch(sequence, records), done);
          } else {
            done.accept(outcome);
          }
        });
  }

  private boolean mayBePast(Outcome outcome) {
    return outcome instanceof Outcome.OutOfSequence(int expected)
        ? ((expected - sequence - 1) & Integer.MAX_VALUE) < HALF_OF_SEQUENCES
        : outcome instanceof Outcome.Duplicate;
  }

  private ByteBuffer emptyBatch(int first, int count) {
    var batch = ByteBuffer.allocate(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
    DefaultRecordBatch.writeEmptyHeader(
        batch,
        RecordBatch.MAGIC_VALUE_V2,
        producerKey & Long.MAX_VALUE,
        epoch,
        first,
        0,
        count - 1,
        RecordBatch.NO_PARTITION_LEADER_EPOCH,
        TimestampType.CREATE_TIME,
        RecordBatch.NO_TIMESTAMP,
        false,
        false);
    return batch.flip();
  }
}
