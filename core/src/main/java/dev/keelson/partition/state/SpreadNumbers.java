package dev.keelson.partition.state;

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
   * lower numbers may be missing elsewhere. Every other batch has epoch 0.
   */
  public static final short SIDE_BY_SIDE = 1;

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
    boolean asksIfNoneIsMissing =
        ProducerQuestion.in(payload) == ProducerQuestion.NEXT_IF_NONE_IS_MISSING;
    if (asksIfNoneIsMissing && mayHaveLostLater) {
      return new SequenceCheck.Overlap(0);
    } else if (asksIfNoneIsMissing && inLog != null && inLog.epoch() == SIDE_BY_SIDE) {
      return new SequenceCheck.Fenced();
    } else if (end <= next) {
      return new SequenceCheck.Repeat(-1, saved != null && end <= saved.next());
    }
    return Payload.firstNumber(payload) < next || Payload.isQuestion(payload)
        ? new SequenceCheck.Overlap(next)
        : SequenceCheck.NEXT;
  }
}
