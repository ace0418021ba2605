package dev.keelson.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cli.Ran;
import dev.keelson.http.client.ApiClient;
import dev.keelson.local.LocalCluster;
import dev.keelson.local.LocalNode;
import dev.keelson.security.setup.Keyring;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** How a node's process starts and ends. */
@Timeout(180)
class ServerIT {
  private static final int FEW_FILES = 400;

  @TempDir Path scratch;

  @Test
  void aNodeThatCannotStartSaysWhatToDoInOneLine() throws Exception {
    try (var cluster = LocalCluster.ofNodes(1).start()) {
      LocalNode node = cluster.node(1);
      String seeds = " --seeds " + node.peer();
      String sameFolder = " --data " + node.dataDirectory() + seeds;
      String newFolder = " --data " + scratch + seeds;

      assertRefuses("--id 1" + sameFolder, "in use by another node");
      assertRefuses(
          "--id 1 --peer-listen " + node.peer() + newFolder, "another with --peer-listen");
      assertRefuses("--id 1 --listen 0.0.0.0:9092" + newFolder, "--insecure");
      assertRefuses("--id 1 --security " + scratch + newFolder, "keelson secure");

      assertThat(node.stop()).isZero();
      assertRefuses("--id 2" + sameFolder, "--id");
      assertThat(node.log().replace("keelson: building...\n", "").lines())
          .as("no JVM warnings")
          .allMatch(line -> line.contains(" INFO "));
    }
  }

  @Test
  void aNodeDoesNotStartUnderANameThatItsCertificateLacks() throws Exception {
    var keyring = new Keyring(scratch.resolve("secrets"));
    keyring.create("admin");
    String node =
        "--id 1 --seeds 127.0.0.1:1 --data %s --security %s"
            .formatted(scratch.resolve("data"), keyring.issueNode(List.of("n1.test")));

    assertRefuses(node + " --advertise-kafka n2.test:9092", "reach it at n2.test");
    assertRefuses(node + " --advertise-http n3.test:8080", "reach it at n3.test");
  }

