package dev.keelson.partition.replica;

import static dev.keelson.partition.Assignment.ReplicaSlot.nodeOf;

import dev.keelson.loop.Nanos;
import dev.keelson.partition.Assignment;
import dev.keelson.peer.health.DiskReport;
import dev.keelson.peer.health.DiskReport.Fitness;
import dev.keelson.peer.node.LoopLinks;
import java.util.function.LongPredicate;

/**
 * Says whether a partition's voters can commit, going by what their nodes report of their disks.
 */
public final class QuorumHealth {
  /** A leader that has come no nearer to a commit for this long is stuck. */
  public static final long STUCK_NANOS = Nanos.seconds(2);

  /** The same, for a leader whose followers seem only to be short of credit. */
  public static final long STUCK_WHILE_BUSY_NANOS = Nanos.seconds(15);

  private static final int MAX_SMALL_BYTES = 16 << 10;

  /** The less room is left, the smaller a record of state must be. So some stays for the groups. */
  private static final int SMALL_PER_LAST_ROOM = 1024;

  private final LoopLinks links;

  public QuorumHealth(LoopLinks links) {
    this.links = links;
  }

  public static boolean isWell(DiskReport disk) {
    return disk.fitness() != Fitness.FULL && !hasStalled(disk);
  }

  static boolean hasStalled(DiskReport disk) {
    return disk.latencyNanos() >= STUCK_NANOS / 4;
  }

  /** Whether the other voters may be a majority with sound disks. Those out of reach may be. */
  public boolean mayBeWellWithout(Replica replica) {
    return replica
        .raft()
        .membership()
        .isMajority(voter -> voter != replica.raft().self() && mayBeWell(nodeOf(voter)));
  }

  private boolean mayBeWell(int node) {
    DiskReport disk = links.diskOf(node);
    return disk == null || isWell(disk);
  }

  /**
   * Whether the partition is led here and is held up only by flow control: a majority have sound
   * disks and nothing to catch up on, and the leader has no other reason to take nothing.
   */
  public boolean awaitsOnlyCredit(Replica replica) {
    return replica.raft().isLeader()
        && !replica.awaitsRecovery()
        && !replica.awaitsUnsealing()
        && replica.raft().stuckNanos() < STUCK_WHILE_BUSY_NANOS
        && replica.raft().membership().isMajority(voter -> isReady(replica, voter));
  }

  private boolean isReady(Replica replica, long voter) {
    DiskReport disk = links.diskOf(nodeOf(voter));
    return disk != null && isWell(disk) && isCaughtUp(replica, voter);
  }

  /** Whether a majority have disks that work, and all that this leader has committed. */
  public boolean mayCommitSoon(Replica replica) {
    return replica
        .raft()
        .membership()
        .isMajority(
            voter -> {
              DiskReport disk = links.diskOf(nodeOf(voter));
              return disk != null && !hasStalled(disk) && isCaughtUp(replica, voter);
            });
  }

  private static boolean isCaughtUp(Replica replica, long voter) {
    return replica
        .raft()
        .isSelfOrFollower(
            voter, f -> f.isStreaming() && f.nextIndex() > replica.log().commitIndex());
  }

  public boolean isAnyDiskFull() {
    for (int peer : links.up()) {
      if (isFull(peer)) {
        return true;
      }
    }
    return isFull(links.self());
  }

  /**
   * Whether a partition goes on when disks are full. Deleting a stream takes a write to the
   * controller's partition, and a consumer that would drain one must first join its group.
   */
  public static boolean usesReserve(Replica replica) {
    Assignment assignment = replica.assignment();
    return replica.isController() || (assignment != null && assignment.policy().isOfCoordinator());
  }

  /**
   * Whether a batch must be refused, as every majority within reach has a disk with no room. State
   * is also refused if the leader has no room for it and cannot hand off, since its followers are
   * full too. They may have more of their reserves left.
   */
  public boolean isOutOfSpace(Replica replica, int payloadBytes) {
    LongPredicate hasSpace =
        member ->
            hasRoomFor(replica, nodeOf(member), payloadBytes)
                && (member == replica.raft().self() || replica.isReachable(member));
    boolean stopsAtLeader =
        usesReserve(replica)
            && !hasRoomFor(replica, links.self(), payloadBytes)
            && !needsLeaderWithRoom(replica);
    return !replica.isController()
        && (stopsAtLeader || !replica.raft().membership().isMajority(hasSpace));
  }

  /**
   * Whether publishes must wait for another leader: this one's disk has no room left for them, and
   * the other voters could commit them. A leader stores all that it takes, so it would go on into
   * the room that its checkpoints need, and could then free nothing.
   */
  public boolean needsLeaderWithRoom(Replica replica) {
    boolean hasRoom =
        usesReserve(replica)
            ? replica.isController() || hasRoomFor(replica, links.self(), Integer.MAX_VALUE)
            : links.health().hasRoomForMessages();
    LongPredicate isOtherWithRoom =
        member ->
            member != replica.raft().self()
                && !isFull(nodeOf(member))
                && replica.isReachable(member);
    return !hasRoom && replica.raft().membership().isMajority(isOtherWithRoom);
  }

  /** Those that use the reserve stop short of what it takes to delete, and to compact them. */
  private boolean hasRoomFor(Replica replica, int node, int payloadBytes) {
    DiskReport disk = links.diskOf(node);
    Assignment assignment = replica.assignment();
    if (disk == null || assignment == null || !usesReserve(replica)) {
      return !isFull(node);
    }
    if (!assignment.policy().compacts()) {
      return disk.bytesForLastMessages() > 0;
    }
    // Readers depend on small records, which resume a session or end a transaction.
    long smallBytes = Math.min(MAX_SMALL_BYTES, disk.bytesForLastMessages() / SMALL_PER_LAST_ROOM);
    return disk.bytesForState() > 0 || payloadBytes <= smallBytes;
  }

  private boolean isFull(int node) {
    DiskReport disk = links.diskOf(node);
    return disk != null && disk.fitness() == Fitness.FULL;
  }
}
