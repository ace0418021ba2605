package dev.keelson.partition;

import static dev.keelson.loop.Nanos.micros;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.partition.host.ReplicaHost;
import dev.keelson.peer.node.Peers;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.store.StoreSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Three nodes with far more partitions than one cycle has time for. A cycle here takes time in
 * proportion to what it sends, at a price that makes these 12,000 weigh about as much as 50,000 do
 * on a JVM that has just started.
 */
@Tag("long")
class ManyPartitionsTest {
  private static final int PARTITIONS = 12_000;
  private static final long CPU_NANOS_PER_BYTE = micros(1);

  private final Simulation cluster =
      Simulation.setup(3)
          .store(node -> StoreSettings.of(node, 16 << 20))
          .start()
          .withTopics(List.of(new NewTopic("scans", PARTITIONS, 3, TopicSettings.DEFAULT)));
  private final List<String> lostLinks = new ArrayList<>();

  @Test
  void afterARestartOfEveryNodeTheControllerIsElectedFirstAndNoLinkIsLost() {
    cluster.runFor(seconds(1));
    cluster.nodes().forEach(SimNode::crash);
    cluster.nodes().forEach(SimNode::start);
    cluster.nodes().forEach(this::chargeForWork);

    runUntil(
        () -> cluster.currentLeaderOf(ReplicaManager.CONTROLLER_PARTITION) != null, seconds(5));
    assertThat(ledPartitions()).isLessThan(PARTITIONS / 4);
    runUntil(() -> ledPartitions() == PARTITIONS, seconds(30));

    assertThat(lostLinks).isEmpty();
  }

  @Test
  void theSurvivorsOfADeadNodeKeepTheirLinkTakeItsPartitionsAndGoBackToSleep() {
    cluster.runFor(seconds(1));
    cluster.nodes().forEach(this::chargeForWork);

    cluster.node(3).crash();
    runUntil(() -> ledPartitions() == PARTITIONS, seconds(10));
    cluster.runFor(seconds(3));
    assertThat(lostLinks).containsExactlyInAnyOrder("1 lost 3", "2 lost 3");
    assertThat(((ReplicaHost) cluster.node(1).core().replicaManager()).activePartitions())
        .isEmpty();

    lostLinks.clear();
    cluster.node(3).start();
    chargeForWork(cluster.node(3));
    runUntil(() -> ledBy(cluster.node(3)) == PARTITIONS / 3, seconds(60));
    assertThat(lostLinks).isEmpty();
  }

  private void chargeForWork(SimNode node) {
    long[] sentBytes = {node.host().sentBytes()};
    node.loop()
        .setCycleCost(
            () -> {
              long bytes = node.host().sentBytes() - sentBytes[0];
              sentBytes[0] += bytes;
              return bytes * CPU_NANOS_PER_BYTE;
            });
    node.core()
        .peers()
        .addListener(
            new Peers.Listener() {
              @Override
              public void up(int peer) {}

              @Override
              public void down(int peer) {
                lostLinks.add(node.id() + " lost " + peer);
              }
            });
  }

  /** Looks only now and then, because looking takes a walk over every replica. */
  private void runUntil(BooleanSupplier done, long limitNanos) {
    long endNanos = cluster.nanos() + limitNanos;
    while (!done.getAsBoolean()) {
      assertThat(cluster.nanos()).as("links lost so far: %s", lostLinks).isLessThan(endNanos);
      cluster.runFor(millis(100));
    }
  }

  private long ledPartitions() {
    return cluster.nodes().stream().filter(SimNode::isRunning).mapToLong(this::ledBy).sum();
  }

  private long ledBy(SimNode node) {
    return requireNonNull(cluster.metadata().topic("scans")).partitionIds().stream()
        .filter(partitionId -> node.leadership(partitionId) != null)
        .count();
  }
}
