package dev.keelson.partition.leadership;

import static dev.keelson.partition.Assignment.ReplicaSlot.nodeOf;

import dev.keelson.partition.Assignment;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.partition.ReplicaManager.Directory;
import dev.keelson.partition.replica.Replica;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.raft.Membership;
import dev.keelson.raft.Progress;
import dev.keelson.raft.Raft;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Moves a partition's membership toward its assignment, one step at a time. A new replica joins as
 * a learner. Once it has caught up, it shares the vote of the replica that it replaces (a
 * <i>swap</i>: see {@link Membership}), and then has that vote alone. With a vote each, the two
 * would raise the size of a majority, and the loss of the new replica could then leave the
 * partition without one.
 *
 * <p>A node that has lost data comes back as a new member in its own slot, so this one procedure
 * also repairs lost and rolled-back disks. In that case the old member is removed first, since it
 * will never vote again, unless a majority of the voters that are left would be no majority of the
 * replicas. It then stays until the new member swaps with it.
 *
 * <p>While the partition has spares, {@link Lineup} chooses the steps. Either way, each step obeys
 * the {@link RackRule}.
 */
public final class Reconfiguration {
  /** Says whether a new member's node has room for what the leader's replica holds. */
  public interface RoomCheck {
    boolean fitOn(Replica leader, long member, boolean isRepair);
  }

  private final Replica replica;
  private final Raft raft;
  private final Membership now;
  private final Assignment assignment;
  private final LoopLinks links;
  private final RackRule racks;
  private final Directory directory;
  private final boolean awaitsVoters;

  private Reconfiguration(
      Replica replica, Assignment assignment, LoopLinks links, Directory directory) {
    this.replica = replica;
    this.raft = replica.raft();
    this.now = raft.membership();
    this.assignment = assignment;
    this.links = links;
    this.racks = new RackRule(now, assignment, directory::rackOf);
    this.directory = directory;
    this.awaitsVoters = replica.awaitsVoters();
  }

  /**
   * Takes the next step, if there is one. Returns whether a move has been completed.
   *
   * @param areLogsArchived whether the replicas that are moved away have nothing that the bucket
   *     needs
   */
  public static boolean advance(
      Replica replica,
      LoopLinks links,
      Directory directory,
      RoomCheck room,
      Introductions introductions,
      BooleanSupplier areLogsArchived) {
    Assignment assignment = replica.assignment();
    // A leader whose metadata is behind must not undo the changes that an earlier leader made.
    return assignment != null
        && replica.raft().leadsCommittedVoters()
        && assignment.version() >= replica.raft().membership().version()
        && new Reconfiguration(replica, assignment, links, directory)
            .advance(room, introductions, areLogsArchived);
  }

  /** Whether the leader has no slot, and the next step is to remove it. */
  static boolean awaitsOnlyLeader(Replica replica, LoopLinks links) {
    Assignment assignment = replica.assignment();
    if (assignment == null) {
      return false;
    }
    Membership now = replica.raft().membership();
    long self = replica.raft().self();
    return !hasSlot(self, assignment, links)
        && (now.swapping() ? now.predecessor() == self : allVote(assignment.slots(), now, links));
  }

  /**
   * The nodes whose slots are not known to hold what a voting spare lacks. Those messages have a
   * copy too few, so the list is empty if they have expired or are in the bucket.
   */
  public static List<Integer> nodesWithoutHistory(Replica replica, LoopLinks links) {
    Assignment assignment = replica.assignment();
    Membership now = replica.raft().membership();
    if (assignment == null || now.spares().isEmpty() || !replica.raft().isLeader()) {
      return List.of();
    }
    return now.votingSpares()
        .filter(spare -> spare.offset() > replica.state().unarchivedOffset())
        .flatMap(spare -> slotsThatLack(spare, replica.raft(), assignment, links))
        .map(ReplicaSlot::node)
        .distinct()
        .toList();
  }

  /** The slots that are not known to hold all that the spare lacks. */
  static Stream<ReplicaSlot> slotsThatLack(
      Membership.Spare spare, Raft raft, Assignment assignment, LoopLinks links) {
    return assignment.slots().stream()
        .filter(
            slot ->
                raft.membership().members().stream()
                    .noneMatch(
                        member ->
                            isIn(slot, member, links)
                                && raft.isKnownToHold(member, spare.index())));
  }

  /**
   * Whether the voters are just the slots, with nobody leaving, and the leader is in the first slot
   * or has no link to it.
   */
  public static boolean isSettled(Replica replica, LoopLinks links) {
    Assignment assignment = replica.assignment();
    return assignment != null
        && assignment.spares().isEmpty()
        && (assignment.slots().getFirst().node() == links.self()
            || !links.isUp(assignment.slots().getFirst().node()))
        && isAtRest(replica, links);
  }

