package dev.keelson.partition;

import java.nio.ByteBuffer;
import java.util.List;

/** The answer to a read. */
public sealed interface ReadResult {
  /**
   * Whole, saved Kafka record batches with their offsets and leader epochs stamped. The first holds
   * the offset asked for; there are none at the partition's end.
   *
   * @param endOffset how far such a read gets, which for most is the stable offset. That can be
   *     below the offset asked for.
   * @param isEndKnown false if the oldest open transaction may have been acknowledged as committed.
   *     {@code endOffset} is then the log's end, which says that there may be more, and which no
   *     client may be told.
   * @param mayKeep whether the buffers stay valid after the callback has returned
   */
  record Batches(
      List<ByteBuffer> batches,
      long startOffset,
      long endOffset,
      boolean mayKeep,
      ReadHistory history,
      boolean isEndKnown)
      implements ReadResult {
    public Batches(
        List<ByteBuffer> batches,
        long startOffset,
        long endOffset,
        boolean mayKeep,
        ReadHistory history) {
      this(batches, startOffset, endOffset, mayKeep, history, true);
    }

    public Batches(List<ByteBuffer> batches, long startOffset, long endOffset) {
      this(batches, startOffset, endOffset, false, ReadHistory.UNTOLD);
    }
  }

  /** The offset is certainly not in the partition. {@code endOffset} is the log's end. */
  record OutOfRange(long startOffset, long endOffset, ReadHistory history) implements ReadResult {}

  /**
   * Not now: the leader has changed, its disk is frozen, or the data is being repaired. Try again.
   */
  record Unavailable() implements ReadResult {}
}
