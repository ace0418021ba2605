package dev.keelson.partition;

import dev.keelson.loop.Nanos;
import dev.keelson.partition.milestone.Milestone;
import dev.keelson.peer.health.DiskReport;
import dev.keelson.peer.health.Sickness;
import dev.keelson.schema.Feature;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * How the cluster layer tells a node which replicas to hold, and learns how they are doing. It is
 * for the control loop, and passes each call on to the shards by message, in order.
 */
public interface ReplicaManager {
  long LEAVE_WITHIN_NANOS = Nanos.seconds(3);

  /** The partition in which the cluster layer keeps its own decisions. */
  long CONTROLLER_PARTITION = 0;

  /** The metadata versions of the last change to a partition's slots, and of its last recovery. */
  record Versions(long assignment, long recovery) {}

  /** What the cluster layer knows, and wants to know. Any loop may call. */
  interface Directory {
    /** The node last known to lead the partition, or else any that has a replica; -1 if none. */
    int leaderOf(long partitionId);

    boolean isOn(Feature feature);

    /** Whether the partition's stream was made below feature level 6. */
    boolean predatesLevelSix(long partitionId);

    /** The version of this node's metadata. */
    long version();

    Milestone latestMilestoneOf(long partitionId);

    /** Changes after any partition's milestone has. */
    long contentVersion();

    /** Whether the cluster is migrating from a level at which logs may have holes. */
    boolean isComparingLogs();

    /** Whether the operator has given the node up, and it has not been seen since. */
    boolean isDead(int node);

    /**
     * The nodes that the metadata gives a replica of the partition, and those that it is leaving.
     */
    List<Integer> replicasOf(long partitionId);

    /** The cluster's nodes, but for those that are drained, or replaced after a long absence. */
    List<Integer> activeNodes();

    /** Empty if the node has none. */
    String rackOf(int node);

    /** Null if the metadata has no such partition. */
    @Nullable Versions versionsOf(long partitionId);

    /** Whether the partition's stream has been deleted, and is in its grace. */
    boolean isHidden(long partitionId);

    /**
     * Whether an earlier release may have deleted the stream of a log of this generation, and not
     * erased it. It can then be restored from the bucket, which may lack the log's last messages.
     */
    boolean mayHaveBeenDeletedUnsaved(long partitionId, long generation);

    /** The id of the first partition of this partition's stream, or its own if that is unknown. */
    long streamOf(long partitionId);

    /**
     * A hash of the name and number by which clients know the partition, which a stream that is
     * made again has too. It is 0 if the partition is gone or hidden.
     */
    long placeOf(long partitionId);

    /**
     * Whether the cluster believes the node to be running, whether or not this one can reach it.
     */
    boolean isUp(int node);

    /**
     * Reports that a reassignment is complete: the committed voters are exactly the slots of {@code
     * version}. The partition's leader repeats this about once a second for as long as its
     * assignment is moving.
     */
    void settled(long partitionId, long version);

    /** Has this node's replica of that generation deleted, and an empty one made in its place. */
    void renewSlot(long partitionId, long generation);

    /** Tells all nodes on which replicas the leader of this epoch, which is here, can count. */
    void announce(long partitionId, int epoch, Roster roster);

    /**
     * Calls back, on the caller's loop, once this node's replicas have been assigned every change
     * that the controller had made at the time of the call. That takes an answer from the
     * controller, however long in coming.
     */
    void whenMetadataIsCurrent(Runnable done);

    /**
     * As {@link #whenMetadataIsCurrent}, but the controller first records that the partition may
     * delete by its settings. The record stays until a leader has {@linkplain
     * LeaderHandle#settleCleanup settled}.
     */
    void whenCleanupIsGranted(long partitionId, Runnable done);
  }

  /**
   * A replica here that disagrees with the leader on node {@code leader} about what is committed.
   */
  record Divergence(long partitionId, int leader) {}

