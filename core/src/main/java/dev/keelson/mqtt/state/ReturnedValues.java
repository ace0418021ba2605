package dev.keelson.mqtt.state;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.ReturnedStreams;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.mqtt.feed.StreamReads;
import dev.keelson.mqtt.topic.StoredMessage;
import dev.keelson.partition.LeaderHandle;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Looks in the returned streams for the retained messages that a recovery of one partition of the
 * state may have given up. It reads one page at a time, and each leadership starts again.
 */
final class ReturnedValues {
  private final Cluster cluster;
  private final LeaderHandle leadership;
  private final StreamReads streams;
  private final Consumer<StoredMessage> found;
  private final Map<Long, Long> nextOffsets = new HashMap<>();
  private long lastPartitionId;
  private boolean isReading;

  ReturnedValues(
      Cluster cluster,
      LeaderHandle leadership,
      StreamReads streams,
      Consumer<StoredMessage> found) {
    this.cluster = cluster;
    this.leadership = leadership;
    this.streams = streams;
    this.found = found;
  }

  /** Goes on to the next partition, since a returned stream grows as more disks come back. */
  void tick() {
    Metadata metadata = cluster.metadata();
    Placement own = metadata.placement(leadership.partitionId());
    if (isReading || own == null || own.recovery().version() == 0) {
      return;
    }
    var origins = new TreeMap<Long, String>();
    for (Topic returned : ReturnedStreams.allIn(metadata)) {
      Topic origin = ReturnedStreams.originOf(returned, metadata);
      if (origin != null) {
        returned.partitionIds().forEach(id -> origins.put(id, origin.name()));
      }
    }
    nextOffsets.keySet().retainAll(origins.keySet());
    Map.Entry<Long, String> next = origins.higherEntry(lastPartitionId);
    lastPartitionId = next == null ? 0 : next.getKey();
    if (next != null) {
      readToEnd(next.getKey(), next.getValue());
    }
  }

  private void readToEnd(long partitionId, String origin) {
    isReading = true;
    long offset = nextOffsets.getOrDefault(partitionId, 0L);
    streams.read(
        origin,
        partitionId,
        offset,
        (messages, nextOffset) -> {
          isReading = false;
          if (nextOffset > offset && !leadership.isOver()) {
            messages.stream()
                .filter(each -> each.message().retain())
                .map(StoredMessage::asPublished)
                .forEach(found);
            nextOffsets.put(partitionId, nextOffset);
            readToEnd(partitionId, origin);
          }
        });
  }
}
