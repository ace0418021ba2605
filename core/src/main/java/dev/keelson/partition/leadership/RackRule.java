package dev.keelson.partition.leadership;

import dev.keelson.partition.Assignment;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.raft.Membership;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;

/**
 * No change of voters gives a rack a majority that neither the present voters nor the placement
 * give it. Such a rack would acknowledge messages alone, and they would be lost with it.
 *
 * @param rackOf gives a node's rack, or the empty string if it has none and so shares none
 */
record RackRule(Membership now, Assignment assignment, IntFunction<String> rackOf) {
  /** A swap is judged when it begins. */
  boolean allows(Membership next) {
    return now.swapping() || allowsVotesOn(nodesOf(next));
  }

  boolean allowsVotesOn(List<Integer> nodes) {
    String rack = rackWithMajority(nodes);
    return rack.isEmpty()
        || rack.equals(rackWithMajority(nodesOf(now)))
        || rack.equals(
            rackWithMajority(assignment.slots().stream().map(ReplicaSlot::node).toList()));
  }

  private String rackWithMajority(List<Integer> nodes) {
    List<String> racks = nodes.stream().map(rackOf::apply).toList();
    return racks.stream()
        .filter(rack -> 2 * Collections.frequency(racks, rack) > racks.size())
        .findFirst()
        .orElse("");
  }

  private static List<Integer> nodesOf(Membership members) {
    return members.afterSwap().voters().stream().map(ReplicaSlot::nodeOf).toList();
  }
}
