package dev.keelson.cluster.gossip;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Operator;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every node can say which replicas a partition's leader cannot count on. */
class ReplicasBehindTest {
  private final Simulation cluster =
      Simulation.setup(5).withoutSpares().start().withStream("scans");
  private final SimNode leader = cluster.leaderOf("scans");
  private final SimNode follower = cluster.followersOf("scans").getFirst();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replicaThatReturnsIsBehindUntilItHasCaughtUp(boolean losesDisk) {
    follower.crash();
    for (int i = 0; i < 300; i++) {
      new Operator(cluster).save("scans", "x".repeat(10_000));
    }
    if (losesDisk) {
      follower.wipe();
    }
    follower.host().setBytesPerSecond(500_000);
    follower.start();
    cluster.await("a link", () -> leader.core().peers().isUp(follower.id()));

    for (int look = 0; look < 20; look++) {
      cluster.runFor(millis(100));
      assertThat(behindAt(cluster.followersOf("scans").getLast())).containsExactly(follower.id());
    }
    cluster.runFor(seconds(30));
    assertBehindEverywhere();
  }

  @Test
  void replicaWithAFrozenDiskIsBehindOnceItLacksSomething() {
    cluster.runFor(seconds(2));
    assertBehindEverywhere();

    follower.disk().freeze();
    new Operator(cluster).save("scans", "scan");
    cluster.runFor(seconds(3));
    assertBehindEverywhere(follower.id());

    follower.disk().thaw();
    cluster.runFor(seconds(1));
    assertBehindEverywhere();
  }

  @Test
  void reportDoesNotOutliveItsLeadersProcess() {
    follower.crash();
    cluster.runFor(seconds(2));
    leader.crash();
    follower.start();
    leader.start();
    cluster.runFor(seconds(10));

    assertBehindEverywhere();
  }

  private void assertBehindEverywhere(Integer... nodes) {
    cluster.nodes().forEach(node -> assertThat(behindAt(node)).containsExactly(nodes));
  }

  private List<Integer> behindAt(SimNode node) {
    return node.core().cluster().replicasBehind(cluster.partitionOf("scans"));
  }
}
