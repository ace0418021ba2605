package dev.keelson.http.routes;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.http.SimHttp;
import dev.keelson.http.SimHttpClient;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

class PendingDeletionTest {
  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final SimHttp http = new SimHttp(cluster);
  private final SimHttpClient operator = http.connect(cluster.node(1));

  @Test
  void deletionIsPendingUntilTheLastReplicaHasHeard() {
    cluster.cutOff(List.of(cluster.node(3)));
    cluster.runFor(seconds(3));

    for (int attempt = 0; attempt < 2; attempt++) {
      var pending = operator.call("DELETE /v1/streams/scans", "");
      assertThat(pending.status()).isEqualTo(202);
      assertThat(pending.body()).contains("\"pendingOn\":[3]", "node 3");
    }
    assertThat(operator.call("PUT /v1/streams/scans", "{}").status()).isEqualTo(409);

    cluster.network().heal();
    cluster.runFor(seconds(5));
    assertThat(operator.call("DELETE /v1/streams/scans", "").status()).isEqualTo(404);
    assertThat(operator.call("PUT /v1/streams/scans", "{}").status()).isEqualTo(201);
  }

  @Test
  void deletionThatIsDoneHoldsOnEveryNode() {
    cluster.node(3).disk().freeze();
    cluster.after(seconds(3), cluster.node(3).disk()::thaw);

    assertThat(operator.call("DELETE /v1/streams/scans", "").status()).isEqualTo(204);

    cluster.nodes().forEach(SimNode::cutPower);
    cluster.node(3).start();
    cluster.runFor(seconds(10));
    assertThat(cluster.node(3).metadata().nodes()).hasSize(3);
    assertThat(cluster.node(3).metadata().topic("scans")).isNull();
  }
}
