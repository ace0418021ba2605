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
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("long")
class MovingCoordinatorTest {
  private final GroupCluster rig = new GroupCluster();
  private final SimNode first = rig.coordinator();
  private final ScriptedConsumer north = rig.consumer();
  private final ScriptedConsumer south = rig.consumer();
  private final List<CompletableFuture<Errors>> answers = new ArrayList<>();
  private final List<Long> commitNanos = new ArrayList<>();
  private long committed;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowDiskStartsNoRebalanceAndDelaysNoCommit(boolean frozen) {
    rig.form(north, south);
    if (frozen) {
      first.disk().freeze();
    } else {
      first.disk().setSyncNanos(seconds(2));
    }
    workFor(seconds(15));
    assertThat(rig.coordinator()).isNotEqualTo(first);

    first.disk().thaw();
    first.disk().setSyncNanos(millis(2));
    workUntil(() -> first.equals(rig.cluster.currentLeaderOf(rig.partitionId)));
    workFor(seconds(1));

    assertUndisturbed();
    assertThat(Collections.max(commitNanos)).isLessThan(millis(20));
  }

  @Test
  void membersOfADeadCoordinatorKeepTheirGeneration() {
    north.via = south.via = rig.otherNodes().getFirst();
    rig.form(north, south);
    workFor(seconds(1));

    first.cutPower();
    workFor(seconds(15));

    assertUndisturbed();
    assertThat(Collections.max(commitNanos)).isLessThan(seconds(1));
  }

  /** Before version 4 a member has no ID while it waits, so a resent join might add a ghost. */
  @Test
  void successorFinishesTheRebalanceThatItInherits() {
    rig.form(north);
    south.joinVersion = 3;
    var joined = south.join();
    moveCoordinator();
    assertThat(rig.describe().members()).hasSize(2);
    assertThat(rig.await(north.join())).isEqualTo(Errors.NONE);
    assertThat(rig.await(joined)).isEqualTo(Errors.NONE);

    var synced = south.sync();
    moveCoordinator();
    assertThat(rig.await(north.sync())).isEqualTo(Errors.NONE);
    assertThat(rig.await(synced)).isEqualTo(Errors.NONE);

    assertThat(south.generation).isEqualTo(2);
    assertThat(south.assignment).isEqualTo(south.expectedAssignment());
  }

  @Test
  void successorRemovesMembersThatNeverCallIt() {
    rig.form(north);

    first.crash();
    rig.cluster.runFor(seconds(12));

    assertThat(rig.describe().groupState()).isEqualTo("Empty");
  }

  @Test
  void deposedCoordinatorTellsNoStaleOffset() {
    rig.await(north.commit(1));
    south.via = rig.otherNodes().getFirst();
    first.pause();
    first.host().isolate();
    assertThat(rig.await(south.commit(2))).isEqualTo(Errors.NONE);

    var fetched = north.fetch(0);
    first.resume();

    assertThat(rig.await(fetched)).isEqualTo(ScriptedConsumer.REFUSED);
  }

  @Test
  void commitThatAPausedNodeHeldDoesNotUndoLaterOnes() {
    first.pause();
    var givenUp = north.commit(1);
    north.via = rig.cluster.node(first.id() % 3 + 1);
    assertThat(rig.await(north.commit(2))).isEqualTo(Errors.NONE);

    first.resume();

    assertThat(rig.await(givenUp)).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
    assertThat(rig.await(north.fetch(0))).isEqualTo(2);
  }

  @Test
  void commitThatWaitedOnTheCoordinatorsOwnNodeDoesNotUndoLaterOnes() {
    List<SimNode> others = rig.otherNodes();
    others.forEach(SimNode::cutPower);
    var givenUp = north.commit(1);
    rig.cluster.runFor(seconds(2));
    others.forEach(SimNode::start);
    assertThat(rig.coordinator()).isEqualTo(first);

    north.via = others.getFirst();
    assertThat(rig.await(north.commit(2))).isEqualTo(Errors.NONE);

    assertThat(givenUp).isNotDone();
    rig.await(givenUp);
    assertThat(rig.await(north.fetch(0))).isEqualTo(2);
  }

  @Test
  void offsetCanBeTakenBackThroughTheSameNodeOrAtTheCoordinator() {
    south.via = rig.otherNodes().getFirst();
    rig.await(south.commit(3));

    assertThat(rig.await(south.commit(2))).isEqualTo(Errors.NONE);
    assertThat(rig.await(north.commit(1))).isEqualTo(Errors.NONE);
    assertThat(rig.await(north.fetch(0))).isEqualTo(1);
  }

  /**
   * Slows the coordinator's disk until it transfers its leadership. Writes to the partition make it
   * notice.
   */
  private void moveCoordinator() {
    SimNode slow = rig.coordinator();
    slow.disk().setSyncNanos(seconds(2));
    var _ = rig.cluster.publish(GroupCluster.TOPIC, "parcel");
    rig.cluster.await("a hand-off", () -> !rig.coordinator().equals(slow));
    slow.disk().setSyncNanos(millis(2));
    rig.cluster.runFor(seconds(3));
  }

  private void assertUndisturbed() {
    assertThat(answers).allSatisfy(answer -> assertThat(rig.await(answer)).isEqualTo(Errors.NONE));
    assertThat(rig.await(south.fetch(0))).isEqualTo(committed);
    assertThat(rig.describe().groupState()).isEqualTo("Stable");
  }

  private void workFor(long durationNanos) {
    long endNanos = rig.cluster.nanos() + durationNanos;
    workUntil(() -> rig.cluster.nanos() >= endNanos);
  }

  /** Every 3 ms one member commits and the other beats, without waiting for the last answer. */
  private void workUntil(BooleanSupplier done) {
    while (!done.getAsBoolean()) {
      long sentNanos = rig.cluster.nanos();
      assertThat(sentNanos).isLessThan(seconds(300));
      var commit = north.commit(++committed);
      var _ = commit.thenRun(() -> commitNanos.add(rig.cluster.nanos() - sentNanos));
      answers.add(commit);
      answers.add(south.heartbeat());
      rig.cluster.runFor(millis(3));
    }
  }
}
