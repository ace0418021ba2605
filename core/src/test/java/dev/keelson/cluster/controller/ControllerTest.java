package dev.keelson.cluster.controller;

import static dev.keelson.cluster.Stories.DONE;
import static dev.keelson.cluster.Stories.controllerOf;
import static dev.keelson.cluster.Stories.createTopic;
import static dev.keelson.cluster.Stories.submitAndCarryOn;
import static dev.keelson.loop.Nanos.micros;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.CommandResult;
import dev.keelson.cluster.Stories;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class ControllerTest {
  @Test
  void anyNodeCanCreateATopicAndSeesItWhenAnswered() {
    var cluster = Simulation.ofNodes(6);

    for (SimNode node : cluster.nodes()) {
      assertThat(cluster.submit(node, createTopic("from-" + node))).isEqualTo(DONE);
      assertThat(node.metadata().topic("from-" + node)).isNotNull();
    }
  }

  @Test
  void aLoneNodeIsACluster() {
    var cluster = Simulation.ofNodes(1).withStream("scans");

    var publish = cluster.publish("scans", "parcel 7");
    cluster.runFor(millis(50));

    assertThat(publish.isSaved()).isTrue();
  }

  @Test
  void aCommandIsDoneOnceWheneverTheControllerDies() {
    for (long afterNanos = 0; afterNanos < millis(4); afterNanos += micros(200)) {
      var cluster = Simulation.setup(4).seed(afterNanos).start();
      SimNode controller = controllerOf(cluster);
      cluster.runFor(millis(500));

      List<CommandResult> answer = submitAndCarryOn(cluster.node(4), createTopic("scans"));
      cluster.runFor(afterNanos);
      controller.cutPower();
      cluster.runUntil(() -> !answer.isEmpty(), seconds(1));

      assertThat(answer).as("died after %d ns", afterNanos).containsExactly(DONE);
      assertThat(cluster.node(4).metadata().topics()).hasSize(1);
    }
  }

  @Test
  void aControllerThatIsCutOffGivesNoStaleAnswer() {
    var cluster = Simulation.ofNodes(4);
    SimNode deposed = controllerOf(cluster);
    deposed.pause();
    deposed.host().isolate();
    var put = new Command.PutValue("user/ann", ByteBuffer.allocate(1), true);
    assertThat(cluster.submit(cluster.node(4), put)).isEqualTo(DONE);

    List<CommandResult> answer = submitAndCarryOn(deposed, new Command.DeleteValue("user/ann"));
    deposed.resume();
    cluster.runFor(seconds(2));
    deposed.host().rejoin();
    cluster.await("an answer", () -> !answer.isEmpty());

    assertThat(answer).containsExactly(DONE);
  }

  @Test
  void withNoControllerStreamsStillWriteElectAndRestart() {
    var cluster = Simulation.ofNodes(9).withStreams("s", 27);
    String name =
        cluster.metadata().topics().stream()
            .map(Topic::name)
            .filter(topic -> cluster.replicasOf(topic).stream().allMatch(node -> node.id() > 3))
            .findFirst()
            .orElseThrow();
    cluster.runFor(seconds(1));
    cluster.nodes().forEach(SimNode::cutPower);
    cluster.nodes().subList(3, 9).forEach(SimNode::start);
    SimNode first = cluster.leaderOf(name);
    var producer = cluster.producer(name).sendSteadily(100, 100);
    cluster.runFor(seconds(1));

    first.crash();
    cluster.runFor(seconds(1));

    Stories.stopAndExpectAllSaved(cluster, List.of(producer));
    for (SimNode node : Stories.running(cluster)) {
      assertThat(requireNonNull(node.core().cluster().leaderOf(cluster.partitionOf(name))).node())
          .isEqualTo(cluster.leaderOf(name).id());
    }
    assertThat(cluster.submit(createTopic("new"))).isNotInstanceOf(CommandResult.Decided.class);
  }

  @Test
  void streamsAreCreatedAndLedWhileAnyOneDiskIsFrozen() {
    for (int frozen = 1; frozen <= 4; frozen++) {
      var cluster = Simulation.ofNodes(4);
      cluster.runFor(seconds(1));
      cluster.node(frozen).disk().freeze();
      long startNanos = cluster.nanos();

      cluster.withStreams("early", 12);
      assertThat(cluster.nanos() - startNanos).as("node %d", frozen).isLessThan(millis(100));

      cluster.runFor(seconds(10));
      startNanos = cluster.nanos();
      cluster.withStreams("late", 12);
      assertThat(cluster.nanos() - startNanos).as("node %d", frozen).isLessThan(seconds(1));
    }
  }

  @Test
  void twoThousandStreamsOnTwelveNodesAreLedWithinSeconds() {
    var cluster = Simulation.ofNodes(12);
    long startNanos = cluster.nanos();

    cluster.withStreams("s", 2000);

    assertThat(cluster.nanos() - startNanos).isLessThan(seconds(2));
    assertThat(cluster.nodes())
        .allSatisfy(node -> assertThat(Stories.ledBy(cluster, node)).isBetween(166L, 167L));
  }

  @Test
  void aDeletedTopicLeavesNoReplicaEvenOnANodeThatWasAway() {
    var cluster = Simulation.ofNodes(3);
    cluster.withTopics(List.of(new NewTopic("scans", 4, 3, TopicSettings.DEFAULT)));
    cluster.runFor(seconds(1));
    cluster.node(3).crash();

    var id = requireNonNull(cluster.metadata().topic("scans")).id();
    assertThat(cluster.submit(new Command.DeleteTopics(List.of(id)))).isEqualTo(DONE);
    cluster.node(3).start();
    cluster.runFor(seconds(2));

    assertThat(cluster.nodes()).allMatch(node -> node.store().logs().size() == 1);
  }

  @Test
  void theControllersLogIsCompactedAndStillRebuildsAnEmptiedNode() {
    var cluster = Simulation.ofNodes(3).withStream("scans");
    for (int i = 0; i < 100; i++) {
      var value = ByteBuffer.allocate(Command.MAX_VALUE_BYTES).putInt(0, i);
      assertThat(cluster.submit(new Command.PutValue("big", value, false))).isEqualTo(DONE);
    }
    SimNode controller = controllerOf(cluster);
    assertThat(requireNonNull(controller.leadership(Cluster.CONTROLLER_PARTITION)).startOffset())
        .isGreaterThan(50);

    controller.wipe();
    controller.start();
    cluster.awaitReady().runFor(seconds(15));
    cluster.nodes().forEach(SimNode::cutPower);
    cluster.nodes().forEach(SimNode::start);

    assertThat(cluster.submit(controller, createTopic("more"))).isEqualTo(DONE);
    assertThat(requireNonNull(controller.metadata().value("big")).getInt(0)).isEqualTo(99);
    assertThat(requireNonNull(controller.metadata().node(controller.id())).incarnation())
        .isEqualTo(controller.core().peers().incarnation());
  }
}
