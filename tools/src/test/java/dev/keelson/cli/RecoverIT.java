package dev.keelson.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.local.LocalCluster;
import dev.keelson.local.LocalNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An operator's worst day, against real nodes. */
@Timeout(300)
class RecoverIT {
  private static final TopicPartition SCANS = new TopicPartition("scans", 0);

  private final LocalCluster cluster = LocalCluster.ofNodes(3).start();

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void allFoldersAreMovedAndThenTwoDisksAreLost() throws Exception {
    keelson("stream create scans").output();
    piped("publish scans", "parcel 1\nparcel 2\n").output();
    try (Admin admin = admin()) {
      admin.alterConsumerGroupOffsets("depot", Map.of(SCANS, new OffsetAndMetadata(1))).all().get();
    }
    assertThat(keelson("recover").output()).isEqualTo("Nothing needs a recovery.\n");

    cluster.nodes().forEach(LocalNode::stop);
    for (LocalNode node : cluster.nodes()) {
      String move = "mv $0 $0.old && cp -a $0.old $0 && rm -r $0.old";
      Ran.program("", "sh", "-c", move, node.dataDirectory().toString()).output();
    }
    cluster.nodes().forEach(LocalNode::start);
    assertThat(recover()).containsPattern("scans/0 +node \\d +2 +2 +none known");
    piped("publish scans", "parcel 3\n").output();

    statusOnceItSays("all is well");
    // Only the leader is sure to have the last message already.
    int survivor = leaderOfScans();
    List<LocalNode> lost = cluster.nodes().stream().filter(node -> node.id() != survivor).toList();
    lost.forEach(LocalNode::kill);
    lost.forEach(LocalNode::wipe);
    lost.forEach(LocalNode::start);
    assertThat(recover())
        .containsPattern("scans/0 +node " + survivor + " +(\\d+000001) +\\1 +unknown");
    piped("publish scans", "parcel 4\n").output();

    LocalNode restored = cluster.node(survivor);
    assertThat(Ran.keelson("recover", "--restored", restored.dataDirectory().toString()).err())
        .contains("is in use");
    restored.stop();
    assertThat(piped("tail scans --from start", "").output())
        .isEqualTo("parcel 1\nparcel 2\nparcel 3\nparcel 4\n");
    assertThat(piped("tail scans -n 3", ""))
        .returns("parcel 2\nparcel 3\nparcel 4\n", Ran::output)
        .returns("", Ran::err);
    try (Admin admin = admin()) {
      var offsets = admin.listConsumerGroupOffsets("depot").partitionsToOffsetAndMetadata().get();
      assertThat(offsets.values()).extracting(OffsetAndMetadata::offset).containsExactly(1L);
    }

    int copiesNoticed = restored.log().split("copied", -1).length;
    Ran.keelson("recover", "--restored", restored.dataDirectory().toString()).output();
    restored.start();
    restored.awaitReady();
    assertThat(restored.log().split("copied", -1)).hasSize(copiesNoticed + 1);
    statusOnceItSays("all is well");
  }

