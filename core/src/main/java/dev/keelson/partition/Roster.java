package dev.keelson.partition;

import java.util.List;

/**
 * What a leader says of its partition's other replicas, by node. A replica is <i>in sync</i> if it
 * is in touch and does not lag. Only a partition with spares has {@code standby} and {@code
 * votingSpares}.
 *
 * @param behind the slots on which the leader cannot count: they have no vote, or are not in sync
 * @param standby the slots and spares that are in sync, but have no vote
 * @param votingSpares the spares that are in sync, and vote
 * @param electorates the voters, in sync or not: two sets during a swap, which must both give a
 *     majority. There are none if the slots vote and none is to change, or if a node of 0.6.0 has
 *     passed the roster on.
 * @param lacksACopy whether a slot lacks what a voting spare and the bucket lack too
 */
public record Roster(
    List<Integer> behind,
    List<Integer> standby,
    List<Integer> votingSpares,
    List<List<Integer>> electorates,
    boolean lacksACopy) {
  public static final Roster ALL_WELL =
      new Roster(List.of(), List.of(), List.of(), List.of(), false);

  /** What is left of it once a node of 0.6.0 has passed it on. */
  public Roster asEchoed() {
    return new Roster(behind, standby, votingSpares, List.of(), false);
  }

  /** Whether the spare on the node has a vote, or is getting one. */
  public boolean spareVotes(int node) {
    return electorates.isEmpty()
        ? votingSpares.contains(node)
        : electorates.getLast().contains(node);
  }

  /** Whether the slot on the node has given its vote away, or may have. */
  public boolean slotLacksVote(int node) {
    return electorates.isEmpty() ? behind.contains(node) : !electorates.getLast().contains(node);
  }

  /** Whether the node's slot is out of sync, with or without a vote. */
  public boolean slotLags(int node) {
    return behind.contains(node) && !standby.contains(node);
  }

  /** Whether the node's spare is out of sync, or has yet to join. */
  public boolean spareLags(int node) {
    return !votingSpares.contains(node) && !standby.contains(node);
  }
}
