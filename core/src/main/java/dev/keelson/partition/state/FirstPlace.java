package dev.keelson.partition.state;

import dev.keelson.partition.Partitions;
import java.nio.ByteBuffer;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Where a returned batch began in the partition that lost it. Disks come back in any order, so only
 * this tells which of two returned messages is the older. It is stored in the fields of the batch's
 * producer, which a returned stream has no use for, so the records stay as they are.
 */
public record FirstPlace(int leaderEpoch, long offset) {
  /** A node refuses a client's batch with a producer ID and a negative epoch. */
  private static final short MARK = -2;

  /** Null unless the batch was returned at feature level 8 or later. */
  public static @Nullable FirstPlace of(RecordBatch batch) {
    return batch.hasProducerId() && batch.producerEpoch() == MARK
        ? new FirstPlace(batch.baseSequence(), batch.producerId())
        : null;
  }

  /** A copy of the batch that has this place. */
  public ByteBuffer stamp(ByteBuffer batch) {
    ByteBuffer payload = Payload.of(Partitions.NO_PRODUCER, batch);
    Payload.replaceProducer(payload, offset, MARK, leaderEpoch);
    return Payload.batch(payload);
  }
}
