package dev.keelson.kafka.admin;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.kafka.routing.Routing;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.Roster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.protocol.Errors;

/** Describes the partitions of one Metadata response. Those on the same nodes share their lists. */
final class PartitionDescriber {
  private record Replicas(List<Integer> all, List<Integer> up, List<Integer> offline) {}

  private final Cluster cluster;
  private final Routing routing;
  private final Map<List<Integer>, Replicas> known = new HashMap<>();

  PartitionDescriber(Cluster cluster, Routing routing) {
    this.cluster = cluster;
    this.routing = routing;
  }

  MetadataResponsePartition describe(long partitionId) {
    var described = new MetadataResponsePartition();
    Placement placement = cluster.metadata().placement(partitionId);
    LeaderAndEpoch leader = routing.leaderOf(partitionId);
    if (placement == null || leader == null) {
      return withoutLeader(described); // It has been deleted since the response was begun.
    }
    Replicas replicas =
        on(
            placement.isMoving() || !placement.spares().isEmpty()
                ? placement.allSlots().stream().map(ReplicaSlot::node).toList()
                : placement.replicas());
    Roster roster = cluster.rosterOf(partitionId);
    List<Integer> joining = placement.joining();
    IntPredicate isInSync =
        node ->
            placement.hasSpareOn(node)
                ? roster.votingSpares().contains(node)
                : !joining.contains(node) && !roster.behind().contains(node);
    described
        .setLeaderEpoch(leader.epoch())
        .setReplicaNodes(replicas.all)
        .setOfflineReplicas(replicas.offline)
        .setIsrNodes(
            joining.isEmpty() && roster.behind().isEmpty() && placement.spares().isEmpty()
                ? replicas.up
                : on(replicas.up.stream()
                        .filter(node -> node == leader.node() || isInSync.test(node))
                        .toList())
                    .all);
    if (!mayHaveLeader(placement, replicas)) {
      return withoutLeader(described);
    }
    // A live replica is the first to learn of the next leader, and forwards to it.
    return described.setLeaderId(
        routing.isUp(leader.node()) ? leader.node() : replicas.up.stream().findFirst().orElse(-1));
  }

  private static MetadataResponsePartition withoutLeader(MetadataResponsePartition described) {
    return described.setLeaderId(-1).setErrorCode(Errors.LEADER_NOT_AVAILABLE.code());
  }

  private Replicas on(List<Integer> nodes) {
    return known.computeIfAbsent(
        nodes,
        _ ->
            new Replicas(
                nodes,
                nodes.stream().filter(routing::isUp).toList(),
                nodes.stream().filter(node -> !routing.isUp(node)).toList()));
  }

  /** During a move, the voters may be those from before it or those from after it. */
  private boolean mayHaveLeader(Placement placement, Replicas replicas) {
    List<Integer> joining = placement.joining();
    boolean hasMajority =
        placement.isMoving()
            ? isMajorityUp(on(placement.replicas()))
                || isMajorityUp(
                    on(replicas.all.stream().filter(node -> !joining.contains(node)).toList()))
            : isMajorityUp(replicas);
    // At most one spare votes, in the place of a slot.
    hasMajority |=
        !placement.spares().isEmpty() && 2 * replicas.up.size() > placement.slots().size();
    return hasMajority || routing.leads(placement.partitionId());
  }

  private static boolean isMajorityUp(Replicas replicas) {
    return 2 * replicas.up.size() > replicas.all.size();
  }
}
