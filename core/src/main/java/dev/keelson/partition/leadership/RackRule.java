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
public record RackRule(Membership now, Assignment assignment, IntFunction<String> rackOf) {
  /** A swap is judged when it begins. */
  boolean allows(Membership next) {
    return now.swapping() || allowsVotesOn(nodesOf(next)) || leadsToAnEvenSplit(next);
  }

  boolean allowsVotesOn(List<Integer> nodes) {
    return !givesAMajority(nodesOf(now), nodes, rackOf) || !givesAMajority(placed(), nodes, rackOf);
  }

  /** Whether some rack has a majority of the nodes {@code after}, but not of those before. */
  public static boolean givesAMajority(
      List<Integer> before, List<Integer> after, IntFunction<String> rackOf) {
    String rack = rackWithMajority(after, rackOf);
    return !rack.isEmpty() && !rack.equals(rackWithMajority(before, rackOf));
  }

  /** Whether every other active node is among the replicas, or shares a rack with more of them. */
  public static boolean isOnlyPlace(
      int node, List<Integer> replicas, List<Integer> active, IntFunction<String> rackOf) {
    List<String> taken =
        replicas.stream()
            .filter(other -> other != node)
            .map(rackOf::apply)
            .filter(rack -> !rack.isEmpty())
            .toList();
    int mates = Collections.frequency(taken, rackOf.apply(node));
    return active.contains(node)
        && active.stream()
            .allMatch(
                other ->
                    replicas.contains(other)
                        || Collections.frequency(taken, rackOf.apply(other)) > mates);
  }

  /**
   * Voters come and go one at a time. So if the placement gives two racks half each, no number of
   * voters can grow or shrink to it without one of them having a majority on the way.
   */
  private boolean leadsToAnEvenSplit(Membership next) {
    List<String> racks = placed().stream().map(rackOf::apply).toList();
    return Math.abs(nodesOf(next).size() - racks.size())
            < Math.abs(now.voters().size() - racks.size())
        && racks.contains(rackWithMajority(nodesOf(next), rackOf))
        && racks.stream().allMatch(rack -> 2 * Collections.frequency(racks, rack) == racks.size());
  }

  private List<Integer> placed() {
    return assignment.slots().stream().map(ReplicaSlot::node).toList();
  }

  private static String rackWithMajority(List<Integer> nodes, IntFunction<String> rackOf) {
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