  /**
   * How the node's replicas are doing.
   *
   * @param replicas in order of partition
   * @param damaged how many are known to be damaged on this disk, and are not yet repaired
   * @param holes how many start later than their partition does
   */
  record Description(
      List<ReplicaStatus> replicas,
      int damaged,
      int holes,
      List<Divergence> divergences,
      WaitingPartitions waiting) {
    public static final Description NONE =
        new Description(List.of(), 0, 0, List.of(), WaitingPartitions.NONE);

    public static Description sum(List<Description> parts) {
      var replicas = new ArrayList<ReplicaStatus>();
      parts.forEach(part -> replicas.addAll(part.replicas));
      return new Description(
          Collections.unmodifiableList(replicas),
          parts.stream().mapToInt(Description::damaged).sum(),
          parts.stream().mapToInt(Description::holes).sum(),
          parts.stream()
              .flatMap(part -> part.divergences.stream())
              .sorted(Comparator.comparingLong(Divergence::partitionId))
              .toList(),
          parts.stream()
              .map(Description::waiting)
              .reduce(WaitingPartitions.NONE, WaitingPartitions::plus));
    }
  }

  /** Connects the cluster layer, which is built after the replicas. */
  void setDirectory(Directory directory);

  /**
   * Creates or updates a replica. This node must have one of the assignment's slots, wanted or
   * leaving. The call does nothing while this node still has a replica from an earlier slot: call
   * again once that replica has been deleted, or {@link #onSetAside} has named it.
   */
  void assign(Assignment assignment);

  /**
   * Deletes those of some partitions' replicas whose slots had been taken away by {@code version}.
   * Then {@code done} gets what has become of each partition's. That metadata must be durable here
   * first, or a restart could bring a slot back with an empty log. A replica stays until all that a
   * recovery has given up of it is set aside.
   *
   * @param generations for each partition to look at, of the slot that this node has at that
   *     version, or -1
   * @param recoveries gives each partition's last recovery, on any shard
   */
  void deleteUnassigned(
      long version,
      Map<Long, Long> generations,
      LongFunction<RecoveryPoint> recoveries,
      Consumer<Map<Long, Deletion>> done);

  /**
   * What has become of a partition's replica that has lost its slot, or its stream's name.
   *
   * @param endOffset that of its log, 0 if there was none, or {@link #UNKNOWN_END}
   * @param isDone false if it has to stay for now
   */
  record Deletion(long endOffset, boolean isDone) {
    public static final long UNKNOWN_END = -1;
  }

  /**
   * Sets who is told of a partition whose replica could be neither assigned nor deleted while it
   * set entries aside, and now may be.
   */
  void onSetAside(LongConsumer listener);

  ReplicaRecovery recovery();

  /** Hands off every partition and takes no more. Calls back by {@link #LEAVE_WITHIN_NANOS}. */
  void leave(Runnable done);

  /** What this node tells its peers of its disk. */
  DiskReport disk();

  /** See {@link DiskReport#isLoaded}. */
  void setLoaded(boolean isLoaded);

  /** Whether this node has been slow or sick, and must wait for its fsyncs to be calm. */
  boolean isKeptOutByNoise();

  /** Null unless this node is sick. */
  @Nullable Sickness sickness();

  /** The peers that wait longer for their partitions, because they keep dropping out. */
  List<Integer> unsteadyPeers();

  void describeReplicas(Consumer<Description> done);

  /** Bytes of publishes that this node has taken and not yet answered. */
  long unansweredBytes();

  /** How many producers its replicas remember, together, as last counted. */
  long producers();

  /** The memory that they take, counted in idle producers. */
  long producerWeight();

  /** The heap for queues' windows in all its replicas, spares included, as last counted. */
  long windowBytes();

  /** Whether replicas are waiting to move to this node, for lack of room for their producers. */
  boolean keepsMovesWaiting();

  void onEvent(Consumer<NodeEvent> listener);
}
