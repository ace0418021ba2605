package dev.keelson.status;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.http.ReceivedResponse;
import dev.keelson.http.SimHttp;
import dev.keelson.partition.NodeEvent;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The status is what publishers and operators meet, whatever the cause. */
class FeltStatusTest {
  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final SimHttp http = new SimHttp(cluster);
  private final SimNode leader = cluster.leaderOf("scans");

  @Test
  void publishesThatWaitDegradeTheClusterThoughNoDiskOrNodeIsToBlame() {
    cluster.nodes().forEach(node -> node.disk().setSyncNanos(millis(220)));
    cluster.network().setLatency(millis(40), 0);

    for (long end = cluster.nanos() + seconds(6); cluster.nanos() < end; ) {
      assertThat(call("POST /v1/streams/scans/messages", "scan").status()).isEqualTo(200);
    }
    assertThat(verdict())
        .startsWith("degraded: some publishes through node " + leader.id() + " wait");

    cluster.runFor(seconds(8));
    assertThat(verdict()).startsWith("healthy: ");
  }

  @Test
  void aSlowDiskIsAwaitedWhileTheThirdReplicaCatchesUp() {
    SimNode late = cluster.followersOf("scans").getFirst();
    SimNode slow = cluster.followersOf("scans").getLast();
    late.disk().freeze();
    for (int i = 0; i < 400; i++) {
      cluster.publish("scans", "x".repeat(100_000));
      cluster.runFor(millis(20));
    }
    leader.host().setBytesPerSecond(1 << 20);
    late.disk().thaw();
    cluster.runFor(seconds(8));

    slow.disk().setSyncNanos(seconds(2));
    cluster.runFor(seconds(6));

    assertThat(verdict())
        .startsWith("degraded: 1 replica on node " + late.id() + " is behind")
        .contains("; 1 partition depends on the slow disk of node " + slow.id());
  }

  @Test
  void aRemovedNodeThatHoldsUpADeletionIsNamedUntilItIsDeclaredDead() {
    SimNode gone = cluster.addNode();
    cluster.awaitReady();
    call("PUT /v1/nodes/4/drain", "");
    cluster.await("the drain", () -> cluster.metadata().partitionsOn(4) == 0);
    gone.cutPower();
    cluster.runFor(seconds(10));
    assertThat(call("DELETE /v1/nodes/4", "").status()).isEqualTo(204);
    assertThat(verdict()).startsWith("healthy: deletions and revocations will wait for node 4");

    assertThat(call("DELETE /v1/streams/scans", "").status()).isEqualTo(202);
    assertThat(verdict()).startsWith("degraded: a deletion or a revocation waits for node 4");

    call("PUT /v1/nodes/4/dead", "");
    cluster.runFor(seconds(1));
    assertThat(verdict()).endsWith("all is well");
  }

  @Test
  void aNodeThatWaitsOnlyForItsFsyncsToBeCalmIsNamed() {
    cluster.runFor(seconds(16));
    leader.disk().setSyncNanos(millis(500));
    cluster.runFor(seconds(6));

    leader
        .disk()
        .setSyncNanos(() -> Math.max(millis(1), millis(70) - cluster.nanos() % millis(710)));
    for (long end = cluster.nanos() + seconds(40); cluster.nanos() < end; ) {
      call("POST /v1/streams/scans/messages", "scan");
      cluster.runFor(millis(20));
    }
    assertThat(verdict())
        .startsWith("healthy: ")
        .contains(
            "node " + leader.id() + " gets its partitions back once its fsyncs stall no more");

    leader.disk().setSyncNanos(millis(1));
    cluster.runFor(seconds(20));
    assertThat(verdict()).doesNotContain("fsyncs");
  }

  @Test
  void noticesThatDoNotFitAreCounted() {
    for (int i = 1; i <= 10; i++) {
      http.notices.add(new NodeStatus.Notice(false, "notice " + i));
    }

    assertThat(verdict()).contains("notice 4", "notice 7", "and 2 more notices");
  }

  @Test
  void publishesThatAllWaitFiveTimesThePromiseDegradeTheCluster() {
    cluster.nodes().forEach(node -> node.disk().setSyncNanos(millis(100)));
    cluster.network().setLatency(millis(10), 0);
    for (long end = cluster.nanos() + seconds(20); cluster.nanos() < end; ) {
      assertThat(call("POST /v1/streams/scans/messages", "scan").status()).isEqualTo(200);
    }

    assertThat(verdict()).startsWith("degraded");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void handOffsAreNotShownAsPartitionsWithNoLeader(boolean isAnotherNodeDown) {
    Simulation five = Simulation.ofNodes(5);
    five.withTopics(List.of(new NewTopic("wide", 60, 5, TopicSettings.DEFAULT)));
    var asked = new SimHttp(five);
    if (isAnotherNodeDown) {
      five.node(5).crash();
    }
    five.network().setLatency(millis(5), 0);
    five.runFor(seconds(10));

    for (int slow = 2; slow <= 4; slow++) {
      for (long syncNanos : List.of(seconds(2), millis(1))) {
        five.node(slow).disk().setSyncNanos(syncNanos);
        for (long end = five.nanos() + seconds(7); five.nanos() < end; five.runFor(millis(7))) {
          five.publish("wide", "scan");
          assertThat(asked.connect(five.node(1)).call("GET /v1/streams/wide", "").body())
              .contains("\"condition\"")
              .doesNotContain("no_leader");
          assertThat(asked.connect(five.node(1)).call("GET /v1/status", "").text("/reason"))
              .doesNotContain("partition has no leader", "partitions have no leader");
        }
      }
      assertThat(five.node(slow).events()).anyMatch(e -> e.kind() == NodeEvent.Kind.HANDED_OFF);
    }
  }

  @Test
  void nobodyIsAdvisedToDeclareANodeDeadThatIsUp() {
    SimNode frozen = cluster.followersOf("scans").getFirst();
    frozen.disk().freeze();

    assertThat(call("DELETE /v1/streams/scans", "").body())
        .contains("does not hold yet on node " + frozen.id())
        .doesNotContain("node dead");
    assertThat(call("PUT /v1/streams/scans", "{}").body()).doesNotContain("node dead");
    assertThat(verdict()).doesNotContain("node dead");
  }

  private ReceivedResponse call(String line, String body) {
    return http.connect(leader).call(line, body);
  }

  private String verdict() {
    ReceivedResponse status = call("GET /v1/status", "");
    return status.text("/health") + ": " + status.text("/reason");
  }
}
