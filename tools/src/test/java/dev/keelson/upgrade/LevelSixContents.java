package dev.keelson.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keelson.security.SecureCluster;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * What a {@link FolderFixture} holds from feature level 6 on: where a deleted stream ended, offsets
 * that a transaction committed, and an MQTT session that is away while its stream grows. Round 0 of
 * these is written before a checkpoint, and round 1 after it.
 */
final class LevelSixContents {

  private static final int ROUNDS = 2;
  private static final String SESSION = "mosquitto_sub -c -i crane-1 -q 2 -t jobs/# ";

  private LevelSixContents() {}

  static boolean areAmong(List<String> facts) {
    return facts.stream().anyMatch(fact -> fact.startsWith("stream jobs"));
  }

  static void prepare(SecureCluster cluster) throws Exception {
    cluster.keelson("stream create jobs --partitions 1");
    mosquitto(cluster, SESSION + "-E");
  }

  static void write(SecureCluster cluster, int round) throws Exception {
    assertThat(firstOffsetOfANew("ended-" + round, cluster)).isZero();
    mosquitto(cluster, "mosquitto_pub -q 2 -t jobs/crane -m before-" + round);
    try (var admin = Admin.create(cluster.kafkaSettings(cluster.admin()))) {
      admin.deleteTopics(List.of("ended-" + round)).all().get();
      admin.createPartitions(Map.of("jobs", NewPartitions.increaseTo(round + 2))).all().get();
    }
    mosquitto(cluster, "mosquitto_pub -q 2 -t jobs/crane -m after-" + round);
    commitAnOffsetInATransaction(cluster, "copiers-" + round);
  }

  /** Adds streams and uses up the session's messages, so it comes last. The offsets are facts. */
  static void checkOnce(SecureCluster cluster) throws Exception {
    assertThat(mosquitto(cluster, SESSION + "-W 60 -C " + 2 * ROUNDS).lines())
        .containsExactly("before-0", "after-0", "before-1", "after-1");
    for (int round = 0; round < ROUNDS; round++) {
      assertThat(firstOffsetOfANew("ended-" + round, cluster)).isPositive();
    }
  }

  private static void commitAnOffsetInATransaction(SecureCluster cluster, String group) {
    Map<String, Object> settings = cluster.kafkaSettings(cluster.admin());
    settings.putAll(Map.of("transactional.id", "copier", "group.id", group));
    try (var producer =
            new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        var reader = FolderFixture.consumer(settings)) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.sendOffsetsToTransaction(
          Map.of(new TopicPartition("scans", 1), new OffsetAndMetadata(200)),
          reader.groupMetadata());
      producer.commitTransaction();
    }
  }

  /** Numbered, so that a retry while the partition elects its leader adds no message. */
  private static long firstOffsetOfANew(String stream, SecureCluster cluster) throws Exception {
    cluster.keelson("stream create " + stream + " --partitions 1");
    String line = "POST /v1/streams/" + stream + "/messages";
    for (; ; Thread.sleep(100)) {
      var response = cluster.http(cluster.admin(), line, "Producer-Id", "probe", "Sequence", "0");
      if (response.statusCode() != 503) {
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        return new ObjectMapper().readTree(response.body()).required("offset").asLong();
      }
    }
  }

  private static String mosquitto(SecureCluster cluster, String line) throws Exception {
    return cluster.mosquitto(cluster.nodes().node(1), line);
  }
}
