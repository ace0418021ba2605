package dev.keelson.partition;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads from and appends to a partition for as long as this node leads it without a break. The
 * handle is given out once the leader has committed an entry of its own term, so it knows of every
 * message saved before. Any loop may call. A callback runs on the caller's loop, perhaps inside the
 * call that passed it.
 */
public interface LeaderHandle {
  /** The end of a leader epoch, as Kafka's OffsetForLeaderEpoch defines it. */
  record EpochEnd(int epoch, long endOffset) {}

  /** Is told where batches lie in memory. */
  interface BatchSink {
    void add(ByteBuffer memory, int position, int length);
  }

  long partitionId();

  /** Kafka's leader epoch: it counts changes of leader, from 1. */
  int epoch();

  boolean isOver();

  long startOffset();

  /**
   * The offset after the last saved message. See {@link #readIndex} before reporting it as final.
   */
  long endOffset();

  /**
   * Reads from the batch that holds {@code offset}: one batch at least, then up to {@code
   * maxBytes}. Recent messages are in memory, and for those {@code done} runs at once.
   */
  void read(long offset, int maxBytes, Consumer<ReadResult> done);

  /**
   * As {@link #read}, but only if the batch that holds {@code offset} is in memory. Nothing is
   * copied, and the bytes stay valid only until the caller's task ends.
   *
   * @return the offset after the last batch given to {@code sink}; {@code offset} if there was none
   */
  long readRecent(long offset, int maxBytes, BatchSink sink);

  /** Reads the first batch that has a timestamp of {@code timeMillis} or later, if there is one. */
  void findByTime(long timeMillis, Consumer<ReadResult> done);

  /**
   * Where the last batch of each idempotent producer begins, the latest first, for {@code most}
   * producers at most (1 or more). The batch itself may have been deleted.
   */
  void lastOffsetsOfProducers(int most, Consumer<List<Long>> done);

  /**
   * The last epoch that is not after {@code epoch}, and the offset at which the next one began. An
   * old epoch may have to be found in the log, and the answer is null if that cannot be read.
   */
  void endOfEpoch(int epoch, Consumer<@Nullable EpochEnd> done);

  /**
   * Raft's ReadIndex (thesis 6.4): asks a majority whether this node still leads. If so, nothing
   * that was saved before the call lies beyond {@link #endOffset()}.
   */
  void readIndex(Consumer<Boolean> done);

  /**
   * Saves a batch with no producer, within this leadership: it is never forwarded. If one such
   * batch is saved, so is every earlier one that was not refused.
   */
  void append(ByteBuffer batch, Consumer<Outcome> done);

  /**
   * Answers true only if every deletion that takes effect from now on goes by settings that the
   * controller confirms after this call.
   *
   * @param interrupts whether a decision that awaits the controller is dropped. If it is not, the
   *     answer is false.
   */
  void settleCleanup(boolean interrupts, Consumer<Boolean> done);

  /** Moves the start offset forward, on every replica. */
  void trimBefore(long offset, Consumer<Outcome> done);

  /**
   * Runs {@code watcher} whenever the end offset grows, and a last time when the leadership ends.
   */
  void watch(Runnable watcher);

  /**
   * As {@link #watch}, but {@code watcher} may run on any loop, and even after {@link #unwatch}.
   */
  void watchOnAnyLoop(Runnable watcher);

  void unwatch(Runnable watcher);

  /** Includes earlier leaderships of the same replica. */
  TrafficCounters traffic();
}
