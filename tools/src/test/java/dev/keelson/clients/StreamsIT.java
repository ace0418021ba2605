package dev.keelson.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.local.LocalCluster;
import dev.keelson.local.LocalNode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.CloseOptions;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StoreQueryParameters;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.Grouped;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.processor.StateRestoreListener;
import org.apache.kafka.streams.state.QueryableStoreTypes;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kafka Streams at its default settings, counting scans by depot through a repartition topic. */
class StreamsIT {
  private static final String CHANGELOG = "counter-totals-changelog";
  private static final int DEPOTS = 2_000;

  @AutoClose private final LocalCluster cluster = LocalCluster.ofNodes(3).start();
  @AutoClose private final TopicsOf topics = new TopicsOf(cluster.bootstrapServers());
  private final Map<String, Long> expected = new TreeMap<>();
  private final AtomicLong restored = new AtomicLong();

  @Test
  void countSurvivesItsRestartAndTheDeathOfANode(@TempDir Path folder) throws Exception {
    topics.create("scans", 3, 3, Map.of());
    scan(5_000);
    count(folder.resolve("first"), () -> {});
    assertThat(topics.setting(CHANGELOG, "cleanup.policy")).isEqualTo("compact");

    // As in Kafka, an open segment is not compacted, and by default it stays open for a week.
    topics.set(CHANGELOG, Map.of("segment.ms", "1000", "min.cleanable.dirty.ratio", "0.01"));
    count(
        folder.resolve("first"),
        () -> {
          scan(5_000);
          leaderOfChangelog().kill();
          scan(5_000);
        });
    cluster.startAll();
    TopicsOf.await(
        () -> topics.readAll(CHANGELOG).size() == DEPOTS && replicasAgreeInSize(), cluster::logs);
    List<String> records = recordsServedBy(1);
    assertThat(records).hasSize(DEPOTS).isEqualTo(recordsServedBy(2)).isEqualTo(recordsServedBy(3));

    // Another node serves the changelog to an instance that has no state at all.
    leaderOfChangelog().kill();
    restored.set(0);
    count(folder.resolve("second"), () -> scan(1_000));
    assertThat(restored.get()).isPositive().isLessThanOrEqualTo(DEPOTS);
  }

  private interface Step {
    void run() throws Exception;
  }

  /** Runs the application until its totals are right, before {@code meanwhile} and after it. */
  private void count(Path stateFolder, Step meanwhile) throws Exception {
    var builder = new StreamsBuilder();
    builder.stream("scans", Consumed.with(Serdes.String(), Serdes.String()))
        .groupBy((_, depot) -> depot, Grouped.with(Serdes.String(), Serdes.String()))
        .count(Materialized.as("totals"));
    var settings = new Properties();
    settings.put("application.id", "counter");
    settings.put("bootstrap.servers", cluster.bootstrapServers());
    settings.put("state.dir", stateFolder.toString());
    try (var streams = new KafkaStreams(builder.build(), settings)) {
      streams.setGlobalStateRestoreListener(new RestoreCounter());
      streams.start();
      awaitTotals(streams);
      meanwhile.run();
      awaitTotals(streams);
      // Otherwise the next instance would wait 45 s for this one's session to end.
      streams.close(
          CloseOptions.groupMembershipOperation(CloseOptions.GroupMembershipOperation.LEAVE_GROUP));
    }
  }

  private void awaitTotals(KafkaStreams streams) throws InterruptedException {
    var totals = new TreeMap<String, Long>();
    var query =
        StoreQueryParameters.fromNameAndType(
            "totals", QueryableStoreTypes.<String, Long>keyValueStore());
    TopicsOf.await(
        () -> {
          totals.clear();
          try (var all = streams.store(query).all()) {
            all.forEachRemaining(total -> totals.put(total.key, total.value));
          }
          return totals.equals(expected);
        },
        () -> streams.state() + " with " + totals + "\n" + cluster.logs());
  }

  private void scan(int count) throws Exception {
    var scans = new ArrayList<String>();
    for (int parcel = 0; parcel < count; parcel++) {
      String depot = "depot" + (parcel < DEPOTS ? parcel : parcel * parcel % DEPOTS);
      scans.add("parcel" + parcel + "=" + depot);
      expected.merge(depot, 1L, Long::sum);
    }
    topics.publish("scans", scans);
  }

  /**
   * Each replica compacts in its own time, and a consumer sees only the leader's. They end with the
   * same records, but not with the same few entries that hold none, such as those of elections. A
   * partition that has yet to be compacted is larger by 2,800 bytes or more, though packed.
   */
  private boolean replicasAgreeInSize() throws Exception {
    var nodes = topics.admin.describeLogDirs(List.of(1, 2, 3)).allDescriptions().get().values();
    var sizes =
        nodes.stream()
            .mapToLong(
                folders ->
                    folders.values().stream()
                        .flatMap(folder -> folder.replicaInfos().entrySet().stream())
                        .filter(replica -> replica.getKey().topic().equals(CHANGELOG))
                        .mapToLong(replica -> replica.getValue().size())
                        .sum())
            .summaryStatistics();
    return sizes.getMax() - sizes.getMin() < 1_000;
  }

  /** Has the node lead all of the changelog, and reads its replicas. */
  private List<String> recordsServedBy(int node) throws Exception {
    var order = new NewPartitionReassignment(List.of(node, node % 3 + 1, (node + 1) % 3 + 1));
    var moves = new HashMap<TopicPartition, Optional<NewPartitionReassignment>>();
    for (TopicPartitionInfo each : partitionsOfChangelog()) {
      moves.put(new TopicPartition(CHANGELOG, each.partition()), Optional.of(order));
    }
    topics.admin.alterPartitionReassignments(moves).all().get();
    TopicsOf.await(
        () -> partitionsOfChangelog().stream().allMatch(each -> each.leader().id() == node),
        cluster::logs);
    return topics.readAll(CHANGELOG).stream()
        .map(each -> List.of(each.partition(), each.offset(), each.key(), each.value()).toString())
        .sorted()
        .toList();
  }

  private LocalNode leaderOfChangelog() throws Exception {
    return cluster.node(partitionsOfChangelog().getFirst().leader().id());
  }

  private List<TopicPartitionInfo> partitionsOfChangelog() throws Exception {
    var described = topics.admin.describeTopics(List.of(CHANGELOG)).allTopicNames().get();
    return Objects.requireNonNull(described.get(CHANGELOG)).partitions();
  }

  private final class RestoreCounter implements StateRestoreListener {
    @Override
    public void onRestoreStart(TopicPartition partition, String store, long from, long to) {}

    @Override
    public void onBatchRestored(TopicPartition partition, String store, long to, long records) {
      restored.addAndGet(records);
    }

    @Override
    public void onRestoreEnd(TopicPartition partition, String store, long records) {}
  }
}
