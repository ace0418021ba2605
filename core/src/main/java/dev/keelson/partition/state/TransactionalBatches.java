package dev.keelson.partition.state;

import dev.keelson.partition.Transaction;
import java.nio.ByteBuffer;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;

/**
 * The {@link Payload}s of transactions. They have the transaction's serial where others have a
 * producer's key. A marker is Kafka's control batch.
 */
public final class TransactionalBatches {
  /** The marker's only record begins with five one-byte fields, and its key with a version. */
  private static final int MARKER_TYPE =
      Payload.BATCH + DefaultRecordBatch.RECORD_BATCH_OVERHEAD + 5 + Short.BYTES;

  /** Behind the type, the value's length and its version. */
  private static final int MARKER_SERIAL = MARKER_TYPE + Short.BYTES + 1 + Short.BYTES;

  private TransactionalBatches() {}

  /**
   * A batch that ends the transaction. Where Kafka has its coordinator's epoch, it has the low half
   * of the serial.
   */
  public static ByteBuffer marker(Transaction transaction, boolean commits, long decidedMillis) {
    var marker =
        new EndTransactionMarker(
            commits ? ControlRecordType.COMMIT : ControlRecordType.ABORT,
            (int) transaction.serial());
    return MemoryRecords.withEndTransactionMarker(
            decidedMillis, transaction.producerId(), transaction.epoch(), marker)
        .buffer();
  }

  /** The payload of a marker that a reader was given. */
  public static ByteBuffer payloadOfMarker(ByteBuffer batch) {
    ByteBuffer payload = Payload.of(0, batch);
    long first =
        Transaction.firstOf(Payload.producerId(payload), Payload.producerEpoch(payload)).serial();
    return payload.putLong(0, first + Integer.toUnsignedLong(payload.getInt(MARKER_SERIAL)));
  }

  public static Transaction transactionOf(ByteBuffer payload) {
    return new Transaction(Payload.producerId(payload), payload.getLong(payload.position()));
  }

  public static boolean commits(ByteBuffer marker) {
    return marker.remaining() >= MARKER_TYPE + Short.BYTES
        && marker.getShort(marker.position() + MARKER_TYPE) == ControlRecordType.COMMIT.type();
  }

  /** Whether the payload has messages that count only if their transaction commits. */
  public static boolean needsOutcome(ByteBuffer payload) {
    return Payload.isTransactional(payload) && !Payload.isMarker(payload);
  }

  /**
   * Takes a Kafka client past an aborted batch. librdkafka would take an empty one for a message
   * that is too large.
   */
  public static ByteBuffer asAbortMarker(ByteBuffer payload, Transaction transaction) {
    ByteBuffer marker =
        Payload.of(
            transaction.serial(),
            marker(transaction, false, Math.max(0, Payload.timeMillis(payload))));
    Payload.stamp(
        marker,
        Payload.baseOffset(payload) + Payload.records(payload) - 1,
        Payload.leaderEpochOfBatch(Payload.batch(payload)));
    return marker;
  }

  /** A payload with the same offsets and leader epoch, and no records. */
  public static ByteBuffer emptied(ByteBuffer payload) {
    long offset = Payload.baseOffset(payload);
    ByteBuffer gap = BatchFilter.gap(offset, offset + Payload.records(payload));
    Payload.stamp(gap, offset, Payload.leaderEpochOfBatch(Payload.batch(payload)));
    return gap;
  }
}
