package dev.keelson.kafka.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.local.LocalCluster;
import dev.keelson.local.LocalNode;
import dev.keelson.node.ManyThreads;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(180)
class JavaClientIT {
  private final LocalCluster cluster = ManyThreads.nodes(3).start();
  private final Admin admin = Admin.create(settings(Map.of()));

  @BeforeEach
  void startNodes() {
    cluster.startAll();
  }

  @AfterAll
  void stopNodes() {
    admin.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void publishesToSeveralPartitionsAndReadsBack(String codec) throws Exception {
    List<TopicPartition> partitions = create(codec, 4);
    List<String> sent = new ArrayList<>(scans(1_000));
    sent.add("a long one ".repeat(80_000));
    try (var producer = producer(Map.of("compression.type", codec))) {
      for (int i = 0; i < sent.size(); i++) {
        producer.send(new ProducerRecord<>(codec, i % 4, "key", sent.get(i)));
      }
    }

    try (var consumer = consumer(partitions)) {
      List<ConsumerRecord<String, String>> read = read(consumer, sent.size());
      assertThat(read)
          .hasSameSizeAs(sent)
          .allMatch(r -> r.value().equals(sent.get((int) r.offset() * 4 + r.partition())));
    }
  }

  @Test
  void findsOffsetsByTimeAndDeletesOldRecords() throws Exception {
    TopicPartition partition = create("timed", 1).getFirst();
    long now = System.currentTimeMillis();
    try (var producer = producer(Map.of("compression.type", "zstd"))) {
      for (int i = 0; i < 100; i++) {
        producer.send(new ProducerRecord<>("timed", 0, now + 10L * i, "key", "scan"));
      }
    }

    try (var consumer = consumer(List.of(partition))) {
      assertThat(consumer.offsetsForTimes(Map.of(partition, now + 415)).values())
          .allMatch(found -> found.offset() == 42 && found.timestamp() == now + 420);
      assertThat(consumer.offsetsForTimes(Map.of(partition, now + 991)).get(partition)).isNull();
      assertThat(consumer.endOffsets(List.of(partition))).containsValue(100L);

      admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(60))).all().get();
      assertThat(consumer.beginningOffsets(List.of(partition))).containsValue(60L);
      assertThat(consumer.offsetsForTimes(Map.of(partition, now)).values())
          .allMatch(found -> found.offset() == 60);
      assertThat(read(consumer, 40).getFirst().offset()).isEqualTo(60);
    }
  }

  @Test
  void administersATopic() throws Exception {
    create("managed", 1);
    assertThatThrownBy(() -> create("managed", 1)).hasCauseInstanceOf(TopicExistsException.class);
    assertThat(admin.describeCluster().nodes().get()).isNotEmpty();

    var topic = new ConfigResource(ConfigResource.Type.TOPIC, "managed");
    var limit = new ConfigEntry("max.message.bytes", "1000");
    var change = List.of(new AlterConfigOp(limit, AlterConfigOp.OpType.SET));
    admin.incrementalAlterConfigs(Map.of(topic, change)).all().get();
    admin.createPartitions(Map.of("managed", NewPartitions.increaseTo(3))).all().get();
    // A node that knows of the new partition also knows of the limit, which came before it.
    try (var producer = producer(Map.of())) {
      var tooLong = producer.send(new ProducerRecord<>("managed", 2, "key", "x".repeat(2_000)));
      assertThatThrownBy(tooLong::get).hasCauseInstanceOf(RecordTooLargeException.class);
    }
    assertThat(admin.describeConfigs(List.of(topic)).all().get().values())
        .allMatch(config -> config.get("min.insync.replicas").value().equals("2"));

    admin.deleteTopics(List.of("managed")).all().get();
    try (var consumer = consumer(create("managed", 1))) {
      assertThat(consumer.endOffsets(consumer.assignment())).containsValue(0L);
    }
  }

  @Test
  void badInputClosesOnlyItsOwnConnection() throws Exception {
    create("calm", 1);
    try (var producer = producer(Map.of())) {
      producer.send(new ProducerRecord<>("calm", "before")).get();
      for (LocalNode node : cluster.nodes()) {
        assertIsRebuffed(node, ByteBuffer.allocate(8).putInt(Integer.MAX_VALUE).array());
        assertIsRebuffed(node, ByteBuffer.allocate(12).putInt(8).putInt(0x3_0001).array());
      }
      assertThat(producer.send(new ProducerRecord<>("calm", "after")).get().offset()).isOne();
    }
  }

  @Test
  void killedLeaderLosesAndDuplicatesNothing() throws Exception {
    List<TopicPartition> partitions = create("parcels", 1);
    List<String> sent = scans(6_000);
    List<Future<RecordMetadata>> answers = new ArrayList<>();
    List<ConsumerRecord<String, String>> read = new ArrayList<>();
    LocalNode victim = leaderOf("parcels");
    try (var producer = producer(Map.of("batch.size", 200, "linger.ms", 0));
        var consumer = consumer(partitions)) {
      for (String scan : sent) {
        answers.add(producer.send(new ProducerRecord<>("parcels", scan)));
        if (answers.size() == 100) {
          read.addAll(read(consumer, 100));
        } else if (answers.size() == 3_000) {
          victim.kill();
        }
      }
      read.addAll(read(consumer, sent.size() - read.size()));

      for (int i = 0; i < sent.size(); i++) {
        assertThat(answers.get(i).get().offset()).isEqualTo(i);
      }
      assertThat(consumer.endOffsets(partitions)).containsValue((long) sent.size());
    }
    assertThat(read).extracting(ConsumerRecord::value).isEqualTo(sent);
  }

  private static void assertIsRebuffed(LocalNode node, byte[] nonsense) throws IOException {
    try (var socket = new Socket(node.kafka().host(), node.kafka().port())) {
      socket.getOutputStream().write(nonsense);
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  private static List<String> scans(int count) {
    return IntStream.range(0, count).mapToObj(i -> "parcel " + i + " left the depot").toList();
  }

  private List<TopicPartition> create(String topic, int partitions) throws Exception {
    admin.createTopics(List.of(new NewTopic(topic, partitions, (short) 3))).all().get();
    return IntStream.range(0, partitions).mapToObj(i -> new TopicPartition(topic, i)).toList();
  }

  private LocalNode leaderOf(String topic) throws Exception {
    TopicDescription described =
        admin.describeTopics(List.of(topic)).allTopicNames().get().values().iterator().next();
    return cluster.node(described.partitions().getFirst().leader().id());
  }

  private Map<String, Object> settings(Map<String, Object> own) {
    var settings = new HashMap<>(own);
    settings.put("bootstrap.servers", cluster.bootstrapServers());
    return settings;
  }

  private KafkaProducer<String, String> producer(Map<String, Object> own) {
    return new KafkaProducer<>(settings(own), new StringSerializer(), new StringSerializer());
  }

  private KafkaConsumer<String, String> consumer(List<TopicPartition> partitions) {
    var consumer =
        new KafkaConsumer<>(
            settings(Map.of("auto.offset.reset", "earliest", "fetch.max.wait.ms", 100)),
            new StringDeserializer(),
            new StringDeserializer());
    consumer.assign(partitions);
    return consumer;
  }

  private static List<ConsumerRecord<String, String>> read(
      KafkaConsumer<String, String> consumer, int atLeast) {
    var read = new ArrayList<ConsumerRecord<String, String>>();
    while (read.size() < atLeast) {
      consumer.poll(Duration.ofMillis(100)).forEach(read::add);
    }
    return read;
  }
}
