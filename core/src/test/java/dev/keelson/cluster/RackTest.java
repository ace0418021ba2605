package dev.keelson.cluster;

import static dev.keelson.cluster.Stories.DONE;
import static dev.keelson.cluster.Stories.awaitNoMoves;
import static dev.keelson.cluster.Stories.load;
import static dev.keelson.cluster.Stories.stopAndExpectAllSaved;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.metadata.Placement;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.store.disk.SimDisk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Whole clusters in racks. {@code RackPlacementTest} tries far more shapes, without a simulated
 * cluster.
 */
class RackTest {
  /** The rack of each node, from node 1 on. A node reads its own when it starts. */
  private final List<String> racks = new ArrayList<>();

  /** In the second, all three founders of the controller are in the rack that dies. */
  @ParameterizedTest
  @ValueSource(strings = {"a,b,c,a,b,a", "a,a,a,b,b,c"})
  void everyStreamAndTheControllerOutliveRackA(String layout) {
    var cluster = start(layout).withStreams("s", 60);
    awaitNoMoves(cluster);
    var producers = load(cluster, 3);
    cluster.runFor(seconds(1));

    nodesIn(cluster, "a").forEach(SimNode::cutPower);
    cluster.runFor(seconds(10));

    stopAndExpectAllSaved(cluster, producers);
    assertThat(cluster.submit(Stories.createTopic("after"))).isEqualTo(DONE);
  }

  @Test
  void racksThatAreNamedAfterTheStreamsExistAreHonoured() {
    var cluster = start(",,,,,").withStreams("s", 30);

    List<String> named = List.of("a", "a", "b", "b", "c", "a");
    for (SimNode node : cluster.nodes()) {
      racks.set(node.id() - 1, named.get(node.id() - 1));
      node.restart();
      cluster.runFor(seconds(5));
    }
    awaitNoMoves(cluster);

    expectOneReplicaInEachRack(cluster);
  }

  @Test
  void aThirdRackTakesAReplicaOfEverythingWithNoFailedPublish() {
    var cluster = start("a,b,a,b").withStreams("s", 30);
    var producers = load(cluster, 3);

    racks.add("c");
    cluster.addNode();
    awaitNoMoves(cluster);

    expectOneReplicaInEachRack(cluster);
    stopAndExpectAllSaved(cluster, producers);
    assertThat(producers).allMatch(producer -> producer.errors() == 0);
  }

  @Test
  void streamsCreatedWhileARackIsDownAreSpreadWhenItReturns() {
    var cluster = start("a,b,c,a,b,a");
    cluster.node(3).crash();
    cluster.runFor(seconds(8));
    cluster.withStreams("s", 18);
    assertThat(cluster.metadata().partitionsOn(3)).as("only the controller").isOne();

    cluster.node(3).start();
    awaitNoMoves(cluster);

    expectOneReplicaInEachRack(cluster);
  }

  @Test
  void aRackThatWasGivenUpGetsItsReplicasBack() {
    racks.addAll(List.of("a", "b", "c", "a", "b", "a"));
    var setup = Simulation.setup(6).racks(id -> racks.get(id - 1)).rebuildAfterNanos(seconds(5));
    var cluster = setup.start().withStreams("s", 18);
    cluster.node(3).cutPower();
    cluster.runFor(seconds(10));
    awaitNoMoves(cluster);
    assertThat(cluster.metadata().partitionsOn(3)).isZero();

    cluster.node(3).start();
    awaitNoMoves(cluster);

    expectOneReplicaInEachRack(cluster);
  }

  /**
   * A leader that is given two new replicas may pair either with either of the replicas that go.
   */
  @Test
  void noMoveLetsTwoVotersShareARackOnItsWay() {
    racks.addAll(List.of("a", "b", "c"));
    var setup = Simulation.setup(3).smallController().racks(id -> racks.get(id - 1));
    var cluster = setup.start().withStreams("s", 36);
    for (String rack : "c,a,b,b,c,a".split(",", -1)) {
      racks.add(rack);
      cluster.addNode();
    }

    for (int poll = 0; poll < 1_000; poll++) {
      cluster.runFor(millis(20));
      for (Placement placement : cluster.metadata().placements()) {
        assertThat(cluster.votersOf(placement.partitionId()))
            .allSatisfy(voters -> assertThat(racksOf(voters)).doesNotHaveDuplicates());
      }
    }

    assertThat(IntStream.rangeClosed(4, 9).map(cluster.metadata()::partitionsOn)).containsOnly(12);
  }

  @Test
  void aNodeIsDrainedIntoItsOwnRackThoughTheOnlyNodeOfAnotherIsFull() {
    var cluster = start("a,b,c,a,b,a").withStreams("s", 18);
    SimDisk disk = cluster.node(3).disk();
    disk.setCapacityBytes(disk.usedBytes() + SimDisk.settings(3, 1 << 20).reserveBytes() / 2);
    cluster.runFor(seconds(5));

    assertThat(cluster.submit(new Command.DrainNode(4))).isEqualTo(DONE);
    awaitNoMoves(cluster);

    assertThat(cluster.metadata().partitionsOn(4)).isZero();
    expectOneReplicaInEachRack(cluster);
  }

  private Simulation start(String layout) {
    racks.addAll(Arrays.asList(layout.split(",", -1)));
    return Simulation.setup(racks.size()).racks(id -> racks.get(id - 1)).start();
  }

  private List<SimNode> nodesIn(Simulation cluster, String rack) {
    return cluster.nodes().stream().filter(node -> racks.get(node.id() - 1).equals(rack)).toList();
  }

  private List<String> racksOf(List<Integer> nodes) {
    return nodes.stream().map(id -> racks.get(id - 1)).toList();
  }

  private void expectOneReplicaInEachRack(Simulation cluster) {
    assertThat(Stories.partitionsOf(cluster))
        .allSatisfy(
            p -> assertThat(racksOf(p.replicas())).containsExactlyInAnyOrder("a", "b", "c"));
    List<String> controllers = racksOf(cluster.metadata().placements().getFirst().replicas());
    assertThat(List.of("a", "b", "c"))
        .allMatch(rack -> 2 * Collections.frequency(controllers, rack) < controllers.size());
  }
}