  /**
   * Whether the membership is what the assignment asks for while a node is bad: the wanted spares
   * vote, and the leader may be in any slot. It may stay so for hours, and no next step is urgent.
   */
  public static boolean isAtRest(Replica replica, LoopLinks links) {
    Assignment assignment = replica.assignment();
    Membership now = replica.raft().membership();
    if (assignment == null
        || assignment.moving()
        || now.swapping()
        || now.voters().size() != assignment.slots().size()
        || now.learners().size() != assignment.spares().size()) {
      return false;
    }
    return assignment.spares().isEmpty()
        ? now.spares().isEmpty() && allVote(assignment.slots(), now, links)
        : assignment.spares().stream().allMatch(spare -> votesIn(spare.slot(), now, links));
  }

  private static boolean allVote(List<ReplicaSlot> slots, Membership members, LoopLinks links) {
    for (ReplicaSlot slot : slots) {
      if (!votesIn(slot, members, links)) {
        return false;
      }
    }
    return true;
  }

  private static boolean votesIn(ReplicaSlot slot, Membership members, LoopLinks links) {
    for (long voter : members.voters()) {
      if (isIn(slot, voter, links)) {
        return true;
      }
    }
    return false;
  }

  private boolean advance(
      RoomCheck room, Introductions introductions, BooleanSupplier areLogsArchived) {
    LongPredicate mayLeave = member -> !leavesWithItsLog(member) || areLogsArchived.getAsBoolean();
    boolean isCommitted = raft.canChangeMembership();
    Membership next;
    boolean isInPlace;
    if (assignment.spares().isEmpty() && now.spares().isEmpty()) {
      next = isCommitted ? nextStep(room, mayLeave) : null;
      isInPlace = now.learners().isEmpty() && allSlotsVote();
    } else {
      var lineup = new Lineup(replica, assignment, links, racks, directory);
      next = lineup.nextStep(member -> mayJoin(member, room), mayLeave);
      isInPlace = lineup.isInPlace();
    }
    boolean arrived =
        assignment.moving()
            && isCommitted
            && isInPlace
            && !now.swapping()
            && now.voters().size() == assignment.slots().size();
    if (next == null && arrived && now.version() < assignment.version()) {
      next = now; // The version must be in the log before anyone deletes a replica.
    }
    if (next != null && raft.canChangeTo(next) && introductions.allow(replica, next)) {
      raft.changeMembership(next, assignment.version());
    }
    return next == null && arrived;
  }

  /** A node that is down, or has lost its disk, can give the bucket nothing. */
  private boolean leavesWithItsLog(long voter) {
    int node = nodeOf(voter);
    return assignment.isLeaving(node)
        && (node == links.self() || (links.isUp(node) && !replica.hasLostItsDisk(voter)));
  }

  private @Nullable Membership nextStep(RoomCheck room, LongPredicate mayLeave) {
    if (now.swapping()) {
      return endSwap();
    }
    for (long learner : now.learners()) {
      Membership next = hasSlot(learner) ? promote(learner, mayLeave) : now.without(learner);
      if (next != null) {
        return next;
      }
    }
    for (ReplicaSlot slot : assignment.slots()) {
      Integer incarnation = links.incarnationOf(slot.node());
      if (incarnation != null
          && !now.contains(slot.member(incarnation))
          && mayJoin(slot.member(incarnation), room)) {
        return now.withLearner(slot.member(incarnation));
      }
    }
    for (long voter : now.voters()) {
      if (voter != raft.self()
          && !hasSlot(voter)
          && (allSlotsVote() || isReplacedAndNeedless(voter))
          && now.without(voter).isMajority(this::isCaughtUp)
          && racks.allows(now.without(voter))
          && mayLeave.test(voter)) {
        return now.without(voter);
      }
    }
    return null;
  }

  private boolean isReplacedAndNeedless(long voter) {
    return now.learners().stream().anyMatch(learner -> sameNode(learner, voter))
        && now.voters().size() > RecoveryPoint.minVotersOf(assignment.slots().size())
        && racks.allows(now.without(voter));
  }

  /** Even a repair must ask: a node that ran out of heap would be lost to all its partitions. */
  private boolean mayJoin(long member, RoomCheck room) {
    boolean isRepair =
        !assignment.moving()
            || (assignment.leaving().isEmpty() && !assignment.spares().isEmpty())
            || awaitsVoters
            || now.members().stream().anyMatch(old -> sameNode(old, member) || isLost(old));
    return room.fitOn(replica, member, isRepair);
  }

  private boolean isLost(long voter) {
    return !hasSlot(voter) && nodeOf(voter) != links.self() && !links.isUp(nodeOf(voter));
  }

