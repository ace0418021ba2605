package dev.keelson.status.streams;

import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import java.util.List;
import java.util.function.Supplier;
import org.agrona.collections.LongHashSet;

/**
 * The streams that cannot lose a node, because some partition has fewer than three replicas.
 *
 * @param names the first of them, in order of name
 */
public record ExposedStreams(int total, List<String> names) {
  private static final int MAX_NAMES = 100;

  /** The supplier may visit every partition, so call it off the loop. */
  public static Supplier<ExposedStreams> in(Metadata metadata) {
    if (metadata.shapes().keySet().stream().noneMatch(ExposedStreams::isExposed)) {
      return () -> new ExposedStreams(0, List.of());
    }
    List<Topic> topics = metadata.topics();
    List<Placement> placements = metadata.placements();
    return () -> of(topics, placements);
  }

  /** Old replicas vote until a move ends. */
  public static boolean isExposed(Placement placement) {
    return placement.slots().size() < 3
        || (placement.isMoving() && placement.replicasBeforeMove().size() < 3);
  }

  private static ExposedStreams of(List<Topic> topics, List<Placement> placements) {
    var exposed = new LongHashSet();
    for (Placement placement : placements) {
      if (isExposed(placement)) {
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
