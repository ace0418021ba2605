package dev.keelson.status;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.http.ReceivedResponse;
import dev.keelson.http.SimHttp;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import org.junit.jupiter.api.Test;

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
        .startsWith("degraded: 1 partition depends on the slow disk of node " + slow.id());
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
  void noticesThatDoNotFitAreCounted() {
    for (int i = 1; i <= 10; i++) {
      http.notices.add(new NodeStatus.Notice(false, "notice " + i));
    }

    assertThat(verdict()).contains("notice 4", "notice 7", "and 2 more notices");
  }

  @Test
  @KnownBug(id = "CO8", failsWith = "healthy: ")
  void publishesThatAllWaitFiveTimesThePromiseDegradeTheCluster() {
    cluster.nodes().forEach(node -> node.disk().setSyncNanos(millis(100)));
    cluster.network().setLatency(millis(10), 0);
    for (long end = cluster.nanos() + seconds(20); cluster.nanos() < end; ) {
      assertThat(call("POST /v1/streams/scans/messages", "scan").status()).isEqualTo(200);
    }

    assertThat(verdict()).startsWith("degraded");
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
