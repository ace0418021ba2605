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
    boolean hasMajority =
        (placement.spares().isEmpty() || placement.isMoving())
            ? isMajorityUp(placement, replicas)
            : 2 * mostVotesUp(placement, replicas, roster, isInSync) > placement.slots().size();
    if (!hasMajority && !routing.leads(partitionId)) {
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
  private boolean isMajorityUp(Placement placement, Replicas replicas) {
    List<Integer> joining = placement.joining();
    boolean hasMajority =
        placement.isMoving()
            ? isMajorityUp(on(placement.replicas()))
                || isMajorityUp(
                    on(replicas.all.stream().filter(node -> !joining.contains(node)).toList()))
            : isMajorityUp(replicas);
    // At most one spare votes, in the place of a slot.
    return hasMajority
        || (!placement.spares().isEmpty() && 2 * replicas.up.size() > placement.slots().size());
  }

  /**
   * A spare and the replica that it replaced have one vote between them. The roster does not say
   * who has the votes that no replica in sync has, nor at once that a spare has taken one.
   */
  private static long mostVotesUp(
      Placement placement, Replicas replicas, Roster roster, IntPredicate isInSync) {
    long otherVotes =
        Math.max(
            placement.slots().size() - replicas.all.stream().filter(isInSync::test).count(),
            roster.votingSpares().isEmpty() ? 1 : 0);
    long othersUp =
        replicas.up.stream()
            .filter(node -> !isInSync.test(node) && !roster.standby().contains(node))
            .count();
    return replicas.up.stream().filter(isInSync::test).count() + Math.min(otherVotes, othersUp);
  }

  private static boolean isMajorityUp(Replicas replicas) {
    return 2 * replicas.up.size() > replicas.all.size();
  }
}
