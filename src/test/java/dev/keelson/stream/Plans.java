package dev.keelson.stream;

import static java.util.Objects.requireNonNull;

import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;

/** Makes a node's metadata seem older than its log, which gossip seldom allows for long. */
final class Plans {
  private Plans() {}

  static Assignment of(Simulation cluster, String name) {
    var now = requireNonNull(cluster.metadata().placement(cluster.streamOf(name)));
    return new Assignment(
        now.stream(), now.version(), now.seats(), now.leaving(), now.founders(), -1, -1);
  }

  static void giveTo(SimNode node, Assignment plan) {
    node.loop().execute(() -> node.core().hosting().assign(plan));
  }
}
