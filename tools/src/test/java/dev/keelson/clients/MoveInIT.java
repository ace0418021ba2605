package dev.keelson.clients;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.local.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The harder cases of docs/migrating.md, with a second Keelson in the place of Kafka. */
class MoveInIT {
  private static final TopicPartition LEDGER = new TopicPartition("ledger", 0);

  @AutoClose private final LocalCluster targetNodes = LocalCluster.ofNodes(3).start();
  @AutoClose private final LocalCluster sourceNodes = LocalCluster.ofNodes(3).start();
  @AutoClose private final TopicsOf target = new TopicsOf(targetNodes.bootstrapServers());
  @AutoClose private final TopicsOf source = new TopicsOf(sourceNodes.bootstrapServers());

  @Test
  void moveAfterARehearsalCopiesEverything(@TempDir Path folder) throws Exception {
    source.create("ledger", 1, 3, Map.of());
    source.publish("ledger", List.of("first=1"));
    rehearseAndForget(folder);
    source.publish("ledger", List.of("last=1"));

    try (Program mirror = start(folder, moveSettings())) {
      awaitCopy(mirror, target, "ledger", "last");
    }
    assertThat(target.table("ledger")).containsOnlyKeys("first", "last");
  }

  @Test
  void groupSkipsNothingThoughTheRehearsedMessagesHaveExpired(@TempDir Path folder)
      throws Exception {
    source.create("ledger", 1, 3, Map.of());
    source.publish("ledger", nCopies(100, "expired=1"));
    rehearseAndForget(folder);
    source.admin.deleteRecords(Map.of(LEDGER, RecordsToDelete.beforeOffset(100))).all().get();
    source.publish("ledger", nCopies(200, "unread=1"));
    commit(source, "late", 100);
    commit(source, "done", 300);

    try (Program mirror = start(folder, moveSettings())) {
      TopicsOf.await(() -> committed(target, "done") == startOfLedger() + 200, mirror::toString);
    }
    assertThat(committed(target, "late")).isIn(0L, startOfLedger());
  }

  /** The copy begins where the rehearsal's ended. */
  private long startOfLedger() throws Exception {
    var earliest = target.admin.listOffsets(Map.of(LEDGER, OffsetSpec.earliest()));
    return earliest.partitionResult(LEDGER).get().offset();
  }

  private void rehearseAndForget(Path folder) throws Exception {
    try (Program mirror = start(folder, moveSettings())) {
      awaitPosition(mirror, target, "mm2-offsets.kafka.internal");
    }
    deleteIfThere(target, List.of("ledger"));
    deleteIfThere(target, inGuide("migrating", "stream delete (.*)"));
    deleteIfThere(source, inGuide("migrating", "--delete --topic (.*)"));
  }

  private static void deleteIfThere(TopicsOf cluster, List<String> streams) throws Exception {
    var existing = cluster.admin.listTopics().names().get();
    cluster.admin.deleteTopics(streams.stream().filter(existing::contains).toList()).all().get();
  }

  private static void commit(TopicsOf cluster, String group, long offset) throws Exception {
    var offsets = Map.of(LEDGER, new OffsetAndMetadata(offset));
    cluster.admin.alterConsumerGroupOffsets(group, offsets).all().get();
  }

  /** 0 if there is none. */
  private static long committed(TopicsOf cluster, String group) throws Exception {
    var offsets = cluster.admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata();
    return offsets.get().getOrDefault(LEDGER, new OffsetAndMetadata(0)).offset();
  }

  private String moveSettings() throws Exception {
    return settings("migrating")
        .replace("KAFKA_HOST:9092", sourceNodes.bootstrapServers())
        .replace("KEELSON_HOST:9092", targetNodes.bootstrapServers());
  }

  @Test
  void groupThatIsBehindTheFirstCopiedMessageSkipsNothing(@TempDir Path folder) throws Exception {
    source.create("ledger", 1, 3, Map.of());
    source.publish("ledger", List.of("read=1", "gone=1", "unread=1"));
    commit(source, "late", 1);
    commit(source, "done", 3);
    source.admin.deleteRecords(Map.of(LEDGER, RecordsToDelete.beforeOffset(2))).all().get();
    try (Program mirror = start(folder, moveSettings())) {
      TopicsOf.await(() -> committed(target, "done") == 1, mirror::toString);
    }

    var reset = inGuide("migrating", "`auto.offset.reset=(.*?)`").stream().findFirst();
    try (var member =
        target.consumer(Map.of("group.id", "late", "auto.offset.reset", reset.orElse("latest")))) {
      member.assign(List.of(LEDGER));
      assertThat(member.position(LEDGER)).isZero();
    }
  }

  private static void awaitCopy(Program mirror, TopicsOf target, String stream, String key)
      throws Exception {
    TopicsOf.await(() -> target.table(stream).containsKey(key), mirror::toString);
  }

  private static void awaitPosition(Program mirror, TopicsOf target, String positions)
      throws Exception {
    TopicsOf.await(
        () -> target.table(positions).keySet().stream().anyMatch(key -> key.contains("ledger")),
        mirror::toString);
  }

  /** The first group of each match. */
  private static List<String> inGuide(String guide, String regex) throws Exception {
    String text = Files.readString(Path.of("docs", guide + ".md"));
    return Pattern.compile(regex).matcher(text).results().map(found -> found.group(1)).toList();
  }

  /** Positions are saved each second, where the guides leave that at a minute. */
  private static String settings(String guide) throws Exception {
    return inGuide(guide, "(?s)(clusters = .*?)```").getFirst()
        + "keelson.offset.flush.interval.ms=1000\n";
  }

  private static Program start(Path folder, String settings) throws Exception {
    Path file = Files.writeString(folder.resolve("mirror.properties"), settings);
    return KafkaProcesses.start("org.apache.kafka.connect.mirror.MirrorMaker", file);
  }
}
