package dev.keelson.status;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.placement.Racks;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * How well the replicas are spread over the racks. It visits every stream, so it is made off the
 * loop.
 *
 * @param misplaced those that share a rack although the active nodes allow a better spread
 * @param exposed those that the loss of one rack would leave with no majority, avoidably or not
 * @param criticalRacks the racks whose loss would do that, in order
 */
public record RackAudit(Tally misplaced, Tally exposed, List<String> criticalRacks) {

  /** So many streams, and perhaps the controller. */
  public record Tally(int streams, boolean controller) {
    public int total() {
      return streams + (controller ? 1 : 0);
    }

    /** As in "12 streams and the controller". */
    String subject() {
      String counted = Words.count(streams, "stream");
      return !controller ? counted : (streams == 0 ? "" : counted + " and ") + "the controller";
    }
  }

  /** A stream that is moving counts until it has arrived, since until then its old voters do. */
  static RackAudit of(Racks racks, List<Placement> placements) {
    var critical = new TreeSet<String>();
    Tally exposed =
        tally(
            placements,
            nodes -> {
              String rack = racks.criticalRack(nodes);
              if (rack != null) {
                critical.add(rack);
              }
              return rack != null;
            });
    return new RackAudit(
        tally(placements, racks::couldSpreadBetter), exposed, List.copyOf(critical));
  }

  private static Tally tally(List<Placement> placements, Predicate<List<Integer>> fallsShort) {
    int streams = 0;
    boolean controller = false;
    for (Placement placement : placements) {
      if (fallsShort.test(placement.replicas())
          || (placement.isMoving() && fallsShort.test(placement.replicasBeforeMove()))) {
        if (placement.partitionId() == Cluster.CONTROLLER_PARTITION) {
          controller = true;
        } else {
          streams++;
        }
      }
    }
    return new Tally(streams, controller);
  }
}
