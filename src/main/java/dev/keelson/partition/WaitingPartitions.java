package dev.keelson.partition;

import static dev.keelson.partition.Assignment.ReplicaSlot.nodeOf;

import dev.keelson.loop.Nanos;
import dev.keelson.partition.produce.LeaderAppender;
import dev.keelson.partition.replica.Replica;
import dev.keelson.peer.health.DiskReport;
import dev.keelson.peer.health.DiskReport.Fitness;
import dev.keelson.peer.node.Links;
import dev.keelson.raft.Membership;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;

/**
 * The partitions led on a node that keep their publishers waiting. The controller's is in neither
 * count, but the disks that it waits for are named.
 *
 * @param slowed those that have no majority without a slow disk
 * @param stuck those that have had entries to save for five seconds and have come no nearer, and
 *     those that wait for voters after a recovery
 * @param slowNodes whose disks they depend on, in order
 * @param needRecovery the replicas here, leading or not, that know a majority of their voters to
 *     have come back with another disk
 */
public record WaitingPartitions(int slowed, int stuck, List<Integer> slowNodes, int needRecovery) {
  /** No disk is slower than its peers when all are slow, but clients are waiting all the same. */
  private static final long SLOW_NANOS = Nanos.millis(250);

  public static WaitingPartitions among(Collection<Replica> replicas, Links links) {
    int slowed = 0;
    int stuck = 0;
    int needRecovery = 0;
    var slowNodes = new TreeSet<Integer>();
    boolean anySlow =
        isSlow(links.self(), links) || links.up().stream().anyMatch(node -> isSlow(node, links));
    for (Replica replica : replicas) {
      needRecovery += needsRecovery(replica) ? 1 : 0;
      if ((anySlow || replica.awake) && replica.raft.isLeader()) {
        List<Integer> needed =
            anySlow ? slowDisksNeeded(replica.raft.membership(), links) : List.of();
        slowNodes.addAll(needed);
        if (replica.partitionId != ReplicaManager.CONTROLLER_PARTITION) {
          slowed += needed.isEmpty() ? 0 : 1;
          stuck +=
              replica.raft.stuckNanos() >= LeaderAppender.TAKE_WHILE_STUCK_NANOS
                      || replica.awaitsVoters()
                  ? 1
                  : 0;
        }
      }
    }
    return new WaitingPartitions(slowed, stuck, List.copyOf(slowNodes), needRecovery);
  }

  /** An empty log knows only the founders, who may have been replaced long ago. */
  private static boolean needsRecovery(Replica replica) {
    return replica.leaderNode() < 0
        && replica.log.lastIndex() > 0
        && !replica.raft.membership().isMajority(voter -> !replica.hasLostItsDisk(voter));
  }

  private static List<Integer> slowDisksNeeded(Membership membership, Links links) {
    if (membership.isMajority(
        voter -> isUp(nodeOf(voter), links) && !isSlow(nodeOf(voter), links))) {
      return List.of();
    }
    return membership.voters().stream()
        .map(Assignment.ReplicaSlot::nodeOf)
        .filter(node -> isSlow(node, links))
        .toList();
  }

  private static boolean isUp(int node, Links links) {
    return node == links.self() || links.isUp(node);
  }

  private static boolean isSlow(int node, Links links) {
    DiskReport disk = links.diskOf(node);
    return disk != null && (disk.fitness() == Fitness.SLOW || disk.latencyNanos() >= SLOW_NANOS);
  }
}
