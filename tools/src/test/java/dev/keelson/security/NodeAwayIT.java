package dev.keelson.security;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cli.Ran;
import dev.keelson.local.LocalNode;
import dev.keelson.security.client.ClientAccess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a node may do for clients when it has been away. */
class NodeAwayIT {
  private static final String READ = "GET /v1/streams/scans/messages?from=0&wait=0";

  @Test
  void requestThatLayInAPausedNodeIsDroppedIfItsClientHasGone(@TempDir Path secrets)
      throws Exception {
    try (var cluster = new SecureCluster(secrets, 3)) {
      cluster.keelson("stream create scans");
      LocalNode paused = cluster.nodes().node(3);
      try (var wire = KafkaWire.signedIn(paused.kafka(), cluster.admin())) {
        paused.pause();
        awaitStandstill(paused);
        wire.send(new DeleteTopicsRequestData().setTopicNames(List.of("scans")), 1);
        wire.hangUp();
      }

      paused.resume();
      cluster.settle();

      assertThat(cluster.http(cluster.admin(), "GET /v1/streams/scans").statusCode())
          .isEqualTo(200);
    }
  }

  @Test
  void deletionsArePendingWhileANodeIsAwayAndItLetsNobodyInByItsOldUsers(@TempDir Path secrets)
      throws Exception {
    try (var cluster = new SecureCluster(secrets, 3)) {
      cluster.keelson("stream create scans");
      cluster.keelson("stream create old");
      ClientAccess eve = cluster.addUser("eve", "--read scans");
      cluster.addUser("bob");
      cluster.keelson("user delete bob --yes"); // So every disk has eve.
      LocalNode away = cluster.nodes().node(3);
      away.stop();

      for (int attempt = 0; attempt < 2; attempt++) {
        assertPending(cluster.attempt("user delete eve --yes"));
        assertPending(cluster.attempt("stream delete old --yes"));
      }
      try (var wire = KafkaWire.signedIn(cluster.nodes().node(1).kafka(), cluster.admin())) {
        var response =
            (DeleteTopicsResponseData)
                wire.call(new DeleteTopicsRequestData().setTopicNames(List.of("old")), 5);
        assertThat(response.responses())
            .singleElement()
            .satisfies(
                answer -> {
                  assertThat(answer.errorCode()).isEqualTo(Errors.REQUEST_TIMED_OUT.code());
                  assertThat(answer.errorMessage()).contains("node 3");
                });
      }

      cluster.nodes().node(1).kill();
      cluster.nodes().node(2).kill();
      away.start();
      while (statusAt(cluster, away, cluster.admin(), "GET /v1/features") != 200) {
        assertThat(away.isRunning()).isTrue();
        Thread.sleep(100);
      }
      assertThat(statusAt(cluster, away, eve, "GET /v1/features")).isEqualTo(503);
      assertThat(statusAt(cluster, away, eve, READ)).isEqualTo(503);
    }
  }

  /** A signal takes a moment to reach every thread. */
  private static void awaitStandstill(LocalNode node) throws Exception {
    Path tasks = Path.of("/proc/" + node.pid() + "/task");
    for (boolean runs = true; runs; Thread.sleep(10)) {
      try (var threads = Files.list(tasks)) {
        runs = threads.anyMatch(NodeAwayIT::mayRun);
      }
    }
  }

  private static boolean mayRun(Path thread) {
    try {
      return !Files.readString(thread.resolve("stat")).contains(") T ");
    } catch (IOException _) {
      return true; // It has just ended, and is not in the next list.
    }
  }

  private static void assertPending(Ran ran) {
    assertThat(ran.exitCode()).isNotZero();
    assertThat(ran.err()).contains("Pending", "node 3");
  }

  /** 0 if the node does not answer. */
  private static int statusAt(SecureCluster cluster, LocalNode node, ClientAccess user, String line)
      throws InterruptedException {
    try {
      return cluster.http(node, user, line).statusCode();
    } catch (IOException _) {
      return 0;
    }
  }
}
