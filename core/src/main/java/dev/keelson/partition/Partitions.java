package dev.keelson.partition;

import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.partition.milestone.Milestones;
import dev.keelson.peer.health.MajorityClock;
import java.nio.ByteBuffer;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What the Kafka and HTTP listeners can do with partitions. Any loop may call, unless a method says
 * otherwise. A callback runs on the caller's loop, perhaps inside the call that passed it.
 */
public interface Partitions {
  /** The producer key of a batch that is not checked for duplicates. */
  long NO_PRODUCER = -1;

  /** No batch may be longer, whatever a partition's settings say. */
  int MAX_BATCH_BYTES = 8 << 20;

  /**
   * Saves a batch, here or by forwarding it to the leader. One loop's calls for one partition keep
   * their order.
   *
   * @param producerKey whose sequence numbers the batch carries. The caller derives it from the
   *     user and the producer ID, so that one user cannot continue another's sequence. For a
   *     transactional batch or a marker it is the {@link Transaction#serial}.
   * @param batch one valid Kafka record batch (magic 2), from position to limit. It is copied. A
   *     numbered batch with no records is answered, and not stored.
   * @param done called once, within half a minute
   */
  void publish(
      long partitionId,
      long producerKey,
      BatchSender sender,
      ByteBuffer batch,
      Consumer<Outcome> done);

  default void publish(
      long partitionId, long producerKey, ByteBuffer batch, Consumer<Outcome> done) {
    publish(partitionId, producerKey, BatchSender.NOBODY, batch, done);
  }

  /**
   * Asks the leader, wherever it is, about a self-named producer. From then on the partition stores
   * no numbered batch whose {@link BatchSender#spread} is lower than the asker's.
   *
   * @param metadataVersion the asker's
   * @param done called once, within half a minute
   */
  void ask(
      long partitionId,
      long producerKey,
      BatchSender asker,
      long metadataVersion,
      ProducerQuestion question,
      Consumer<ProducerAnswer> done);

  /** The handle of the partition's leader if this node is serving as that, or else null. */
  @Nullable LeaderHandle leadership(long partitionId);

  /**
   * Gives the reader of this node's replica if that follows a leader and is fit to serve, or else
   * null.
   */
  void openFollower(long partitionId, Consumer<@Nullable PartitionReader> done);

  /**
   * How far this node's replica knows the partition to be saved, or 0. Unless {@code timeMillis} is
   * negative, that is no further than the first batch with such a time or a later one. It needs no
   * leader. Only for the partition's shard.
   */
  default void findSavedHere(long partitionId, long timeMillis, LongConsumer done) {
    done.accept(0);
  }

  /**
   * Whether a node's followers should have readers. Another node must have been well for a while.
   */
  boolean isFitForReaders(int node);

  /** Dates a read that has just arrived: see {@link PartitionReader#confirm}. Tickets only grow. */
  long takeTicket();

  /**
   * Reads at the leader, wherever it is. At the partition's end, waits a while for a message. The
   * end offset in the result is beyond all that was saved before the call, unless an open
   * transaction holds the read back.
   */
  void read(
      long partitionId,
      long offset,
      int maxBytes,
      long waitNanos,
      Isolation isolation,
      Consumer<ReadResult> done);

  /** As {@link #read}, but also in a stream that this node knows to be deleted and hidden. */
  default void readEvenIfHidden(
      long partitionId,
      long offset,
      int maxBytes,
      long waitNanos,
      Isolation isolation,
      Consumer<ReadResult> done) {
    read(partitionId, offset, maxBytes, waitNanos, isolation, done);
  }

  default void read(
      long partitionId, long offset, int maxBytes, long waitNanos, Consumer<ReadResult> done) {
    read(partitionId, offset, maxBytes, waitNanos, Isolation.MESSAGES, done);
  }

  /**
   * Asks the leader, wherever it is, where to begin reading for the first message with a timestamp
   * of {@code timeMillis} or later. The answer is the start of that message's batch, so a few
   * earlier messages may come first. It is the partition's end if there is no such message, and
   * empty if the leader cannot answer now.
   */
  void findByTime(long partitionId, long timeMillis, Consumer<OptionalLong> done);

  /** Asks the leader, wherever it is. Null if it cannot answer now. */
  void findExtent(long partitionId, Consumer<@Nullable Extent> done);

  /** As {@link #findExtent}, but also in a stream that this node knows to be deleted and hidden. */
  default void findExtentEvenIfHidden(long partitionId, Consumer<@Nullable Extent> done) {
    findExtent(partitionId, done);
  }

  /** Asks the leader, wherever it is. Null if it cannot answer now. */
  void findMilestones(long partitionId, Consumer<@Nullable Milestones> done);

  /** Asks the leader for {@link LeaderHandle#closedAt}, which needs no commit. Null as above. */
  void findClosedAt(long partitionId, Consumer<@Nullable Integer> done);

  /**
   * Has the leader, wherever it is, move the partition's start to an offset that is not beyond its
   * end. The answer is false if that may not be saved.
   */
  void forwardTrim(long partitionId, long offset, Consumer<Boolean> done);

  /** The time of day by most nodes' clocks, for messages that may expire. */
  MajorityClock clock();

  /**
   * True while unanswered publishes fill their share of memory. The listeners then stop reading
   * from clients.
   */
  boolean isCongested();

  /**
   * Sets who hears of each publish that another node has forwarded and this one has saved. The
   * shards call it side by side.
   */
  void onForwardedSaved(ForwardedListener listener);

  /** See {@link #onForwardedSaved}. */
  interface ForwardedListener {
    void saved(int bytes, long tookNanos);
  }

  /**
   * True while this node can reach too few of its peers, or one of its threads is stuck, so that
   * clients should go elsewhere.
   */
  boolean isCutOff();

  /** The same, for the control loop. It is not stuck, though it may have woken before its tick. */
  boolean hasFoundItselfCutOff();

  /**
   * Calls the listener as soon as this node is cut off, and again at each tick while that lasts.
   * Only for the control loop.
   */
  void onCutOff(Runnable listener);

  /**
   * Whether this node is slow in a way that forwarding cannot hide, so that clients should be sent
   * to their leaders.
   */
  default boolean isSick() {
    return false;
  }

  /**
   * Whether another node may just have failed, so that its partitions are electing new leaders. A
   * node that is usually heard from all the time must have been since {@code sinceNanos}. Only for
   * the control loop.
   */
  default boolean mayJustHaveFailed(int node, long sinceNanos) {
    return false;
  }

  /**
   * Calls the listener each time this node begins to lead a partition. Only for the control loop.
   */
  void onLeadership(Consumer<LeaderHandle> listener);
}
