package dev.keelson.mqtt.publish;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/**
 * The producers under which this node has numbered messages at QoS 2, and whose connections have
 * ended. Partitions remember each producer for a day or more, so later connections go on with these
 * and do not start their own. Any loop may call.
 */
public final class SpareProducers {
  private static final int MAX_KEPT = 16_384;

  /** A producer keeps to one partition, so its messages depend on no other. */
  record Place(UUID stream, int partitions, int partition) implements Comparable<Place> {
    private static final Comparator<Place> ORDER =
        Comparator.comparing(Place::stream)
            .thenComparingInt(Place::partitions)
            .thenComparingInt(Place::partition);

    @Override
    public int compareTo(Place other) {
      return ORDER.compare(this, other);
    }
  }

  /** Every number before {@code next} is stored in the stream. */
  record Producer(Place place, long id, int next) {
    Producer afterOne() {
      return new Producer(place, id, next + 1);
    }
  }

  private final NavigableSet<Producer> kept =
      new ConcurrentSkipListSet<>(
          Comparator.comparing(Producer::place).thenComparingLong(Producer::id));
  private final AtomicInteger count = new AtomicInteger();

  /** A spare one if there is any, and otherwise a new one. */
  Producer take(Place place, RandomGenerator random) {
    Producer spare = kept.ceiling(new Producer(place, Long.MIN_VALUE, 0));
    if (spare != null && spare.place().equals(place) && kept.remove(spare)) {
      count.decrementAndGet();
      return spare;
    }
    return new Producer(place, random.nextLong(), 0);
  }

  /** When it is full, another goes, so that those of deleted streams cannot keep all the room. */
  void give(Producer producer) {
    Producer other = count.get() < MAX_KEPT ? null : kept.higher(producer);
    if (count.get() < MAX_KEPT
        || !(other == null ? kept.pollFirst() != null : kept.remove(other))) {
      count.incrementAndGet();
    }
    kept.add(producer);
  }
}