  private @Nullable Membership promote(long learner, LongPredicate mayLeave) {
    if (!isCaughtUp(learner) && !isSlowButNeeded(learner)) {
      return null;
    }
    Long former = now.voters().stream().filter(v -> sameNode(v, learner)).findAny().orElse(null);
    if (former != null) {
      boolean canSwap =
          former != raft.self()
              && !isReplacedAndNeedless(former)
              && now.isMajority(other -> other != former && isCaughtUp(other));
      return canSwap ? now.withSwap(former, learner) : null;
    } else if (now.voters().size() < assignment.slots().size()
        && racks.allows(now.withVoter(learner))) {
      return now.voters().size() == 1 ? growFromOne(learner) : now.withVoter(learner);
    }
    // The leader goes last, as it must hand over before its swap can end.
    return now.voters().stream()
        .filter(voter -> !hasSlot(voter) && mayShareVote(raft, voter) && mayLeave.test(voter))
        .filter(voter -> racks.allows(now.withSwap(voter, learner)))
        .min(Comparator.comparing(voter -> voter == raft.self()))
        .map(voter -> now.withSwap(voter, learner))
        .orElse(null);
  }

  /** A slow disk under load never catches up, and a drain may have no other place. */
  private boolean isSlowButNeeded(long learner) {
    if (!raft.isSelfOrFollower(learner, Progress::keepsPace)
        || !now.isMajority(voter -> hasSlot(voter) && isCaughtUp(voter))) {
      return false;
    }
    List<Integer> active = directory.activeNodes();
    List<Integer> placed = assignment.slots().stream().map(ReplicaSlot::node).toList();
    return assignment.leaving().stream().anyMatch(slot -> !active.contains(slot.node()))
        && RackRule.isOnlyPlace(nodeOf(learner), placed, active, directory::rackOf);
  }

  /**
   * Two voters need each other, so the only voter takes two more in one step. It takes just one if
   * no other is within reach, or if nothing can be saved until it does.
   */
  private @Nullable Membership growFromOne(long learner) {
    for (long other : now.learners()) {
      if (other != learner
          && hasSlot(other)
          && isCaughtUp(other)
          && assignment.slots().size() > 2
          && racks.allows(now.withVoter(learner).withVoter(other))) {
        return now.withVoter(learner).withVoter(other);
      }
    }
    boolean anotherIsComing =
        assignment.slots().stream()
            .map(ReplicaSlot::node)
            .anyMatch(node -> node != links.self() && node != nodeOf(learner) && links.isUp(node));
    return assignment.slots().size() > 2 && anotherIsComing && !awaitsVoters
        ? null
        : now.withVoter(learner);
  }

  /**
   * Whether the voter's vote may be shared with a learner. The learner may already have died
   * unnoticed, and the shared vote would be lost with it. So the other voters should be a majority
   * by themselves, unless the partition has too few replicas for that.
   */
  static boolean mayShareVote(Raft raft, long voter) {
    Membership now = raft.membership();
    return now.isMajority(
            other -> other != voter && raft.isSelfOrFollower(other, Progress::isStreaming))
        || now.voters().stream().allMatch(any -> raft.isSelfOrFollower(any, Progress::isStreaming));
  }

  /**
   * Completes the swap, or calls it off. Both are safe at any time, since each only makes a
   * majority easier to find.
   */
  private @Nullable Membership endSwap() {
    long successor = now.successor();
    boolean leads = now.predecessor() == raft.self();
    boolean unwanted = !hasSlot(successor) || (leads && hasSlot(raft.self()));
    if (successor != raft.self()
        && (unwanted || !raft.isSelfOrFollower(successor, raft::isInTouch))) {
      return now.without(successor);
    }
    return leads ? null : now.without(now.predecessor());
  }

  private boolean hasSlot(long member) {
    return hasSlot(member, assignment, links);
  }

  static boolean hasSlot(long member, Assignment assignment, LoopLinks links) {
    for (ReplicaSlot slot : assignment.slots()) {
      if (isIn(slot, member, links)) {
        return true;
      }
    }
    return false;
  }

  /** If the incarnation of the slot's node is unknown, the member is taken for the present one. */
  static boolean isIn(ReplicaSlot slot, long member, LoopLinks links) {
    if (slot.node() != nodeOf(member)) {
      return false;
    }
    Integer incarnation = links.incarnationOf(slot.node());
    return incarnation == null || slot.member(incarnation) == member;
  }

  private boolean allSlotsVote() {
    return allVote(assignment.slots(), now, links);
  }

  private static boolean sameNode(long member, long other) {
    return nodeOf(member) == nodeOf(other);
  }

  private boolean isCaughtUp(long member) {
    return raft.isSelfOrFollower(member, Progress::isCaughtUp);
  }
}
