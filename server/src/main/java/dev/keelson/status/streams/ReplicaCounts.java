package dev.keelson.status.streams;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.partition.ReplicaStatus;
import java.util.SortedMap;
import java.util.TreeMap;

/** Adds up a node's replicas, one at a time. It belongs to the control loop. */
public final class ReplicaCounts {
  private final Cluster cluster;
  private final SortedMap<Integer, Long> backlogByFollower = new TreeMap<>();
  private final SortedMap<Integer, ReplicaTally> tallyByNode = new TreeMap<>();
  private int withSpare;
  private int leads;
  private int follows;
  private int leaderless;
  private int underReplicated;
  private boolean leadsController;
  private long storedBytes;
  private long copiedBytes;

  public ReplicaCounts(Cluster cluster) {
    this.cluster = cluster;
  }

  public void add(ReplicaStatus replica) {
    storedBytes += replica.sizeBytes();
    copiedBytes += isNewInAMove(replica) ? replica.sizeBytes() : 0;
    boolean leading = replica.leader() == cluster.self();
    if (replica.partitionId() == Cluster.CONTROLLER_PARTITION) {
      leadsController = leading;
      underReplicated += leading && isBeingRebuilt(replica) ? 1 : 0;
    } else if (leading) {
      leads++;
      tally(replica);
      underReplicated += isUnderReplicated(replica) ? 1 : 0;
      replica
          .followers()
          .forEach(peer -> backlogByFollower.merge(peer.node(), peer.backlogEntries(), Long::sum));
    } else {
      follows++;
      leaderless += lacksLeader(replica) ? 1 : 0;
    }
  }

  private boolean isNewInAMove(ReplicaStatus replica) {
    Placement placement = cluster.metadata().placement(replica.partitionId());
    return placement != null && placement.joining().contains(cluster.self());
  }

  private void tally(ReplicaStatus led) {
    Placement placement = cluster.metadata().placement(led.partitionId());
    if (placement == null) {
      return;
    }
    withSpare += StreamView.hasVotingSpare(led, placement) ? 1 : 0;
    placement.spares().forEach(spare -> tally(spare.slot().node(), new ReplicaTally(0, 0, 1)));
    for (ReplicaStatus.Follower follower : led.followers()) {
      boolean isReplaced = StreamView.isReplaced(follower, led, placement);
      // A move's new replica is meant to be behind, until it votes.
      boolean isBehind =
          StreamView.isBehind(follower)
              && (follower.voter() || isReplaced || !placement.isMoving());
      if (isBehind || isReplaced) {
        tally(follower.node(), new ReplicaTally(isBehind ? 1 : 0, isReplaced ? 1 : 0, 0));
      }
    }
  }

  private void tally(int node, ReplicaTally more) {
    tallyByNode.merge(node, more, ReplicaTally::plus);
  }

  private boolean lacksLeader(ReplicaStatus follower) {
    boolean hearsNone =
        follower.leader() < 0 ? !follower.betweenLeaders() : !cluster.isUp(follower.leader());
    return hearsNone && !isOnlyLeftOut(follower);
  }

  /**
   * A leader does not speak to a replica that it has removed, or has yet to add. Such a replica
   * goes by what the cluster says of the partition, since it may be the only one left to report.
   */
  private boolean isOnlyLeftOut(ReplicaStatus replica) {
    Placement placement = cluster.metadata().placement(replica.partitionId());
    LeaderAndEpoch leader = cluster.leaderOf(replica.partitionId());
    if (placement == null || leader == null) {
      return true;
    } else if (replica.voter() && placement.replicas().contains(cluster.self())) {
      return false;
    }
    // With no epoch, that node has only been proposed as the leader.
    return leader.epoch() > 0 && leader.node() != cluster.self() && cluster.isUp(leader.node());
  }

  public long storedBytes() {
    return storedBytes;
  }

  /** Of the replicas that a move is bringing here. */
  public long copiedBytes() {
    return copiedBytes;
  }

  public int leads() {
    return leads;
  }

  public int follows() {
    return follows;
  }

  public int leaderless() {
    return leaderless;
  }

  public int underReplicated() {
    return underReplicated;
  }

  public boolean leadsController() {
    return leadsController;
  }

  public int withSpare() {
    return withSpare;
  }

  public SortedMap<Integer, ReplicaTally> tallyByNode() {
    return tallyByNode;
  }

  public SortedMap<Integer, Long> backlogByFollower() {
    return backlogByFollower;
  }

  /**
   * Whether the partition lacks a voter although all its nodes are up, so that nothing else in the
   * status would show it.
   */
  private boolean isBeingRebuilt(ReplicaStatus led) {
    return isUnderReplicated(led) && led.followers().stream().allMatch(f -> cluster.isUp(f.node()));
  }

  private boolean isUnderReplicated(ReplicaStatus led) {
    return StreamView.isUnderReplicated(led, cluster.metadata().placement(led.partitionId()));
  }
}
