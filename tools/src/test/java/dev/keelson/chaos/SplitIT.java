package dev.keelson.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.local.LocalCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Nodes 4 and 5 are cut off from the other three, but not from clients. */
@Timeout(value = 90, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SplitIT {
  @AutoClose private final PeerProxy proxy = new PeerProxy();

  @AutoClose
  private final LocalCluster cluster = LocalCluster.ofNodes(5).peersVia(proxy::extension).start();

  @Test
  void javaClientsThatKnowOnlyTheSmallerSideFindTheirPartitionOnTheOther() throws Exception {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            cluster.node(4).kafka().toString(),
            "auto.offset.reset",
            "earliest");
    try (var admin = Admin.create(settings)) {
      // Node 4 goes on leading the second, so it has no reason to hang up.
      var scans = new NewTopic("scans", Map.of(0, List.of(4, 1, 2)));
      var notes = new NewTopic("notes", Map.of(0, List.of(4, 5, 3)));
      admin.createTopics(List.of(scans, notes)).all().get();
      while (!isLedBy4(admin, "scans") || !isLedBy4(admin, "notes")) {
        Thread.sleep(100);
      }
    }
    List<String> sent = IntStream.range(0, 10).mapToObj(Integer::toString).toList();
    var read = new ArrayList<String>();
    try (var producer =
            new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        var consumer =
            new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(new TopicPartition("scans", 0)));
      for (String value : sent) {
        producer.send(new ProducerRecord<>("scans", value)).get();
        while (!read.contains(value)) {
          consumer.poll(Duration.ofMillis(50)).forEach(record -> read.add(record.value()));
        }
        split();
      }
      assertThat(producer.partitionsFor("scans").getFirst().leader().id()).isIn(1, 2);
    }

    assertThat(read).isEqualTo(sent);
  }

  /** Some of the groups have their coordinator's majority on the other side. */
  @Test
  void javaConsumersThatKnowOnlyTheSmallerSideFindTheirCoordinatorsOnTheOther() throws Exception {
    String address = cluster.node(4).kafka().toString();
    try (var admin = Admin.create(Map.<String, Object>of("bootstrap.servers", address))) {
      admin.createTopics(List.of(new NewTopic("notes", Map.of(0, List.of(4, 5, 3))))).all().get();
      commitAsTenGroups(address);
      split();
      while (admin.describeCluster().nodes().get().size() == 5) {
        Thread.sleep(100);
      }
    }

    commitAsTenGroups(address);
  }

  private static void commitAsTenGroups(String address) {
    var offsets = Map.of(new TopicPartition("notes", 0), new OffsetAndMetadata(0));
    for (int group = 0; group < 10; group++) {
      Map<String, Object> settings = Map.of("bootstrap.servers", address, "group.id", "g" + group);
      try (var consumer =
          new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
        consumer.commitSync(offsets);
        assertThat(consumer.committed(offsets.keySet())).isEqualTo(offsets);
      }
    }
  }

  private static boolean isLedBy4(Admin admin, String topic) throws Exception {
    return admin.describeTopics(List.of(topic)).allTopicNames().get().values().stream()
        .map(described -> described.partitions().getFirst().leader())
        .allMatch(leader -> leader != null && leader.id() == 4);
  }

  private void split() {
    for (int larger = 1; larger <= 3; larger++) {
      for (int smaller = 4; smaller <= 5; smaller++) {
        proxy.cut(larger, smaller);
        proxy.cut(smaller, larger);
      }
    }
  }
}
