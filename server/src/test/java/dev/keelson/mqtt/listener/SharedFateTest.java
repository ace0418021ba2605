package dev.keelson.mqtt.listener;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.Stories;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With five nodes or more, no two of them can keep a device of other nodes' streams out. */
class SharedFateTest {
  private static final int DEVICES = 64;

  private Simulation cluster = Simulation.ofNodes(1);
  private SimMqtt mqtt = new SimMqtt(cluster);

  /** Every device has a lasting session, and has left. */
  private void use(Simulation started) {
    cluster = started;
    mqtt = new SimMqtt(cluster);
    cluster.runFor(seconds(5));
    IntStream.range(0, DEVICES).forEach(i -> mqtt.resume(1, "truck-" + i, 10).leave());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyDeviceConnectsThoughTwoNodesFailTogether(boolean areDead) {
    use(Simulation.ofNodes(6));
    cluster.withTopics(
        List.of(new NewTopic("ok", 1, 3, TopicSettings.DEFAULT, List.of(List.of(1, 2, 3)))));
    for (SimNode node : replicasOfAPartitionBeyondNode3()) {
      if (areDead) {
        node.cutPower();
      } else {
        node.disk().freeze();
      }
    }
    cluster.runFor(seconds(4));

    for (int i = 0; i < DEVICES; i++) {
      long startNanos = cluster.nanos();
      SimMqttClient truck = mqtt.resume(1, "truck-" + i, 10);
      assertThat(truck.connAck().isSessionPresent()).isTrue();
      assertThat(truck.send(Packets.publish("ok/" + i, "m", 1, 1)).next()).isEqualTo("PUBACK 1");
      assertThat(cluster.nanos() - startNanos).as("device %d", i).isLessThan(millis(500));
    }
  }

  private List<SimNode> replicasOfAPartitionBeyondNode3() {
    return voters().stream()
        .map(all -> all.stream().filter(id -> id > 3).limit(2).map(cluster::node).toList())
        .filter(two -> two.size() == 2)
        .findFirst()
        .orElseThrow();
  }

  @Test
  void theTopicGrowsWithTheClusterAndShrinksWithADrain() {
    use(Simulation.ofNodes(4));
    assertReplicasSoon(3);

    cluster.addNode();
    assertReplicasSoon(5);

    assertThat(cluster.submit(new Command.DrainNode(2))).isEqualTo(Stories.DONE);
    assertReplicasSoon(3);
    assertThat(cluster.submit(new Command.RemoveNode(2))).isEqualTo(Stories.DONE);
    assertSessionsArePresent();
  }

  @Test
  void theTopicOfAClusterThatBeganWithOneNodeGrowsToo() {
    use(Simulation.ofNodes(1));
    IntStream.range(0, 4).forEach(_ -> cluster.addNode());

    assertReplicasSoon(5);
    assertSessionsArePresent();
  }

  @Test
  void theTopicShrinksWhileTwoOfFiveNodesStayDown() {
    use(Simulation.setup(5).rebuildAfterNanos(seconds(20)).start());
    assertReplicasSoon(5);

    List.of(4, 5).forEach(id -> cluster.node(id).cutPower());
    assertReplicasSoon(3);

    List.of(4, 5).forEach(id -> cluster.node(id).start());
    assertReplicasSoon(5);
    assertSessionsArePresent();
  }

  @Test
  void threeNodesAreEnoughAfterARecovery() {
    use(Simulation.ofNodes(5));
    cluster.runFor(seconds(5));
    List.of(3, 4, 5).forEach(id -> cluster.node(id).wipe());
    cluster.runFor(seconds(5));

    new Operator(cluster).recover(cluster.node(1));
    cluster.node(3).start();
    cluster.runFor(seconds(30));

    assertSessionsArePresent();
  }

  private void assertReplicasSoon(int count) {
    cluster.runFor(seconds(60));
    assertThat(voters()).allSatisfy(each -> assertThat(each).hasSize(count));
  }

  private void assertSessionsArePresent() {
    for (int i = 0; i < DEVICES; i++) {
      assertThat(mqtt.resume(1, "truck-" + i, 10).connAck().isSessionPresent()).isTrue();
    }
  }

  private List<List<Integer>> voters() {
    return requireNonNull(cluster.metadata().topic(Topic.MQTT)).partitionIds().stream()
        .map(id -> cluster.votersOf(id).getLast())
        .toList();
  }
}
