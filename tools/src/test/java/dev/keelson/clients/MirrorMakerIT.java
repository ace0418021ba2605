package dev.keelson.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.local.LocalCluster;
import dev.keelson.local.LocalNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The steps of docs/migrating.md, with the settings that it gives, from a real Kafka broker. */
class MirrorMakerIT {
  private static final TopicPartition SCANS = new TopicPartition("scans", 0);

  /** MirrorMaker's own topics want three replicas, and this Kafka has one broker. */
  private static final String FOR_ONE_BROKER =
      """
      kafka.config.storage.replication.factor=1
      kafka.offset.storage.replication.factor=1
      kafka.status.storage.replication.factor=1
      offset-syncs.topic.replication.factor=1
      keelson->kafka.heartbeats.topic.replication.factor=1
      """;

  /** Never started. It only holds free ports. */
  @AutoClose private final LocalCluster spare = LocalCluster.ofNodes(1).build();

  private final LocalNode kafkaPorts = spare.node(1);
  @AutoClose private final LocalCluster cluster = LocalCluster.ofNodes(3).start();
  @AutoClose private final TopicsOf keelson = new TopicsOf(cluster.bootstrapServers());
  @AutoClose private final TopicsOf kafka = new TopicsOf(kafkaPorts.kafka().toString());

  @Test
  void topicsAndAGroupMoveOverAndTheGroupGoesOnFromWhereItWas(@TempDir Path folder)
      throws Exception {
    try (Program _ = startKafka(folder)) {
      fillKafka();
      assertThat(dispatch(kafka, 800)).isEqualTo(scans(200, 1_000));

      try (Program mirror = startMirror(folder, settingsFromTheGuide())) {
        TopicsOf.await(() -> offsetInKeelson() == 800, mirror::toString);
        kafka.publish("scans", scans(1_000, 1_050));
        TopicsOf.await(() -> keelson.readAll("scans").size() == 850, mirror::toString);
        TopicsOf.await(() -> keelson.readAll("parcels").size() == 301, mirror::toString);
      }
      assertThat(keelson.table("parcels")).hasSize(99).isEqualTo(kafka.table("parcels"));
    }

    assertThat(keelson.setting("parcels", "cleanup.policy")).isEqualTo("compact");
    assertThat(keelson.setting("scans", "retention.ms")).isEqualTo("86400000");
    assertThat(dispatch(keelson, 50)).isEqualTo(scans(1_000, 1_050));
  }

  /** MirrorMaker's own policy chooses the name. */
  @Test
  @KnownBug(id = "N34", failsWith = "the copy's name")
  void topicNamedLikeHeartbeatsKeepsItsName(@TempDir Path folder) throws Exception {
    try (Program _ = startKafka(folder)) {
      kafka.create("truck-heartbeats", 1, 1, Map.of());
      try (Program mirror = startMirror(folder, settingsFromTheGuide())) {
        Callable<List<String>> copies =
            () ->
                keelson.admin.listTopics().names().get().stream()
                    .filter(name -> name.contains("truck"))
                    .toList();
        TopicsOf.await(() -> !copies.call().isEmpty(), mirror::toString);
        assertThat(copies.call()).as("the copy's name").containsExactly("truck-heartbeats");
      }
    }
  }

  @Test
  void messageWithNoKeyFromBeforeCompactionIsCopied(@TempDir Path folder) throws Exception {
    try (Program _ = startKafka(folder)) {
      kafka.create("photos", 1, 1, Map.of());
      try (var producer = kafka.producer(Map.of())) {
        producer.send(new ProducerRecord<>("photos", "no key")).get();
      }
      kafka.set("photos", Map.of("cleanup.policy", "compact"));
      keelson.create("photos", 1, 3, Map.of("cleanup.policy", "compact"));
      try (Program mirror = startMirror(folder, settingsFromTheGuide())) {
        TopicsOf.await(
            () -> hasFailed(mirror) || keelson.readAll("photos").size() == 1, mirror::toString);
        assertThat(hasFailed(mirror)).as("the task has failed").isFalse();
      }
    }
  }

