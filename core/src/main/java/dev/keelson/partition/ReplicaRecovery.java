package dev.keelson.partition;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;

/** What the cluster layer needs from a node's replicas in order to recover partitions. */
public interface ReplicaRecovery {
  void logs(Consumer<List<LogSummary>> done);

  /**
   * Says true once the receiver's disk has all that can be joined to its log. It says false if a
   * donor is silent or the disk is full, and if a later call takes over.
   */
  void join(LogJoin join, Consumer<Boolean> done);

  /** The highest term that this node has heard of, in any partition. */
  long highestTerm();

  /**
   * Reads some record batches from the local log, whether or not they are committed, starting at
   * {@code offset} or at the log's start if that is later. There are none at the end of the log,
   * and none if the log is missing or damaged.
   */
  void read(long partitionId, long offset, Consumer<List<ByteBuffer>> done);

  /**
   * Stops the partition's replica, before any later call reaches it, if it is from before the
   * recovery at that version, and is not of the generation that this node's slot has.
   */
  void fence(long partitionId, long recoveryVersion, long slotGeneration);
}
