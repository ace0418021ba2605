package dev.keelson.stream;

import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.raft.Raft;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.stream.Assignment.Seat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Steps that a leader must take, or must not, on the way to its plan. */
class ReseatingTest extends OneStream {
  /** Once the move has settled the newcomer is no holder, and nothing keeps its replica. */
  @Test
  void moveThatWasCalledOffBeforeItBeganCannotBeginLater() {
    form(Simulation.setup(4));
    SimNode newcomer =
        cluster.nodes().stream()
            .filter(node -> node.core().raftOf(stream()) == null)
            .findFirst()
            .orElseThrow();
    List<Seat> seats = Plans.of(cluster, "scans").seats();
    List<Seat> unwanted = List.of(new Seat(newcomer.id(), 100));

    replan(101, seats, unwanted);
    replan(
        100, List.of(seatOf(leader), seatOf(stale), unwanted.getFirst()), List.of(seatOf(suspect)));

    assertThat(raftOf(leader).membership().learners()).isEmpty();
  }

  @Test
  void voterIsNotRemovedWhileTheOthersCouldNotCommitWithoutIt() {
    stale.cutPower();
    cluster.runFor(seconds(1));

    replan(100, List.of(seatOf(leader), seatOf(stale)), List.of(seatOf(suspect)));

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

  /** A leader whose plan is behind its log changes nothing, and so goes on using the old name. */
  @Test
  void nodeWithANewDiskTakesNothingThatIsSentToItsFormerSelf() {
    replan(-1, Plans.of(cluster, "scans").seats(), List.of());
    suspect.wipe();
    suspect.start();

    saveParcelVia(leader);
    cluster.runFor(seconds(5));

    assertThat(raftOf(suspect).leader()).isEqualTo(Raft.NOBODY);
  }

  private void replan(long version, List<Seat> seats, List<Seat> leaving) {
    List<Long> founders = Plans.of(cluster, "scans").founders();
    Plans.giveTo(leader, new Assignment(stream(), version, seats, leaving, founders, -1, -1));
    cluster.runFor(seconds(1));
  }

  private Seat seatOf(SimNode node) {
    return Plans.of(cluster, "scans").seats().stream()
        .filter(seat -> seat.node() == node.id())
        .findFirst()
        .orElseThrow();
  }

  private long votesOf(SimNode node) {
    return raftOf(leader).membership().voters().stream()
        .filter(voter -> Seat.nodeOf(voter) == node.id())
        .count();
  }

  private Raft raftOf(SimNode node) {
    return requireNonNull(node.core().raftOf(stream()));
  }
}
