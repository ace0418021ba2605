package dev.keelson.cluster.controller;

import static dev.keelson.cluster.metadata.ValueFamily.OUT;
import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataDelta;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.peer.identity.Absences;
import dev.keelson.peer.identity.Absences.Out;
import java.util.List;

/**
 * The controller's record of the nodes that are out: see {@link Absences}. A record that is wrong
 * is safe, and ends as soon as any node has a link to its subject. So a suspicion is enough.
 */
public final class OutRecords {
  /** In a smaller cluster the controller has no majority with one node out and one in doubt. */
  private static final int FEWEST_NODES = 4;

  private OutRecords() {}

  /** A recovery of the controller may have undone the record of a return, so it ends them all. */
  public static List<Out> in(Metadata metadata) {
    Placement controller = metadata.placement(Cluster.CONTROLLER_PARTITION);
    return allIn(metadata).stream()
        .filter(out -> controller != null && out.version() > controller.recovery().version())
        .toList();
  }

  private static List<Out> allIn(Metadata metadata) {
    return OUT.names(metadata).stream()
        .map(node -> new Out(Integer.parseInt(node), requireNonNull(OUT.get(metadata, node))))
        .toList();
  }

  static void contribute(MetadataDelta delta, Absences absences, List<Integer> suspected) {
    Metadata metadata = delta.committed();
    List<Out> valid = in(metadata);
    for (Out out : allIn(metadata)) {
      if (absences.hasReturned(out) || metadata.node(out.node()) == null || !valid.contains(out)) {
        delta.add(OUT.delete(out.node()));
      }
    }
    if (!metadata.isMigrating() && metadata.nodes().size() >= FEWEST_NODES) {
      suspected.stream()
          .filter(node -> metadata.node(node) != null && !OUT.has(metadata, node))
          .filter(node -> metadata.partitionsOn(node) > 0)
          .forEach(node -> delta.add(OUT.put(node, delta.version())));
    }
  }
}
