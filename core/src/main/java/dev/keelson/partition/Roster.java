package dev.keelson.partition;

import java.util.List;

/**
 * What a leader says of its partition's other replicas, by node. A replica is <i>in sync</i> if it
 * is in touch and does not lag. Only a partition with spares has the last two lists.
 *
 * @param behind the slots on which the leader cannot count: they have no vote, or are not in sync
 * @param standby the slots and spares that are in sync, but have no vote
 * @param votingSpares the spares that are in sync, and vote
 */
public record Roster(List<Integer> behind, List<Integer> standby, List<Integer> votingSpares) {
  public static final Roster ALL_WELL = new Roster(List.of(), List.of(), List.of());

  /** Whether the node's slot is out of sync, with or without a vote. */
  public boolean slotLags(int node) {
    return behind.contains(node) && !standby.contains(node);
  }

  /** Whether the node's spare is out of sync, or has yet to join. */
  public boolean spareLags(int node) {
    return !votingSpares.contains(node) && !standby.contains(node);
  }
}
