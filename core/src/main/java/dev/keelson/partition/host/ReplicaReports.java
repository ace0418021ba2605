package dev.keelson.partition.host;

import static dev.keelson.partition.Assignment.ReplicaSlot.nodeOf;

import dev.keelson.loop.Nanos;
import dev.keelson.partition.Assignment;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.LogSummary;
import dev.keelson.partition.ReplicaManager;
import dev.keelson.partition.ReplicaStatus;
import dev.keelson.partition.ReplicaStatus.Pace;
import dev.keelson.partition.Roster;
import dev.keelson.partition.WaitingPartitions;
import dev.keelson.partition.leadership.Reconfiguration;
import dev.keelson.partition.produce.LeaderAppender;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.replica.ReplicaJumps;
import dev.keelson.partition.replication.HoleFiller;
import dev.keelson.peer.health.DiskReport;
import dev.keelson.peer.health.DiskReport.Fitness;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.raft.Membership;
import dev.keelson.raft.Progress;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Describes replicas for the status, the metrics and a recovery. It changes nothing. */
final class ReplicaReports {
  /**
   * A disk with this latency is reported as slow whatever its peers do. When all disks are slow,
   * none is slower than its peers, but clients are waiting all the same.
   */
  private static final long SLOW_NANOS = Nanos.millis(250);

  private ReplicaReports() {}

  static ReplicaManager.Description describe(List<Replica> replicas, LoopLinks links) {
    List<Replica> live = replicas.stream().filter(replica -> !replica.isDeleted()).toList();
    return new ReplicaManager.Description(
        live.stream().map(replica -> status(replica, links)).toList(),
        0,
        (int) live.stream().filter(HoleFiller::hasHole).count(),
        List.of(),
        waiting(live, links));
  }

  static ReplicaStatus status(Replica replica, LoopLinks links) {
    return new ReplicaStatus(
        replica.partitionId(),
        replica.leaderNode(),
        replica.state().epochs().last().number(),
        replica.raft().isVoter(),
        Math.max(replica.startOffset(), replica.firstOffset()),
        Math.max(replica.state().endOffset(), replica.firstOffset()),
        replica.log().diskBytes(),
        replica.raft().isLeader() && isStuck(replica),
        replica.raft().hasLostLeaderWithin(ReplicaStatus.HAND_OFF_NANOS),
        followersOf(replica),
        ReplicaJumps.of(replica),
        replica.tiered().onlyArchivedBytes(),
        Reconfiguration.nodesWithoutHistory(replica, links));
  }

  private static boolean isStuck(Replica leader) {
    return leader.raft().stuckNanos() >= LeaderAppender.TAKE_WHILE_STUCK_NANOS
        || leader.awaitsVoters();
  }

  private static List<ReplicaStatus.Follower> followersOf(Replica replica) {
    List<Progress> followers = replica.raft().followers();
    var described = new ReplicaStatus.Follower[followers.size()];
    Arrays.setAll(described, i -> describe(replica, followers.get(i)));
    return List.of(described);
  }

  /** Until the end of its swap has committed, the successor's vote needs its predecessor's. */
  private static boolean votesAlone(Replica leader, Progress follower) {
    Membership committed = leader.raft().committedMembership();
    return committed.voters().contains(follower.member())
        && !(committed.swapping() && committed.successor() == follower.member());
  }

  private static ReplicaStatus.Follower describe(Replica replica, Progress follower) {
    return new ReplicaStatus.Follower(
        ReplicaSlot.nodeOf(follower.member()),
        votesAlone(replica, follower),
        replica.raft().isInTouch(follower) && !replica.hasLostItsDisk(follower.member()),
        Math.max(0, replica.log().commitIndex() - follower.durableIndex()),
        follower.isLagging()
            ? Pace.BEHIND
            : follower.isCaughtUp() ? Pace.CAUGHT_UP : Pace.TRAILING);
  }

  /** A replica that was out of sync {@code before} stays so until it has caught up. */
  static Roster roster(Replica leader, Roster before, LoopLinks links) {
    Assignment assignment = leader.assignment();
    if (assignment == null) {
      return Roster.ALL_WELL;
    }
    boolean hasSpares = !assignment.spares().isEmpty();
    List<Integer> behind = List.of();
    List<Integer> standby = List.of();
    List<Integer> votingSpares = List.of();
    for (ReplicaSlot slot : assignment.slots()) {
      int node = slot.node();
      Part part = partOf(leader, node, before.slotLags(node));
      behind = part == Part.VOTES ? behind : with(behind, node);
      standby = part == Part.STANDS_BY && hasSpares ? with(standby, node) : standby;
    }
    for (Assignment.Spare spare : assignment.spares()) {
      int node = spare.slot().node();
      Part part = partOf(leader, node, before.spareLags(node));
      votingSpares = part == Part.VOTES ? with(votingSpares, node) : votingSpares;
      standby = part == Part.STANDS_BY && !standby.contains(node) ? with(standby, node) : standby;
    }
    Membership members = leader.raft().membership();
    boolean doSlotsVote =
        !hasSpares && !assignment.moving() && members.voters().size() == assignment.slots().size();
    return behind.isEmpty() && doSlotsVote
        ? Roster.ALL_WELL
        : new Roster(
            behind,
            standby,
            votingSpares,
            doSlotsVote ? List.of() : electoratesOf(members),
            !Reconfiguration.nodesWithoutHistory(leader, links).isEmpty());
  }

