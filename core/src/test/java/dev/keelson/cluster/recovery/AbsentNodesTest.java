package dev.keelson.cluster.recovery;

import static dev.keelson.cluster.Cluster.CONTROLLER_PARTITION;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Command;
import dev.keelson.cluster.Command.NewTopic;
import dev.keelson.cluster.Operator;
import dev.keelson.cluster.metadata.TopicSettings;
import dev.keelson.sim.Setup;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes 4 and 5 are switched off, and then all the others restart. */
class AbsentNodesTest {
  private Simulation cluster;
  private List<SimNode> running;
  private List<SimNode> off;

  AbsentNodesTest() {
    form(Simulation.setup(5).smallController());
  }

  @ParameterizedTest
  @CsvSource({
    "drained, kill",
    "drained, reboot",
    "drained, pause",
    "removed, kill",
    "removed, reboot",
    "dead, kill",
    "dead, reboot",
    "replaced, kill",
    "replaced, reboot",
    "replaced, pause"
  })
  void nodesThatHoldNothingHoldUpNoRestart(String state, String stop) {
    if (state.equals("drained") || state.equals("removed")) {
      off.forEach(node -> cluster.submit(new Command.DrainNode(node.id())));
    }
    off.forEach(SimNode::cutPower);
    cluster.runFor(seconds(state.equals("replaced") ? 40 : 3));
    if (state.equals("removed")) {
      off.forEach(node -> cluster.submit(new Command.RemoveNode(node.id())));
    } else if (state.equals("dead")) {
      off.forEach(node -> cluster.submit(new Command.DeclareDead(node.id())));
    }
    cluster.runFor(seconds(3));

    restart(stop);

    assertServes();
  }

  @Test
  void drainedNodeDoesNotMakeARestartWaitForOneThatHasFailed() {
    off.forEach(node -> cluster.submit(new Command.DrainNode(node.id())));
    off.forEach(SimNode::cutPower);
    cluster.node(3).cutPower();
    cluster.runFor(seconds(3));
    running = running.subList(0, 2);

    restart("kill");

    assertServes();
  }

  @Test
  void controllerOfFiveDoesNotWaitForTwoVotersThatAreDeclaredDead() {
    form(Simulation.setup(5).seedNodes(5));
    off.forEach(SimNode::cutPower);
    cluster.runFor(seconds(3));
    off.forEach(node -> cluster.submit(new Command.DeclareDead(node.id())));
    cluster.runFor(seconds(3));

    restart("kill");

    assertServes();
  }

  private void form(Setup setup) {
    var scans = new NewTopic("scans", 1, 3, TopicSettings.DEFAULT, List.of(List.of(1, 2, 3)));
    cluster = setup.rebuildAfterNanos(seconds(30)).start().withTopics(List.of(scans));
    running = cluster.nodes().subList(0, 3);
    off = cluster.nodes().subList(3, 5);
    cluster.runFor(seconds(10));
  }

  private void restart(String stop) {
    running.forEach(
        switch (stop) {
          case "kill" -> SimNode::crash;
          case "reboot" -> SimNode::cutPower;
          default -> SimNode::pause;
        });
    cluster.runFor(seconds(3));
    running.forEach(stop.equals("pause") ? SimNode::resume : SimNode::start);
    cluster.runFor(seconds(2));
  }

  private void assertServes() {
    assertThat(cluster.currentLeaderOf(CONTROLLER_PARTITION)).as("the controller").isNotNull();
    assertThat(cluster.currentLeaderOf(cluster.partitionOf("scans"))).as("the leader").isNotNull();
    new Operator(cluster).save("scans", "parcel 1");
  }
}
