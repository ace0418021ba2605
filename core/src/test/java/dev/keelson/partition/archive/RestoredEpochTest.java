package dev.keelson.partition.archive;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.partition.RecoveryPoint;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestoredEpochTest {
  private static final List<String> NAMES = List.of("a", "b", "c", "d", "e", "f", "g", "h");

  /** A node saves a new log before its copy of the metadata, which has the lowest epoch. */
  @Test
  void aRestoredPartitionUsesNoEpochAgainThoughAllNodesStopAsItIsSeeded() {
    Simulation old = Simulation.setup(6).seedNodes(3).archive(true).start();
    for (String name : NAMES) {
      old.await("a message", old.withStream(name).publish(name, "parcel 7")::isSaved);
    }
    old.runFor(seconds(3));
    Simulation cluster = Simulation.setup(6).seedNodes(3).startInPlaceOf(old);
    cluster.runFor(seconds(1));
    cluster
        .node(1)
        .<String>request(
            (core, _) -> core.restores().restoreCluster("sim://bucket", 0, _ -> {}), "", _ -> {});
    List<SimNode> others = cluster.nodes().subList(3, 6);
    cluster.await("seeds", () -> others.stream().allMatch(node -> hasSeed(node, old)));
    cluster.runFor(millis(5));

    cluster.nodes().forEach(SimNode::crash);
    others.forEach(SimNode::start);
    cluster.runFor(seconds(5));
    cluster.nodes().forEach(SimNode::start);
    cluster.runFor(seconds(5));

    for (String name : NAMES) {
      var leadership = cluster.leaderOf(name).leadership(old.partitionOf(name));
      assertThat(requireNonNull(leadership).epoch())
          .isGreaterThanOrEqualTo(RecoveryPoint.EPOCH_GAP);
    }
  }

  private static boolean hasSeed(SimNode node, Simulation old) {
    return NAMES.stream()
        .map(name -> node.log(old.partitionOf(name)))
        .anyMatch(log -> log != null && log.lastIndex() > 0);
  }
}
