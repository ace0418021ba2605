package dev.keelson.cluster.balance;

import dev.keelson.cluster.metadata.Placement;
import java.util.List;

/**
 * The load that a partition puts on its leader and on each follower, averaged over some seconds.
 */
record PartitionLoad(Placement placement, double leader, double follower) {
  /** Its load on the node, if its replicas were these, with the leader first. */
  double on(int node, List<Integer> replicas) {
    int rank = replicas.indexOf(node);
    return rank < 0 ? 0 : rank == 0 ? leader : follower;
  }

  /** Its load on a node that has one of its slots. */
  double on(int node) {
    return placement.preferredLeader() == node ? leader : follower;
  }
}
