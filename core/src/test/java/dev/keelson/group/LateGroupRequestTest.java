package dev.keelson.group;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Requester;
import dev.keelson.sim.SimNode;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A client gives a request up, and goes on through another node. */
class LateGroupRequestTest {
  private final GroupCluster rig = new GroupCluster();
  private final AtomicBoolean isConnected = new AtomicBoolean(true);

  private Requester requesterAt(SimNode node) {
    return new Requester(1, 0, node.loop().nanos(), isConnected::get, () -> true);
  }

  private ScriptedConsumer clientOf(SimNode node) {
    var client = new ScriptedConsumer(rig, node);
    client.requester = requesterAt(node);
    return client;
  }

  /** Returns a client of the next coordinator. */
  private ScriptedConsumer giveUpOn(SimNode paused) {
    rig.cluster.runFor(seconds(2));
    isConnected.set(false);
    assertThat(rig.coordinator()).isNotEqualTo(paused);
    return rig.consumer();
  }

  private void wake(SimNode paused) {
    paused.resume();
    rig.cluster.runFor(seconds(5));
  }

  @Test
  void commitThatLayInAPausedNodeDoesNotUndoARewind() {
    SimNode old = rig.coordinator();
    old.pause();
    var late = clientOf(old).commit(1_000);
    ScriptedConsumer consumer = giveUpOn(old);
    assertThat(rig.await(consumer.commit(0))).isEqualTo(Errors.NONE);

    wake(old);

    assertThat(rig.await(consumer.fetch(0))).isZero();
    assertThat(rig.await(late)).isNotEqualTo(Errors.NONE);
  }

  @Test
  void joinThatLayInAPausedNodeFencesNobody() {
    SimNode old = rig.coordinator();
    old.pause();
    ScriptedConsumer first = clientOf(old);
    first.instance = "truck-1";
    var _ = first.join();
    ScriptedConsumer restarted = giveUpOn(old);
    restarted.instance = "truck-1";
    rig.form(restarted);

    wake(old);

    assertThat(rig.await(restarted.heartbeat())).isEqualTo(Errors.NONE);
  }

  @Test
  void deletionThatLayInAPausedNodeSparesALaterCommit() {
    SimNode old = rig.coordinator();
    old.pause();
    var request = new DeleteGroupsRequestData().setGroupsNames(List.of(GroupCluster.GROUP));
    var _ = rig.call(old, "", requesterAt(old), request, 2, _ -> new DeleteGroupsResponseData());
    ScriptedConsumer consumer = giveUpOn(old);
    rig.await(consumer.commit(42));

    wake(old);

    assertThat(rig.await(consumer.fetch(0))).isEqualTo(42);
  }

  @Test
  void endOfTheConnectionNeedNotBeNoticed() {
    SimNode forwarder = rig.otherNodes().getFirst();
    rig.await(clientOf(forwarder).commit(5));
    forwarder.pause();
    var late = clientOf(forwarder).commit(1_000);
    rig.cluster.runFor(seconds(2));
    rig.await(rig.consumer().commit(0));

    wake(forwarder);

    assertThat(rig.await(rig.consumer().fetch(0))).isZero();
    assertThat(rig.await(late)).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(rig.await(clientOf(forwarder).commit(7))).isEqualTo(Errors.NONE);
  }

  @Test
  void nextCoordinatorDoesNotVouchForWhatIsOlderThanItself() {
    SimNode forwarder = rig.otherNodes().getFirst();
    rig.await(clientOf(forwarder).commit(5));
    forwarder.pause();
    var late = clientOf(forwarder).commit(1_000);
    rig.cluster.runFor(seconds(2));
    rig.await(rig.consumer().commit(0));
    rig.coordinator().restart();

    wake(forwarder);

    assertThat(rig.await(late)).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(rig.await(rig.consumer().fetch(0))).isZero();
    assertThat(rig.await(clientOf(forwarder).commit(7))).isEqualTo(Errors.NONE);
  }

  /** The client was still there when the node passed the request on. */
  @Test
  void commitThatIsOvertakenBetweenTheNodesIsNotObeyed() {
    SimNode forwarder = rig.otherNodes().getFirst();
    rig.await(clientOf(forwarder).commit(5));
    var leavesOnceAsked = new ScriptedConsumer(rig, forwarder);
    leavesOnceAsked.requester =
        new Requester(
            1,
            0,
            forwarder.loop().nanos(),
            () -> {
              boolean wasConnected = isConnected.getAndSet(false);
              if (wasConnected) {
                var _ = rig.consumer().commit(0);
              }
              return wasConnected;
            },
            () -> true);

    var late = leavesOnceAsked.commit(1_000);

    assertThat(rig.await(late)).isNotEqualTo(Errors.NONE);
    assertThat(rig.await(rig.consumer().fetch(0))).isZero();
  }

