package dev.keelson.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.local.LocalCluster;
import dev.keelson.local.LocalNode;
import dev.keelson.security.SecureCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * A second {@link FolderFixture}, of what only a troubled cluster stores from feature level 7 on: a
 * spare that votes, and an open transaction that began after a recovery. Its fourth node is dead,
 * and is left out.
 */
final class TroubledFixture {
  static final String SUFFIX = "-troubled.tar.xz";

  private static final String STREAM = "scans";
  private static final String ID = "billing";
  private static final Pattern VOTING_SPARE = Pattern.compile("\"follower\"[^}]*\"spare\":true");

  private TroubledFixture() {}

  static void make(Path work, Path archive) throws Exception {
    try (SecureCluster cluster = FolderFixture.start(work, LocalCluster.ofNodes(4), _ -> {});
        var admin = Admin.create(cluster.kafkaSettings(cluster.admin()))) {
      var scans = new NewTopic(STREAM, Map.of(0, List.of(1, 2, 4)));
      admin
          .createTopics(List.of(scans, new NewTopic("pair", Map.of(0, List.of(1, 4)))))
          .all()
          .get();
      var producer = producer(cluster);
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(STREAM, "history"));
      producer.commitTransaction();

      cluster.nodes().node(4).kill();
      awaitSpare(cluster);
      FolderFixture.recover(work, cluster.nodes().node(1), "pair --lost 4");
      cluster.settle();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(STREAM, "open")).get();

      cluster.nodes().node(3).restart(); // Its checkpoint then says that it lacks history.
      cluster.nodes().node(3).awaitReady();
      awaitSpare(cluster);
      cluster.nodes().nodes().forEach(LocalNode::kill);
      producer.close(Duration.ZERO);
    }
    FolderFixture.pack(work, archive, List.of());
  }

  static void check(Path work) throws Exception {
    try (SecureCluster cluster = FolderFixture.open(work, _ -> {});
        var admin = Admin.create(cluster.kafkaSettings(cluster.admin()));
        var producer = producer(cluster)) {
      awaitSpare(cluster);
      // It times out, if the fixture is old.
      assertThat(admin.describeTransactions(List.of(ID)).description(ID).get().state().toString())
          .isIn("Ongoing", "PrepareEpochFence", "PrepareAbort", "CompleteAbort");
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(STREAM, "later"));
      producer.commitTransaction();
      assertThat(cluster.read(STREAM)).startsWith("history");
    }
  }

  private static void awaitSpare(SecureCluster cluster) throws Exception {
    String line = "GET /v1/streams/" + STREAM;
    while (!VOTING_SPARE.matcher(cluster.http(cluster.admin(), line).body()).find()) {
      Thread.sleep(100);
    }
  }

  private static KafkaProducer<String, String> producer(SecureCluster cluster) {
    Map<String, Object> settings = cluster.kafkaSettings(cluster.admin());
    settings.putAll(Map.of("transactional.id", ID, "transaction.timeout.ms", 900_000));
    return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
  }
}
