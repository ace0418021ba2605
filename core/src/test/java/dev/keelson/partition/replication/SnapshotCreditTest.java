package dev.keelson.partition.replication;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimProducer;
import dev.keelson.store.StoredLog;
import org.junit.jupiter.api.Test;

/** A snapshot takes room in its follower's memory as entries do, and so waits for credit too. */
class SnapshotCreditTest {
  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final long partitionId = cluster.partitionOf("scans");
  private final SimNode leader = cluster.leaderOf("scans");
  private final SimNode healthy = cluster.followersOf("scans").getFirst();
  private final SimNode frozen = cluster.followersOf("scans").getLast();

  @Test
  void followerWithoutRoomIsSentNoSnapshotHoweverOftenItsLinkDrops() {
    fillTheFrozenNodesMemory();
    long baseIndex = logOf(frozen).baseIndex();

    for (int drop = 0; drop < 3; drop++) {
      trimWhileItIsCutOff();
      assertThat(logOf(frozen).baseIndex()).as("its log's base").isEqualTo(baseIndex);
    }

    frozen.disk().thaw();
    cluster.await("the catch-up", () -> logOf(frozen).durableIndex() == logOf(leader).lastIndex());
  }

  @Test
  void commitThatNeedsTheFollowerGetsItOnceThereIsRoom() {
    fillTheFrozenNodesMemory();
    trimWhileItIsCutOff();
    healthy.crash();
    var publish = cluster.publish(leader, "scans", "parcel 7 left the depot");
    cluster.runFor(millis(300));

    frozen.disk().thaw();
    cluster.runFor(seconds(2));

    assertThat(publish.isSaved()).isTrue();
    assertThat(cluster.electionsOf("scans")).isEqualTo(1);
  }

  private void fillTheFrozenNodesMemory() {
    frozen.disk().freeze();
    publishFor(seconds(5));
  }

  private void trimWhileItIsCutOff() {
    frozen.cutFrom(leader);
    frozen.cutFrom(healthy);
    long lastIndex = logOf(leader).lastIndex();
    publishFor(seconds(1));
    cluster.trimBefore(partitionId, requireNonNull(leader.leadership(partitionId)).endOffset());
    cluster.await("the trim", () -> logOf(leader).baseIndex() > lastIndex);
    cluster.network().heal();
    cluster.runFor(seconds(2));
  }

  private void publishFor(long nanos) {
    SimProducer producer = cluster.producer("scans").via(() -> leader).sendSteadily(100, 4_000);
    cluster.runFor(nanos);
    producer.stop();
    cluster.await("the publishes", () -> producer.unsaved() == 0);
  }

  private StoredLog logOf(SimNode node) {
    return requireNonNull(node.log(partitionId));
  }
}
