package dev.keelson.activity;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.door.ConnectedClients;
import dev.keelson.door.Rates;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.Slices;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.TrafficCounters;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Turns the counters of this node's clients, and of the partitions that it leads, into rates for
 * each user and each stream. A stream's publishes count at its leaders, and its reads at the
 * clients' nodes. Those that were idle in the last period have none.
 */
public final class TrafficMeter {
  public static final long PERIOD_NANOS = Nanos.seconds(5);

  private static final class Led {
    final LeaderHandle leadership;
    Rates counted;

    Led(LeaderHandle leadership) {
      this.leadership = leadership;
      counted = counts();
    }

    Rates counts() {
      TrafficCounters counters = leadership.traffic();
      return new Rates(
          (double) counters.publishedMessages(), (double) counters.total().publishedBytes(), 0, 0);
    }
  }

  private final Loop loop;
  private final Cluster cluster;
  private final ConnectedClients clients;
  private final Map<Long, Led> led = new LinkedHashMap<>();
  private long sampledNanos;
  private Map<String, Rates> streams = Map.of();
  private Map<String, Rates> users = Map.of();

  public TrafficMeter(Loop loop, Partitions partitions, Cluster cluster, ConnectedClients clients) {
    this.loop = loop;
    this.cluster = cluster;
    this.clients = clients;
    sampledNanos = loop.nanos();
    partitions.onLeadership(leadership -> led.put(leadership.partitionId(), new Led(leadership)));
    loop.every(PERIOD_NANOS, this::sample);
  }

  /** The map never changes, so any thread may read it. */
  public Map<String, Rates> streams() {
    return streams;
  }

  /** The same. */
  public Map<String, Rates> users() {
    return users;
  }

  private void sample() {
    long periodNanos = loop.nanos() - sampledNanos;
    sampledNanos = loop.nanos();
    clients.sample(periodNanos, byUser -> users = byUser);
    Map<String, Rates> byStream = clients.sentCounts().take();
    byStream.keySet().removeIf(name -> !isShown(cluster.metadata().topic(name)));
    byStream.replaceAll((_, counts) -> counts.over(periodNanos));
    Slices.forEach(
        loop, led.values(), each -> add(each, periodNanos, byStream), () -> streams = byStream);
  }

  private static boolean isShown(@Nullable Topic topic) {
    return topic != null && !topic.settings().internal();
  }

  private void add(Led partition, long periodNanos, Map<String, Rates> byStream) {
    long partitionId = partition.leadership.partitionId();
    Rates total = partition.counts();
    Rates gain = total.minus(partition.counted);
    if (partition.leadership.isOver()) {
      led.remove(partitionId, partition);
    }
    Topic topic = gain.bytes() == 0 ? null : cluster.metadata().topicOf(partitionId);
    if (topic != null && isShown(topic)) {
      partition.counted = total;
      byStream.merge(topic.name(), gain.over(periodNanos), Rates::plus);
    }
  }
}
