package dev.keelson.cluster.metadata;

import dev.keelson.cluster.metadata.Change.PendingDeletion;
import dev.keelson.partition.Assignment.ReplicaSlot;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Deletions that some node has not saved yet. A node needs no controller to serve, so until then it
 * may act as if nothing had been deleted: acknowledge messages, give out offsets, or let a user in.
 * A deletion is reported as done, and a stream's name is given out again, only when every node that
 * could do so has reported a checkpoint with the deletion, or the operator has said that it is
 * dead.
 */
public final class PendingDeletions {
  /** Stands for a name in the records of changes to passwords and rules. */
  public static final long ACCOUNTS = Hash.of("/accounts");

  /**
   * Stands for a name in the records of processes that were removed or replaced, and may still run.
   */
  public static final long FORMER_PROCESSES = Hash.of("/former processes");

  private final Map<Long, Set<PendingDeletion>> byName = new LinkedHashMap<>();
  private final Map<Integer, Set<PendingDeletion>> byNode = new HashMap<>();
  private long sizeBytes;

  /**
   * What stands in the records for the processes that were replaced under this id. It is negative.
   */
  public static int predecessorOf(int node) {
    return ~node;
  }

  /** Who has yet to save a deletion of this stream that was made up to that version. */
  public SortedSet<Integer> awaitedFor(String name, long version) {
    return awaited(Hash.of(name), version);
  }

  /** The same, for all streams that the metadata no longer has. */
  public SortedSet<Integer> awaitedForAllBut(Metadata existing, long version) {
    var names = new HashSet<>(byName.keySet());
    names.removeIf(name -> !isOfDeletedStream(name, existing));
    var nodes = new TreeSet<Integer>();
    names.forEach(name -> nodes.addAll(awaited(name, version)));
    return nodes;
  }

  public static boolean isOfDeletedStream(long nameHash, Metadata existing) {
    return nameHash != ACCOUNTS
        && nameHash != FORMER_PROCESSES
        && !existing.hasTopicWithNameHash(nameHash);
  }

  /** Who has yet to save the passwords and rules as they were at that version. */
  public SortedSet<Integer> awaitedForAccounts(long version) {
    return awaited(ACCOUNTS, version);
  }

  /** Who had been removed or replaced by that version, and is not known to have stopped serving. */
  public SortedSet<Integer> formerProcesses(long version) {
    return awaited(FORMER_PROCESSES, version);
  }

  private SortedSet<Integer> awaited(long nameHash, long version) {
    var nodes = new TreeSet<Integer>();
    for (PendingDeletion deletion : byName.getOrDefault(nameHash, Set.of())) {
      if (deletion.version() <= version) {
        nodes.addAll(deletion.nodes());
      }
    }
    return nodes;
  }

  /** Whether any deletion that is newer than this version is waiting for the node. */
  public boolean awaitsAfter(int node, long version) {
    return byNode.getOrDefault(node, Set.of()).stream()
        .anyMatch(deletion -> deletion.version() > version);
  }

  public List<PendingDeletion> waitingFor(int node) {
    return droppedBy(node, Long.MAX_VALUE);
  }

  public Set<PendingDeletion> of(String name) {
    return of(Hash.of(name));
  }

  public Set<PendingDeletion> of(long nameHash) {
    return byName.getOrDefault(nameHash, Set.of());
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
   * Records a deleted partition, as every release does, until too few of its replicas are left to
   * commit. The controller adds the stricter records. The exact quorum is unknown, since voters
   * change during a move, so this takes a lower bound: two if the partition has three slots or
   * more, and otherwise one. A move by hand may be on its way from any number of voters.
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
