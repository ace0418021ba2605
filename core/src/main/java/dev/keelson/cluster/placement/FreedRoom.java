package dev.keelson.cluster.placement;

import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import java.util.List;
import org.agrona.collections.Int2IntCounterMap;

/** The room that some topics would leave, if they went. */
public final class FreedRoom {
  private final Int2IntCounterMap replicasByNode = new Int2IntCounterMap(0);
  private long metadataBytes;

  /** None. */
  public FreedRoom() {}

  public FreedRoom(List<Topic> topics, Metadata metadata) {
    topics.forEach(topic -> add(topic, metadata));
  }

  private void add(Topic topic, Metadata metadata) {
    metadataBytes += Metadata.sizeBytesOfTopic(topic.name(), topic.settings());
    for (long partitionId : topic.partitionIds()) {
      Placement placement = requireNonNull(metadata.placement(partitionId));
      metadataBytes += Metadata.sizeBytesOfPartition(placement.slots().size());
      placement.slots().forEach(slot -> replicasByNode.incrementAndGet(slot.node()));
    }
  }

  public long metadataBytes() {
    return metadataBytes;
  }

  int replicasOn(int node) {
    return replicasByNode.get(node);
  }
}
