package dev.keelson.status;

import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.partition.Roster;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** Who votes in so many partitions, by their placement and their leaders' last word. */
record Votes(Placement placement, Roster roster, int partitions) {

  /** Partitions of one shape are counted together, unless their voters may differ. */
  static List<Votes> ofTopicsIn(Cluster cluster) {
    Predicate<Placement> mayDiffer = shape -> shape.isMoving() || !shape.spares().isEmpty();
    var all = new ArrayList<Votes>();
    cluster
        .metadata()
        .shapes()
        .forEach(
            (shape, count) -> {
              if (!mayDiffer.test(shape)) {
                all.add(new Votes(shape, Roster.ALL_WELL, count));
              }
            });
    for (long id : cluster.metadata().partitionsShaped(mayDiffer)) {
      all.add(new Votes(requireNonNull(cluster.metadata().placement(id)), cluster.rosterOf(id), 1));
    }
    all.removeIf(each -> each.placement.partitionId() == Cluster.CONTROLLER_PARTITION);
    return all;
  }

  boolean haveMajorityOn(IntPredicate nodes) {
    return placement.hasMajority(roster, nodes);
  }
}
