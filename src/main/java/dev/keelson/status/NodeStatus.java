package dev.keelson.status;

import dev.keelson.partition.WaitingPartitions;
import dev.keelson.peer.health.DiskReport.Fitness;
import java.util.List;
import java.util.SortedMap;

/**
 * What a node says of itself. The controller's stream counts only while it is being rebuilt.
 *
 * @param leaderless of the streams that it {@code follows}, those whose leader it does not know
 * @param underReplicated of the streams that it {@code leads}, those with a voter down or missing;
 *     and those whose copy here awaits repair
 * @param lagByFollower for each node, the saved entries of streams led here that it still lacks
 */
public record NodeStatus(
    int node,
    Disk disk,
    int leads,
    int follows,
    int leaderless,
    int underReplicated,
    WaitingPartitions holdups,
    boolean leadsController,
    SortedMap<Integer, Long> lagByFollower,
    Traffic traffic,
    List<Event> events) {

  /**
   * A node's disk.
   *
   * @param latencyMillis how long a sync has lately taken, or the present one has, if that is more
   * @param pendingMillis the age of the oldest write that is still not durable
   */
  public record Disk(Fitness fitness, double latencyMillis, double pendingMillis, long freeBytes) {}
}
