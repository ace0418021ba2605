package dev.keelson.cluster;

import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.metadata.SettingEdit;
import dev.keelson.cluster.metadata.TopicSetting;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.raft.Membership;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** While some replicas have no vote yet, a message is still saved on enough disks. */
class FewVotersTest {
  private Simulation cluster = Simulation.ofNodes(1);

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void twoDisksAcknowledgeNothingWhileEmptiedReplicasCatchUp(int replicas) {
    List<SimNode> emptied = emptyAllButThreeOf(replicas);

    emptied.forEach(SimNode::crash);
    cluster.node(3).crash();
    var publish = cluster.publish(cluster.node(1), "scans", "second");
    cluster.runFor(seconds(3));

    assertThat(publish.isSaved()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void eitherEmptiedReplicaGetsItsVoteWhileTheOtherIsDown(int returning) {
    emptyAllButThreeOf(5);
    cluster.node(9 - returning).crash();
    cluster.node(returning).host().setBytesPerSecond(1L << 30);
    cluster.runFor(seconds(10));

    cluster.node(3).crash();
    var publish = cluster.publish(cluster.node(1), "scans", "second");
    cluster.runFor(seconds(3));

    assertThat(publish.isSaved()).isTrue();
  }

  @Test
  void streamThatGrowsWaitsForAsManyDisksAsItAsksFor() {
    cluster = Simulation.ofNodes(3);
    createOn(List.of(1));
    List.of(2, 3).forEach(node -> cluster.node(node).host().setBytesPerSecond(100_000));
    var move = new Command.Reassignment(cluster.partitionOf("scans"), List.of(1, 2, 3));
    cluster.submit(new Command.Reassign(List.of(move)));
    cluster.await("a publish", cluster.publish(cluster.node(1), "scans", "on one")::isSaved);

    var scans = requireNonNull(cluster.metadata().topic("scans")).id();
    var two = SettingEdit.set(TopicSetting.MIN_INSYNC_REPLICAS, 2);
    cluster.submit(new Command.AlterSettings(scans, List.of(two)));
    var publish = cluster.publish(cluster.node(1), "scans", "on two");
    cluster.runFor(seconds(2));

    assertThat(membership().voters()).hasSize(1);
    assertThat(publish.isSaved()).isFalse();

    List.of(2, 3).forEach(node -> cluster.node(node).host().setBytesPerSecond(1L << 30));
    cluster.await("more voters", () -> membership().voters().size() == 3);
    cluster.await("a publish", cluster.publish(cluster.node(1), "scans", "on two")::isSaved);
  }

  /** The emptied nodes are learners, and their narrow links keep them so. */
  private List<SimNode> emptyAllButThreeOf(int replicas) {
    cluster = Simulation.ofNodes(replicas);
    createOn(IntStream.rangeClosed(1, replicas).boxed().toList());
    List<SimNode> emptied = List.copyOf(cluster.nodes().subList(3, replicas));
    for (SimNode node : emptied) {
      node.wipe();
      node.host().setBytesPerSecond(100_000);
      node.start();
    }
    cluster.await("the learners", () -> membership().learners().size() == emptied.size());
    cluster.runFor(seconds(2));
    assertThat(membership().learners()).hasSameSizeAs(emptied);
    return emptied;
  }

  private void createOn(List<Integer> nodes) {
    cluster.withTopics(
        List.of(new NewTopic("scans", 1, nodes.size(), TopicSettings.DEFAULT, List.of(nodes))));
    for (int i = 0; i < 100; i++) {
      cluster.await("a publish", cluster.publish("scans", "x".repeat(20_000))::isSaved);
    }
  }

  private Membership membership() {
    return requireNonNull(cluster.node(1).core().raftOf(cluster.partitionOf("scans"))).membership();
  }
}
