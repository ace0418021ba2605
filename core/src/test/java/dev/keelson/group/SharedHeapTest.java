package dev.keelson.group;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command.DeleteTopics;
import dev.keelson.cluster.Command.RestoreHidden;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.coordinator.StateAccount;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** Groups grow only into heap that is free on every node which may come to lead them. */
class SharedHeapTest {
  private static final int MEMBER_BYTES = 500_000;

  private final GroupCluster rig =
      new GroupCluster(
          Simulation.setup(3).archive(bucket -> bucket.graceNanos = seconds(600)).start());
  private final Map<Integer, StateAccount> accounts = new HashMap<>();
  private final Map<Integer, Long> leftBytes = new HashMap<>();

  SharedHeapTest() {
    rig.cluster.onEachProcess(
        node -> {
          var core = node.core();
          var account =
              new StateAccount(core.peers(), core.cluster(), List.of(rig.groupsOn(node).room()));
          accounts.put(node.id(), account);
          node.loop()
              .every(
                  millis(100), () -> account.divide(leftBytes.getOrDefault(node.id(), 1L << 30)));
        });
    rig.cluster.runFor(seconds(1));
  }

  @Test
  void aFollowerWithNoFreeHeapHasLargeMembersRefusedUntilItHasSome() {
    int follower = rig.otherNodes().getFirst().id();
    leftBytes.put(follower, 0L);
    rig.cluster.runFor(seconds(1));

    assertThat(join(MEMBER_BYTES)).isEqualTo(Errors.GROUP_MAX_SIZE_REACHED);

    leftBytes.remove(follower);
    rig.cluster.runFor(seconds(1));
    assertThat(join(MEMBER_BYTES)).isEqualTo(Errors.NONE);
  }

  @Test
  void aSmallGroupIsServedThoughNoHeapIsFree() {
    rig.cluster.nodes().forEach(node -> leftBytes.put(node.id(), -1L << 20));
    rig.cluster.runFor(seconds(1));

    assertThat(join(100)).isEqualTo(Errors.NONE);
  }

  @Test
  void aFollowerKeepsHeapForWhatItsLeaderHoldsAlsoAfterARestart() {
    SimNode follower = rig.otherNodes().getFirst();
    long emptyBytes = keptBytesOn(follower);

    assertThat(join(MEMBER_BYTES)).isEqualTo(Errors.NONE);
    rig.cluster.runFor(seconds(1));
    assertThat(keptBytesOn(follower)).isGreaterThan(emptyBytes + MEMBER_BYTES);

    follower.restart();
    rig.cluster.runFor(seconds(10));
    assertThat(keptBytesOn(follower)).isGreaterThan(emptyBytes + MEMBER_BYTES);
  }

  @Test
  void whatIsStoredLoadsThoughNoHeapIsFree() {
    assertThat(join(MEMBER_BYTES)).isEqualTo(Errors.NONE);
    rig.cluster.nodes().forEach(node -> leftBytes.put(node.id(), 0L));

    rig.coordinator().restart();
    rig.cluster.runFor(seconds(5));

    assertThat(rig.describe().members()).hasSize(1);
  }

  @Test
  void aDeletedStreamKeepsItsOffsetsThoughOtherStateHasNarrowedTheRoom() {
    assertThat(rig.await(rig.consumer().commit(7))).isEqualTo(Errors.NONE);
    assertThat(join(MEMBER_BYTES)).isEqualTo(Errors.NONE);
    leaveNoHeapFree();
    assertThat(join(2 * MEMBER_BYTES)).isEqualTo(Errors.GROUP_MAX_SIZE_REACHED);

    Topic topic = Objects.requireNonNull(rig.cluster.metadata().topic(GroupCluster.TOPIC));
    rig.cluster.submit(new DeleteTopics(List.of(topic.id())));
    rig.cluster.runFor(seconds(59));
    Topic hidden = List.copyOf(rig.cluster.metadata().hiddenTopics()).getFirst();
    rig.cluster.submit(new RestoreHidden(hidden.id(), hidden.hiddenAt(), GroupCluster.TOPIC));
    rig.cluster.runFor(seconds(1));

    assertThat(rig.await(rig.consumer().fetch(0))).isEqualTo(7);
  }

  @Test
  void aGroupGrowsALittleThoughNoHeapIsFree() {
    assertThat(join(MEMBER_BYTES)).isEqualTo(Errors.NONE);
    leaveNoHeapFree();

    assertThat(join(MEMBER_BYTES + 1_000)).isEqualTo(Errors.NONE);
  }

  @Test
  void whatAGroupGivesUpWhileNoHeapIsFreeItMayTakeAgain() {
    assertThat(join(MEMBER_BYTES)).isEqualTo(Errors.NONE);
    leaveNoHeapFree();
    assertThat(join(100)).isEqualTo(Errors.NONE);
    rig.cluster.runFor(seconds(1));

    assertThat(join(MEMBER_BYTES)).isEqualTo(Errors.NONE);
  }

  private void leaveNoHeapFree() {
    rig.cluster.runFor(seconds(1));
    rig.cluster.nodes().forEach(node -> leftBytes.put(node.id(), 0L));
    rig.cluster.runFor(seconds(1));
  }

  private long keptBytesOn(SimNode node) {
    return Objects.requireNonNull(accounts.get(node.id())).keptBytes();
  }

  private Errors join(int metadataBytes) {
    var request = new JoinGroupRequestData().setGroupId(GroupCluster.GROUP).setProtocolType("any");
    request.setSessionTimeoutMs(60_000).setRebalanceTimeoutMs(60_000).setGroupInstanceId("one");
    var protocol = new JoinGroupRequestProtocol().setName("range");
    request.protocols().add(protocol.setMetadata(new byte[metadataBytes]));
    var answer =
        rig.call(
            rig.coordinator(), request, 5, e -> new JoinGroupResponseData().setErrorCode(e.code()));
    return Errors.forCode(rig.await(answer).errorCode());
  }
}
