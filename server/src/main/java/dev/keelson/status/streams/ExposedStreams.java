package dev.keelson.status.streams;

import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import java.util.List;
import org.agrona.collections.LongHashSet;

/**
 * The streams that cannot lose a node, because some partition has fewer than three replicas.
 *
 * @param names the first of them, in order of name
 */
public record ExposedStreams(int total, List<String> names) {
  private static final int MAX_NAMES = 100;

  /** Visits every partition, so it is called off the loop. Old replicas vote until a move ends. */
  public static ExposedStreams of(List<Topic> topics, List<Placement> placements) {
    var exposed = new LongHashSet();
    for (Placement placement : placements) {
      if (placement.slots().size() < 3
          || (placement.isMoving() && placement.replicasBeforeMove().size() < 3)) {
        exposed.add(placement.partitionId());
      }
    }
    List<String> names =
        topics.stream()
            .filter(topic -> topic.partitionIds().stream().anyMatch(exposed::contains))
            .map(Topic::name)
            .sorted()
            .toList();
    return new ExposedStreams(names.size(), names.stream().limit(MAX_NAMES).toList());
  }
}
