package dev.keelson.group.state;

import dev.keelson.cluster.metadata.Topic;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.Uuid;

/** A partition as the consumer protocol names it: by its topic's ID, and its number there. */
public record PartitionKey(Uuid topicId, int partition) implements Comparable<PartitionKey> {
  public static Uuid idOf(Topic topic) {
    return inKafka(topic.id());
  }

  public static Uuid inKafka(UUID topicId) {
    return new Uuid(topicId.getMostSignificantBits(), topicId.getLeastSignificantBits());
  }

  public static UUID inMetadata(Uuid topicId) {
    return new UUID(topicId.getMostSignificantBits(), topicId.getLeastSignificantBits());
  }

  /** The partitions' numbers for each topic, in the order in which they are given. */
  public static Map<Uuid, List<Integer>> byTopic(Collection<PartitionKey> partitions) {
    Map<Uuid, List<Integer>> numbers = new LinkedHashMap<>();
    for (PartitionKey key : partitions) {
      numbers.computeIfAbsent(key.topicId, _ -> new ArrayList<>()).add(key.partition);
    }
    return numbers;
  }

  @Override
  public int compareTo(PartitionKey other) {
    int byTopic = topicId.compareTo(other.topicId);
    return byTopic != 0 ? byTopic : Integer.compare(partition, other.partition);
  }
}
