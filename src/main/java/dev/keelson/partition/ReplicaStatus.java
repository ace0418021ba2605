package dev.keelson.partition;

import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.replica.Replica;
import dev.keelson.raft.Progress;
import java.util.Arrays;
import java.util.List;

/**
 * One replica, as its node sees it now.
 *
 * @param leader the node that it follows, its own if it leads, or -1
 * @param followers empty unless it leads
 */
public record ReplicaStatus(
    long partitionId,
    int leader,
    int epoch,
    boolean voter,
    long startOffset,
    long endOffset,
    long sizeBytes,
    List<Follower> followers) {

  /** {@code lagEntries} counts the committed entries that are not yet durable there. */
  public record Follower(int node, boolean voter, boolean up, long lagEntries) {}

  public static ReplicaStatus of(Replica replica) {
    return new ReplicaStatus(
        replica.partitionId,
        replica.leaderNode(),
        replica.state.epochs.last().number(),
        replica.raft.isVoter(),
        replica.startOffset(),
        replica.state.endOffset(),
        replica.log.sizeBytes(),
        followersOf(replica));
  }

  private static List<Follower> followersOf(Replica replica) {
    List<Progress> followers = replica.raft.followers();
    var described = new Follower[followers.size()];
    Arrays.setAll(described, i -> describe(replica, followers.get(i)));
    return List.of(described);
  }

  private static Follower describe(Replica replica, Progress follower) {
    return new Follower(
        ReplicaSlot.nodeOf(follower.member()),
        follower.isVoter(),
        replica.raft.isInTouch(follower) && !replica.hasLostItsDisk(follower.member()),
        Math.max(0, replica.log.commitIndex() - follower.durableIndex()));
  }
}
