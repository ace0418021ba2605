package dev.keelson.cluster.returned;

import dev.keelson.cluster.metadata.Topic;
import dev.keelson.record.Home;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Where a device's retry of one partition's message went, if it got another place or ID. */
record LaterHomes(Topic stream, int partition) {
  /** A partition, and the ID under which it knows the device. */
  record Place(int partition, long producerId) {}

  /** False if every message of this partition is retried in the same one, under the same ID. */
  boolean mayExist() {
    return stream.partitions() > 1
        && (partition == 0 || stream.earlierCounts().stream().anyMatch(n -> n > partition));
  }

  /** A batch tells neither its spread nor its producer key's sign, so each that fits is tried. */
  Set<Place> of(long producerId, byte @Nullable [] key) {
    List<Home> homes = stream.spreads().stream().map(spread -> Home.of(key, spread)).toList();
    var places = new HashSet<Place>();
    for (int i = 0; i < homes.size(); i++) {
      for (long first : firstKeysIn(homes.get(i), producerId)) {
        homes.subList(i + 1, homes.size()).forEach(later -> places.add(placeOf(first, later)));
      }
    }
    if (partition == 0 && key != null) {
      places.addAll(of(producerId, null)); // A device that names partition 0 stays there.
    }
    return places;
  }

  /** Where the repeat of a message at QoS 2 went, as number 0, if its node had to renumber it. */
  Set<Place> ofRenumbered(long producerId, int sequence, byte @Nullable [] key) {
    List<Home> homes = stream.spreads().stream().map(spread -> Home.of(key, spread)).toList();
    var places = new HashSet<Place>();
    for (int i = 0; i < homes.size(); i++) {
      for (long first : firstKeysIn(homes.get(i), producerId)) {
        long successor = Home.keyOfNodesProducer(Home.successorOf(first, sequence));
        homes.subList(i, homes.size()).forEach(home -> places.add(placeOf(successor, home)));
      }
    }
    return places;
  }

  private List<Long> firstKeysIn(Home home, long producerId) {
    return home.partition() == partition
        ? home.firstKeysOf(producerId, stream.linksProducerKeys())
        : List.of();
  }

  private Place placeOf(long firstKey, Home home) {
    return new Place(
        home.partition(), home.producerKey(firstKey, stream.linksProducerKeys()) & Long.MAX_VALUE);
  }
}
