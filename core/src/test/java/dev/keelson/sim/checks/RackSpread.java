package dev.keelson.sim.checks;

import static dev.keelson.sim.checks.Invariant.SAVED_IS_IN_TWO_RACKS;

import dev.keelson.cluster.metadata.Placement;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks that the loss of one rack would leave each of a partition's saved messages, unless one of
 * its placements has put a majority of the replicas in one rack, or half in each of two.
 */
final class RackSpread {
  private final PartitionHistory partition;
  private final Map<Integer, String> firstRacks = new HashMap<>();
  private final Set<List<Integer>> placements = new HashSet<>();
  private boolean wasPlacedInOneRack;

  RackSpread(PartitionHistory partition) {
    this.partition = partition;
  }

  /** The leader has just changed the members, and so has acted on its placement. */
  void notePlacementOn(SimNode leader) {
    Placement placement = leader.metadata().placement(partition.partitionId);
    if (placement != null) {
      note(placement.replicas(), leader.simulation);
      note(nodesOf(placement.initialVoters()), leader.simulation);
    }
  }

  private void note(List<Integer> nodes, Simulation simulation) {
    wasPlacedInOneRack |=
        placements.add(nodes)
            && (isMostlyInOneRack(nodes, simulation) || isSplitInHalves(nodes, simulation));
  }

  /**
   * No number of voters can change to such a placement by single steps that each keep two racks.
   */
  private boolean isSplitInHalves(List<Integer> nodes, Simulation simulation) {
    List<String> racks = nodes.stream().map(node -> rackOf(node, simulation)).toList();
    return racks.stream()
        .allMatch(
            rack -> !rack.isEmpty() && 2 * Collections.frequency(racks, rack) == nodes.size());
  }

  /**
   * A saved message stays on a majority of the voters, which other invariants check. So it is in
   * two racks for as long as every set of voters that commits needs two.
   */
  void committedBy(WrittenEntry leadersLast, SimNode leader) {
    Simulation simulation = leader.simulation;
    if (wasPlacedInOneRack) {
      return;
    }
    for (List<Long> voters : partition.electoratesAt(leadersLast)) {
      if (isMostlyInOneRack(nodesOf(voters), simulation)) {
        notePlacementOn(leader);
        if (!wasPlacedInOneRack && leader.metadata().placement(partition.partitionId) != null) {
          throw SAVED_IS_IN_TWO_RACKS.broken(
              "one rack has a majority of the voters %s of %s, whose placements were %s"
                  .formatted(MemberIds.describe(voters), partition, placements));
        }
      }
    }
  }

  private boolean isMostlyInOneRack(List<Integer> nodes, Simulation simulation) {
    List<String> racks = nodes.stream().map(node -> rackOf(node, simulation)).toList();
    return racks.stream()
        .anyMatch(rack -> !rack.isEmpty() && 2 * Collections.frequency(racks, rack) > nodes.size());
  }

  /** A node that changes its rack changes its partitions' placements with it. */
  private String rackOf(int node, Simulation simulation) {
    String rack = simulation.setup.rackOf(node);
    wasPlacedInOneRack |= !firstRacks.computeIfAbsent(node, _ -> rack).equals(rack);
    return rack;
  }

  private static List<Integer> nodesOf(List<Long> members) {
    return members.stream().map(ReplicaSlot::nodeOf).toList();
  }
}
