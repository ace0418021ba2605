package dev.keelson.group;

import static dev.keelson.group.GroupCluster.PARTITIONS;
import static dev.keelson.group.GroupCluster.TOPIC;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.Recoveries.Scope;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OffsetsAfterRecoveryTest {
  /** The partition is a new stream's, or an added one. Only the absent voters know of it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void offsetOfAPartitionThatTheRecoveryLacksWaitsForTheMerge(boolean isAdded) {
    var rig = new GroupCluster(Simulation.setup(7).start());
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

    voters.forEach(SimNode::start);
    operator.awaitWhole();
    rig.findCoordinator();

    assertThat(rig.await(rig.consumer().fetch(partition))).isEqualTo(7);
  }
}
