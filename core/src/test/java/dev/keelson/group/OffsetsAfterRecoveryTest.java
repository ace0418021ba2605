package dev.keelson.group;

import static dev.keelson.group.GroupCluster.PARTITIONS;
import static dev.keelson.group.GroupCluster.TOPIC;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Collections.nCopies;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.Recoveries.Scope;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("long")
class OffsetsAfterRecoveryTest {
  /** The partition is a new stream's, or an added one. Only the absent voters know of it. */
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void offsetOfAPartitionThatTheRecoveryLacksWaitsForTheMerge(
      boolean isAdded, boolean commitsInANamesake) {
    var rig = new GroupCluster(Simulation.setup(7).smallController().start());
    Simulation cluster = rig.cluster;
    var operator = new Operator(cluster);
    List<SimNode> voters = cluster.nodes().subList(0, 3);
    List<SimNode> others = cluster.nodes().subList(3, 7);
    var topic = requireNonNull(cluster.metadata().topic(TOPIC));
    cluster.submit(
        new Command.Reassign(List.of(new Command.Reassignment(rig.partitionId, List.of(4, 5, 6)))));
    if (!isAdded) {
      cluster.submit(new Command.DeleteTopics(List.of(topic.id())));
    }
    cluster.runFor(seconds(10));

    // An earlier change puts the next checkpoint off.
    cluster.submit(new Command.PutValue("large", ByteBuffer.allocate(16_000), false));
    cluster.runFor(seconds(1) / 20);
    List<List<Integer>> onVoters = List.of(List.of(1, 2, 3));
    cluster.submit(
        isAdded
            ? new Command.AddPartitions(topic.id(), PARTITIONS + 1, onVoters, false)
            : new Command.CreateTopics(
                List.of(new Command.NewTopic(TOPIC, 1, 3, topic.settings(), onVoters))));
    cluster.runFor(seconds(1) / 50);
    int partition = isAdded ? PARTITIONS : 0;
    long partitionId = requireNonNull(cluster.metadata().topic(TOPIC)).partitionId(partition);
    assertThat(rig.await(rig.consumer().commit(partition, 7, ""))).isEqualTo(Errors.NONE);
    others.forEach(SimNode::crash);
    cluster.runFor(seconds(2));
    voters.forEach(SimNode::crash);
    others.forEach(SimNode::start);
    cluster.runFor(seconds(5));
    operator.recoverWithoutResuming(cluster.node(4), Scope.ALL);
    cluster.runFor(seconds(70));
    assertThat(cluster.metadata().placement(partitionId)).isNull();
    if (commitsInANamesake) {
      create(cluster, TOPIC, 1, topic.settings(), List.of(4, 5, 6));
      assertThat(rig.await(rig.consumer().commit(0, 5, ""))).isEqualTo(Errors.NONE);
    }

    voters.forEach(SimNode::start);
    operator.awaitWhole();
    rig.findCoordinator();

    String returned = commitsInANamesake ? TOPIC + ".displaced" : TOPIC;
    assertThat(rig.await(rig.consumer().fetch(returned, partition))).isEqualTo(7);
    if (commitsInANamesake) {
      assertThat(rig.await(rig.consumer().fetch(TOPIC, 0))).isEqualTo(5);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 11})
  void offsetsComeBackOnceIfTheRecoveryLackedTheGroupsTopicAndAnotherWasMade(int itsPartitions) {
    Simulation cluster = Simulation.setup(7).smallController().start();
    var operator = new Operator(cluster);
    SimNode survivor = cluster.node(7);
    cluster.runFor(seconds(5));
    survivor.host().isolate();
    var internal = new TopicSettings(-1, -1, 1 << 20, true);
    create(cluster, Topic.GROUPS, 8, internal, List.of(4, 5, 6));
    create(cluster, TOPIC, PARTITIONS, TopicSettings.DEFAULT, List.of(4, 5, 6));
    GroupCluster rig = GroupCluster.withItsTopics(cluster);
    rig.await(rig.consumer().commit(0, 70, ""));
    rig.await(rig.consumer().commit(1, 71, ""));
    cluster.runFor(seconds(2));
    cluster.nodes().forEach(SimNode::crash);
    cluster.nodes().subList(0, 3).forEach(SimNode::wipe);
    survivor.host().rejoin();
    survivor.start();
    cluster.runFor(seconds(5));
    operator.recoverWithoutResuming(survivor, Scope.ALL);
    for (SimNode seed : cluster.nodes().subList(0, 3)) {
      seed.start();
      cluster.runFor(seconds(5));
    }
    create(cluster, Topic.GROUPS, itsPartitions, internal, List.of(1, 2, 3));
    create(cluster, TOPIC, PARTITIONS, TopicSettings.DEFAULT, List.of(1, 2, 3));
    var consumer = new ScriptedConsumer(rig, survivor);
    rig.form(consumer);
    assertThat(rig.await(consumer.commit(0, 5, ""))).isEqualTo(Errors.NONE);

    cluster.nodes().forEach(SimNode::start);
    String displaced = TOPIC + ".displaced";
    cluster.await("the merge", () -> survivor.metadata().topic(displaced) != null);
    assertThat(rig.await(consumer.commit(0, 6, "")))
        .as("a commit in the stream that keeps its name")
        .isEqualTo(Errors.NONE);
    operator.awaitWhole();
    cluster.runFor(seconds(3));

    assertThat(rig.await(consumer.fetch(displaced, 0))).isEqualTo(70);
    assertThat(rig.await(consumer.fetch(displaced, 1))).isEqualTo(71);
    assertThat(rig.await(consumer.fetch(0))).isEqualTo(6);

    var deletion = new DeleteGroupsRequestData().setGroupsNames(List.of(GroupCluster.GROUP));
    rig.await(rig.call(survivor, deletion, 2, _ -> new DeleteGroupsResponseData()));
    cluster.nodes().forEach(SimNode::restart);
    operator.awaitWhole();
    cluster.runFor(seconds(3));
    assertThat(rig.await(consumer.fetch(displaced, 1)))
        .as("after the group's deletion")
        .isEqualTo(-1);
  }

