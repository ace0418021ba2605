package dev.keelson.partition;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a partition's saved messages on this node, within one leader epoch. All consumers are
 * served through one. Any loop may call. A callback runs on the caller's loop, perhaps inside the
 * call that passed it.
 */
public interface PartitionReader {
  /** What a read shows of transactions. The ordinal is sent between nodes. */
  enum Isolation {
    /** As {@link #COMMITTED}, and markers are empty batches too. So every record is a message. */
    MESSAGES,
    /**
     * Kafka's read_committed: nothing from the stable offset on, and a marker in the place of each
     * aborted one.
     */
    COMMITTED,
    /** Kafka's read_uncommitted: every saved batch, as it is stored. */
    STORED
  }

  /** The end of a leader epoch, as Kafka's OffsetForLeaderEpoch defines it. */
  record EpochEnd(int epoch, long endOffset) {}

  /** Is told where batches lie in memory. */
  interface BatchSink {
    void add(ByteBuffer memory, int position, int length);
  }

  long partitionId();

  /** Kafka's leader epoch. */
  int epoch();

  boolean isOver();

  long startOffset();

  default ReadHistory history() {
    return ReadHistory.UNTOLD;
  }

  /** True only if no key can have lost its last message, to cleanup or in a recovery. */
  default boolean hasEveryKey() {
    return false;
  }

  /**
   * Whether a reader at this offset has read messages that a recovery or a restore has given up,
   * unless an empty batch has led it there.
   */
  default boolean isInJump(long offset) {
    return history().isInJump(offset);
  }

  /** The offset after the last saved message. See {@link #confirm} before reporting it as final. */
  long endOffset();

  /** Kafka's last stable offset: where the oldest open transaction begins, or else the end. */
  long stableOffset();

  /**
   * Whether {@link #stableOffset} may be given as the end. If not, the oldest open transaction may
   * have been acknowledged as committed, with its marker held up. Ask this before the offset.
   */
  default boolean isStableOffsetKnown() {
    return true;
  }

  /** The transaction's coordinator, which was asked at that time, has not decided it. */
  default void onUndecided(Transaction.Open open, long askedNanos) {}

  /** How far such a read gets. */
  default long endOffset(Isolation isolation) {
    return isolation == Isolation.STORED ? endOffset() : stableOffset();
  }

  /**
   * Reads from the batch that holds {@code offset}: one batch at least, then up to {@code
   * maxBytes}. Recent messages are in memory, and for those {@code done} runs at once.
   */
  void read(long offset, int maxBytes, Isolation isolation, Consumer<ReadResult> done);

  default void read(long offset, int maxBytes, Consumer<ReadResult> done) {
    read(offset, maxBytes, Isolation.STORED, done);
  }

  /**
   * As {@link #read}, but only if the batch that holds {@code offset} is in memory, and no batch
   * has to be emptied. Nothing is copied, and the bytes stay valid only until the caller's task
   * ends.
   *
   * @return the offset after the last batch given to {@code sink}; {@code offset} if there was none
   */
  long readRecent(long offset, int maxBytes, Isolation isolation, BatchSink sink);

  /** Reads the first batch that has a timestamp of {@code timeMillis} or later, if there is one. */
  void findByTime(long timeMillis, Consumer<ReadResult> done);

  /**
   * The last epoch that is not after {@code epoch}, and the offset at which the next one began. An
   * old epoch may have to be found in the log, and the answer is null if that cannot be read.
   */
  void endOfEpoch(int epoch, Consumer<@Nullable EpochEnd> done);

  /**
   * Whether {@link #endOffset()} is known to be beyond all that was saved before {@linkplain
   * Partitions#takeTicket the ticket} was taken. On a busy leader that soon becomes so by itself.
   */
  boolean isConfirmedFor(long ticket);

  /**
   * Brings that about, and answers true then. It answers false if the reader is over first. This is
   * Raft's ReadIndex (thesis 6.4).
   */
  void confirm(long ticket, Consumer<Boolean> done);

  /**
   * Whether this is a follower that has messages which may be saved any moment. Its watchers hear
   * of those too, so that their confirmation can pass meanwhile.
   */
  default boolean expectsMore() {
    return false;
  }

  /**
   * Runs {@code watcher} whenever the end offset grows, and a last time when the reader is over.
   */
  void watch(Runnable watcher);

  /**
   * As {@link #watch}, but {@code watcher} may run on any loop, and even after {@link #unwatch}.
   */
  void watchOnAnyLoop(Runnable watcher);

  void unwatch(Runnable watcher);
}
