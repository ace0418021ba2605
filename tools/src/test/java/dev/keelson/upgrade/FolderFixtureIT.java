package dev.keelson.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import dev.keelson.cli.Ran;
import dev.keelson.local.LocalNode;
import dev.keelson.node.Version;
import dev.keelson.schema.Feature;
import dev.keelson.security.SecureCluster;
import dev.keelson.security.client.ClientAccess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Starts this build on the data folder that each release has left. */
@Timeout(600)
class FolderFixtureIT {
  /** A copied folder needs a recovery, after which a partition goes on at an offset like this. */
  private static final String JUMPED = "1\\d{3}0{6}";

  @TempDir Path folder;

  /** The clusters run at once, since each mostly waits. */
  @TestFactory
  Stream<DynamicTest> everyKeptFolderIsRead() throws IOException {
    var tests = Stream.<DynamicTest>builder();
    for (Path archive : kept()) {
      var reading =
          new FutureTask<Path>(
              () -> {
                check(archive, folder);
                return archive;
              });
      Thread.ofPlatform().daemon().start(reading);
      tests.add(dynamicTest(archive.getFileName().toString(), () -> awaitOrCancel(reading)));
    }
    return tests.build();
  }

  @Test
  void thisReleaseHasLeftAFolder() throws IOException {
    if (!Version.current().endsWith("-SNAPSHOT")) {
      assertThat(kept())
          .as("the kept folders; bin/make-fixture makes one")
          .contains(FolderFixture.KEPT.resolve(Version.current() + ".tar.xz"));
    }
  }

  @Test
  void folderThatIsLostBeforeTheMigrationIsRebuiltOnAnEmptyNode() throws Exception {
    Path work = unpack(FolderFixture.KEPT.resolve("level-1.tar.xz"), folder);
    Ran.program("", "rm", "-r", work.resolve("n3").toString()).output();

    try (SecureCluster cluster = FolderFixture.open(work, _ -> {})) {
      FolderFixture.awaitHealth(cluster);
      leadEverythingFrom(cluster.nodes().node(3), cluster);

      assertThat(FolderFixture.levelOf(cluster)).isEqualTo(Feature.BASE_LEVEL);
      assertThat(FolderFixture.factsOf(cluster))
          .containsAll(Files.readAllLines(work.resolve(FolderFixture.FACTS)));
    }
  }

  /** A first start after 0.2.0 counts as a reboot, so the other two elect nobody by themselves. */
  @Test
  void securedClusterMigratesWithoutANodeThatIsGivenUp() throws Exception {
    Path work = unpack(FolderFixture.KEPT.resolve("level-1.tar.xz"), folder);
    Ran.program("", "rm", "-r", work.resolve("n3").toString()).output();
    SecureCluster.Watcher beforeTheThirdStarts =
        node -> {
          if (node.id() == 2) {
            node.awaitLog("waits for nodes [3]");
            FolderFixture.recover(work, node, "--lost 3"); // The controller.
            node.awaitLog("to compare their logs");
            FolderFixture.recover(work, node, "--lost 3"); // The streams.
            while (FolderFixture.keelson(work, node, "node dead 3 --yes").exitCode() != 0) {
              assertThat(node.isRunning()).isTrue();
            }
            node.awaitLog("the migration is done");
          }
        };

    try (SecureCluster cluster = FolderFixture.open(work, beforeTheThirdStarts)) {
      cluster.keelson("recover --resume-cleanup");
      var facts = FolderFixture.factsOf(cluster);
      for (String fact : Files.readAllLines(work.resolve(FolderFixture.FACTS))) {
        assertThat(facts).as(fact).anyMatch(found -> isSameButForAJump(found, fact));
      }
    }
  }

  private static void awaitOrCancel(FutureTask<Path> reading) throws Exception {
    try {
      reading.get(10, TimeUnit.MINUTES);
    } finally {
      reading.cancel(true);
    }
  }

  private static Path unpack(Path archive, Path folder) throws IOException {
    Path work = Files.createTempDirectory(folder, "unpacked");
    Ran.program("", "tar", "-xf", archive.toString(), "-C", work.toString()).output();
    return work;
  }

  private static List<Path> kept() throws IOException {
    try (Stream<Path> files = Files.list(FolderFixture.KEPT)) {
      return files.filter(file -> file.toString().contains(".tar.")).sorted().toList();
    }
  }

  /** A partition's checksum covers the offset of each message. */
  private static boolean isSameButForAJump(String found, String kept) {
    return found
        .replaceFirst(" to " + JUMPED + ",", " to the end,")
        .equals(kept.replaceFirst(" to \\d+,", " to the end,"));
  }

