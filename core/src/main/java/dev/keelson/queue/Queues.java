package dev.keelson.queue;

import dev.keelson.partition.window.Holder;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the doors can do with queues. Any loop of any node may call, and each request is carried to
 * its partition's leader. A callback runs once, on the caller's loop, and never inside the call.
 * The caller has checked the rights. One loop's calls for one partition keep their order, unless
 * the leader changes.
 */
public interface Queues {
  /** A group's name is in each of its commands, so it is kept short. */
  int MAX_GROUP_CHARS = 255;

  long LATEST = -1;
  long EARLIEST = -2;

  /** A take that may still be waiting. */
  interface Poll {
    /** Stops waiting, and answers with what it has. */
    void finish();

    /** Its worker has gone. There is no answer, and no job loses a delivery by it. */
    void cancel();
  }

  /**
   * Locks some jobs for a worker. It answers as soon as there are any, or a partition turns out to
   * need {@link #open}.
   */
  Poll take(Take take, Consumer<Taken> done);

  /**
   * Carries out all the acknowledgments or none. They must be in rising order, and not overlap.
   * {@link QueueOutcome.Done} means that a majority has fsynced them.
   */
  void acknowledge(
      String group,
      long partitionId,
      Holder holder,
      List<Acknowledgment> acknowledgments,
      Consumer<QueueOutcome> done);

  /** Releases all that a holder has, as when its session ends. */
  void release(String group, long partitionId, Holder holder, Consumer<QueueOutcome> done);

  /**
   * Must follow the last take of a holder that is tied to this node. Any lock that it still has
   * then ends soon, also in a partition that has no leader now.
   */
  void endSession(Holder holder);

  /**
   * Finds the offset at which a new queue would begin now. It is empty if no leader has answered
   * for much longer than an election takes, and for {@link #LATEST} no other replica either.
   *
   * @param fromMillis {@link #EARLIEST}, {@link #LATEST}, or a timestamp
   */
  void findStart(long partitionId, long fromMillis, Consumer<OptionalLong> done);

  /**
   * Gives the group a queue, unless it has one. Jobs from {@code offset} on that have expired are
   * counted.
   *
   * @param user whose share of the room it takes, or empty
   */
  void open(String group, String user, long partitionId, long offset, Consumer<QueueOutcome> done);

  default void open(String group, long partitionId, long offset, Consumer<QueueOutcome> done) {
    open(group, "", partitionId, offset, done);
  }

  /**
   * Makes every message from {@code offset} on a new job, and forgets all but the count of expired
   * jobs. An offset outside the partition means its nearer end. The queue is opened if need be.
   */
  void moveStart(
      String group, String user, long partitionId, long offset, Consumer<QueueOutcome> done);

  /** Forgets the group in the partition. It is done too if there was nothing. */
  void delete(String group, long partitionId, Consumer<QueueOutcome> done);

  /**
   * As {@link #delete}, but only if the present leader has opened the queue, and it has had no
   * worker or reset since. To open such a queue again repeats and skips no job.
   */
  void deleteIfUnused(String group, long partitionId, Consumer<QueueOutcome> done);

  /**
   * The partition's queues: that of one group, or with null all. A group that has no start here is
   * left out. The answer is null if no leader could be reached.
   */
  void describe(
      long partitionId, @Nullable String group, Consumer<@Nullable List<QueueCounts>> done);

  /** The queues of the partitions that this node leads, as they were a second or two ago. */
  List<QueueCounts> ledHere();

  /** The share of this node's room for queues that is in use. From 1 on, new ones are refused. */
  double fullness();

  /** How many dead letters this node has saved without the copies that they should have had. */
  long lettersWithoutCopies();
}
