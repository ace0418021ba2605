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
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Looks in the returned streams for the retained messages that a recovery of one partition of the
 * state may have given up. It reads one page at a time, and each leadership starts again.
 */
final class ReturnedValues {
  private static final int EAGER_TICKS = 10;
  private static final int TICKS_PER_IDLE_ROUND = 100;

  private final Cluster cluster;
  private final LeaderHandle leadership;
  private final StreamReads streams;
  private final Consumer<StoredMessage> found;
  private final Map<Long, Long> nextOffsets = new HashMap<>();
  private long seenVersion;
  private int ticksSinceChange;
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

  /**
   * A returned stream grows as more disks come back, and its ledger in the metadata changes with
   * it.
   */
  void tick() {
    Metadata metadata = cluster.metadata();
    Placement own = metadata.placement(leadership.partitionId());
    if (isReading || own == null || own.recovery().version() == 0) {
      return;
    }
    ticksSinceChange = metadata.contentVersion() == seenVersion ? ticksSinceChange + 1 : 0;
    seenVersion = metadata.contentVersion();
    if (ticksSinceChange > EAGER_TICKS && ticksSinceChange % TICKS_PER_IDLE_ROUND != 0) {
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
    readAll(origins);
  }

  private void readAll(NavigableMap<Long, String> origins) {
    isReading = !origins.isEmpty() && !leadership.isOver();
    if (!isReading) {
      return;
    }
    long partitionId = origins.firstKey();
    long offset = nextOffsets.getOrDefault(partitionId, 0L);
    streams.read(
        origins.firstEntry().getValue(),
        partitionId,
        offset,
        (messages, nextOffset) -> {
          if (nextOffset > offset && !leadership.isOver()) {
            messages.stream()
                .filter(each -> each.message().retain())
                .map(StoredMessage::asPublished)
                .forEach(found);
            nextOffsets.put(partitionId, nextOffset);
          } else {
            origins.remove(partitionId);
          }
          readAll(origins);
        });
  }
}
