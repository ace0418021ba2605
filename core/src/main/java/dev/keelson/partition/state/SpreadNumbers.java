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

  /** The producer stands at {@code inLog}, and as far as has committed, at {@code saved}. */
  static SequenceCheck check(
      ByteBuffer payload, @Nullable Producer inLog, @Nullable Producer saved) {
    int next = inLog == null ? 0 : inLog.next();
    long end = (long) Payload.sequence(payload) + Payload.records(payload);
    if (end <= next) {
      return new SequenceCheck.Repeat(-1, saved != null && end <= saved.next());
    }
    return Unstamped.firstNumber(payload) < next || Unstamped.isQuestion(payload)
        ? new SequenceCheck.Overlap(next)
        : SequenceCheck.NEXT;
  }
}
