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

/** What an operator sees of a cluster of 0.3.0 whose feature level was never raised. */
@Timeout(600)
class MigrationIT {
  private final Path previous =
      Path.of(Ran.program("", "bin/previous-release", "0.3.0").output().strip(), "bin/keelson");
  private final LocalCluster cluster = LocalCluster.ofNodes(3).build();

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void nodesCanGoBackUntilAllAreUpgradedOrDeclaredDead() throws Exception {
    startAllOnPrevious();
    keelson("stream create scans --partitions 1").output();
    keelson("publish scans --producer-id depot first").output();

    LocalNode third = upgrade(3);
    assertThatThrownBy(
            () -> {
              third.start();
              third.awaitReady();
            })
        .hasMessageContainingAll("has exited", "at feature level 3", "Stop every node");
    startAllOnPrevious();

    startTwoOfThreeUpgraded();
    assertThat(keelson("status").out()).contains("waits for nodes [3]");
    cluster.nodes().forEach(LocalNode::kill);
    startAllOnPrevious();
    keelson("publish scans second").output();

    startTwoOfThreeUpgraded();
    // Nodes that have just started give a peer some seconds before they call it down.
    while (!keelson("node list").out().contains(" down ")) {
      Thread.sleep(100);
    }
    keelson("node dead 3 --yes").output();
    cluster.node(1).awaitLog("the migration is done");
    keelson("publish scans third").output();

    String server = cluster.node(1).http().toString();
    assertThat(
            Ran.program("", LocalCluster.launcher().toString(), "tail", "scans", "-s", server)
                .output())
        .containsSubsequence("first", "second", "third");
    assertThat(keelson("feature raise --to 2").output()).contains("at level " + Feature.BASE_LEVEL);
  }

  private void startAllOnPrevious() throws InterruptedException {
    cluster.nodes().forEach(node -> node.install(previous, "--max-feature-level", "3"));
    cluster.startAll();
    while (!keelson("status").out().startsWith("healthy")) {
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

  private Ran keelson(String words) {
    return Ran.keelson((words + " --server " + cluster.node(1).http()).split(" "));
  }
}
