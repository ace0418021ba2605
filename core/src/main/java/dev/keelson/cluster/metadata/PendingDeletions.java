package dev.keelson.cluster.metadata;

import dev.keelson.cluster.metadata.Change.PendingDeletion;
import dev.keelson.partition.Assignment.ReplicaSlot;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Deleted partitions whose replicas may still be running. A partition needs no controller, so
 * replicas that have not heard of its deletion go on committing messages. The topic's name stays
 * reserved until too few of them are left to form a quorum. Otherwise they could acknowledge
 * messages that were meant for a new topic of the same name.
 */
public final class PendingDeletions {
  private final Map<Long, Set<PendingDeletion>> byName = new LinkedHashMap<>();
  private final Map<Integer, Set<PendingDeletion>> byNode = new HashMap<>();
  private long sizeBytes;

  public Set<PendingDeletion> of(String name) {
    return byName.getOrDefault(Hash.of(name), Set.of());
  }

  public List<PendingDeletion> all() {
    return byName.values().stream().flatMap(Set::stream).toList();
  }

  /** About what they take up in a snapshot. */
  long sizeBytes() {
    return sizeBytes;
  }

  /** Whether any deletion is waiting for the node to report a checkpoint at this version. */
  public boolean awaits(int node, long savedVersion) {
    return !droppedBy(node, savedVersion).isEmpty();
  }

  /**
   * Records a deleted partition. The exact quorum is unknown, since voters change during a move, so
   * this takes a lower bound: two if the partition has three slots or more, and otherwise one. A
   * move by hand may be on its way from any number of voters.
   */
  public void deleted(String name, long version, Placement placement) {
    List<Integer> nodes = placement.allSlots().stream().map(ReplicaSlot::node).sorted().toList();
    boolean mayBeFew = placement.slots().size() < 3 || !placement.movingFrom().isEmpty();
    add(new PendingDeletion(Hash.of(name), version, nodes, mayBeFew ? 1 : 2));
  }

  void add(PendingDeletion deletion) {
    if (deletion.nodes().size() >= deletion.quorum()
        && index(byName, deletion.nameHash(), deletion)) {
      deletion.nodes().forEach(node -> index(byNode, node, deletion));
      sizeBytes += sizeBytesOf(deletion);
    }
  }

  /** The node has dropped, for good, every replica that was deleted up to that version. */
  public void checkpointed(int node, long savedVersion) {
    for (PendingDeletion deletion : droppedBy(node, savedVersion)) {
      unindex(byName, deletion.nameHash(), deletion);
      deletion.nodes().forEach(holder -> unindex(byNode, holder, deletion));
      sizeBytes -= sizeBytesOf(deletion);
      add(deletion.without(node));
    }
  }

  private List<PendingDeletion> droppedBy(int node, long savedVersion) {
    return byNode.getOrDefault(node, Set.of()).stream()
        .filter(deletion -> deletion.version() <= savedVersion)
        .toList();
  }

  private static long sizeBytesOf(PendingDeletion deletion) {
    return 16 + 4L * deletion.nodes().size();
  }

  private static <K> boolean index(
      Map<K, Set<PendingDeletion>> map, K key, PendingDeletion deletion) {
    return map.computeIfAbsent(key, _ -> new LinkedHashSet<>()).add(deletion);
  }

  private static <K> void unindex(
      Map<K, Set<PendingDeletion>> map, K key, PendingDeletion deletion) {
    map.computeIfPresent(key, (_, set) -> set.remove(deletion) && set.isEmpty() ? null : set);
  }
}
