package dev.keelson.partition.leadership;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.partition.Assignment.ReplicaSlot.nodeOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.partition.Assignment;
import dev.keelson.partition.Assignments;
import dev.keelson.raft.Membership;
import dev.keelson.raft.Raft;
import dev.keelson.sim.Moment;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimProducer;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks are lost while one replica is being replaced by another. */
class MoveTest {
  private final Simulation cluster =
      Simulation.setup(4).rebuildAfterNanos(seconds(1)).start().withStream("scans");
  private final SimNode leader = cluster.leaderOf("scans");
  private final SimNode staying = cluster.followersOf("scans").getFirst();
  private final SimNode leaving = cluster.followersOf("scans").getLast();
  private final SimNode newcomer =
      cluster.nodes().stream()
          .filter(node -> !cluster.replicasOf("scans").contains(node))
          .findFirst()
          .orElseThrow();
  private final SimProducer producer = cluster.producer("scans").sendSteadily(50, 100);

  /** A power cut is silent. It comes just before the promotion, or before word of that arrives. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newcomerThatIsLostAsItReplacesALostReplicaTakesNothingWithIt(boolean isPromoted) {
    lose(leaving);
    cluster.await("a learner", () -> !membership().learners().isEmpty());
    cluster.runFor(millis(190));
    if (isPromoted) {
      cluster.await("its promotion", () -> votes(newcomer));
    }

    lose(newcomer);
    cluster.runFor(seconds(2));

    assertThat(producer.timings()).allMatch(timing -> timing.waitNanos() < millis(20));
    assertThat(producer.unsaved()).isLessThan(2);
    assertRecovers();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void anyOneOfTheFourMayBeLostHalfWay(int which) {
    cluster.submit(new Command.DrainNode(leaving.id()));
    cluster.await("the promotion", () -> votes(newcomer));

    lose(List.of(leader, staying, leaving, newcomer).get(which));

    assertRecovers();
  }

  /**
   * The new replica's own disk may be lost next, and the replica that it was to replace would then
   * be needed.
   */
  @Test
  void newcomerDoesNotVoteWhileTheMajorityNeedsTheOneThatItReplaces() {
    cluster.submit(new Command.DrainNode(leaving.id()));
    cluster.await("a learner", () -> !membership().learners().isEmpty());
    staying.wipe();
    cluster.runFor(millis(500));

    lose(newcomer);

    assertRecovers();
  }

  @Test
  void swapIsCalledOffIfTheNewcomerDies() {
    cluster.submit(new Command.DrainNode(leaving.id()));
    cluster.await("the promotion", () -> votes(newcomer));

    newcomer.crash();
    cluster.runFor(millis(500));

    assertThat(votes(leaving)).isTrue();
    assertThat(votes(newcomer)).isFalse();
  }

  @Test
  void repairGoesToAnotherNodeIfItsNewcomersDiskFreezes() {
    cluster.addNode();
    cluster.awaitReady();
    cluster.runFor(seconds(30));
    List<SimNode> holders = cluster.replicasOf("scans");
    SimNode lost = cluster.followersOf("scans").getFirst();
    lost.crash();
    cluster.await("the repair", () -> !holders.containsAll(cluster.replicasOf("scans")));

    cluster.replicasOf("scans").stream()
        .filter(node -> !holders.contains(node))
        .forEach(node -> node.disk().freeze());
    cluster.runFor(seconds(120));

    assertThat(cluster.votersOf(cluster.partitionOf("scans")))
        .as("the dead node still votes")
        .noneMatch(voters -> voters.contains(lost.id()));
  }

  @Test
  void repairDoesNotWaitForANodeWhoseDiskWasFrozenBefore() {
    SimNode frozen = cluster.addNode();
    cluster.awaitReady().withStreams("other", 20);
    cluster.runFor(seconds(30));
    SimNode lost = cluster.node(1);
    List<Long> repairable =
        cluster.metadata().placements().stream()
            .filter(placement -> !placement.replicas().contains(frozen.id()))
            .map(Placement::partitionId)
            .toList();
    frozen.disk().freeze();
    cluster.runFor(seconds(5));

    lost.crash();
    cluster.runFor(seconds(120));

    for (long partitionId : repairable) {
      assertThat(cluster.votersOf(partitionId)).noneMatch(voters -> voters.contains(lost.id()));
    }
  }

  @Test
  void leaderWhoseAssignmentIsOutOfDateDoesNotUndoAMove() {
    Assignment before = Assignments.of(cluster, "scans");
    cluster.submit(new Command.DrainNode(leaving.id()));
    cluster.runFor(seconds(10));
    Membership after = membership();

    Assignments.giveTo(leader, before);
    cluster.runFor(seconds(2));

    assertThat(membership()).isEqualTo(after);
  }

  @Test
  void changeThatNeverCommittedDoesNotBecomeCommittedInACheckpoint() {
    long partitionId = cluster.partitionOf("scans");
    cluster.onMoment(
        (moment, node, changed) -> {
          if (moment == Moment.MEMBERSHIP_CHANGE && changed == partitionId && node.equals(leader)) {
            cluster.after(0, node.host()::isolate);
          }
        });
    cluster.submit(new Command.DrainNode(leaving.id()));
    cluster.runFor(seconds(30));

    leader.restart();

    Raft raft = Objects.requireNonNull(leader.core().raftOf(partitionId));
    assertThat(raft.membership().learners()).hasSize(1);
    assertThat(raft.committedMembership().learners()).isEmpty();
  }

  private void assertRecovers() {
    cluster.runFor(seconds(1));
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(20));
    producer.stop();
    cluster.await("every message", () -> producer.unsaved() == 0);
    assertThat(membership().voters().stream().map(Assignment.ReplicaSlot::nodeOf))
        .containsExactlyInAnyOrderElementsOf(
            cluster.replicasOf("scans").stream().map(SimNode::id).toList());
  }

  private static void lose(SimNode node) {
    node.cutPower();
    node.wipe();
  }

  private boolean votes(SimNode node) {
    return membership().voters().stream().anyMatch(voter -> nodeOf(voter) == node.id());
  }

  private Membership membership() {
    long partitionId = cluster.partitionOf("scans");
    return Objects.requireNonNull(cluster.leaderOf(partitionId).core().raftOf(partitionId))
        .membership();
  }
}
