package dev.keelson.upgrade;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.local.LocalNode;
import dev.keelson.security.SecureCluster;
import dev.keelson.security.TokenIssuer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * What a {@link FolderFixture} holds from feature level 5 on: transactions, a device whose keys
 * spread its numbers over partitions, retained MQTT messages, and revoked devices. Round 0 of these
 * is written before a checkpoint, and round 1 after it.
 */
final class LevelFiveContents {
  /** A token for the device that each round revokes, and then one for a device that stays. */
  static final String TOKENS = "tokens.txt";

  private static final int ROUNDS = 2;
  private static final int KEYS_PER_ROUND = 4;
  private static final Duration TOKEN_LIFE = Duration.ofDays(50 * 365);

  private LevelFiveContents() {}

  static void prepare(SecureCluster cluster, Path work) throws Exception {
    cluster.keelson("stream create orders");
    cluster.keelson("stream create doors --partitions 2");
    var issuer = TokenIssuer.withKeyId("one");
    Path keys = Files.writeString(work.resolve("keys.json"), issuer.publicKeys());
    cluster.keelson(
        "fleet add vans --issuer %s --audience %s --token-keys %s --read doors"
            .formatted(TokenIssuer.ISSUER, TokenIssuer.AUDIENCE, keys));
    long nowMillis = System.currentTimeMillis();
    Files.write(
        work.resolve(TOKENS),
        IntStream.rangeClosed(0, ROUNDS)
            .mapToObj(van -> TokenIssuer.claims("van-" + van, nowMillis, TOKEN_LIFE.toSeconds()))
            .map(issuer::sign)
            .toList());
  }

  static void write(SecureCluster cluster, int round) throws Exception {
    Map<String, Object> settings = cluster.kafkaSettings(cluster.admin());
    settings.put("transactional.id", "billing");
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("orders", "aborted " + round)).get();
      producer.abortTransaction();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("orders", "committed " + round));
      producer.commitTransaction();
    }
    // The marker follows the commit's answer, and the fixture's facts must count it.
    while (ordersIn(cluster, "read_committed").size() <= round) {
      Thread.sleep(100);
    }
    LocalNode node = cluster.nodes().node(1);
    for (int n = 0; n < KEYS_PER_ROUND; n++) {
      assertThat(publishKeyed(cluster, node, round * KEYS_PER_ROUND + n))
          .doesNotContain("\"duplicate\":true");
    }
    cluster.mosquitto(
        node, "mosquitto_pub -q 1 -r -t doors/gate-%d -m open-%d".formatted(round, round));
    cluster.keelson("fleet revoke vans --device van-" + round);
  }

  /** Changes no stream, so that it can be repeated with each node as the leader. */
  static void check(SecureCluster cluster, LocalNode node, Path work) throws Exception {
    assertThat(ordersIn(cluster, "read_committed")).containsExactly("committed 0", "committed 1");
    assertThat(ordersIn(cluster, "read_uncommitted"))
        .containsExactly("aborted 0", "committed 0", "aborted 1", "committed 1");
    try (var admin = Admin.create(cluster.kafkaSettings(cluster.admin()))) {
      assertThat(
              admin.describeTransactions(List.of("billing")).description("billing").get().state())
          .hasToString("CompleteCommit");
    }
    var retries = new ArrayList<String>();
    for (int sequence = 0; sequence < ROUNDS * KEYS_PER_ROUND; sequence++) {
      retries.add(publishKeyed(cluster, node, sequence));
    }
    assertThat(retries)
        .allMatch(answer -> answer.contains("\"duplicate\":true"))
        .anyMatch(answer -> answer.contains("\"partition\":0"))
        .anyMatch(answer -> answer.contains("\"partition\":1"));
    for (int round = 0; round < ROUNDS; round++) {
      assertThat(cluster.mosquitto(node, "mosquitto_sub -C 1 -W 60 -t doors/gate-" + round))
          .isEqualTo("open-" + round);
    }
    var statuses = new ArrayList<Integer>();
    for (String token : Files.readAllLines(work.resolve(TOKENS))) {
      statuses.add(statusOfAReadWith(token, cluster, node));
    }
    assertThat(statuses).containsExactly(401, 401, 200);
  }

  /** A node that has just stood still says to try again. */
  private static int statusOfAReadWith(String token, SecureCluster cluster, LocalNode node)
      throws Exception {
    for (; ; Thread.sleep(100)) {
      int status =
          cluster
              .http(node, null, "GET /v1/streams/doors", "Authorization", "Bearer " + token)
              .statusCode();
      if (status != 503) {
        return status;
      }
    }
  }

  private static List<String> ordersIn(SecureCluster cluster, String isolation) {
    Map<String, Object> settings = cluster.kafkaSettings(cluster.admin());
    settings.putAll(Map.of("isolation.level", isolation, "auto.offset.reset", "earliest"));
    var orders = new TopicPartition("orders", 0);
    var values = new ArrayList<String>();
    try (var reader = FolderFixture.consumer(settings)) {
      reader.assign(List.of(orders));
      long end = requireNonNull(reader.endOffsets(List.of(orders)).get(orders));
      while (reader.position(orders) < end) {
        reader.poll(Duration.ofMillis(100)).forEach(each -> values.add(each.value()));
      }
    }
    return values;
  }

  /** Retries as a device would, while a partition changes leaders. */
  private static String publishKeyed(SecureCluster cluster, LocalNode node, int sequence)
      throws Exception {
    String line = "POST /v1/streams/doors/messages?key=door-" + sequence;
    for (; ; Thread.sleep(100)) {
      var response =
          cluster.http(
              node, cluster.admin(), line, "Producer-Id", "sensor-3", "Sequence", "" + sequence);
      if (response.statusCode() != 503) {
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        return response.body();
      }
    }
  }
}
