package dev.keelson.group;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.SimNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MovingCoordinatorTest {
  private final GroupCluster depot = new GroupCluster();
  private final SimNode first = depot.coordinator();
  private final ScriptedConsumer north = depot.reader();
  private final ScriptedConsumer south = depot.reader();
  private final List<CompletableFuture<Errors>> answers = new ArrayList<>();
  private final List<Long> commitNanos = new ArrayList<>();
  private long committed;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowDiskStartsNoRebalanceAndDelaysNoCommit(boolean frozen) {
    depot.form(north, south);
    if (frozen) {
      first.disk().freeze();
    } else {
      first.disk().setSyncNanos(seconds(2));
    }
    workFor(seconds(15));
    assertThat(depot.coordinator()).isNotEqualTo(first);

    first.disk().thaw();
    first.disk().setSyncNanos(millis(2));
    workUntil(() -> first.equals(depot.cluster.currentLeaderOf(depot.partitionId)));
    workFor(seconds(1));

    assertUndisturbed();
    assertThat(Collections.max(commitNanos)).isLessThan(millis(20));
  }

  @Test
  void membersOfADeadCoordinatorKeepTheirGeneration() {
    north.via = south.via = depot.otherNodes().getFirst();
    depot.form(north, south);
    workFor(seconds(1));

    first.cutPower();
    workFor(seconds(15));

    assertUndisturbed();
    assertThat(Collections.max(commitNanos)).isLessThan(seconds(1));
  }

  /** Before version 4 a member has no ID while it waits, so a resent join might add a ghost. */
  @Test
  void successorFinishesTheRebalanceThatItInherits() {
    depot.form(north);
    south.joinVersion = 3;
    var joined = south.join();
    moveCoordinator();
    assertThat(depot.describe().members()).hasSize(2);
    assertThat(depot.await(north.join())).isEqualTo(Errors.NONE);
    assertThat(depot.await(joined)).isEqualTo(Errors.NONE);

    var synced = south.sync();
    moveCoordinator();
    assertThat(depot.await(north.sync())).isEqualTo(Errors.NONE);
    assertThat(depot.await(synced)).isEqualTo(Errors.NONE);

    assertThat(south.generation).isEqualTo(2);
    assertThat(south.assignment).isEqualTo(south.expectedAssignment());
  }

  @Test
  void successorRemovesMembersThatNeverCallIt() {
    depot.form(north);

    first.crash();
    depot.cluster.runFor(seconds(12));

    assertThat(depot.describe().groupState()).isEqualTo("Empty");
  }

  @Test
  void deposedCoordinatorTellsNoStaleOffset() {
    depot.await(north.commit(1));
    south.via = depot.otherNodes().getFirst();
    first.pause();
    first.host().isolate();
    assertThat(depot.await(south.commit(2))).isEqualTo(Errors.NONE);

    var fetched = north.fetch(0);
    first.resume();

    assertThat(depot.await(fetched)).isEqualTo(ScriptedConsumer.REFUSED);
  }

  @Test
  void commitThatAPausedNodeHeldDoesNotUndoLaterOnes() {
    first.pause();
    var givenUp = north.commit(1);
    north.via = depot.cluster.node(first.id() % 3 + 1);
    assertThat(depot.await(north.commit(2))).isEqualTo(Errors.NONE);

    first.resume();

    assertThat(depot.await(givenUp)).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
    assertThat(depot.await(north.fetch(0))).isEqualTo(2);
  }

  @Test
  void commitThatWaitedOnTheCoordinatorsOwnNodeDoesNotUndoLaterOnes() {
    List<SimNode> others = depot.otherNodes();
    others.forEach(SimNode::cutPower);
    var givenUp = north.commit(1);
    depot.cluster.runFor(seconds(2));
    others.forEach(SimNode::start);
    assertThat(depot.coordinator()).isEqualTo(first);

    north.via = others.getFirst();
    assertThat(depot.await(north.commit(2))).isEqualTo(Errors.NONE);

    assertThat(givenUp).isNotDone();
    depot.await(givenUp);
    assertThat(depot.await(north.fetch(0))).isEqualTo(2);
  }

  @Test
  void offsetCanBeTakenBackThroughTheSameNodeOrAtTheCoordinator() {
    south.via = depot.otherNodes().getFirst();
    depot.await(south.commit(3));

    assertThat(depot.await(south.commit(2))).isEqualTo(Errors.NONE);
    assertThat(depot.await(north.commit(1))).isEqualTo(Errors.NONE);
    assertThat(depot.await(north.fetch(0))).isEqualTo(1);
  }

  /**
   * Slows the coordinator's disk until it transfers its leadership. Writes to the partition make it
   * notice.
   */
  private void moveCoordinator() {
    SimNode slow = depot.coordinator();
    slow.disk().setSyncNanos(seconds(2));
    var _ = depot.cluster.publish(GroupCluster.TOPIC, "parcel");
    depot.cluster.await("a hand-off", () -> !depot.coordinator().equals(slow));
    slow.disk().setSyncNanos(millis(2));
    depot.cluster.runFor(seconds(3));
  }

  private void assertUndisturbed() {
    assertThat(answers)
        .allSatisfy(answer -> assertThat(depot.await(answer)).isEqualTo(Errors.NONE));
    assertThat(depot.await(south.fetch(0))).isEqualTo(committed);
    assertThat(depot.describe().groupState()).isEqualTo("Stable");
  }

  private void workFor(long durationNanos) {
    long endNanos = depot.cluster.nanos() + durationNanos;
    workUntil(() -> depot.cluster.nanos() >= endNanos);
  }

  /** Every 3 ms one member commits and the other beats, without waiting for the last answer. */
  private void workUntil(BooleanSupplier done) {
    while (!done.getAsBoolean()) {
      long sentNanos = depot.cluster.nanos();
      assertThat(sentNanos).isLessThan(seconds(300));
      var commit = north.commit(++committed);
      var _ = commit.thenRun(() -> commitNanos.add(depot.cluster.nanos() - sentNanos));
      answers.add(commit);
      answers.add(south.heartbeat());
      depot.cluster.runFor(millis(3));
    }
  }
}
