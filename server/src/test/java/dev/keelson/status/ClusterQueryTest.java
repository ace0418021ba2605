package dev.keelson.status;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.http.ReceivedResponse;
import dev.keelson.http.SimHttp;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A view of a large cluster. {@code -Dnodes=1000} tries one of full size. */
class ClusterQueryTest {
  private static final int NODES = Integer.getInteger("nodes", 40);

  private final Simulation cluster = Simulation.ofNodes(NODES);
  private final SimHttp http = new SimHttp(cluster);
  private final SimNode asked = cluster.node(NODES);

  @Test
  void everyNodeIsHeardAndNoLinkIsOpened() {
    cluster.runFor(seconds(3));
    List<Integer> before = asked.core().peers().up();
    long beganNanos = cluster.nanos();

    ReceivedResponse status = http.connect(asked).get("/v1/status");

    assertThat(status.json().findValues("latencyMillis")).hasSize(NODES);
    assertThat(asked.core().peers().up()).isEqualTo(before).hasSizeLessThan(NODES / 2);
    System.out.printf(
        "%d nodes: %d links here, %.0f ms, %d bytes of JSON%n",
        NODES, before.size(), (cluster.nanos() - beganNanos) / 1e6, status.body().length());
  }

  @Test
  void aNeighbourThatHasJustHungHidesNobodyElse() {
    cluster.runFor(seconds(3));
    SimNode hung = cluster.node(asked.core().cluster().neighbours().getLast());
    hung.pause();

    ReceivedResponse status = http.connect(asked).get("/v1/status");

    assertThat(status.json().findValues("latencyMillis")).hasSize(NODES - 1);
    assertThat(status.text("/reason")).contains("node " + hung.id());
  }
}
