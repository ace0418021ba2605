package dev.keelson.clients;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.local.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The backup of docs/operations.md, with the settings that it gives. */
class BackupIT {
  @AutoClose private final LocalCluster mainNodes = LocalCluster.ofNodes(3).start();
  @AutoClose private final LocalCluster backupNodes = LocalCluster.ofNodes(3).start();
  @AutoClose private final TopicsOf main = new TopicsOf(mainNodes.bootstrapServers());
  @AutoClose private final TopicsOf backup = new TopicsOf(backupNodes.bootstrapServers());

  @Test
  void largeMessageIsCopied(@TempDir Path folder) throws Exception {
    main.create("photos", 1, 3, Map.of("max.message.bytes", "8388608"));
    publish(new ProducerRecord<>("photos", "key", "x".repeat(8_388_000)));

    assertIsCopied(folder);
  }

  @Test
  @KnownBug(id = "N15", failsWith = "the task has failed")
  void messageWithNoKeyFromBeforeCompactionIsCopied(@TempDir Path folder) throws Exception {
    main.create("photos", 1, 3, Map.of());
    publish(new ProducerRecord<>("photos", "no key"));
    var compact =
        new AlterConfigOp(new ConfigEntry("cleanup.policy", "compact"), AlterConfigOp.OpType.SET);
    var photos = new ConfigResource(ConfigResource.Type.TOPIC, "photos");
    main.admin.incrementalAlterConfigs(Map.of(photos, List.of(compact))).all().get();
    backup.create("photos", 1, 3, Map.of("cleanup.policy", "compact"));

    assertIsCopied(folder);
  }

  private void publish(ProducerRecord<String, String> record) throws Exception {
    try (var producer = main.producer(Map.of("max.request.size", 9_000_000))) {
      producer.send(record).get();
    }
  }

  private void assertIsCopied(Path folder) throws Exception {
    String guide = Files.readString(Path.of("docs/operations.md"));
    int start = guide.indexOf("clusters = main, backup");
    String text =
        guide
            .substring(start, guide.indexOf("```", start))
            .replace("MAIN_HOST:9092", mainNodes.bootstrapServers())
            .replace("BACKUP_HOST:9092", backupNodes.bootstrapServers());
    Path settings = Files.writeString(folder.resolve("backup.properties"), text);
    try (Program mirror =
        KafkaProcesses.start("org.apache.kafka.connect.mirror.MirrorMaker", settings)) {
      Supplier<Boolean> hasFailed = () -> mirror.toString().contains("Task is being killed");
      TopicsOf.await(
          () -> hasFailed.get() || backup.readAll("photos").size() == 1, mirror::toString);
      assertThat(hasFailed.get()).as("the task has failed").isFalse();
    }
  }
}
