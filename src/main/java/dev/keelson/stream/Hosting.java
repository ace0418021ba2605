package dev.keelson.stream;

import dev.keelson.peer.DiskReport;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/** How the cluster layer tells a node which replicas to hold, and learns how they are doing. */
public interface Hosting {
  /** The stream in which the cluster layer keeps its own decisions. */
  long CONTROLLER_STREAM = 0;

  /** What the cluster layer knows, and wants to know. */
  interface Directory {
    /** The node last known to lead the stream, or else any that has a replica; -1 if none. */
    int leaderOf(long stream);

    /**
     * Said by a stream's leader, about once a second while its assignment has leaving seats, when
     * the voters are committed to be exactly the seats of {@code version}.
     */
    void settled(long stream, long version);
  }

  void consult(Directory directory);

  /** Creates or updates a replica. This node is among the seats or the leaving. */
  void assign(Assignment assignment);

  /**
   * Deletes each replica whose seat was given at {@code version} or before, unless it is {@code
   * assigned}. That metadata must be durable here first, or a restart could bring the seat back
   * with an empty log.
   */
  void deleteUnassigned(long version, LongPredicate assigned);

  /** Hands off every stream and takes no more. Calls back when done, or when no more can move. */
  void leave(Runnable done);

  /** What this node tells its peers of its disk. */
  DiskReport disk();

  List<ReplicaStatus> replicas();

  /** How many of them are known to be damaged on this disk, and are not yet repaired. */
  int damagedReplicas();

  /** Bytes of publishes that this node has taken and not yet answered. */
  long unansweredBytes();

  void onEvent(Consumer<StreamEvent> listener);
}