  @Test
  void aSecondProcessWithALiveNodesIdStops() throws Exception {
    try (var cluster = LocalCluster.ofNodes(1).start()) {
      LocalNode live = cluster.addNode();
      String command =
          "server --id 2 --data %s --seeds %s --listen %s --http-listen %s --peer-listen %s"
              .formatted(
                  scratch,
                  cluster.node(1).peer(),
                  "127.0.0.2:" + live.kafka().port(),
                  "127.0.0.2:" + live.http().port(),
                  "127.0.0.2:" + live.peer().port());

      Process second = keelson(command);
      try {
        assertThat(second.inputReader().lines().toList())
            .last(InstanceOfAssertFactories.STRING)
            .contains("another process is running as node 2, at " + live.peer());
        assertThat(second.waitFor()).isOne();
        assertThat(live.isRunning()).isTrue();
      } finally {
        second.destroyForcibly();
      }
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void theKernelHasRoomForAThousandClientsBeforeTheFirstConnects() throws IOException {
    try (var cluster = LocalCluster.ofNodes(1).start()) {
      String status = Files.readString(Path.of("/proc/" + cluster.node(1).pid() + "/status"));

      assertThat(status).containsPattern("FDSize:\\s+[0-9]{4}");
    }
  }

  @Test
  void unauthenticatedPeersLeaveTheStoreFilesToOpen() throws Exception {
    List<Socket> unauthenticated = new ArrayList<>();
    try (var cluster = LocalCluster.ofNodes(1).build()) {
      LocalNode node = cluster.node(1);
      Process server = startWithFewFiles(node);
      try {
        assertThat(server.inputReader().lines().anyMatch(line -> line.contains("init"))).isTrue();
        Ran.keelson("init", "--server", node.http().toString()).output();
        assertThat(server.inputReader().lines().anyMatch(line -> line.contains("ready"))).isTrue();
        var client = new ApiClient(node.httpUri("/"));
        client.nodeStatus();

        while (unauthenticated.size() < 2 * FEW_FILES) {
          unauthenticated.add(new Socket(node.peer().host(), node.peer().port()));
        }
        client.send("PUT", ApiClient.streamPath("scans"), null);
        while (server.isAlive() && !holdsASegmentOfAStream(node.dataDirectory())) {
          Thread.sleep(20);
        }

        assertThat(server.isAlive()).isTrue();
      } finally {
        server.destroyForcibly().waitFor();
        for (Socket socket : unauthenticated) {
          socket.close();
        }
      }
    }
  }

  private static Process startWithFewFiles(LocalNode node) throws IOException {
    String script =
        "ulimit -n %d && exec \"$0\" server --id 1 --data \"$1\" --listen %s --http-listen %s"
                .formatted(FEW_FILES, node.kafka(), node.http())
            + " --peer-listen %s --seeds %s".formatted(node.peer(), node.peer());
    return new ProcessBuilder(
            "sh", "-c", script, LocalCluster.launcher().toString(), node.dataDirectory().toString())
        .redirectErrorStream(true)
        .start();
  }

  /** Partition 0 is the controller's. */
  private static boolean holdsASegmentOfAStream(Path folder) throws IOException {
    try (var segments = Files.newDirectoryStream(folder, "stream[1-9]*.segment")) {
      return segments.iterator().hasNext();
    }
  }

  @Test
  void sigtermEndsANodeEvenWhileItsDiskIsFrozen() throws IOException {
    try (var cluster = LocalCluster.ofNodes(1).flags("--faults").start()) {
      new ApiClient(cluster.node(1).httpUri("/")).stallDisk(1);

      assertThat(cluster.node(1).stop()).isZero();

      cluster.startAll();
    }
  }

  @Test
  void aDeviceThatNeverPausesDoesNotHoldUpAStopAndKnowsWhatWasSaved() throws Exception {
    try (var cluster = LocalCluster.ofNodes(3).start()) {
      var device = new ApiClient(cluster.node(1).httpUri("/"));
      device.send("PUT", "/v1/streams/scans", null);
      var scan = Map.of("messages", List.of(Map.of("value", "parcel 7 left the depot")));
      device.send("POST", "/v1/streams/scans/batches", scan);

      var exitStatus = CompletableFuture.supplyAsync(cluster.node(1)::stop);

      assertThatThrownBy(
              () -> {
                while (true) {
                  device.send("POST", "/v1/streams/scans/batches", scan);
                }
              })
          .as("refused, rather than cut off")
          .isInstanceOf(ConnectException.class);
      assertThat(exitStatus.get()).isZero();
    }
  }

  @Test
  void devLeavesNothingRunningEvenWhenItIsKilled() throws Exception {
    Process dev = keelson("dev --nodes 1");
    try {
      assertThat(dev.inputReader().lines().filter(line -> line.contains("Ctrl-C")).findFirst())
          .isPresent();
      List<ProcessHandle> children = dev.descendants().toList();
      assertThat(children).isNotEmpty();

      dev.destroyForcibly();

      for (ProcessHandle child : children) {
        while (isAlive(child)) {
          Thread.sleep(20);
        }
      }
    } finally {
      dev.destroyForcibly();
    }
  }

  /** In a container, nobody may collect an orphan that has ended. */
  private static boolean isAlive(ProcessHandle process) {
    return process.isAlive() && process.info().command().isPresent();
  }

  private static void assertRefuses(String options, String advice) throws Exception {
    Process server = keelson("server " + options);
    try {
      String said = new String(server.getInputStream().readAllBytes(), UTF_8);
      assertThat(server.waitFor()).isEqualTo(1);
      assertThat(said.lines().filter(line -> !line.contains(" INFO ")))
          .singleElement()
          .asString()
          .startsWith("keelson: ")
          .contains(advice);
    } finally {
      server.destroyForcibly();
    }
  }

  private static Process keelson(String arguments) throws IOException {
    var words = new ArrayList<>(List.of(LocalCluster.launcher().toString()));
    words.addAll(List.of(arguments.split(" ", -1)));
    return new ProcessBuilder(words).redirectErrorStream(true).start();
  }
}
