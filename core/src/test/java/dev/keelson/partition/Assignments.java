package dev.keelson.partition;

import static java.util.Objects.requireNonNull;

import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;

/** Makes a node's metadata seem older than its log, which gossip seldom allows for long. */
public final class Assignments {
  private Assignments() {}

  public static Assignment of(Simulation cluster, String name) {
    var now = requireNonNull(cluster.metadata().placement(cluster.partitionOf(name)));
    return new Assignment(
        now.partitionId(), now.version(), now.slots(), now.leaving(), now.initialVoters());
  }

  public static void giveTo(SimNode node, Assignment plan) {
    node.loop().execute(() -> node.core().replicaManager().assign(plan));
  }
}
