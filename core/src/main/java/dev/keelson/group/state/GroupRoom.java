package dev.keelson.group.state;

import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.partition.Assignment.ReplicaSlot;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What the groups in one partition of the internal topic may hold.
 *
 * @param recordBytes for one group's members and its offsets' metadata, which one answer must hold
 */
public record GroupRoom(long partitionBytes, long recordBytes) {
  /** The internal topic has one partition for each node that is there at its creation, or this. */
  public static final int FEWEST_PARTITIONS = 8;

  private static final int BYTES_PER_GROUP = 1 << 10;

  /** The partition of the internal topic that holds a group. So that topic never grows. */
  public static long partitionOf(String group, Topic topic) {
    return topic.partitionId(Math.floorMod(group.hashCode(), topic.partitions()));
  }

  static GroupRoom of(long partitionBytes) {
    return new GroupRoom(partitionBytes, GroupLimits.groupBytes(partitionBytes));
  }

  /** The room on a node that holds all of {@link #FEWEST_PARTITIONS}. */
  public static GroupRoom basic(long nodeBytes) {
    return of(Math.min(GroupLimits.MAX_PARTITION_BYTES, nodeBytes / FEWEST_PARTITIONS));
  }

  /**
   * A node may come to lead every partition of which it has a replica, so those divide its memory.
   * A partition goes by the most crowded of its nodes, and its room does not change with its
   * leader. None gets more than half, since replicas move.
   *
   * @param nodeBytes the heap that a node has for groups
   */
  public static GroupRoom of(long partitionId, Metadata metadata, long nodeBytes) {
    GroupRoom basic = basic(nodeBytes);
    Topic topic = metadata.topicOf(partitionId);
    if (topic == null) {
      return basic;
    }
    Map<Integer, Integer> replicasByNode = new HashMap<>();
    nodesOf(partitionId, metadata).forEach(node -> replicasByNode.put(node, 0));
    for (long other : topic.partitionIds()) {
      nodesOf(other, metadata)
          .forEach(node -> replicasByNode.computeIfPresent(node, (_, n) -> n + 1));
    }
    int sharers = replicasByNode.values().stream().reduce(2, Math::max);
    return new GroupRoom(nodeBytes / sharers, basic.recordBytes());
  }

  private static Stream<Integer> nodesOf(long partitionId, Metadata metadata) {
    return requireNonNull(metadata.placement(partitionId)).slots().stream().map(ReplicaSlot::node);
  }

  long groupBytes() {
    return partitionBytes - partitionBytes / 4;
  }

  /** Beyond {@code partitionBytes}: see {@link GroupRecordTable#hasReserve}. */
  long reserveBytes() {
    return partitionBytes / 8;
  }

  long groups() {
    return Math.max(GroupLimits.GROUPS_PER_PARTITION, partitionBytes / BYTES_PER_GROUP);
  }
}