  /** A connection that stays open, and that is answered for the last time just now. */
  private ScriptedConsumer connectionTo(SimNode node, long id) {
    var client = new ScriptedConsumer(rig, node);
    client.requester = new Requester(id, 0, node.loop().nanos(), () -> true, () -> true);
    return client;
  }

  /** The next request of that connection arrives just now. */
  private ScriptedConsumer deliveredNow(ScriptedConsumer client) {
    Requester now = connectionTo(client.via, client.requester.id()).requester;
    client.requester = now.sentSince(client.requester.earliestNanos());
    return client;
  }

  @Test
  void laterOfTwoCommitsOnOpenConnectionsToOneNodeStands() {
    rig.await(connectionTo(rig.coordinator(), 1).commit(100));
    ScriptedConsumer earlier = connectionTo(rig.coordinator(), 1);
    rig.cluster.runFor(seconds(1));
    rig.await(connectionTo(rig.coordinator(), 2).commit(120));

    assertThat(rig.await(earlier.commit(110))).isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(rig.await(rig.consumer().fetch(0))).isEqualTo(120);
  }

  @ParameterizedTest
  @CsvSource({"10, false", "1000, false", "10, true", "1000, true"})
  void commitDeliveredLateIsObeyedOnlyIfItsClientAsksAgain(long offset, boolean coordinatorMoves) {
    SimNode forwarder = rig.otherNodes().getFirst();
    ScriptedConsumer late = connectionTo(forwarder, 1);
    rig.await(connectionTo(forwarder, 2).commit(120));
    if (coordinatorMoves) {
      rig.coordinator().crash();
    }
    rig.cluster.runFor(seconds(5));

    assertThat(rig.await(deliveredNow(late).commit(offset)))
        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(rig.await(rig.consumer().fetch(0))).isEqualTo(120);

    ScriptedConsumer again = connectionTo(forwarder, 1);
    rig.cluster.runFor(seconds(1));
    assertThat(rig.await(deliveredNow(again).commit(offset))).isEqualTo(Errors.NONE);
  }

  @Test
  void connectionIsNotPutInDoubtByItsOwnCommitEvenAtTheNextCoordinator() {
    ScriptedConsumer client = connectionTo(rig.otherNodes().getFirst(), 1);
    rig.await(client.commit(120));
    rig.coordinator().crash();
    rig.cluster.runFor(seconds(5));

    assertThat(rig.await(deliveredNow(client).commit(0))).isEqualTo(Errors.NONE);
  }

  @Test
  void deletionDeliveredLateSparesALaterCommit() {
    ScriptedConsumer late = connectionTo(rig.coordinator(), 1);
    rig.await(connectionTo(rig.coordinator(), 2).commit(42));
    rig.cluster.runFor(seconds(2));

    deleteGroup(deliveredNow(late));

    assertThat(rig.await(rig.consumer().fetch(0))).isEqualTo(42);
  }

  @Test
  void commitDeliveredLateBringsNoDeletedGroupBack() {
    ScriptedConsumer late = connectionTo(rig.coordinator(), 1);
    rig.await(late.commit(42));
    deleteGroup(connectionTo(rig.coordinator(), 2));
    rig.cluster.runFor(seconds(2));

    rig.await(deliveredNow(late).commit(43));

    assertThat(rig.await(rig.consumer().fetch(0))).isEqualTo(-1);
  }

  private void deleteGroup(ScriptedConsumer client) {
    var request = new DeleteGroupsRequestData().setGroupsNames(List.of(GroupCluster.GROUP));
    rig.await(
        rig.call(
            client.via, "", client.requester, request, 2, _ -> new DeleteGroupsResponseData()));
  }

  @Test
  void clientThatChangesNodesSeesNoError() {
    for (int offset = 0; offset < 9; offset++) {
      ScriptedConsumer client = clientOf(rig.cluster.node(1 + offset % 3));
      assertThat(rig.await(client.commit(offset))).isEqualTo(Errors.NONE);
    }
  }
}
