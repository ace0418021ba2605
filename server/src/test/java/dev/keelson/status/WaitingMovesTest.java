package dev.keelson.status;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.http.ReceivedResponse;
import dev.keelson.http.SimHttp;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.Publish.Sequence;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nodes with room for one producer each. */
class WaitingMovesTest {
  private final Simulation cluster =
      Simulation.setup(3).maxProducers(1).start().withStream("a", 1).withStream("b", 1);
  private final SimHttp http = new SimHttp(cluster);

  @Test
  void theStatusNamesTheNodeForAsLongAsAMoveWaitsForItsRoom() {
    move("a", 2);
    move("b", 3);
    cluster.publish(cluster.node(2), "a", new Sequence(1, 0, 0), "parcel 1");
    cluster.publish(cluster.node(3), "b", new Sequence(2, 0, 0), "parcel 2");
    cluster.runFor(seconds(2));

    move("a", 3);
    for (int second = 0; second < 90; second++) {
      assertThat(verdict())
          .startsWith("degraded: ")
          .contains("replicas wait to move to node 3, which has no room for their producers");
      cluster.runFor(seconds(1));
    }

    move("a", 2);
    assertThat(verdict()).startsWith("healthy: ").doesNotContain("wait to move");
  }

  private void move(String name, int node) {
    var move = new Command.Reassignment(cluster.partitionOf(name), List.of(node));
    cluster.submit(new Command.Reassign(List.of(move)));
    cluster.runFor(seconds(10));
  }

  private String verdict() {
    ReceivedResponse status = http.connect(cluster.node(1)).get("/v1/status");
    return status.text("/health") + ": " + status.text("/reason");
  }
}