  private static List<List<Integer>> electoratesOf(Membership members) {
    return members.electorates().stream()
        .map(voters -> voters.stream().map(ReplicaSlot::nodeOf).toList())
        .toList();
  }

  private static List<Integer> with(List<Integer> nodes, int node) {
    return nodes.isEmpty()
        ? List.of(node)
        : Stream.concat(nodes.stream(), Stream.of(node)).toList();
  }

  private enum Part {
    VOTES,
    STANDS_BY,
    LAGS
  }

  private static Part partOf(Replica leader, int node, boolean hasLagged) {
    if (node == nodeOf(leader.member())) {
      return Part.VOTES;
    }
    for (Progress follower : leader.raft().followers()) {
      if (nodeOf(follower.member()) == node
          && leader.raft().isInTouch(follower)
          && !leader.hasLostItsDisk(follower.member())
          && (hasLagged ? follower.isCaughtUp() : !follower.isLagging())) {
        return follower.isVoter() ? Part.VOTES : Part.STANDS_BY;
      }
    }
    return Part.LAGS;
  }

  static LogSummary summary(Replica replica) {
    long lastIndex = replica.log().lastIndex();
    List<Integer> awaited =
        replica.leaderNode() >= 0 && replica.mayCommit() ? List.of() : replica.awaitedNodes();
    return new LogSummary(
        replica.partitionId(),
        replica.log().generation(),
        replica.member(),
        replica.leaderNode() >= 0 && (awaited.isEmpty() || replica.mayCommit()),
        replica.stateIndex() <= lastIndex
            && !replica.log().lacksRetainedData()
            && !replica.lacksHistory(),
        replica.log().commitIndex(),
        lastIndex,
        replica.log().termAt(lastIndex),
        replica.state().logEndOffset(),
        replica.state().endOffset(),
        replica.state().logEpoch().number(),
        replica.raft().membership(),
        awaited);
  }

  static WaitingPartitions waiting(Collection<Replica> replicas, LoopLinks links) {
    int slowed = 0;
    int stuck = 0;
    int needRecovery = 0;
    int awaiting = 0;
    var awaitedNodes = new TreeSet<Integer>();
    var slowNodes = new TreeSet<Integer>();
    boolean anySlow =
        isSlow(links.self(), links) || links.up().stream().anyMatch(node -> isSlow(node, links));
    for (Replica replica : replicas) {
      needRecovery += needsRecovery(replica) ? 1 : 0;
      if (replica.leaderNode() < 0 || !replica.mayCommit()) {
        List<Integer> awaited = replica.awaitedNodes();
        awaiting += awaited.isEmpty() ? 0 : 1;
        awaitedNodes.addAll(awaited);
      }
      if (replica.raft().isLeader()) {
        List<Integer> needed = anySlow ? slowDisksNeeded(replica, links) : List.of();
        slowNodes.addAll(needed);
        if (!replica.isController()) {
          slowed += needed.isEmpty() ? 0 : 1;
          stuck += isStuck(replica) ? 1 : 0;
        }
      }
    }
    return new WaitingPartitions(
        slowed, stuck, List.copyOf(slowNodes), needRecovery, awaiting, List.copyOf(awaitedNodes));
  }

  /**
   * Whether a majority of the voters have lost their disks. An empty log cannot tell: it knows only
   * the initial voters, which may have been replaced long ago. Nor can a replica that a recovery
   * has replaced, which hears from no leader.
   */
  private static boolean needsRecovery(Replica replica) {
    Assignment assignment = replica.assignment();
    int self = nodeOf(replica.member());
    return replica.leaderNode() < 0
        && assignment != null
        && (replica.raft().isVoter()
            || assignment.slots().stream().anyMatch(slot -> slot.node() == self))
        && replica.log().lastIndex() > 0
        && !replica.raft().membership().isMajority(voter -> !replica.hasLostItsDisk(voter));
  }

  private static List<Integer> slowDisksNeeded(Replica leader, LoopLinks links) {
    Membership membership = leader.raft().membership();
    if (membership.isMajority(
        voter ->
            isUp(nodeOf(voter), links)
                && !isSlow(nodeOf(voter), links)
                && leader.raft().isSelfOrFollower(voter, follower -> !follower.isLagging()))) {
      return List.of();
    }
    return membership.voters().stream()
        .map(ReplicaSlot::nodeOf)
        .filter(node -> isSlow(node, links))
        .toList();
  }

  private static boolean isUp(int node, LoopLinks links) {
    return node == links.self() || links.isUp(node);
  }

  private static boolean isSlow(int node, LoopLinks links) {
    DiskReport disk = links.diskOf(node);
    return disk != null && (disk.fitness() == Fitness.SLOW || disk.latencyNanos() >= SLOW_NANOS);
  }
}