  @Test
  void whatAReturningReplicaHadBeyondTheSurvivorCanBeRead() throws Exception {
    keelson("stream create scans").output();
    piped("publish scans", "parcel 1\n").output();
    statusOnceItSays("all is well");
    LocalNode survivor = cluster.node(1);
    LocalNode ahead = cluster.node(2);
    survivor.stop();
    piped("publish scans", "parcel 2\nparcel 3\n").output();
    ahead.kill();
    cluster.node(3).kill();
    survivor.start();
    while (!keelson("recover --confirm " + planId()).err().contains("add --lost 2,3")) {
      Thread.onSpinWait();
    }
    assertThat(keelson("recover").err()).contains("add --lost 2,3 --confirm");
    while (keelson("recover --lost 2,3 --confirm " + planId()).exitCode() != 0) {
      Thread.onSpinWait();
    }
    ahead.start();
    cluster.node(3).start();
    resumeCleanup();
    statusOnceItSays("scans.returned");
    while (keelson("status").out().contains("has set aside")) {
      Thread.onSpinWait();
    }

    String returned = piped("tail scans.returned --from start --json", "").output();
    assertThat(returned).containsPattern("\"first\":\\{\"epoch\":\\d+,\"offset\":2}.*parcel 3");
    keelson("stream create again").output();
    piped("publish again --from-json", returned).output();
    assertThat(piped("tail again --from start", "").output()).endsWith("parcel 3\n");

    var command = new ArrayList<>(List.of(LocalCluster.launcher().toString(), "recover", "--read"));
    try (var files = Files.newDirectoryStream(ahead.dataDirectory(), "*.set-aside-*")) {
      files.forEach(file -> command.add(file.toString()));
    }
    String kept = piped("tail scans --from start", "").output();
    assertThat(kept + Ran.program(new byte[0], command).output())
        .isEqualTo("parcel 1\nparcel 2\nparcel 3\n");
    Path first =
        Path.of(
            command.stream().skip(3).filter(n -> !n.contains("stream0-")).findAny().orElseThrow());
    Path twin =
        first.resolveSibling(
            first.getFileName().toString().replace("-returned", "-cleaned-1-returned"));
    command.add(Files.createLink(twin, first).toString());
    assertThat(kept + Ran.program(new byte[0], command).output())
        .as("with a segment under two names")
        .isEqualTo("parcel 1\nparcel 2\nparcel 3\n");
    assertThat(Ran.program("", "sh", "-c", String.join(" ", command) + " >/dev/full").exitCode())
        .as("the exit code when the messages cannot be written")
        .isEqualTo(1);
    command.add("--json");
    assertThat(Ran.program(new byte[0], command).output())
        .containsPattern("\"offset\":2,.*\"value\":\"parcel 3\"");
  }

  /** A description names no leader during a hand-off, or while the leader cannot be confirmed. */
  private int leaderOfScans() {
    Matcher leader = Pattern.compile("\"leader\":(\\d+)").matcher("");
    while (!leader.reset(keelson("stream describe scans --json").output()).find()) {
      Thread.onSpinWait();
    }
    return Integer.parseInt(leader.group(1));
  }

  private String planId() {
    String shown = keelson("recover").out();
    return shown.startsWith("Plan") && shown.contains("scans/0") ? shown.split(" ", 3)[1] : "none";
  }

  /** Returns the plan that was shown. */
  private String recover() {
    statusOnceItSays("run 'keelson recover'");
    Ran shown = keelson("recover");
    while (shown.out().contains("Not recovered")
        || !shown.out().contains("and 9 partitions")
        || shown.out().contains("unreachable nodes")) {
      shown = keelson("recover"); // Not every node has started and caught up yet.
    }
    assertThat(shown.exitCode()).isEqualTo(3);
    assertThat(keelson("recover --confirm 0123").err()).contains("Make a new plan");
    String id = shown.out().split(" ", 3)[1];
    assertThat(keelson("recover --confirm " + id).output())
        .startsWith("Recovered the controller and 9 partitions.");
    if (shown.out().contains("--resume-cleanup")) {
      resumeCleanup();
    }
    statusOnceItSays("all is well");
    return shown.out();
  }

  private void resumeCleanup() {
    statusOnceItSays("retention and compaction are paused in scans");
    while (keelson("recover --resume-cleanup").exitCode() != 0) {
      Thread.onSpinWait(); // The controller may still be waiting for its nodes.
    }
  }

  private void statusOnceItSays(String text) {
    while (!keelson("status").out().contains(text)) {
      Thread.onSpinWait();
    }
  }

  private Admin admin() {
    return Admin.create(Map.of("bootstrap.servers", cluster.bootstrapServers()));
  }

  private Ran keelson(String words) {
    return Ran.keelson(arguments(words).toArray(String[]::new));
  }

  private Ran piped(String words, String input) {
    var command = new ArrayList<>(List.of(LocalCluster.launcher().toString()));
    command.addAll(arguments(words));
    return Ran.program(input.getBytes(UTF_8), command);
  }

  private List<String> arguments(String words) {
    var servers = cluster.nodes().stream().map(node -> node.http().toString()).toList();
    return List.of((words + " --server " + String.join(",", servers)).split(" "));
  }
}