  @Test
  void offsetThatOnlyASpareHasIsKept() {
    assertThat(offsetAfterARecoveryBesideASpare(false)).isEqualTo(3);
  }

  /** The old replica lacks a commit from before the spare came, so their logs cannot be joined. */
  @Test
  void offsetThatOnlyASpareBeyondAGapHasIsKept() {
    assertThat(offsetAfterARecoveryBesideASpare(true)).as("the group's offset").isEqualTo(3);
  }

  /** Only the old replica and its spare are left, and only the spare has the last commit. */
  private static long offsetAfterARecoveryBesideASpare(boolean hasGap) {
    var rig = new GroupCluster(Simulation.setup(7).smallController().start());
    Simulation cluster = rig.cluster;
    var move = new Command.Reassignment(rig.partitionId, List.of(5, 6, 7));
    cluster.submit(new Command.Reassign(List.of(move)));
    cluster.runFor(seconds(20));
    rig.await(rig.consumer().commit(1));
    cluster.runFor(seconds(1));
    cluster.node(7).crash();
    if (hasGap) {
      rig.await(rig.consumer().commit(2));
    }
    cluster.runFor(seconds(10));
    assertThat(rig.await(rig.consumer().commit(3))).isEqualTo(Errors.NONE);
    cluster.runFor(seconds(1));
    cluster.nodes().subList(4, 6).forEach(SimNode::crash);
    cluster.node(7).start();
    cluster.runFor(seconds(10));

    new Operator(cluster).recover(cluster.node(1));
    cluster.runFor(seconds(10));

    return rig.await(rig.consumer().fetch(0));
  }

  private static void create(
      Simulation cluster, String name, int partitions, TopicSettings settings, List<Integer> on) {
    var topic =
        new Command.NewTopic(name, partitions, on.size(), settings, nCopies(partitions, on));
    cluster.submit(new Command.CreateTopics(List.of(topic)));
    cluster.runFor(seconds(3));
  }
}
