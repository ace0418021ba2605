package dev.keelson.partition;

import dev.keelson.partition.milestone.Milestones;
import dev.keelson.partition.window.QueueLog;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;

/**
 * Appends to a partition for as long as this node leads it without a break. The handle is given out
 * once the leader has committed an entry of its own term, so it knows of every message saved
 * before. Any loop may call. A callback runs on the caller's loop, perhaps inside the call that
 * passed it.
 */
public interface LeaderHandle {
  long partitionId();

  /** Kafka's leader epoch: it counts changes of leader, from 1. */
  int epoch();

  boolean isOver();

  /** It is over when this handle is. The four methods below are for those who also write. */
  PartitionReader reader();

  default long startOffset() {
    return reader().startOffset();
  }

  default long endOffset() {
    return reader().endOffset();
  }

  default void read(long offset, int maxBytes, Consumer<ReadResult> done) {
    reader().read(offset, maxBytes, done);
  }

  default void watch(Runnable watcher) {
    reader().watch(watcher);
  }

  /**
   * Where the last batch of each idempotent producer begins, the latest first, for {@code most}
   * producers at most (1 or more). The batch itself may have been deleted.
   */
  void lastOffsetsOfProducers(int most, Consumer<List<Long>> done);

  /** The counts of partitions over which keys have been spread, as the log has it, from 1 up. */
  void spreads(Consumer<List<Integer>> done);

  /** The last of {@link #spreads} that has committed. */
  void closedAt(Consumer<? super Integer> done);

  /** Those that have committed, and at the end the one that the next batch would pass. */
  void milestones(Consumer<? super Milestones> done);

  /** The oldest first. */
  void openTransactions(Consumer<List<Transaction.Open>> done);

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

  QueueLog queues();

  /** Includes earlier leaderships of the same replica. */
  TrafficCounters traffic();
}
