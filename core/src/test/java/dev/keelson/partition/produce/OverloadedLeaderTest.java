package dev.keelson.partition.produce;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimProducer;
import dev.keelson.store.disk.SimDisk;
import org.junit.jupiter.api.Test;

/** A leader that is sent more than it can commit still serves every node's clients. */
class OverloadedLeaderTest {
  private final Simulation cluster =
      Simulation.setup(3)
          .store(node -> SimDisk.settings(node, 64 << 10))
          .start()
          .withStream("scans");

  @Test
  void forwardedPublishesDoNotStarveTheLeadersOwnClient() {
    SimNode leader = cluster.leaderOf("scans");

    assertThatClientIsServed(cluster.followersOf("scans").getFirst(), leader);
  }

  @Test
  void leadersOwnClientsDoNotStarveAForwardedPublish() {
    SimNode leader = cluster.leaderOf("scans");

    assertThatClientIsServed(leader, cluster.followersOf("scans").getFirst());
  }

  private void assertThatClientIsServed(SimNode flooded, SimNode quiet) {
    cluster.nodes().forEach(node -> node.disk().setSyncNanos(millis(10)));
    for (int i = 0; i < 12; i++) {
      cluster.producer("scans").via(() -> flooded).sendSteadily(200, 1_000);
    }
    cluster.runFor(seconds(1));
    SimProducer client = cluster.producer("scans").via(() -> quiet);

    client.send("one message");
    cluster.runFor(seconds(2));

    assertThat(client.unsaved()).isZero();
  }
}
