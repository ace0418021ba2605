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
 * Deleted partitions that may still be alive. A partition needs no controller, so replicas that
 * have not heard of its deletion go on saving messages. Its name is held until they are too few for
 * that, or they would acknowledge what was meant for a new partition of the same name.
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

  /** Whether it would help to know that the node has saved this version of the metadata. */
  public boolean awaits(int node, long savedVersion) {
    return !droppedBy(node, savedVersion).isEmpty();
  }

  /** Voters come and go in a move, but with three slots or more a majority is two at least. */
  public void deleted(String name, long version, Placement placement) {
    List<Integer> nodes = placement.allSlots().stream().map(ReplicaSlot::node).sorted().toList();
    add(new PendingDeletion(Hash.of(name), version, nodes, placement.slots().size() < 3 ? 1 : 2));
  }

  void add(PendingDeletion remnant) {
    if (remnant.nodes().size() >= remnant.quorum() && index(byName, remnant.nameHash(), remnant)) {
      remnant.nodes().forEach(node -> index(byNode, node, remnant));
      sizeBytes += sizeBytesOf(remnant);
    }
  }

  /** The node has dropped, for good, every replica that was deleted up to that version. */
  public void checkpointed(int node, long savedVersion) {
    for (PendingDeletion remnant : droppedBy(node, savedVersion)) {
      unindex(byName, remnant.nameHash(), remnant);
      remnant.nodes().forEach(holder -> unindex(byNode, holder, remnant));
      sizeBytes -= sizeBytesOf(remnant);
      add(remnant.without(node));
    }
  }

  private List<PendingDeletion> droppedBy(int node, long savedVersion) {
    return byNode.getOrDefault(node, Set.of()).stream()
        .filter(remnant -> remnant.version() <= savedVersion)
        .toList();
  }

  private static long sizeBytesOf(PendingDeletion remnant) {
    return 16 + 4L * remnant.nodes().size();
  }

  private static <K> boolean index(
      Map<K, Set<PendingDeletion>> map, K key, PendingDeletion remnant) {
    return map.computeIfAbsent(key, _ -> new LinkedHashSet<>()).add(remnant);
  }

  private static <K> void unindex(
      Map<K, Set<PendingDeletion>> map, K key, PendingDeletion remnant) {
    map.computeIfPresent(key, (_, set) -> set.remove(remnant) && set.isEmpty() ? null : set);
  }
}
