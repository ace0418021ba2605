package dev.keelson.partition.state;

import dev.keelson.partition.state.PartitionState.SequenceCheck;
import dev.keelson.partition.state.ProducerStates.Producer;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The rule for a producer whose numbers are spread over a stream's partitions. In one partition
 * they only have to rise: the front door sees to it that none is left out.
 */
public final class SpreadNumbers {
  /**
   * The producer epoch of a batch that was sent side by side with others of its request, so that
   * lower numbers may be missing elsewhere. Every other batch has epoch 0. A question with epoch 0
   * and no records is fenced while the producer's last batch has this epoch.
   */
  public static final short SIDE_BY_SIDE = 1;

  /** The epoch of a question for how many messages of the producer have committed here, at most. */
  public static final short HOW_MANY = 2;

  /**
   * The epoch of a question for how many of them the log has from the question's number on, which
   * the producer must have passed here.
   */
  public static final short HOW_MANY_FROM = 3;

  /**
   * The epoch of a question for the producer's next number. The answer is a gap, or {@code Used} if
   * the partition may have forgotten later numbers.
   */
  public static final short WHERE = 4;

  private SpreadNumbers() {}

  /**
   * The producer stands at {@code inLog}, and as far as has committed, at {@code saved}. If its
   * last batch is from before a recovery or a restore, the partition vouches for no number.
   */
  static SequenceCheck check(
      ByteBuffer payload,
      @Nullable Producer inLog,
      @Nullable Producer saved,
      boolean mayHaveLostLater) {
    int next = inLog == null ? 0 : inLog.next();
    long end = (long) Payload.sequence(payload) + Payload.records(payload);
    if (mayHaveLostLater && !Payload.hasRecords(payload) && Payload.producerEpoch(payload) == 0) {
      return new SequenceCheck.Overlap(0);
    } else if (inLog != null
        && !Payload.hasRecords(payload)
        && Payload.producerEpoch(payload) < inLog.epoch()) {
      return new SequenceCheck.Fenced();
    } else if (end <= next) {
      return new SequenceCheck.Repeat(-1, saved != null && end <= saved.next());
    }
    return Payload.firstNumber(payload) < next || Payload.isQuestion(payload)
        ? new SequenceCheck.Overlap(next)
        : SequenceCheck.NEXT;
  }

  public static boolean asksHowManyFrom(ByteBuffer payload) {
    return Payload.spread(payload) > 1 && Payload.producerEpoch(payload) == HOW_MANY_FROM;
  }

  public static boolean asksWhere(ByteBuffer payload) {
    return Payload.spread(payload) > 1 && Payload.producerEpoch(payload) == WHERE;
  }
}
