package dev.keelson.bucket;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.cli.Ran;
import dev.keelson.http.network.Json;
import dev.keelson.local.LocalCluster;
import dev.keelson.local.LocalNode;
import dev.keelson.security.SecureCluster;
import dev.keelson.security.client.ClientAccess;
import dev.keelson.security.setup.Keyring;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A secured cluster is destroyed under load, and restored from a real MinIO onto empty nodes with a
 * prefix of their own. The tests share that one disaster.
 */
@Timeout(180)
@SuppressWarnings("NullAway.Init") // The steps of the set-up fill the fields in.
class RestoreIT {
  private static final String OLD = "s3://" + Minio.BUCKET + "/old";
  private static final List<TopicPartition> SCANS =
      IntStream.range(0, 3).mapToObj(i -> new TopicPartition("scans", i)).toList();
  private static final String[] NUMBERED = {"Producer-Id", "truck-7", "Sequence", "0"};

  private record Place(int partition, long offset) {}

  private record Ack(Place place, String value, long nanos) {}

  private static final Queue<Ack> ACKS = new ConcurrentLinkedQueue<>();
  private static final Set<Place> HANDLED = new HashSet<>();

  @TempDir static Path scratch;
  private static Minio minio;
  private static SecureCluster cluster;
  private static String readersPassword;
  private static String leaversPassword;
  private static String lastPosition;
  private static long destroyedNanos;
  private static Instant destroyedAt;
  private static JsonNode report;

  @BeforeAll
  @Timeout(300)
  static void destroyAndRestore() throws Exception {
    minio = new Minio(scratch);
    try (var old = new SecureCluster(scratch.resolve("old"), nodes(OLD), _ -> {})) {
      fill(old);
      loadAndDestroy(old);
    }
    Path secrets = scratch.resolve("new");
    cluster =
        new SecureCluster(
            secrets,
            nodes("s3://" + Minio.BUCKET + "/new"),
            node -> {
              if (node.id() == 3) {
                assertThat(init(secrets, node, OLD + "-typo").err()).contains("it has no backup");
                report = Json.MAPPER.readTree(init(secrets, node, OLD).output());
              }
            });
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.close();
    minio.close();
  }

  private static LocalCluster.Builder nodes(String archive) {
    return minio.configure(LocalCluster.ofNodes(3)).withMqtt().flags("--archive", archive);
  }

  private static Ran init(Path secrets, LocalNode node, String url) throws IOException {
    String config = new Keyring(secrets).commandSettings().toString();
    return Ran.keelson(
        "init", "--restore", url, "--json", "--config", config, "-s", node.http().toString());
  }

  private static void fill(SecureCluster old) throws Exception {
    old.keelson("stream create scans --partitions 3");
    old.keelson("stream create parcels --set cleanup.policy=compact --set segment.ms=1000");
    for (String idle : List.of("idle", "deleted", "expired")) {
      old.keelson("stream create " + idle);
      old.http(old.admin(), "POST /v1/streams/" + idle + "/messages", NUMBERED);
    }
    readersPassword = old.keelson("user add reader --read idle").strip();
    leaversPassword = old.keelson("user add leaver --read idle").strip();
    old.keelson("user delete leaver --yes");
    old.keelson("stream create orders");
    old.mosquitto(old.nodes().node(1), "mosquitto_sub -c -i truck-7 -q 1 -t orders/truck-7 -E");
    old.mosquitto(old.nodes().node(1), "mosquitto_pub -q 1 -t orders/truck-7 -m return");
    old.mosquitto(old.nodes().node(1), "mosquitto_pub -q 1 -r -t orders/depot -m open");
  }

