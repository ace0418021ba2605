package dev.keelson.metrics;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.group.Groups;
import dev.keelson.group.state.CommittedOffset;
import dev.keelson.partition.ReplicaStatus;
import dev.keelson.status.NodeMonitor;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The two metrics from which consumer lag is computed. A group's coordinator knows the committed
 * offset, and a partition's leader knows the end offset. Prometheus subtracts them, so that no node
 * has to ask the others.
 */
public final class LagMetrics {
  /** Bounds the loop's work for a scrape. */
  private static final int MAX_POSITIONS = 10_000;

  private record EndOffset(Topic topic, ReplicaStatus led) {
    /**
     * The partition's index in its topic. A topic's partition ids ascend, so a binary search finds
     * it.
     */
    int partition() {
      return Collections.binarySearch(topic.partitionIds(), led.partitionId());
    }
  }

  private LagMetrics() {}

  public static void register(
      Metrics metrics, NodeMonitor monitor, Cluster cluster, Groups groups) {
    metrics.<EndOffset>gauges(
        "partition_end_offset",
        "The offset after the last saved message, of each partition led here.",
        () -> ends(monitor, cluster),
        end ->
            new Metrics.Series(
                labels(end.topic().name(), end.partition()), (double) end.led().endOffset()));
    metrics.<CommittedOffset>gauges(
        "group_committed_offset",
        "The offset that a group coordinated here will read next.",
        () -> groups.committedOffsets(MAX_POSITIONS),
        at ->
            new Metrics.Series(
                labels(at.topic(), at.partition()).add("group", at.group()), (double) at.offset()));
  }

  private static List<EndOffset> ends(NodeMonitor monitor, Cluster cluster) {
    var ends = new ArrayList<EndOffset>();
    for (ReplicaStatus replica : monitor.replicas()) {
      Topic topic = cluster.metadata().topicOf(replica.partitionId());
      if (topic != null && replica.leader() == cluster.self()) {
        ends.add(new EndOffset(topic, replica));
      }
    }
    return ends;
  }

  private static Labels labels(String topic, int partition) {
    return Labels.of("stream", topic, "partition", Integer.toString(partition));
  }
}
