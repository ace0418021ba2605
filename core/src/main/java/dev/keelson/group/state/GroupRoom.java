package dev.keelson.group.state;

import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.coordinator.StateTopic;

/**
 * What the groups in one partition of the internal topic may hold.
 *
 * @param recordBytes for one group's members and its offsets' metadata, which one answer must hold
 * @param fullBytes what {@code partitionBytes} is while no node is short of heap
 */
public record GroupRoom(long partitionBytes, long recordBytes, long fullBytes) {
  /** The internal topic has one partition for each node that is there at its creation, or this. */
  public static final int FEWEST_PARTITIONS = 8;

  private static final int BYTES_PER_GROUP = 1 << 10;

  /** The partition of the internal topic that holds a group. So that topic never grows. */
  public static long partitionOf(String group, Topic topic) {
    return topic.partitionId(Math.floorMod(group.hashCode(), topic.partitions()));
  }

  static GroupRoom of(long partitionBytes) {
    return new GroupRoom(partitionBytes, GroupLimits.groupBytes(partitionBytes), partitionBytes);
  }

  /** The room on a node that holds all of {@link #FEWEST_PARTITIONS}. */
  public static GroupRoom basic(long nodeBytes) {
    return of(Math.min(GroupLimits.MAX_PARTITION_BYTES, nodeBytes / FEWEST_PARTITIONS));
  }

  /**
   * The partition's {@linkplain StateTopic#sharersOf share} of a node's memory. None gets more than
   * half, since replicas move.
   *
   * @param nodeBytes the heap that a node has for groups
   */
  public static GroupRoom of(long partitionId, Metadata metadata, long nodeBytes) {
    int sharers = Math.max(2, StateTopic.sharersOf(partitionId, metadata));
    long bytes = nodeBytes / sharers;
    return new GroupRoom(bytes, basic(nodeBytes).recordBytes(), bytes);
  }

  public GroupRoom narrowedTo(long bytes) {
    return new GroupRoom(bytes, recordBytes, fullBytes);
  }

  long groupBytes() {
    return fullBytes - fullBytes / 4;
  }

  /** Beyond {@code partitionBytes}: see {@link GroupRecordTable#hasReserve}. */
  long reserveBytes() {
    return partitionBytes / 8;
  }

  long groups() {
    return Math.max(GroupLimits.GROUPS_PER_PARTITION, partitionBytes / BYTES_PER_GROUP);
  }
}
