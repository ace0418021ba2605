package dev.keelson.group;

import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.KnownBug;
import dev.keelson.cluster.Actor;
import dev.keelson.cluster.Command.DeleteTopics;
import dev.keelson.cluster.Command.RestoreHidden;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.group.state.GroupSurvey;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeletedTopicOffsetsTest {
  @Test
  void offsetOfADeletedTopicIsNotGivenOutByNodesThatForgotTheDeletion() {
    var rig = new GroupCluster(Simulation.setup(9).restartWaitNanos(seconds(30)).start());
    Simulation cluster = rig.cluster;
    List<SimNode> seeds = cluster.nodes().subList(0, 3);
    List<SimNode> others = cluster.nodes().subList(3, 9);
    assertThat(rig.await(rig.consumer().commit(7))).isEqualTo(Errors.NONE);
    cluster.runFor(seconds(2));

    others.forEach(node -> node.disk().freeze());
    var topic = requireNonNull(cluster.metadata().topic(GroupCluster.TOPIC));
    cluster.submit(seeds.getFirst(), new DeleteTopics(List.of(topic.id())));
    cluster.nodes().forEach(SimNode::cutPower);
    others.forEach(node -> node.disk().thaw());
    others.forEach(SimNode::start);
    cluster.runFor(seconds(10));

    assertThat(rig.coordinator().metadata().topic(GroupCluster.TOPIC)).isNotNull();
    assertThat(rig.await(rig.consumer().fetch(0))).isEqualTo(ScriptedConsumer.REFUSED);

    seeds.forEach(SimNode::start);
    cluster.runFor(seconds(5));
    assertThat(rig.await(rig.consumer().fetch(0))).isEqualTo(-1);
  }

  @Test
  void theMetricsShowNoOffsetOfAHiddenStream() {
    var rig =
        new GroupCluster(
            Simulation.setup(3).archive(bucket -> bucket.graceNanos = seconds(600)).start());
    Simulation cluster = rig.cluster;
    assertThat(rig.await(rig.consumer().commit(7))).isEqualTo(Errors.NONE);
    assertThat(survey(rig).offsets()).hasSize(1);

    cluster.submit(
        new DeleteTopics(
            List.of(requireNonNull(cluster.metadata().topic(GroupCluster.TOPIC)).id())));
    cluster.withStream(GroupCluster.TOPIC).runFor(seconds(1));

    assertThat(survey(rig).offsets()).isEmpty();
  }

  @Test
  void aConsumerIsNotToldThatAHiddenStreamHasNoOffset() {
    var rig =
        new GroupCluster(
            Simulation.setup(3).archive(bucket -> bucket.graceNanos = seconds(600)).start());
    assertThat(rig.await(rig.consumer().commit(7))).isEqualTo(Errors.NONE);
    Topic topic = requireNonNull(rig.cluster.metadata().topic(GroupCluster.TOPIC));
    rig.cluster.submit(new DeleteTopics(List.of(topic.id())));
    rig.cluster.runFor(seconds(1));

    assertThat(rig.await(rig.consumer().fetch(0)))
        .as("the offset that a restore will bring back")
        .isEqualTo(7);
  }

  @Test
  @KnownBug(id = "K15", failsWith = "the offset in the restored stream")
  void aHiddenStreamsOffsetsComeBackWithItThoughTheirRoomIsMostlyFull() {
    var rig =
        new GroupCluster(
            Simulation.setup(3).archive(bucket -> bucket.graceNanos = seconds(600)).start());
    Simulation cluster = rig.cluster;
    assertThat(rig.await(rig.consumer().commit(7))).isEqualTo(Errors.NONE);
    Groups groups = rig.groupsOn(rig.coordinator());
    for (int i = 0; groups.fullness() < 0.65; i++) {
      if (groups.partitionOf("other-" + i) == rig.partitionId) {
        joinWithALargeMember(rig, "other-" + i);
      }
    }
    Topic topic = requireNonNull(cluster.metadata().topic(GroupCluster.TOPIC));
    cluster.submit(new DeleteTopics(List.of(topic.id())));
    cluster.runFor(seconds(65));

    cluster.restore(
        (restores, reply) ->
            restores.restoreDeleted(Actor.KEELSON, topic.name(), topic.name(), reply));
    cluster.runFor(seconds(1));

    assertThat(cluster.metadata().topic(topic.name())).isNotNull();
    assertThat(rig.await(rig.consumer().fetch(0)))
        .isNotEqualTo(ScriptedConsumer.REFUSED)
        .as("the offset in the restored stream")
        .isEqualTo(7);
  }

  private static void joinWithALargeMember(GroupCluster rig, String group) {
    var request = new JoinGroupRequestData().setGroupId(group).setProtocolType("any");
    request.setSessionTimeoutMs(300_000).setRebalanceTimeoutMs(300_000).setGroupInstanceId("one");
    var protocol = new JoinGroupRequestProtocol().setName("range").setMetadata(new byte[200_000]);
    request.protocols().add(protocol);
    var answer =
        rig.call(
            rig.coordinator(), request, 5, e -> new JoinGroupResponseData().setErrorCode(e.code()));
    assertThat(Errors.forCode(rig.await(answer).errorCode())).isEqualTo(Errors.NONE);
  }

  /** Any offset of the deleted stream would take a reader to the new one's first message. */
  @Test
  @KnownBug(id = "K39", failsWith = "the group's place in the new stream")
  void aGroupGoesOnAtTheStartOfAStreamThatIsMadeAgain() {
    var rig = new GroupCluster(Simulation.ofNodes(3));
    assertThat(rig.await(rig.consumer().commit(0))).isEqualTo(Errors.NONE);
    Topic topic = requireNonNull(rig.cluster.metadata().topic(GroupCluster.TOPIC));
    rig.cluster.submit(new DeleteTopics(List.of(topic.id())));
    rig.cluster.runFor(seconds(1));
    rig.cluster.withStream(GroupCluster.TOPIC).runFor(seconds(1));

    assertThat(rig.await(rig.consumer().fetch(0)))
        .as("the group's place in the new stream")
        .isNotNegative();
  }

  private static GroupSurvey.Result survey(GroupCluster rig) {
    var surveyed = new CompletableFuture<GroupSurvey.Result>();
    SimNode node = rig.coordinator();
    node.loop().execute(() -> rig.groupsOn(node).survey(100, surveyed::complete));
    return rig.await(surveyed);
  }

  @ParameterizedTest
  @ValueSource(strings = {GroupCluster.TOPIC, "old"})
  void aCoordinatorThatHasNotHeardOfARestoreDoesNotDenyTheOffset(String newName) {
    var rig =
        new GroupCluster(
            Simulation.setup(9).archive(bucket -> bucket.graceNanos = seconds(600)).start());
    Simulation cluster = rig.cluster;
    assertThat(rig.await(rig.consumer().commit(7))).isEqualTo(Errors.NONE);
    cluster.submit(
        new DeleteTopics(
            List.of(requireNonNull(cluster.metadata().topic(GroupCluster.TOPIC)).id())));
    cluster.runFor(seconds(2));
    Topic hidden = List.copyOf(cluster.metadata().hiddenTopics()).getFirst();
    cluster.cutOff(cluster.nodes().subList(0, 3));
    cluster.submit(cluster.node(1), new RestoreHidden(hidden.id(), hidden.hiddenAt(), newName));
    cluster.runFor(seconds(3));

    assertThat(cluster.node(1).metadata().topic(newName)).isNotNull();
    assertThat(rig.coordinator().metadata().topic(newName)).isNull();
    assertThat(rig.await(rig.consumer().fetch(newName, 0))).isEqualTo(ScriptedConsumer.REFUSED);

    cluster.network().heal();
    cluster.runFor(seconds(5));
    assertThat(rig.await(rig.consumer().fetch(newName, 0))).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(strings = {GroupCluster.TOPIC, "old"})
  void aHiddenStreamsOffsetsComeBackWithItThoughANamesakeHadItsOwn(String newName) {
    var rig =
        new GroupCluster(
            Simulation.setup(3).archive(bucket -> bucket.graceNanos = seconds(600)).start());
    Simulation cluster = rig.cluster;
    assertThat(rig.await(rig.consumer().commit(7))).isEqualTo(Errors.NONE);
    cluster.submit(
        new DeleteTopics(
            List.of(requireNonNull(cluster.metadata().topic(GroupCluster.TOPIC)).id())));
    cluster.runFor(seconds(1));
    assertThat(rig.await(rig.consumer().fetch(0))).isEqualTo(7);

    cluster.withStream(GroupCluster.TOPIC).runFor(seconds(1));
    assertThat(rig.await(rig.consumer().fetch(0))).isEqualTo(-1);
    assertThat(rig.await(rig.consumer().commit(9))).isEqualTo(Errors.NONE);
    cluster.submit(
        new DeleteTopics(
            List.of(requireNonNull(cluster.metadata().topic(GroupCluster.TOPIC)).id()), true));
    cluster.restore(
        (restores, reply) ->
            restores.restoreDeleted(Actor.KEELSON, GroupCluster.TOPIC, newName, reply));
    cluster.runFor(seconds(1));

    assertThat(rig.await(rig.consumer().fetch(newName, 0))).isEqualTo(7);
  }
}
