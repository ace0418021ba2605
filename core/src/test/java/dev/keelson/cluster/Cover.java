package dev.keelson.cluster;

import static dev.keelson.loop.Nanos.seconds;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.cluster.metadata.Placement;
import dev.keelson.partition.Assignment.Spare;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.List;
import java.util.stream.Stream;

/** Steps that the tests of spares share. */
public record Cover(Simulation cluster) {
  public Placement placementOf(String stream) {
    return requireNonNull(cluster.metadata().placement(cluster.partitionOf(stream)));
  }

  public List<Spare> wanted() {
    return Stories.partitionsOf(cluster).stream()
        .flatMap(placement -> placement.spares().stream())
        .filter(Spare::isWanted)
        .toList();
  }

  /** The node of the stream's wanted spare. */
  public SimNode spareOf(String stream) {
    return cluster.node(
        placementOf(stream).spares().stream()
            .filter(Spare::isWanted)
            .findFirst()
            .orElseThrow()
            .slot()
            .node());
  }

  /** Fails unless, within ten seconds, every stream has three voters and none on those nodes. */
  public void awaitVotersOff(SimNode... bad) {
    List<Integer> ids = Stream.of(bad).map(SimNode::id).toList();
    long startNanos = cluster.nanos();
    Stories.awaitCoarsely(
        cluster,
        "three sound voters",
        () -> Stories.partitionsOf(cluster).stream().allMatch(each -> hasVotersOff(each, ids)));
    assertThat(cluster.nanos() - startNanos).isLessThan(seconds(10));
  }

  private boolean hasVotersOff(Placement placement, List<Integer> nodes) {
    return cluster.votersOf(placement.partitionId()).stream()
        .allMatch(voters -> voters.size() == 3 && voters.stream().noneMatch(nodes::contains));
  }

  public void awaitNoSpares() {
    Stories.awaitCoarsely(cluster, "the spares to go", () -> !cluster.metadata().hasSpares());
  }

  /** Runs for so long, and fails if a spare is made meanwhile. */
  public void expectNoSpareFor(long nanos) {
    assertThat(cluster.runUntil(this::anyNodeKnowsOfASpare, nanos)).as("a spare is made").isFalse();
  }

  private boolean anyNodeKnowsOfASpare() {
    return Stories.running(cluster).stream().anyMatch(node -> node.metadata().hasSpares());
  }
}
