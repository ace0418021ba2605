package dev.keelson.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.Ran;
import dev.keelson.local.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A recovery gives up nodes 2 and 3 of a secured cluster, and they come back. */
@Timeout(300)
class ReturnedStreamIT {
  private static final String READ = "GET /v1/streams/scans.returned/messages?from=0";

  private final SecureCluster cluster;

  ReturnedStreamIT(@TempDir Path folder) throws IOException {
    cluster = new SecureCluster(folder, 3);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void lostMessageReturnsWholeToTheStreamsReadersAndStaysUntilItIsDeleted() throws Exception {
    try (Admin admin = Admin.create(cluster.kafkaSettings(cluster.admin()))) {
      var scans =
          new NewTopic("scans", 1, (short) 3)
              .configs(Map.of("message.timestamp.type", "LogAppendTime"));
      admin.createTopics(List.of(scans)).all().get();
    }
    var reader = cluster.addUser("reader", "--read scans");
    var snooper = cluster.addUser("snooper", "--read scans.returned");
    cluster.nodes().node(1).stop();
    long timeMillis = publish();
    giveUpTheOthersAndBringThemBack();

    // A node can return its messages before it has become the partition's second voter.
    String status = statusOnceItSays("have come back");
    while (status.contains("is saving nothing")) {
      status = statusOnceItSays("have come back");
    }
    assertThat(status)
        .startsWithIgnoringCase("degraded")
        .contains("publish again", "keelson stream delete scans.returned");
    assertIsThePublish(firstOf("scans.returned", cluster.kafkaSettings(reader)), timeMillis);
    assertThat(cluster.http(reader, READ).body()).contains("left the depot");
    assertThat(cluster.http(cluster.admin(), "GET /metrics").body())
        .contains("keelson_returned_streams 1");
    assertThat(cluster.refusalOf(snooper, READ)).isEqualTo(403);
    assertThat(cluster.refusalOf(cluster.admin(), "POST /v1/streams/scans.returned/messages"))
        .isEqualTo(403);
    assertThat(cluster.attempt("recover --append scans.returned").err()).contains("publish again");
    assertThat(cluster.refusalOf(cluster.admin(), "POST /v1/recovery/append?stream=scans.returned"))
        .isEqualTo(400);

    cluster.keelson("stream delete scans.returned --yes");

    assertThat(cluster.refusalOf(cluster.admin(), READ)).isEqualTo(404);
    assertThat(statusOnceItSays("ealthy")).doesNotContain("returned");
  }

  @Test
  void recoverRefusesToGiveUpNodesThatAreOnlyCutOff() throws Exception {
    cluster.keelson("stream create scans");
    cluster.attempt("fault cut 1").output();

    Ran refused = cluster.attempt("recover --lost 2,3 --confirm " + planId());

    assertThat(refused.exitCode()).isEqualTo(1);
    assertThat(refused.err()).contains("Nothing changed", "still running (2,3)");
  }

  private void giveUpTheOthersAndBringThemBack() {
    List<LocalNode> others = cluster.nodes().nodes().subList(1, 3);
    others.forEach(LocalNode::kill);
    cluster.nodes().node(1).startWithoutFounding();
    while (cluster.attempt("recover --lost 2,3 --confirm " + planId()).exitCode() != 0) {
      Thread.onSpinWait();
    }
    others.forEach(LocalNode::startWithoutFounding);
  }

  private String planId() {
    String shown = "";
    while (!shown.startsWith("Plan") || !shown.contains("scans/0") || shown.contains("Not rec")) {
      shown = cluster.attempt("recover").out();
    }
    return shown.split(" ", 3)[1];
  }

  private long publish() throws Exception {
    Map<String, Object> settings = cluster.kafkaSettings(cluster.admin());
    settings.put("compression.type", "zstd");
    var message = new ProducerRecord<>("scans", "parcel 7", "left the depot");
    message.headers().add("scanner", "12".getBytes(UTF_8));
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      return producer.send(message).get().timestamp();
    }
  }

  private static void assertIsThePublish(ConsumerRecord<String, String> message, long timeMillis) {
    assertThat(message.key()).isEqualTo("parcel 7");
    assertThat(message.value()).isEqualTo("left the depot");
    assertThat(message.headers().lastHeader("scanner").value()).asString(UTF_8).isEqualTo("12");
    assertThat(message.timestamp()).isEqualTo(timeMillis);
  }

  private static ConsumerRecord<String, String> firstOf(
      String topic, Map<String, Object> settings) {
    var messages = new ArrayList<ConsumerRecord<String, String>>();
    var text = new StringDeserializer();
    settings.put("auto.offset.reset", "earliest");
    try (var consumer = new KafkaConsumer<>(settings, text, text)) {
      consumer.assign(List.of(new TopicPartition(topic, 0)));
      while (messages.isEmpty()) {
        consumer.poll(Duration.ofSeconds(1)).forEach(messages::add);
      }
    }
    assertThat(messages).hasSize(1);
    return messages.getFirst();
  }

  private String statusOnceItSays(String text) {
    String status = "";
    while (!status.contains(text)) {
      status = cluster.attempt("status").out();
    }
    return status;
  }
}
