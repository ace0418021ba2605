package dev.keelson.upgrade;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.Ran;
import dev.keelson.local.LocalCluster;
import dev.keelson.local.LocalNode;
import dev.keelson.node.Version;
import dev.keelson.schema.Feature;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.FeatureUpdate;
import org.apache.kafka.clients.admin.UpdateFeaturesOptions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Upgrades real nodes from the previous release, one at a time, with a bucket, under the load of
 * Kafka's Java clients, transactions and MQTT sessions. {@code bin/previous-release} builds that
 * release.
 */
@Timeout(900)
class RollingUpgradeIT {
  private static final String KAFKA_FEATURE = "keelson.version";
  private static final int NEW_LEVEL = Feature.LEVELS.max();

  private record Load(
      SteadyLoad messages, SteadyTransactions transactions, SteadySessions sessions) {
    void awaitProgress() throws Exception {
      messages.awaitProgress();
      transactions.awaitProgress();
      sessions.awaitProgress();
    }
  }

  private final Path previous =
      Path.of(Ran.program("", "bin/previous-release").output().strip(), "bin/keelson");
  private final LocalCluster cluster = LocalCluster.ofNodes(3).archiveInFolder().withMqtt().build();

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void noPublishFailsAndNothingIsLost() throws Exception {
    cluster.nodes().forEach(this::installPrevious);
    cluster.startAll();
    keelson(1, "stream create scans --partitions 6").output();
    keelson(1, "stream create orders --partitions 2").output();
    keelson(1, "stream create cranes --partitions 2").output();
    List<List<Long>> retired = fill("retired");
    List<List<Long>> doomed = fill("doomed");
    keelson(1, "stream delete retired --yes").output();

    String servers = cluster.bootstrapServers();
    try (var messages = new SteadyLoad(servers, "scans");
        var transactions = new SteadyTransactions(servers, "orders");
        var sessions = new SteadySessions(cluster, "cranes")) {
      var load = new Load(messages, transactions, sessions);
      load.awaitProgress();
      upgrade(cluster.node(1), load);
      assertThat(keelson(1, "node list").output()).contains(previousVersion(), Version.current());
      useEveryNode();
      keelson(3, "stream delete doomed --yes").output();

      upgradeOnceSafe(cluster.node(2), cluster.node(1), load);
      assertThat(keelson(1, "feature raise --yes --to " + NEW_LEVEL).err())
          .contains("Not every node supports");
      upgradeOnceSafe(cluster.node(3), cluster.node(2), load);

      LocalNode second = cluster.node(2);
      installPrevious(second);
      restart(second, load);
      assertThatThrownBy(() -> updateThroughKafka(NEW_LEVEL))
          .hasMessageContaining("Not every node supports");
      upgrade(second, load);

      assertThat(keelson(2, "status").output())
          .contains(Version.current() + " on 3 nodes", "every node supports " + NEW_LEVEL);
      assertThat(keelson(2, "feature list").output()).contains(" off ");
      assertThat(keelson(2, "feature raise").err()).contains("add --yes");
      assertThat(keelson(2, "feature raise --yes").output()).contains("now at level " + NEW_LEVEL);
      updateThroughKafka(NEW_LEVEL);
      assertThat(keelson(2, "feature list").output()).doesNotContain(" off ");
      assertThat(keelson(2, "node list").output().lines().skip(1))
          .allMatch(row -> row.contains(Version.current()) && row.contains(" to " + NEW_LEVEL));
      load.awaitProgress();

      previousReleaseIsTurnedDown(second);
      upgrade(second, load);
      messages.finishAndCheck();
      transactions.finishAndCheck();
      sessions.finishAndCheck();

      keelson(1, "stream restore retired").output();
      assertThat(SteadyLoad.readCommitted(servers, "retired")).isEqualTo(retired);
      keelson(2, "stream restore doomed").output();
      assertThat(SteadyLoad.readCommitted(servers, "doomed")).isEqualTo(doomed);
    }
    assertThat(cluster.logs())
        .doesNotContain("malformed", "may have lost data", "a bug in Keelson");
  }

  /** Creates a stream of two partitions, and returns the numbers that each then has. */
  private List<List<Long>> fill(String stream) throws InterruptedException {
    keelson(1, "stream create " + stream + " --partitions 2").output();
    try (var load = new SteadyLoad(cluster.bootstrapServers(), stream)) {
      load.awaitProgress();
      load.finishAndCheck();
    }
    return SteadyLoad.readCommitted(cluster.bootstrapServers(), stream);
  }

  /**
   * The limit leaves a level to be raised to, even if this build has brought none since the
   * previous release.
   */
  private void installPrevious(LocalNode node) {
    node.install(previous, "--max-feature-level", String.valueOf(NEW_LEVEL - 1));
  }

  private String previousVersion() {
    return Ran.program("", "env", "-u", "KEELSON_LIB", previous.toString(), "version")
        .output()
        .split(" ", -1)[1];
  }

  private void upgrade(LocalNode node, Load load) throws Exception {
    node.install(LocalCluster.launcher());
    restart(node, load);
  }

  private void restart(LocalNode node, Load load) throws Exception {
    node.restart();
    node.awaitReady();
    while (!keelson(node.id(), "status").out().startsWith("healthy")) {
      load.awaitProgress();
    }
    load.awaitProgress();
  }

  private void upgradeOnceSafe(LocalNode node, LocalNode asked, Load load) throws Exception {
    assertThat(keelson(asked.id(), "node check " + node.id() + " --wait 60").output())
        .contains("is safe to stop");
    upgrade(node, load);
  }

  /** Commands, gossip and status queries pass both ways between the two releases. */
  private void useEveryNode() {
    for (LocalNode node : cluster.nodes()) {
      String stream = "through-" + node.id();
      keelson(node.id(), "stream create " + stream).output();
      keelson(node.id(), "publish " + stream + " parcel").output();
      assertThat(keelson(node.id(), "node list").output()).doesNotContain("?");
    }
  }

  private void previousReleaseIsTurnedDown(LocalNode node) throws IOException {
    node.stop();
    Map<Path, String> before = filesOf(node);
    installPrevious(node);

    assertThatThrownBy(node::start).hasMessageContaining("is at feature level " + NEW_LEVEL);

    assertThat(filesOf(node)).isEqualTo(before);
  }

  private static Map<Path, String> filesOf(LocalNode node) throws IOException {
    var stamps = new TreeMap<Path, String>();
    try (Stream<Path> files = Files.list(node.dataDirectory())) {
      for (Path file : files.toList()) {
        stamps.put(file, Files.size(file) + " bytes at " + Files.getLastModifiedTime(file));
      }
    }
    return stamps;
  }

  private void updateThroughKafka(int level) throws Exception {
    try (var admin = Admin.create(Map.of("bootstrap.servers", cluster.bootstrapServers()))) {
      var update = new FeatureUpdate((short) level, FeatureUpdate.UpgradeType.UPGRADE);
      admin.updateFeatures(Map.of(KAFKA_FEATURE, update), new UpdateFeaturesOptions()).all().get();
      var described = admin.describeFeatures().featureMetadata().get();
      assertThat(requireNonNull(described.supportedFeatures().get(KAFKA_FEATURE)).maxVersion())
          .isEqualTo((short) level);
    }
  }

  private Ran keelson(int node, String words) {
    String server = "--server " + cluster.node(node).http();
    return Ran.keelson((words + " " + server).split(" "));
  }
}
