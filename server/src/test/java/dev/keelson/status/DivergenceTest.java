package dev.keelson.status;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.cluster.Operator;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.http.SimHttp;
import dev.keelson.raft.Message;
import dev.keelson.raft.Raft;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What an operator sees when a leader contradicts a follower's committed entry. */
class DivergenceTest {
  private final Simulation cluster = Simulation.ofNodes(3).withStream("scans");
  private final SimHttp http = new SimHttp(cluster);
  private final SimNode leader = cluster.leaderOf("scans");
  private final SimNode follower = cluster.followersOf("scans").getFirst();

  @BeforeEach
  void saveAMessage() {
    cluster.publish("scans", "parcel 7 left the depot");
    cluster.runFor(seconds(5));
  }

  @Test
  void statusNamesThePartitionAndTheNodesUntilTheFollowerHasSetItsLogAside() {
    follower.allowDivergence();
    follower.disk().freeze();

    forgeConflict();

    assertThat(reason())
        .startsWith(
            "the replicas of partition 0 of scans disagree on what is saved: node %d differs from the leader, node %d"
                .formatted(follower.id(), leader.id()));
    assertThat(http.metric(follower, "partitions_diverged")).isEqualTo(1);
    assertThat(http.metric(follower, "commit_conflicts_total")).isEqualTo(1);

    follower.disk().thaw();
    cluster.runFor(seconds(10));
    assertThat(http.metric(follower, "partitions_diverged")).isZero();
    assertThat(reason()).doesNotContain("disagree");
    assertThat(Operator.setAsideOn(follower)).containsExactly("parcel 7 left the depot");

    leader.cutPower();
    assertThat(cluster.readAll("scans")).containsExactly("parcel 7 left the depot");
  }

  @Test
  void leaderThatMayOnlyBeDeposedIsCountedAndIsTakenForDivergenceIfItPersists() {
    follower.allowDivergence();
    long partitionId = cluster.partitionOf("scans");
    long from = requireNonNull(leader.core().raftOf(partitionId)).self();
    follower.host().isolate();
    follower.restart();
    cluster.runFor(seconds(1));
    Raft raft = requireNonNull(follower.core().raftOf(partitionId));
    var probe = new Message.AppendEntries(raft.term(), 1, raft.term(), 0, true, List.of());

    for (int second = 0; second <= 31; second++) {
      if (second == 29) {
        assertThat(http.metric(follower, "commit_conflicts_total")).isEqualTo(1);
        assertThat(http.metric(follower, "partitions_diverged")).isZero();
      }
      follower
          .loop()
          .deliver(follower.loop().loops().shardOf(partitionId), () -> raft.receive(from, probe));
      cluster.runFor(seconds(1));
    }

    assertThat(http.metric(follower, "partitions_diverged")).isEqualTo(1);
  }

  @Test
  void aDownNodeWithMessagesToReturnIsNotRemovedThoughThereWasNoRecovery() {
    cluster.addNode();
    cluster.runFor(seconds(5));
    follower.allowDivergence();
    forgeConflict();
    cluster.runFor(seconds(5));
    assertThat(Operator.setAsideOn(follower)).isNotEmpty();
    String node = "/v1/nodes/" + follower.id();
    http.connect(leader).call("PUT " + node + "/drain", "");
    cluster.await("the drain", () -> cluster.metadata().partitionsOn(follower.id()) == 0);
    follower.crash();
    cluster.runFor(seconds(5));

    assertThat(http.connect(leader).call("DELETE " + node, "").body())
        .as("the removal")
        .contains("only copies of set-aside messages");

    http.connect(leader).call("PUT " + node + "/dead", "");
    assertThat(http.connect(leader).call("DELETE " + node, "").status()).isEqualTo(204);
    assertThat(ValueFamily.HAS_SET_ASIDE.names(cluster.metadata())).isEmpty();
  }

  @Test
  void simulatorFailsARunInWhichDivergenceIsReported() {
    assertThatThrownBy(this::forgeConflict).hasStackTraceContaining("NO_DIVERGENCE_IS_REPORTED");
  }

  /**
   * The follower forgets what it had verified, as with a new leader, and hears of a rival entry.
   */
  private void forgeConflict() {
    Raft raft = requireNonNull(follower.core().raftOf(cluster.partitionOf("scans")));
    long from = raft.leader();
    follower
        .loop()
        .deliver(
            follower.loop().loops().shardOf(cluster.partitionOf("scans")),
            () -> {
              raft.stepDown();
              raft.receive(
                  from,
                  new Message.AppendEntries(raft.term(), 2, raft.term() + 1, 2, true, List.of()));
            });
    cluster.runFor(millis(300));
  }

  private String reason() {
    return http.connect(leader).get("/v1/status").text("/reason");
  }
}
