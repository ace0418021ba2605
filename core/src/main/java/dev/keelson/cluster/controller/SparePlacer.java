package dev.keelson.cluster.controller;

import dev.keelson.cluster.balance.ReplicaSizes;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataDelta;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.placement.Capacity;
import dev.keelson.cluster.placement.Placer;
import dev.keelson.cluster.placement.Racks;
import dev.keelson.partition.Assignment.ReplicaSlot;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.agrona.collections.Int2IntCounterMap;

/** Chooses the nodes of new spares. It serves one delta. */
final class SparePlacer {
  /** The spares of one copyset go to so many nodes. More would share the load, but add links. */
  private static final int NODES_PER_COPYSET = 3;

  private record Need(Set<Integer> voters, int forNode) {}

  private final Metadata metadata;
  private final NodeTroubles troubles;
  private final ReplicaSizes sizes;
  private final Racks racks;
  private final Capacity capacity;
  private final Map<Integer, Set<Integer>> coReplicas = new HashMap<>();
  private final Int2IntCounterMap spares = new Int2IntCounterMap(0);
  private final Map<Need, List<Integer>> candidates = new HashMap<>();

  SparePlacer(MetadataDelta delta, NodeTroubles troubles, ReplicaSizes sizes) {
    this.sizes = sizes;
    metadata = delta.committed();
    this.troubles = troubles;
    racks = new Racks(metadata.nodes());
    capacity = new Capacity(delta, troubles::canTakeSpares);
  }

  /** Whether the voters would be as well spread over the racks with the node in that place. */
  boolean mayStandIn(int node, int forNode, List<Integer> voters) {
    List<Integer> after = voters.stream().map(id -> id == forNode ? node : id).toList();
    return racks.sharedPairs(after) <= racks.sharedPairs(voters)
        && !racks.givesAMajority(voters, after);
  }

  Optional<Integer> choose(Placement placement, int forNode, List<Integer> voters) {
    Optional<Integer> chosen =
        candidates
            .computeIfAbsent(new Need(Set.copyOf(voters), forNode), _ -> rank(forNode, voters))
            .stream()
            .filter(id -> placement.slotOf(id) == null && capacity.hasRoomOn(id))
            .limit(NODES_PER_COPYSET)
            .min(Comparator.comparingInt(spares::get));
    chosen.ifPresent(spares::incrementAndGet);
    return chosen;
  }

  /** The nodes that could take the spare. Those that have links to the other voters come first. */
  private List<Integer> rank(int forNode, List<Integer> voters) {
    List<Node> nodes =
        Placer.active(metadata).stream()
            .filter(node -> !voters.contains(node.id()) && troubles.canTakeSpares(node.id()))
            .filter(node -> capacity.hasRoomOn(node.id()) && mayStandIn(node.id(), forNode, voters))
            .toList();
    if (!nodes.isEmpty() && coReplicas.isEmpty()) {
      metadata.shapes().forEach(this::count);
    }
    Node old = metadata.node(forNode);
    long enoughBytes = medianFreeBytes(nodes) / 2;
    nodes =
        preferring(nodes, node -> sizes.freeBytesOf(node.id()).orElse(enoughBytes) >= enoughBytes);
    nodes = preferring(nodes, node -> old != null && node.rack().equals(old.rack()));
    nodes = preferring(nodes, node -> troubles.isBeyondDoubt(node.id()));
    return nodes.stream()
        .map(Node::id)
        .sorted(
            Comparator.comparingLong((Integer id) -> newLinks(id, forNode, voters))
                .thenComparingInt(metadata::partitionsOn))
        .toList();
  }

  /** A spare grows for as long as the fault lasts, and a full node fails all its partitions. */
  private long medianFreeBytes(List<Node> nodes) {
    long[] known =
        nodes.stream()
            .flatMapToLong(node -> sizes.freeBytesOf(node.id()).stream())
            .sorted()
            .toArray();
    return known.length == 0 ? 0 : known[known.length / 2];
  }

  private static List<Node> preferring(List<Node> nodes, Predicate<Node> isBetter) {
    List<Node> better = nodes.stream().filter(isBetter).toList();
    return better.isEmpty() ? nodes : better;
  }

  private long newLinks(int node, int forNode, List<Integer> voters) {
    Set<Integer> linked = coReplicas.getOrDefault(node, Set.of());
    return voters.stream().filter(id -> id != forNode && !linked.contains(id)).count();
  }

  private void count(Placement shape, int partitions) {
    List<Integer> nodes = shape.allSlots().stream().map(ReplicaSlot::node).toList();
    nodes.forEach(id -> coReplicas.computeIfAbsent(id, _ -> new HashSet<>()).addAll(nodes));
    shape.spares().forEach(spare -> spares.addAndGet(spare.slot().node(), partitions));
  }
}
