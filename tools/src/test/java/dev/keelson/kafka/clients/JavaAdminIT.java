package dev.keelson.kafka.clients;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.Ran;
import dev.keelson.local.LocalCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.AlterConfigOp.OpType;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/** Topics' creation and settings, through Kafka's Java client. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class JavaAdminIT {
  @AutoClose
  private final LocalCluster cluster =
      LocalCluster.ofNodes(3).flags("--default-partitions", "4").start();

  private final Map<String, Object> client =
      Map.of(
          "bootstrap.servers", cluster.bootstrapServers(),
          "key.serializer", StringSerializer.class,
          "value.serializer", StringSerializer.class,
          "key.deserializer", StringDeserializer.class,
          "value.deserializer", StringDeserializer.class);

  @AutoClose private final Admin admin = Admin.create(client);
  @AutoClose private final KafkaProducer<String, String> producer = new KafkaProducer<>(client);

  @Test
  void firstMessageCreatesItsTopic() throws Exception {
    producer.send(new ProducerRecord<>("new", "parcel")).get();

    var options = new DescribeTopicsOptions().includeAuthorizedOperations(true);
    TopicDescription topic =
        requireNonNull(
            admin.describeTopics(List.of("new"), options).allTopicNames().get().get("new"));
    assertThat(topic.partitions())
        .hasSize(4)
        .allMatch(partition -> partition.replicas().size() == 3);
    assertThat(topic.authorizedOperations()).contains(AclOperation.WRITE).hasSize(8);
  }

  @Test
  void everySettingOfKafkasIsTakenAtKafkasOwnValueAndReportedBack() throws Exception {
    var kafkas = new TreeMap<String, String>();
    LogConfig.configKeys().values().stream()
        .filter(key -> !key.internalConfig)
        .forEach(
            key -> kafkas.put(key.name, ConfigDef.convertToString(key.defaultValue, key.type)));

    admin.createTopics(List.of(new NewTopic("copied", 1, (short) 3).configs(kafkas))).all().get();

    assertThat(settingsOf("copied").entries())
        .hasSize(kafkas.size())
        .allMatch(entry -> entry.value().equals(kafkas.get(entry.name())) && !entry.isDefault());
  }

  @Test
  void settingThatWouldWeakenAPromiseIsRefusedByName() throws Exception {
    var unclean =
        new NewTopic("strict", 1, (short) 3)
            .configs(Map.of("unclean.leader.election.enable", "true"));
    try (var other = Admin.create(client)) {
      assertThatThrownBy(() -> other.createTopics(List.of(unclean)).all().get())
          .hasCauseInstanceOf(InvalidConfigurationException.class)
          .hasMessageContaining("unclean.leader.election.enable");
    }

    admin.createTopics(List.of(new NewTopic("strict", 1, (short) 3))).all().get();

    assertThatThrownBy(() -> admin.createTopics(List.of(unclean)).all().get())
        .hasCauseInstanceOf(TopicExistsException.class);
    var all = new AlterConfigOp(new ConfigEntry("min.insync.replicas", "3"), OpType.SET);
    assertThatThrownBy(
            () ->
                admin.incrementalAlterConfigs(Map.of(resource("strict"), List.of(all))).all().get())
        .hasMessageContaining("min.insync.replicas");
  }

  @Test
  void appendTimeAndCodecApplyToKafkaAndHttpAlike() throws Exception {
    keelson(
        "stream create stamped --set message.timestamp.type=LogAppendTime --set compression.type=zstd");
    String text = "parcel ".repeat(10_000);

    RecordMetadata saved = producer.send(new ProducerRecord<>("stamped", 0, 5L, "key", text)).get();
    keelson("publish stamped " + "x".repeat(70_000));

    var read = new ArrayList<ConsumerRecord<String, String>>();
    try (var consumer = new KafkaConsumer<String, String>(client)) {
      consumer.assign(List.of(new TopicPartition("stamped", 0)));
      consumer.seekToBeginning(consumer.assignment());
      while (read.size() < 2) {
        consumer.poll(Duration.ofMillis(100)).forEach(read::add);
      }
    }
    assertThat(read).allMatch(message -> message.timestampType() == TimestampType.LOG_APPEND_TIME);
    assertThat(read.getFirst().value()).isEqualTo(text);
    assertThat(read.getFirst().timestamp()).isEqualTo(saved.timestamp()).isGreaterThan(5);
    String page =
        Ran.program(
                "",
                "curl",
                "-sf",
                cluster.node(2).httpUri("/v1/streams/stamped/messages?from=0").toString())
            .output();
    assertThat(page.replace("parcel ", "")).contains(Long.toString(saved.timestamp()), "xxx");
    assertThat(admin.describeLogDirs(List.of(1, 2, 3)).allDescriptions().get().values())
        .flatMap(Map::values)
        .allMatch(
            folder ->
                requireNonNull(folder.replicaInfos().get(new TopicPartition("stamped", 0))).size()
                    < 5_000);
  }

  private static ConfigResource resource(String topic) {
    return new ConfigResource(ConfigResource.Type.TOPIC, topic);
  }

  private Config settingsOf(String topic) throws Exception {
    return requireNonNull(
        admin.describeConfigs(List.of(resource(topic))).all().get().get(resource(topic)));
  }

  private void keelson(String words) {
    Ran.keelson((words + " --server " + cluster.node(1).http()).split(" ")).output();
  }
}
