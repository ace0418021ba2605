package dev.keelson.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.Ran;
import dev.keelson.local.LocalCluster;
import dev.keelson.local.LocalNode;
import dev.keelson.schema.Feature;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What an operator sees of a cluster from which no upgrade rolls. */
@Timeout(600)
class MigrationIT {
  private final LocalCluster cluster = LocalCluster.ofNodes(3).archiveInFolder().build();
  private final Path bucket = cluster.directory().resolve("archive");

  @AfterEach
  void stop() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({"0.4.0, 4", "0.5.0, 5", "0.6.0, 6"})
  void nodesCanGoBackUntilAllAreUpgradedOrDeclaredDead(String release, int level) throws Exception {
    startAllOn(release, "--max-feature-level", String.valueOf(level));
    keelson(cluster, "stream create scans --partitions 1").output();
    keelson(cluster, "publish scans --producer-id depot first").output();

    LocalNode third = upgrade(3);
    assertThatThrownBy(
            () -> {
              third.start();
              third.awaitReady();
            })
        .hasMessageContainingAll("has exited", "at feature level " + level, "Stop every node");
    startAllOn(release);

    startTwoOfThreeUpgraded();
    assertThat(keelson(cluster, "status").out()).contains("waits for nodes [3]");
    cluster.nodes().forEach(LocalNode::kill);
    startAllOn(release);
    keelson(cluster, "publish scans second").output();

    startTwoOfThreeUpgraded();
    // Nodes that have just started give a peer some seconds before they call it down.
    while (!keelson(cluster, "node list").out().contains(" down ")) {
      Thread.sleep(100);
    }
    // Node 2 was stopped while node 1 was away, and so made node 3 its witness.
    assertThat(keelson(cluster, "status").out()).contains("keelson node vouch");
    keelson(cluster, "node vouch 2 --yes").output();
    while (keelson(cluster, "node dead 3 --yes").exitCode() != 0) {
      Thread.sleep(100);
    }
    cluster.node(1).awaitLog("the migration is done");
    keelson(cluster, "publish scans third").output();

    assertThat(tail(cluster, "scans")).containsSubsequence("first", "second", "third");
    assertThat(keelson(cluster, "feature raise --to 2").output())
        .contains("at level " + Feature.BASE_LEVEL);
  }

  @Test
  void bucketOfLevelFiveIsRestoredAndServesAfterAMigration() throws Exception {
    startAllOn("0.4.0");
    keelson(
            cluster,
            "stream create scans --partitions 1 --set local.retention.ms=1000 --set segment.ms=1000")
        .output();
    keelson(cluster, "publish scans first").output();

    keelson(cluster, "stream create retired --partitions 1").output();
    keelson(cluster, "publish retired farewell").output();
    awaitBackupOf("farewell");
    keelson(cluster, "stream delete retired --yes").output();
    keelson(cluster, "publish scans second").output();
    awaitBackupOf("second");
    cluster.nodes().forEach(node -> upgrade(node.id()));

    try (LocalCluster restored = LocalCluster.ofNodes(3).archiveInFolder().build()) {
      restored.nodes().forEach(LocalNode::startWithoutFounding);
      keelson(restored, "init --restore file://" + bucket).output();
      assertThat(tail(restored, "scans")).containsSubsequence("first", "second");
    }

    cluster.startAll();
    awaitHealth();
    keelson(cluster, "publish scans third").output();
    assertThat(tail(cluster, "scans")).containsSubsequence("first", "second", "third");
    awaitBackupOf("third");
    keelson(cluster, "feature raise --yes").output();
    assertThat(keelson(cluster, "stream restore retired").output()).contains("lack");
    assertThat(tail(cluster, "retired")).contains("farewell");
  }

  /** Waits until an object has the text, and a point and the metadata have been written since. */
  private void awaitBackupOf(String text) throws InterruptedException {
    String script =
        """
   object=$(grep -rl "$0" "$1"/*/partitions | head -1)
   [[ $object && $(find "${object%/*}" -name 'point-*' -newer "$object") && $(find "$1"/*/metadata -type f -newer "$object") ]]
   """;
    while (Ran.program("", "bash", "-c", script, text, bucket.toString()).exitCode() != 0) {
      Thread.sleep(100);
    }
  }

  private void startAllOn(String release, String... flags) throws InterruptedException {
    Path launcher =
        Path.of(Ran.program("", "bin/previous-release", release).output().strip(), "bin/keelson");
    cluster.nodes().forEach(node -> node.install(launcher, flags));
    cluster.startAll();
    awaitHealth();
  }

  private void awaitHealth() throws InterruptedException {
    while (!keelson(cluster, "status").out().startsWith("healthy")) {
      Thread.sleep(100);
    }
  }

  private void startTwoOfThreeUpgraded() {
    cluster.nodes().forEach(node -> upgrade(node.id()));
    cluster.node(1).start();
    cluster.node(2).start();
    cluster.node(1).awaitLog("waits for nodes [3]");
  }

  private LocalNode upgrade(int id) {
    LocalNode node = cluster.node(id);
    node.stop();
    node.install(LocalCluster.launcher());
    return node;
  }

  private static String tail(LocalCluster of, String stream) {
    String server = of.node(1).http().toString();
    return Ran.program("", LocalCluster.launcher().toString(), "tail", stream, "-s", server)
        .output();
  }

  private static Ran keelson(LocalCluster to, String words) {
    return Ran.keelson((words + " --server " + to.node(1).http()).split(" "));
  }
}