  /** For long enough that the first seconds' messages are over a minute old. */
  private static void loadAndDestroy(SecureCluster old) throws Exception {
    var producer = producer(old);
    var group = consumer(old, "dispatch");
    group.subscribe(List.of("scans"));
    long untilNanos = System.nanoTime() + SECONDS.toNanos(65);
    for (int i = 0; System.nanoTime() < untilNanos; i++) {
      String value = "scan " + i;
      var _ =
          producer.send(
              new ProducerRecord<>("scans", i % 3, "truck", value),
              (saved, failure) -> {
                if (failure == null) {
                  ACKS.add(
                      new Ack(
                          new Place(saved.partition(), saved.offset()), value, System.nanoTime()));
                }
              });
      var _ = producer.send(new ProducerRecord<>("parcels", "parcel " + i % 20, value));
      if (i % 10 == 0) {
        group.poll(Duration.ZERO).forEach(record -> HANDLED.add(placeOf(record)));
        group.commitAsync();
        Thread.sleep(20);
      }
    }
    producer.flush();
    lastPosition = page(old, "end").path("position").asText();
    destroyedNanos = System.nanoTime();
    destroyedAt = Instant.now();
    old.nodes().nodes().forEach(LocalNode::kill);
    producer.close(Duration.ZERO);
    group.close(CloseOptions.timeout(Duration.ZERO));
  }

  @Test
  void everyMessageThatWasAcknowledgedAMinuteBeforeIsAtItsOffset() {
    Map<Place, String> found = readScans();

    assertThat(ACKS)
        .filteredOn(ack -> ack.nanos < destroyedNanos - SECONDS.toNanos(60))
        .isNotEmpty()
        .allMatch(ack -> ack.place.offset < reportedEnd(ack.place.partition));
    assertThat(ACKS)
        .allMatch(
            ack ->
                Objects.equals(
                    found.get(ack.place),
                    ack.place.offset < reportedEnd(ack.place.partition) ? ack.value : null));
    assertThat(Instant.parse(report.path("metadataAsOf").asText()))
        .isBetween(destroyedAt.minusSeconds(60), destroyedAt.plusSeconds(1));
  }

  @Test
  void aGroupGoesOnFromItsOffsetsAndSkipsNothing() {
    try (var producer = producer(cluster)) {
      SCANS.forEach(
          each -> {
            var _ = producer.send(new ProducerRecord<>("scans", each.partition(), "truck", "new"));
          });
    }
    var handled = new HashSet<>(HANDLED);
    try (var group = consumer(cluster, "dispatch")) {
      assertThat(group.committed(Set.copyOf(SCANS)).values())
          .hasSize(3)
          .allMatch(committed -> committed.offset() > 0);
      group.assign(SCANS);
      for (int news = 0; news < 3; ) {
        for (var record : group.poll(Duration.ofMillis(100))) {
          handled.add(placeOf(record));
          news += record.value().equals("new") ? 1 : 0;
        }
      }
    }

    assertThat(readScans().keySet()).allMatch(handled::contains);
  }

  @Test
  void aPositionOfTheOldClusterGoesBackToTheRestoredEnd() throws Exception {
    long next = Long.parseLong(lastPosition.replaceFirst("\\..*", "")) + 1;

    assertThat(page(cluster, lastPosition).path("recovered").path("safeOffset").asLong(next))
        .isEqualTo(Math.min(next, reportedEnd(0)));
  }

  @Test
  void aDevicesRetryIsADuplicate() throws Exception {
    var answer = cluster.http(cluster.admin(), "POST /v1/streams/idle/messages", NUMBERED);

    assertThat(answer.body()).contains("\"duplicate\":true");
    assertThat(cluster.read("idle")).containsExactly("parcel");
  }

  @Test
  void aCompactedStreamHasEveryKey() {
    assertThat(
            readAll(List.of(new TopicPartition("parcels", 0))).stream()
                .map(ConsumerRecord::key)
                .distinct())
        .hasSize(20);
  }

  @Test
  void usersKeepTheirPasswordsAndRulesAndARemovedOneStaysOut() throws Exception {
    ClientAccess reader = cluster.access("reader", readersPassword);
    String read = "GET /v1/streams/idle/messages?from=0";

    assertThat(cluster.http(reader, read).statusCode()).isEqualTo(200);
    assertThat(cluster.refusalOf(reader, read.replace("idle", "scans"))).isEqualTo(403);
    assertThat(cluster.refusalOf(cluster.access("leaver", leaversPassword), read)).isEqualTo(401);
  }

