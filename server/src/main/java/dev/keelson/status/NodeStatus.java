package dev.keelson.status;

import dev.keelson.partition.WaitingPartitions;
import dev.keelson.peer.health.DiskReport.Fitness;
import dev.keelson.peer.health.Sickness;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * What a node reports about itself: the body of {@code GET /v1/node}. The controller's partition is
 * left out of the counts, except that it is under-replicated while it is being rebuilt.
 *
 * @param leaderless of the partitions that the node {@code follows}, those whose leader it does not
 *     know
 * @param underReplicated of the partitions that the node {@code leads}, those with a voter down or
 *     missing; plus the replicas here that await repair
 * @param backlogByFollower for each follower, the committed entries of partitions led here that it
 *     still lacks
 */
public record NodeStatus(
    int node,
    Disk disk,
    int leads,
    int follows,
    int leaderless,
    int underReplicated,
    WaitingPartitions waiting,
    boolean leadsController,
    SortedMap<Integer, Long> backlogByFollower,
    Traffic traffic,
    List<Event> events,
    @Nullable Certificate certificate,
    @Nullable Sickness sickness) {

  /**
   * The certificate that a secured node is using.
   *
   * @param expiryMillis since 1970
   * @param leftMillis the time until then, by the node's own clock
   * @param reloadRefused whether the node's folder has newer files that it cannot use
   */
  public record Certificate(long expiryMillis, long leftMillis, boolean reloadRefused) {}

  /**
   * A node's disk.
   *
   * @param latencyMillis how long recent fsyncs took, or the age of the running fsync if that is
   *     more
   * @param pendingMillis the age of the oldest write that is still not durable
   */
  public record Disk(Fitness fitness, double latencyMillis, double pendingMillis, long freeBytes) {}
}