  static void check(Path archive, Path folder) throws Exception {
    Path work = unpack(archive, folder);
    if (archive.toString().endsWith(TroubledFixture.SUFFIX)) {
      TroubledFixture.check(work);
      return;
    }
    List<String> kept = Files.readAllLines(work.resolve(FolderFixture.FACTS));

    try (SecureCluster cluster = FolderFixture.open(work, _ -> {})) {
      while (FolderFixture.levelOf(cluster) < Feature.BASE_LEVEL) {
        Thread.sleep(100);
      }
      if (kept.stream().anyMatch(fact -> fact.startsWith("stream " + FolderFixture.EXPIRED))) {
        assertThat(cluster.nodes().node(3).log()).contains("is copying older messages");
        assertThatExpiredMessagesReturn(cluster);
        // The status is degraded until then.
        cluster.keelson("stream delete --yes " + FolderFixture.EXPIRED + ".returned");
      }
      FolderFixture.awaitHealth(cluster);
      boolean isCopy = cluster.nodes().nodes().size() == 1;
      for (LocalNode node : cluster.nodes().nodes()) {
        leadEverythingFrom(node, cluster);
        var facts = FolderFixture.factsOf(cluster);
        for (String fact : kept) {
          assertThat(facts)
              .as("led by node %d: %s", node.id(), fact)
              .anyMatch(found -> isCopy ? isSameButForAJump(found, fact) : found.equals(fact));
        }
        ClientAccess user =
            cluster.access(
                FolderFixture.USER, Files.readString(work.resolve(FolderFixture.PASSWORD_FILE)));
        assertThat(cluster.http(node, user, "GET /v1/streams/scans").statusCode()).isEqualTo(200);
        assertThat(cluster.refusalOf(user, "GET /v1/streams/devices")).isEqualTo(403);
        for (int sequence = 0; sequence < 2; sequence++) {
          assertThat(FolderFixture.publishAsDevice(cluster, sequence))
              .contains("\"duplicate\":true");
        }
        if (Files.exists(work.resolve(LevelFiveContents.TOKENS))) {
          LevelFiveContents.check(cluster, node, work);
        }
      }
      assertThat(FolderFixture.publishAsDevice(cluster, 2))
          .containsPattern("\"offset\":" + (isCopy ? JUMPED : "2") + "\\b");
      if (LevelSixContents.areAmong(kept)) {
        LevelSixContents.checkOnce(cluster);
      }
      if (QueueContents.areAmong(kept)) {
        QueueContents.checkOnce(cluster);
      }
      assertThat(cluster.nodes().logs()).doesNotContain("damage", "may have lost data");
    }
  }

  private static void assertThatExpiredMessagesReturn(SecureCluster cluster) throws Exception {

    Map<String, Object> settings = cluster.kafkaSettings(cluster.admin());
    settings.putAll(
        Map.of(
            "group.id",
            "returned",
            "auto.offset.reset",
            "earliest",
            "allow.auto.create.topics",
            false));
    var returned = new ArrayList<String>();
    try (var reader = FolderFixture.consumer(settings)) {
      reader.subscribe(List.of(FolderFixture.EXPIRED + ".returned"));
      while (returned.size() < 100) {
        reader.poll(Duration.ofMillis(100)).forEach(each -> returned.add(each.value()));
      }
    }
    assertThat(returned)
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(5_000, 5_100).mapToObj(n -> "scan " + n).toList());
  }

  private static void leadEverythingFrom(LocalNode leader, SecureCluster cluster) throws Exception {
    var order = new ArrayList<>(cluster.nodes().nodes().stream().map(LocalNode::id).toList());
    Collections.rotate(order, 1 - leader.id());
    try (var admin = Admin.create(cluster.kafkaSettings(cluster.admin()))) {
      var streams = admin.listTopics().names().get();
      var moves = new HashMap<TopicPartition, Optional<NewPartitionReassignment>>();
      do {
        moves.clear();
        for (var stream : admin.describeTopics(streams).allTopicNames().get().values()) {
          for (var each : stream.partitions()) {
            if (each.leader() == null || each.leader().id() != leader.id()) {
              moves.put(
                  new TopicPartition(stream.name(), each.partition()),
                  Optional.of(new NewPartitionReassignment(order)));
            }
          }
        }
        admin.alterPartitionReassignments(moves).all().get();
        Thread.sleep(500);
      } while (!moves.isEmpty());
    }
  }
}
