package dev.keelson.partition.state;

import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/**
 * What a node can ask a partition about a self-named producer. The answer is the number in an
 * {@code Outcome.OutOfSequence}, unless a constant says otherwise.
 *
 * <p>This is also the only codec. A question travels as a batch without records, whose producer
 * epoch is the question's code, since nodes of release 0.5.0 ask and answer so. They answer a code
 * that they do not know with the producer's next number.
 */
public enum ProducerQuestion {
  /**
   * Its next number, if all lower ones are saved. The answer is 0 if the producer has not written
   * here since a recovery or a restore, and fenced if its last batch was sent {@link
   * SpreadNumbers#SIDE_BY_SIDE}. It is the only question where numbers are not spread.
   */
  NEXT_IF_NONE_IS_MISSING(0),

  /** How many of its messages have committed here, at most. */
  MOST_MESSAGES(2),

  /** How many of them the log has from the question's number on, which it must have passed. */
  MESSAGES_FROM(3),

  /** Its next number. The answer is {@code Used} if later numbers may have been forgotten. */
  NEXT(4),

  /** How many of its messages have committed here, at least. */
  LEAST_MESSAGES(5);

  private static final ProducerQuestion[] ALL = values();

  private final short code;

  ProducerQuestion(int code) {
    this.code = (short) code;
  }

  /** For a question that is about no one number. */
  public ByteBuffer encode() {
    return encode(Integer.MAX_VALUE);
  }

  public ByteBuffer encode(int number) {
    return MemoryRecords.withIdempotentRecords(
            Compression.NONE, 0, code, number, new SimpleRecord(0, new byte[0]))
        .buffer()
        .limit(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
  }

  /** Null for any other payload than a question about numbers that are spread. */
  public static @Nullable ProducerQuestion in(ByteBuffer payload) {
    if (Payload.spread(payload) > 1 && !Payload.hasRecords(payload)) {
      for (ProducerQuestion question : ALL) {
        if (question.code == Payload.producerEpoch(payload)) {
          return question;
        }
      }
    }
    return null;
  }
}
