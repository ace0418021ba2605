package dev.keelson.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.Ran;
import dev.keelson.local.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Kafka's tools for operators, each run as its script in {@code bin/} runs it. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AdminToolsIT {
  @AutoClose private final LocalCluster cluster = LocalCluster.ofNodes(4).start();

  @Test
  void configsShowsAndChangesSettings() throws Exception {
    run("TopicCommand", "--create --topic tuned --config segment.ms=60000");

    run(
        "ConfigCommand",
        "--alter --topic tuned --add-config compression.type=zstd --delete-config segment.ms");

    assertThat(run("ConfigCommand", "--describe --entity-type topics"))
        .contains("compression.type=zstd")
        .doesNotContain("segment.ms");
    assertThat(run("ConfigCommand", "--describe --broker 2 --all"))
        .contains("auto.create.topics.enable=true", "num.partitions=1");
  }

  @Test
  void reassignPartitionsMovesReplicasAndLeaderElectionFollows(@TempDir Path folder)
      throws Exception {
    run("TopicCommand", "--create --topic moved --replica-assignment 1:2");
    keelson("publish moved parcel");
    Path plan =
        Files.writeString(
            folder.resolve("plan.json"),
            """
        {"version": 1, "partitions": [
          {"topic": "moved", "partition": 0, "replicas": [4, 3, 2], "log_dirs": ["%s", "any", "any"]}]}
        """
                .formatted(cluster.node(4).dataDirectory()));

    assertThat(reassign("--execute --additional --reassignment-json-file " + plan))
        .contains("Successfully started");
    while (!reassign("--verify --reassignment-json-file " + plan)
        .contains("moved-0 is completed")) {
      assertThat(reassign("--list")).containsAnyOf("moved-0: replicas: 4,3,2,1", "No partition");
    }

    run("LeaderElectionCommand", "--election-type preferred --all-topic-partitions");
    assertThat(run("TopicCommand", "--describe --topic moved"))
        .containsPattern("Leader: 4\\s+Replicas: 4,3,2\\s+Isr: 4,3,2");
    assertThat(run("LogDirsCommand", "--describe --topic-list moved --broker-list 4"))
        .contains(cluster.node(4).dataDirectory().toString())
        .containsPattern("\"partition\":\"moved-0\",\"size\":[1-9]");
    assertThat(keelson("stream describe moved")).contains("pinned");
    keelson("stream unpin moved");
    assertThat(keelson("stream describe moved")).doesNotContain("pinned");
  }

  @Test
  void getOffsetsAndDescribeProducersShowWhatWasPublished() throws Exception {
    var settings = Map.<String, Object>of("bootstrap.servers", cluster.bootstrapServers());
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      for (long timeMillis : List.of(20L, 70L, 30L)) {
        producer.send(new ProducerRecord<>("timed", 0, timeMillis, "key", "parcel")).get();
      }
    }

    assertThat(run("GetOffsetShell", "--topic timed --time -3")).contains("timed:0:1");
    assertThat(run("GetOffsetShell", "--topic timed --time earliest-local")).contains("timed:0:0");
    assertThat(run("TransactionsCommand", "describe-producers --topic timed --partition 0"))
        .containsPattern("\\d{9}\\s+0\\s+-1\\s+2\\s+30\\s+None");
  }

  private String reassign(String options) throws Exception {
    return run("reassign.ReassignPartitionsCommand", options);
  }

  private String run(String tool, String options) throws Exception {
    return KafkaToolsIT.runOn(cluster.bootstrapServers(), tool, options);
  }

  private String keelson(String words) {
    return Ran.keelson((words + " --server " + cluster.node(1).http()).split(" ")).output();
  }
}
