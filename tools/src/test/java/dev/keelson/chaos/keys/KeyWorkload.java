package dev.keelson.chaos.keys;

import dev.keelson.chaos.ChaosClient;
import dev.keelson.chaos.ChaosCluster;
import dev.keelson.chaos.ClientHistory;
import dev.keelson.chaos.HttpCaller;
import dev.keelson.chaos.PartitionAdder;
import dev.keelson.chaos.Verdict;
import dev.keelson.chaos.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Reads by key, in a plain stream and in one that is compacted as early as can be. */
public final class KeyWorkload implements Workload {
  static final int FIRST_PARTITIONS = 2;
  static final Duration TOMBSTONE_LIFE = Duration.ofSeconds(10);

  /** In the end so many keys of each stream are read, evenly spread, or else all. */
  private static final int LAST_KEYS = 1_000;

  private record Part(Parcels parcels, KeyAsker asker) {}

  private final ChaosCluster cluster;
  private final ClientHistory history;
  private final List<Part> parts = new ArrayList<>();
  private final List<ChaosClient> clients = new ArrayList<>();

  public KeyWorkload(ChaosCluster cluster, ClientHistory history) {
    this.cluster = cluster;
    this.history = history;
  }

  @Override
  public void start() {
    open(new KeyRecord("parcel-events", false, history.losses), "\"segment.bytes\": \"1048576\"");
    open(
        new KeyRecord("parcel-states", true, history.losses),
        """
        "cleanup.policy": "compact",
        "min.cleanable.dirty.ratio": "0.01",
        "max.compaction.lag.ms": "5000",
        "delete.retention.ms": "%d"
        """
            .formatted(TOMBSTONE_LIFE.toMillis()));
    clients.forEach(ChaosClient::start);
  }

  private void open(KeyRecord record, String settings) {
    cluster.createStream(
        record.stream,
        "{\"partitions\":%d,\"settings\":{%s}}".formatted(FIRST_PARTITIONS, settings));
    var parcels = new Parcels();
    var adder = new PartitionAdder(record.stream, FIRST_PARTITIONS, cluster, history);
    var asker = new KeyAsker(record, adder, new HttpCaller(cluster), history);
    parts.add(new Part(parcels, asker));
    clients.addAll(
        List.of(
            adder,
            new KeyWriter(record, parcels, asker, cluster, history),
            new KeyWriter(record, parcels, asker, cluster, history),
            new KeyReader(parcels, asker, false, cluster),
            new KeyReader(parcels, asker, true, cluster)));
  }

  @Override
  public void stop() {
    clients.forEach(ChaosClient::stop);
  }

  @Override
  public void drain() throws InterruptedException {
    for (ChaosClient client : clients) {
      client.join();
    }
    for (Part part : parts) {
      long keys = part.parcels().keys();
      for (long number = 0; number < keys; number += Math.ceilDiv(keys, LAST_KEYS)) {
        String key = Parcels.key(number);
        cluster.await(
            () ->
                part.asker().askLatest(key)
                        && part.asker().askHistory(key, 0, Long.MAX_VALUE, 1_000)
                    ? null
                    : "there is no answer about " + key);
      }
    }
  }

  private List<KeyRecord> records() {
    return parts.stream().map(part -> part.asker().record()).toList();
  }

  @Override
  public Verdict check() {
    return KeyCheck.of(records());
  }

  @Override
  public Map<String, Supplier<Verdict>> plants() {
    var checks = new TreeMap<String, Supplier<Verdict>>();
    for (KeyWrong wrong : KeyWrong.values()) {
      checks.put(
          wrong.name(), () -> KeyCheck.of(records().stream().map(wrong::plantedIn).toList()));
    }
    return checks;
  }
}
