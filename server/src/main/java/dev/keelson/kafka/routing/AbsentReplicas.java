package dev.keelson.kafka.routing;

import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.kafka.network.Call;
import dev.keelson.loop.Nanos;
import io.netty.util.AttributeKey;
import java.util.List;
import org.agrona.collections.LongHashSet;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** What Metadata must say of replicas that seem to be down, so that no client is stuck. */
public record AbsentReplicas(Routing routing) {
  private static final long NANOS_PER_GUESS = Nanos.seconds(1);
  private static final AttributeKey<LongHashSet> RECALLED = AttributeKey.valueOf("recalled");

  /** The replicas that may be serving the partition, on the other side of a split. */
  public static List<Integer> possibleMajority(MetadataResponsePartition partition) {
    return partition.errorCode() == Errors.LEADER_NOT_AVAILABLE.code()
            && 2 * partition.offlineReplicas().size() > partition.replicaNodes().size()
        ? partition.offlineReplicas()
        : List.of();
  }

  /**
   * Where a client should look for a coordinator whose partition is on the larger side of a split.
   * Null unless most of its replicas are absent, and at least half of all nodes.
   */
  public @Nullable Node guessCoordinator(Call call, long partitionId) {
    Placement placement = routing.metadata().placement(partitionId);
    if (placement == null || routing.leads(partitionId)) {
      return null;
    }
    int replicas = placement.replicas().size();
    var absent = placement.replicas().stream().filter(node -> !routing.isUp(node)).toList();
    return 2 * absent.size() > replicas
            && 2 * routing.liveNodes().size() <= routing.metadata().nodes().size()
        ? routing.node(inTurn(call, absent))
        : null;
  }

  private static int inTurn(Call call, List<Integer> nodes) {
    return nodes.get((int) (call.loop().nanos() / NANOS_PER_GUESS % nodes.size()));
  }

  /**
   * This node cannot tell a split from dead nodes, but the client can, by trying one. The error
   * stays, so that the client goes on asking here in case they are dead.
   */
  void guessLeader(Call call, long partitionId, MetadataResponsePartition partition) {
    List<Integer> absent = possibleMajority(partition);
    if (!absent.isEmpty()) {
      var last = routing.leaderOf(partitionId);
      boolean needsAll = 2 * (absent.size() - 1) <= partition.replicaNodes().size();
      partition.setLeaderId(
          needsAll && last != null && absent.contains(last.node())
              ? last.node()
              : inTurn(call, absent));
    }
  }

  /** Told once of another leader, the client goes there, and is sent on to the real one. */
  void recallFromDeadFollower(Call call, long partitionId, MetadataResponsePartition partition) {
    String rack = call.client().clingsToRack();
    LongHashSet recalled = call.client().state(RECALLED, _ -> new LongHashSet());
    if (partition.offlineReplicas().stream().noneMatch(node -> routing.isInRack(node, rack))) {
      recalled.remove(partitionId);
    } else if (recalled.add(partitionId)) {
      int leader = partition.leaderId();
      partition.setLeaderId(
          partition.isrNodes().stream().filter(node -> node != leader).findFirst().orElse(-1));
    }
  }
}
