package dev.keelson.peer.identity;

import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.Operator;
import dev.keelson.cluster.RecoveryPlan;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every node starts at a new address, with its disk. */
@Tag("long")
class NewAddressesTest {
  /** Where the first seed is above 3, no seed has a replica of the controller. */
  @ParameterizedTest
  @CsvSource({"3,1,0", "3,1,20", "6,1,0", "6,1,20", "6,4,0", "20,1,0", "20,10,1", "50,10,0"})
  void clusterFormsAgainWithAllItsMessages(int nodes, int firstSeed, int gapSeconds) {
    var cluster = Simulation.ofNodes(nodes).withStream("scans");
    cluster.await("the publish", cluster.publish("scans", "parcel")::isSaved);
    cluster.runFor(seconds(3));
    List<SimNode> all = cluster.nodes();
    all.forEach(node -> cluster.readdress(node, 100 + node.id()));
    cluster.useSeedsFrom(100 + firstSeed);

    for (SimNode node : all.reversed()) {
      node.start();
      cluster.runFor(seconds(gapSeconds));
    }
    cluster.runFor(seconds(30));

    assertThat(all).allMatch(node -> node.core().cluster().isReady());
    assertThat(cluster.readAll("scans")).containsExactly("parcel");
  }

  @Test
  void anAddressAtWhichAnotherNodeAnswersIsPassedOver() {
    var cluster = Simulation.ofNodes(4).withStream("scans");
    var former = cluster.node(3).host();
    cluster.node(3).crash();
    cluster.runFor(seconds(5));
    assertThat(cluster.node(1).host().passedOver).isEmpty();

    cluster.readdress(cluster.node(4), 3);
    cluster.node(4).start();
    cluster.runFor(seconds(10));

    assertThat(cluster.node(1).host().passedOver).containsExactly(former);
  }

  /** Copied folders elect no controller, so nothing spreads the new addresses. */
  @ParameterizedTest
  @CsvSource({"5,1,5", "5,1,1", "5,4,5", "8,1,8", "8,4,2", "20,1,20"})
  void anyNodePlansARecoveryWithAllThatHaveMoved(int nodes, int firstMoved, int asked) {
    Simulation cluster = movedWithCopiedFolders(nodes, firstMoved);
    var operator = new Operator(cluster);

    RecoveryPlan plan = operator.recover(cluster.node(asked));

    assertThat(plan.unreachable()).isEmpty();
    operator.awaitWhole();
    assertThat(cluster.readAll("scans")).containsExactly("parcel");
  }

  @Test
  void theSearchForMovedNodesEndsIfOneIsDown() {
    Simulation cluster = movedWithCopiedFolders(6, 1);
    cluster.node(4).crash();

    assertThat(new Operator(cluster).plan(cluster.node(6)).unreachable()).containsExactly(4);
  }

  @ParameterizedTest
  @ValueSource(ints = {12, 5, 30})
  void aNodeThatHasNotMovedFindsAllThatHave(int nodes) {
    Simulation cluster = movedWithCopiedFolders(nodes, 1, nodes - 1);
    var operator = new Operator(cluster);

    RecoveryPlan plan = operator.plan(cluster.node(nodes));

    assertThat(operator.plan(cluster.node(1)).unreachable()).as("at a seed").isEmpty();
    assertThat(plan.unreachable()).as("running nodes that the plan gives up").isEmpty();
  }

  private static Simulation movedWithCopiedFolders(int nodes, int firstMoved) {
    return movedWithCopiedFolders(nodes, firstMoved, nodes);
  }

  private static Simulation movedWithCopiedFolders(int nodes, int firstMoved, int lastMoved) {
    var cluster = Simulation.ofNodes(nodes).withStream("scans");
    cluster.await("the publish", cluster.publish("scans", "parcel")::isSaved);
    cluster.runFor(seconds(3));
    cluster.nodes().forEach(SimNode::crash);
    for (int id = firstMoved; id <= lastMoved; id++) {
      cluster.readdress(cluster.node(id), 100 + id);
    }
    cluster.useSeedsFrom(firstMoved == 1 ? 101 : 1);
    cluster.nodes().forEach(node -> node.restartOnCopyOf(node.disk().backup()));
    cluster.runFor(seconds(25));
    return cluster;
  }

  /** Each takes over the address of the next, as pods may. */
  @ParameterizedTest
  @CsvSource({"3,0", "6,0", "3,2", "6,1"})
  void nodesThatExchangeAddressesAreFound(int nodes, int staysDown) {
    var cluster = Simulation.ofNodes(nodes).withStream("scans");
    cluster.await("the publish", cluster.publish("scans", "parcel")::isSaved);
    cluster.runFor(seconds(3));
    cluster.nodes().forEach(node -> cluster.readdress(node, node.id() % nodes + 1));
    List<SimNode> started = cluster.nodes().stream().filter(n -> n.id() != staysDown).toList();

    started.forEach(SimNode::start);
    cluster.runFor(seconds(30));

    assertThat(started).allMatch(node -> node.isRunning() && node.core().cluster().isReady());
    assertThat(cluster.readAll("scans")).containsExactly("parcel");
  }
}
