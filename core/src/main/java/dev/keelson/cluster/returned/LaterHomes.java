package dev.keelson.cluster.returned;

import dev.keelson.cluster.metadata.Topic;
import dev.keelson.record.Home;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Where a device's retry of one partition's message went, if the stream has grown in between. */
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
      if (homes.get(i).partition() != partition) {
        continue;
      }
      for (long first : homes.get(i).firstKeysOf(producerId, stream.linksProducerKeys())) {
        for (Home later : homes.subList(i + 1, homes.size())) {
          long laterKey = later.producerKey(first, stream.linksProducerKeys());
          places.add(new Place(later.partition(), laterKey & Long.MAX_VALUE));
        }
      }
    }
    if (partition == 0 && key != null) {
      places.addAll(of(producerId, null)); // A device that names partition 0 stays there.
    }
    return places;
  }
}