  /** No answer to a producer means "skip this topic", and one task copies both. */
  @Test
  @KnownBug(id = "L9", failsWith = "the task that copies scans")
  void topicWhoseSettingsAreRefusedStopsNoOther(@TempDir Path folder) throws Exception {
    try (Program _ = startKafka(folder)) {
      kafka.create("scans", 1, 1, Map.of());
      kafka.create("accounts", 1, 1, Map.of("unclean.leader.election.enable", "true"));
      String text = settingsFromTheGuide().replace("unclean.leader.election.enable, ", "");
      try (Program mirror = startMirror(folder, text)) {
        kafka.publish("scans", scans(0, 1));
        TopicsOf.await(() -> keelson.readAll("scans").size() == 1, mirror::toString);
        kafka.publish("accounts", List.of("a=1"));

        for (int copied = 1; copied < 50 && !hasFailed(mirror); copied++) {
          int count = copied + 1;
          kafka.publish("scans", scans(copied, count));
          TopicsOf.await(
              () -> hasFailed(mirror) || keelson.readAll("scans").size() == count,
              mirror::toString);
        }
        assertThat(hasFailed(mirror)).as("the task that copies scans has failed").isFalse();
      }
    }
  }

  private Program startKafka(Path folder) throws Exception {
    Program broker =
        KafkaProcesses.startBroker(folder, kafkaPorts.kafka().port(), kafkaPorts.peer().port());
    try {
      TopicsOf.await(
          () -> !kafka.admin.describeCluster().nodes().get().isEmpty(), broker::toString);
      return broker;
    } catch (AssertionError | Exception e) {
      broker.close();
      throw e;
    }
  }

  private static Program startMirror(Path folder, String settings) throws Exception {
    Path file = Files.writeString(folder.resolve("mm2.properties"), settings);
    return KafkaProcesses.start("org.apache.kafka.connect.mirror.MirrorMaker", file);
  }

  private static boolean hasFailed(Program mirror) {
    return mirror.toString().contains("Task is being killed");
  }

  /** The first scans are deleted, so that a message has another offset in each cluster. */
  private void fillKafka() throws Exception {
    kafka.create("scans", 1, 1, Map.of("retention.ms", "86400000"));
    kafka.publish("scans", scans(0, 1_000));
    kafka.admin.deleteRecords(Map.of(SCANS, RecordsToDelete.beforeOffset(200))).all().get();
    kafka.create("parcels", 3, 1, Map.of("cleanup.policy", "compact"));
    kafka.publish(
        "parcels", IntStream.range(0, 300).mapToObj(i -> "parcel" + i % 100 + "=" + i).toList());
    kafka.publish("parcels", List.of("parcel7="));
  }

  private String settingsFromTheGuide() throws Exception {
    String guide = Files.readString(Path.of("docs/migrating.md"));
    int start = guide.indexOf('\n', guide.indexOf("```properties"));
    return guide
            .substring(start, guide.indexOf("```", start))
            .replace("KAFKA_HOST:9092", kafkaPorts.kafka().toString())
            .replace("KEELSON_HOST:9092", cluster.bootstrapServers())
        + FOR_ONE_BROKER;
  }

  private long offsetInKeelson() throws Exception {
    var offsets = keelson.admin.listConsumerGroupOffsets("connect-dispatch");
    return Objects.requireNonNull(offsets.partitionsToOffsetAndMetadata().get().get(SCANS))
        .offset();
  }

  /** Reads as a member of the group, and commits. The group is named as a sink connector's is. */
  private static List<String> dispatch(TopicsOf cluster, int count) throws InterruptedException {
    var read = new ArrayList<String>();
    try (var consumer =
        cluster.consumer(Map.of("group.id", "connect-dispatch", "auto.offset.reset", "earliest"))) {
      consumer.subscribe(List.of("scans"));
      TopicsOf.await(
          () -> {
            consumer.poll(Duration.ofSeconds(1)).forEach(r -> read.add(r.key() + "=" + r.value()));
            return read.size() >= count;
          },
          read::toString);
      consumer.commitSync();
    }
    return read;
  }

  private static List<String> scans(int from, int to) {
    return IntStream.range(from, to).mapToObj(i -> "parcel" + i + "=scanned").toList();
  }
}
