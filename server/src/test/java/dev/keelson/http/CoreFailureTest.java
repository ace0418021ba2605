package dev.keelson.http;

import static dev.keelson.loop.Nanos.millis;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import org.junit.jupiter.api.Test;

/** A bug in a route costs one request, but an exception from the core stops the node. */
class CoreFailureTest {
  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final SimHttp http = new SimHttp(cluster);

  @Test
  void storeThatThrowsDuringAPublishStopsTheNode() {
    SimNode leader = cluster.leaderOf("scans");
    SimHttpClient client = http.connect(leader);
    long partitionId = cluster.partitionOf("scans");
    // The replica does not know that its log is gone, so its next append throws.
    leader.store().logs().stream()
        .filter(log -> log.id() == partitionId)
        .findFirst()
        .orElseThrow()
        .delete();

    assertThatThrownBy(
            () -> {
              client.call("POST /v1/streams/scans/messages", "a");
              cluster.runFor(millis(1));
            })
        .hasMessageContaining("has been deleted")
        .hasStackTraceContaining("ShardLoop.runCycle");
  }
}
