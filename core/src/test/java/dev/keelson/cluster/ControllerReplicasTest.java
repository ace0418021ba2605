package dev.keelson.cluster;

import static dev.keelson.cluster.Stories.DONE;
import static dev.keelson.cluster.Stories.awaitNoMoves;
import static dev.keelson.cluster.Stories.controllerOf;
import static dev.keelson.cluster.Stories.createTopic;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The controller has five replicas where there are enough nodes, and otherwise three. */
class ControllerReplicasTest {
  @ParameterizedTest
  @CsvSource({
    "abca, 3, abc",
    "abcab, 3, aabbc",
    "aaaaabbcc, 5, aabbc",
    "aaabb, 1, aaabb",
    "aaabc, 3, abc",
    "aaabc, 5, abc"
  })
  void theControllerIsAsWideAsItsRacksAllow(String racks, int seeds, String expected) {
    var cluster =
        Simulation.setup(racks.length())
            .seedNodes(seeds)
            .racks(id -> racks.substring(id - 1, id))
            .start();

    List<Integer> voters = settledVoters(cluster);

    assertThat(voters.stream().map(id -> cluster.node(id).rack()).sorted())
        .containsExactly(expected.split(""));
  }

  @Test
  void theControllerGrowsWithTheClusterAndShrinksWithADrain() {
    var cluster = Simulation.ofNodes(4).withStream("scans");
    cluster.addNode();
    assertThat(settledVoters(cluster)).hasSize(5);

    int drained = controllerOf(cluster).id();
    assertThat(cluster.submit(new Command.DrainNode(drained))).isEqualTo(DONE);

    assertThat(settledVoters(cluster)).hasSize(3).doesNotContain(drained);
    assertThat(cluster.submit(new Command.RemoveNode(drained))).isEqualTo(DONE);
  }

  @Test
  void theControllerShrinksOntoSoundNodesWhenOneOfFiveStaysDown() {
    var cluster = Simulation.setup(5).rebuildAfterNanos(seconds(20)).start();
    settledVoters(cluster);

    cluster.node(1).disk().freeze();
    cluster.node(2).cutPower();
    assertThat(cluster.submit(cluster.node(3), createTopic("scans"))).isEqualTo(DONE);
    cluster.runFor(seconds(30));
    assertThat(settledVoters(cluster)).containsExactlyInAnyOrder(3, 4, 5);

    cluster.node(1).disk().thaw();
    cluster.node(2).start();
    cluster.runFor(seconds(60));
    assertThat(settledVoters(cluster)).hasSize(5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoBadReplicasDoNotSlowAChangeOfTheMetadata(boolean oneIsDead) {
    var cluster = Simulation.ofNodes(6);
    int leader = controllerOf(cluster).id();
    List<SimNode> others =
        settledVoters(cluster).stream().filter(id -> id != leader).map(cluster::node).toList();

    cluster.node(leader).disk().freeze();
    if (oneIsDead) {
      others.getFirst().cutPower();
    } else {
      others.getFirst().disk().freeze();
    }

    for (int i = 0; i < 100; i++) {
      long startNanos = cluster.nanos();
      assertThat(cluster.submit(others.getLast(), createTopic("s" + i))).isEqualTo(DONE);
      assertThat(cluster.nanos() - startNanos).as("change %d", i).isLessThan(millis(50));
      cluster.runFor(millis(100));
    }
  }

  @Test
  void twoNodesOfFiveAreEnoughToRecoverTheController() {
    var cluster = Simulation.ofNodes(5);
    settledVoters(cluster);
    List.of(1, 2, 3).forEach(id -> cluster.node(id).wipe());
    cluster.runFor(seconds(5));

    new Operator(cluster).recover(cluster.node(4));

    assertThat(cluster.submit(cluster.node(5), createTopic("scans"))).isEqualTo(DONE);
    List.of(1, 2, 3).forEach(id -> cluster.node(id).start());
    cluster.runFor(seconds(30));
    assertThat(settledVoters(cluster)).hasSize(5);
  }

  private static List<Integer> settledVoters(Simulation cluster) {
    awaitNoMoves(cluster);
    long id = Cluster.CONTROLLER_PARTITION;
    List<Integer> voters = cluster.votersOf(id).getLast();
    assertThat(voters)
        .containsExactlyInAnyOrderElementsOf(
            requireNonNull(cluster.metadata().placement(id)).replicas());
    return voters;
  }
}
