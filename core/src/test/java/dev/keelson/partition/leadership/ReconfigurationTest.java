package dev.keelson.partition.leadership;

import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.partition.Assignment;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.Assignments;
import dev.keelson.partition.OnePartition;
import dev.keelson.raft.Raft;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Steps that a leader must take, or must not, to bring the membership to the controller's
 * assignment.
 */
class ReconfigurationTest extends OnePartition {
  /**
   * Once the move has settled, the assignment no longer names the new node, so that node deletes
   * its replica.
   */
  @Test
  void moveThatWasCalledOffBeforeItBeganCannotBeginLater() {
    form(Simulation.setup(4));
    SimNode newcomer =
        cluster.nodes().stream()
            .filter(node -> node.core().raftOf(partitionId()) == null)
            .findFirst()
            .orElseThrow();
    List<ReplicaSlot> slots = Assignments.of(cluster, "scans").slots();
    List<ReplicaSlot> unwanted = List.of(new ReplicaSlot(newcomer.id(), 100));

    reassign(101, slots, unwanted);
    reassign(
        100, List.of(slotOf(leader), slotOf(stale), unwanted.getFirst()), List.of(slotOf(suspect)));

    assertThat(raftOf(leader).membership().learners()).isEmpty();
  }

  @Test
  void voterIsNotRemovedWhileTheOthersCouldNotCommitWithoutIt() {
    stale.cutPower();
    cluster.runFor(seconds(1));

    reassign(100, List.of(slotOf(leader), slotOf(stale)), List.of(slotOf(suspect)));

    assertThat(raftOf(leader).membership().voters()).hasSize(3);
    saveParcelVia(leader);
  }

  @Test
  void nodeNeverVotesBesideItsFormerSelf() {
    suspect.wipe();
    suspect.start();

    boolean twice = cluster.runUntil(() -> votesOf(suspect) > 1, seconds(5));

    assertThat(twice).isFalse();
    assertThat(raftOf(leader).membership().voters()).contains(raftOf(suspect).self());
  }

  /**
   * A leader whose assignment is older than its log changes no membership, and so goes on using the
   * old member id.
   */
  @Test
  void nodeWithANewDiskTakesNothingThatIsSentToItsFormerSelf() {
    reassign(-1, Assignments.of(cluster, "scans").slots(), List.of());
    suspect.wipe();
    suspect.start();

    saveParcelVia(leader);
    cluster.runFor(seconds(5));

    assertThat(raftOf(suspect).leader()).isEqualTo(Raft.NOBODY);
  }

  private void reassign(long version, List<ReplicaSlot> slots, List<ReplicaSlot> leaving) {
    List<Long> initialVoters = Assignments.of(cluster, "scans").initialVoters();
    Assignments.giveTo(
        leader, new Assignment(partitionId(), version, slots, leaving, initialVoters));
    cluster.runFor(seconds(1));
  }

  private ReplicaSlot slotOf(SimNode node) {
    return Assignments.of(cluster, "scans").slots().stream()
        .filter(slot -> slot.node() == node.id())
        .findFirst()
        .orElseThrow();
  }

  private long votesOf(SimNode node) {
    return raftOf(leader).membership().voters().stream()
        .filter(voter -> ReplicaSlot.nodeOf(voter) == node.id())
        .count();
  }

  private Raft raftOf(SimNode node) {
    return requireNonNull(node.core().raftOf(partitionId()));
  }
}
