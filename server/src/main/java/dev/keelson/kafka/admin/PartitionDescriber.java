package dev.keelson.kafka.admin;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.kafka.routing.Routing;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.Assignment.Spare;
import dev.keelson.partition.Roster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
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
    Roster roster = cluster.rosterOf(partitionId);
    Replicas replicas =
        on(
            placement.isMoving() || !placement.spares().isEmpty()
                ? listedNodes(placement, roster, leader.node())
                : placement.replicas());
    List<Integer> joining = placement.joining();
    IntPredicate isInSync =
        node ->
            placement.hasSpareOn(node)
                ? roster.votingSpares().contains(node) && !roster.lacksACopy()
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
    if (!placement.hasMajority(roster, routing::isUp) && !routing.leads(partitionId)) {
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

  /**
   * Kafka's tools take the list's length for the replication factor. So a spare is listed in the
   * place of the replica that it stands for, and never in that of the leader.
   */
  private static List<Integer> listedNodes(Placement placement, Roster roster, int leader) {
    var nodes =
        new ArrayList<>(placement.slotsAndLeaving().stream().map(ReplicaSlot::node).toList());
    for (Spare spare : placement.spares()) {
      if (spare.slot().node() == leader || roster.spareVotes(spare.slot().node())) {
        nodes.stream()
            .filter(node -> node != leader && !placement.hasSpareOn(node))
            .max(
                Comparator.comparing(roster::slotLacksVote)
                    .thenComparing(node -> node == spare.forNode()))
            .ifPresent(node -> standIn(spare, node, nodes));
      }
    }
    for (Spare spare : placement.spares()) {
      int old = spare.forNode();
      if (spare.isWanted() && old != leader && roster.behind().contains(old)) {
        standIn(spare, old, nodes);
      }
    }
    return nodes;
  }

  private static void standIn(Spare spare, int old, List<Integer> nodes) {
    if (!nodes.contains(spare.slot().node())) {
      Collections.replaceAll(nodes, old, spare.slot().node());
    }
  }
}
