package dev.keelson.partition;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.partition.host.ReplicaHost;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

class IdleTest {
  private final Simulation cluster = Simulation.ofNodes(4).withStreams("s", 40);

  @Test
  void onlyAPartitionThatHasWorkGetsTicks() {
    cluster.runFor(seconds(60));
    assertThat(ticked()).isEmpty();

    var publish = cluster.publish("s7", "parcel 7 left the depot");
    cluster.runFor(millis(10));
    assertThat(publish.isSaved()).isTrue();
    assertThat(ticked()).containsOnly(cluster.partitionOf("s7"));

    cluster.runFor(millis(300));
    assertThat(ticked()).isEmpty();
  }

  @Test
  void sleepingPartitionsLeaveASlowDiskReturnToItAndSleepAgain() {
    SimNode slow = cluster.leaderOf("s7");
    cluster.runFor(seconds(10));

    slow.disk().setSyncNanos(seconds(2));
    cluster.runFor(seconds(10));
    assertThat(cluster.leaderOf("s7")).isNotEqualTo(slow);

    slow.disk().setSyncNanos(millis(1));
    cluster.runFor(seconds(60));
    assertThat(cluster.leaderOf("s7")).isEqualTo(slow);
    assertThat(ticked()).isEmpty();
  }

  @Test
  void idlePartitionsSendNothing() {
    var few = Simulation.ofNodes(3).withStreams("s", 3);
    var many = Simulation.ofNodes(3).withStreams("s", 300);

    assertThat(idleBytes(many)).isLessThan(idleBytes(few) * 11 / 10);
  }

  private static long idleBytes(Simulation cluster) {
    cluster.runFor(seconds(2));
    long before = cluster.node(1).host().sentBytes();
    cluster.runFor(seconds(10));
    return cluster.node(1).host().sentBytes() - before;
  }

  private List<Long> ticked() {
    return cluster.nodes().stream()
        .flatMap(node -> ((ReplicaHost) node.core().replicaManager()).activePartitions().stream())
        .toList();
  }
}