  @Test
  void mqttHasItsSessionsAndRetainedMessages() {
    assertThat(
            cluster.mosquitto(
                cluster.nodes().node(1),
                "mosquitto_sub -c -i truck-7 -q 1 -t orders/none -C 1 -W 60"))
        .isEqualTo("return");
    assertThat(
            cluster.mosquitto(cluster.nodes().node(1), "mosquitto_sub -t orders/depot -C 1 -W 60"))
        .isEqualTo("open");
  }

  @Test
  void aHealthyClusterNoLongerNeedsTheOldPrefix() throws Exception {
    while (!cluster.attempt("status --json").out().contains("\"health\":\"healthy\"")) {
      Thread.sleep(200);
    }
    Map<Place, String> before = readScans();

    minio
        .keys("old/")
        .forEach(key -> minio.client.deleteObject(one -> one.bucket(Minio.BUCKET).key(key)));
    Thread.sleep(Duration.ofSeconds(12)); // The nodes' caches forget what they have read.

    assertThat(readScans()).isEqualTo(before);
  }

  @Test
  void aDeletedStreamComesBack() throws Exception {
    cluster.keelson("stream delete deleted --yes");

    assertThat(cluster.keelson("stream restore deleted")).contains("as it was");
    assertThat(readAll(List.of(new TopicPartition("deleted", 0))))
        .extracting(ConsumerRecord::value)
        .containsExactly("parcel");
    assertThat(cluster.attempt("stream restore never").err())
        .contains("no deleted stream named never");
  }

  @Test
  void messagesThatExpiredByMistakeComeBack() throws Exception {
    List<TopicPartition> expired = List.of(new TopicPartition("expired", 0));
    cluster.keelson("stream set expired --retention 1ms --yes");
    while (cluster.keelson("stream describe expired --json").contains("\"startOffset\":0,")) {
      Thread.sleep(200);
    }
    assertThat(readAll(expired)).isEmpty();

    cluster.keelson("stream set expired --retention 7d");
    cluster.keelson("stream restore expired");

    assertThat(readAll(expired)).extracting(ConsumerRecord::value).containsExactly("parcel");
  }

  private static long reportedEnd(int partition) {
    return report
        .path("partitions")
        .valueStream()
        .filter(
            end ->
                end.path("stream").asText().equals("scans")
                    && end.path("partition").asInt() == partition)
        .findFirst()
        .orElseThrow()
        .path("endOffset")
        .asLong();
  }

  private static JsonNode page(SecureCluster nodes, String from) throws Exception {
    return Json.MAPPER.readTree(
        nodes
            .http(nodes.admin(), "GET /v1/streams/scans/messages?partition=0&from=" + from)
            .body());
  }

  private static Map<Place, String> readScans() {
    return readAll(SCANS).stream()
        .collect(Collectors.toMap(RestoreIT::placeOf, ConsumerRecord::value));
  }

  private static List<ConsumerRecord<String, String>> readAll(List<TopicPartition> partitions) {
    var records = new ArrayList<ConsumerRecord<String, String>>();
    try (var reader = consumer(cluster, "audit")) {
      reader.assign(partitions);
      Map<TopicPartition, Long> ends = reader.endOffsets(partitions);
      while (ends.entrySet().stream()
          .anyMatch(end -> reader.position(end.getKey()) < end.getValue())) {
        reader.poll(Duration.ofMillis(100)).forEach(records::add);
      }
    }
    return records;
  }

  private static Place placeOf(ConsumerRecord<String, String> record) {
    return new Place(record.partition(), record.offset());
  }

  private static KafkaProducer<String, String> producer(SecureCluster nodes) {
    return new KafkaProducer<>(
        nodes.kafkaSettings(nodes.admin()), new StringSerializer(), new StringSerializer());
  }

  private static KafkaConsumer<String, String> consumer(SecureCluster nodes, String group) {
    Map<String, Object> settings = nodes.kafkaSettings(nodes.admin());
    settings.putAll(
        Map.of("group.id", group, "auto.offset.reset", "earliest", "enable.auto.commit", false));
    return new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
  }
}
