package dev.keelson.partition.leadership;

import static dev.keelson.partition.Assignment.ReplicaSlot.nodeOf;

import dev.keelson.loop.Nanos;
import dev.keelson.partition.Assignment;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.Assignment.Spare;
import dev.keelson.partition.ReplicaManager.Directory;
import dev.keelson.partition.replica.Replica;
import dev.keelson.peer.health.DiskReport;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.raft.Membership;
import dev.keelson.raft.Progress;
import dev.keelson.raft.Raft;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses who votes in a partition that has spares. Every member has a {@link Rank}, and a learner
 * that has caught up takes the vote of the worst voter below it. That voter stays as a learner,
 * with its log.
 *
 * <p>This is policy, so a wrong choice costs only time. {@link Raft#keepsHistory} and the {@link
 * RackRule} keep messages safe. See journal/spares.md.
 */
final class Lineup {
  /** The best comes first. */
  private enum Rank {
    SOUND,
    /** Well, but it is being moved away, or is a spare that is no longer wanted. */
    UNWANTED,
    /** Well as far as this leader sees, but the controller still wants a spare for its node. */
    COVERED,
    /** Slow, sick, full or behind. */
    BAD,
    /** Out of touch, frozen, or an unwanted spare that keeps a full disk from being freed. */
    DOWN,
    /** Its disk or its slot is gone, so it will never answer. */
    LOST
  }

  /** Far longer than a slow disk's fsync, so that two slow disks do not take turns to vote. */
  private static final long FROZEN_NANOS = Nanos.seconds(5);

  private final Replica replica;
  private final Raft raft;
  private final Membership now;
  private final Assignment assignment;
  private final LoopLinks links;
  private final RackRule racks;
  private final Directory directory;

  Lineup(
      Replica leader, Assignment assignment, LoopLinks links, RackRule racks, Directory directory) {
    this.replica = leader;
    this.raft = leader.raft();
    this.now = raft.membership();
    this.assignment = assignment;
    this.links = links;
    this.racks = racks;
    this.directory = directory;
  }

  /** Only while the leader {@linkplain Raft#leadsCommittedVoters leads committed voters}. */
  @Nullable Membership nextStep(LongPredicate mayJoin, LongPredicate mayLeave) {
    if (now.swapping()) {
      return endSwap();
    }
    Membership next = betterVoters();
    if (next == null) {
      next = withNewcomer(mayJoin);
    }
    return next == null && raft.canChangeMembership() ? tidied(mayLeave) : next;
  }

  /** Whether the controller may drop the leaving slots and the unwanted spares. */
  boolean isInPlace() {
    return now.members().stream().allMatch(this::isWanted)
        && areSlotsFilled()
        && (assignment.leaving().isEmpty() || !needsLeavingLogs());
  }

  /** Each has a whole member, which votes unless a spare is wanted in its place. */
  private boolean areSlotsFilled() {
    return assignment.slots().stream()
        .allMatch(
            slot ->
                (isCovered(slot.node()) ? now.members() : now.voters())
                    .stream().anyMatch(member -> isIn(slot, member) && !now.isSpare(member)));
  }

  /** While a spare votes, no whole log goes until every slot has what the spare lacks. */
  private boolean needsLeavingLogs() {
    return now.votingSpares()
        .flatMap(spare -> Reconfiguration.slotsThatLack(spare, raft, assignment, links))
        .findAny()
        .isPresent();
  }

  /** Completes the swap or calls it off, which are both safe at any time. */
  private @Nullable Membership endSwap() {
    long successor = now.successor();
    boolean leads = now.predecessor() == raft.self();
    if (successor != raft.self()
        && (!raft.isSelfOrFollower(successor, raft::isInTouch)
            || rankOf(successor) == Rank.LOST
            || (leads && isWanted(raft.self())))) {
      return now.withoutVoteOf(successor);
    }
    return leads ? null : now.withoutVoteOf(now.predecessor());
  }

  private @Nullable Membership betterVoters() {
    List<Long> worstFirst =
        now.voters().stream()
            .filter(voter -> rankOf(voter) != Rank.SOUND)
            .filter(voter -> voter != raft.self() || !isWanted(voter))
            .sorted(
                Comparator.comparing(this::rankOf, Comparator.reverseOrder())
                    .thenComparingLong(this::durableIndexOf))
            .toList();
    int surplus = now.voters().size() - assignment.slots().size();
    Stream<Membership> steps;
    // A lost voter is replaced first. A new vote beside it would only raise the majority.
    if (surplus < 0 && worstFirst.stream().noneMatch(voter -> rankOf(voter) == Rank.LOST)) {
      steps = candidates().filter(learner -> !isUnwell(learner)).map(now::withVoter);
    } else if (surplus > 0) {
      steps =
          worstFirst.stream()
              .filter(voter -> voter != raft.self())
              .map(now::withoutVoteOf)
              .filter(next -> next.isMajority(this::isCaughtUp));
    } else {
      steps =
          worstFirst.stream()
              .flatMap(
                  voter ->
                      candidates()
                          .filter(learner -> outranks(learner, voter) && maySwap(voter, learner))
                          .map(learner -> now.withSwap(voter, learner)));
    }
    return steps
        .filter(raft::keepsHistory)
        .filter(racks::allows)
        .filter(this::needsNoSnapshot)
        .findFirst()
        .orElse(null);
  }

  /**
   * A voter's snapshot waits for a voting spare to copy its history, so nothing could commit if the
   * spare failed first. Compaction must therefore not be about to pass the whole voters.
   */
  private boolean needsNoSnapshot(Membership next) {
    Membership after = next.afterSwap();
    long index = replica.compactionIndex();
    return index == 0
        || after.votingSpares().findAny().isEmpty()
        || after.isMajority(voter -> !after.isSpare(voter) && raft.isKnownToHold(voter, index));
  }

  /** The learners that could vote now: the best first, and whole ones before spares. */
  private Stream<Long> candidates() {
    return now.learners().stream()
        .filter(this::isReadyToVote)
        .sorted(Comparator.comparing(this::rankOf).thenComparing(learner -> !hasSlot(learner)));
  }

  /** A slow disk under load never catches up, but soon has all up to the last change of members. */
  private boolean isReadyToVote(long learner) {
    return isUnwell(learner)
        ? healthOf(learner) == Rank.BAD && raft.isKnownToHold(learner, now.index())
        : isCaughtUp(learner);
  }

  /** A spare stands in for a bad voter or another spare, never for one that is only being moved. */
  private boolean outranks(long learner, long voter) {
    if (hasSlot(learner) ? isLastToLeave(voter) : isLastToLeave(learner)) {
      return hasSlot(learner);
    }
    return rankOf(learner).compareTo(rankOf(voter)) < 0
        && (hasSlot(learner)
            || rankOf(voter) != Rank.UNWANTED
            || assignment.hasSpareOn(nodeOf(voter)));
  }

  /** Whether the move waits only for this member to go. A bad slot then gets a spare afterwards. */
  private boolean isLastToLeave(long member) {
    return (assignment.isLeaving(nodeOf(member)) || isSpareThatMayBeDrained(member))
        && wantedSpares().findAny().isEmpty()
        && now.voters().stream()
            .allMatch(voter -> voter == member || (hasSlot(voter) && !now.isSpare(voter)));
  }

  /** Its messages must not be left on two disks, so no replica that stays may be far behind. */
  private boolean isSpareThatMayBeDrained(long member) {
    return assignment.hasSpareOn(nodeOf(member))
        && !isWanted(member)
        && now.members().stream()
            .filter(this::hasSlot)
            .allMatch(each -> isCaughtUp(each) || raft.isSelfOrFollower(each, Progress::keepsPace))
        && !directory.activeNodes().contains(nodeOf(member));
  }

  /**
   * Racks may leave a spare only the vote of the node that it covers. So those two swap even beside
   * a dead voter, though that swap needs both of them for a moment.
   */
  private boolean maySwap(long voter, long learner) {
    return Reconfiguration.mayShareVote(raft, voter)
        || ((isSpareFor(voter, learner) || isSpareFor(learner, voter))
            && now.isMajority(each -> raft.isSelfOrFollower(each, Progress::isStreaming)));
  }

  private boolean isSpareFor(long member, long old) {
    return assignment.spares().stream()
        .anyMatch(spare -> isIn(spare.slot(), member) && spare.forNode() == nodeOf(old));
  }

  /**
   * Whether the node that the spare covers is well again, and racks keep the two from voting side
   * by side in place of a bad voter. That node then has its vote back with no hold-down.
   */
  private boolean mustGiveWay(Spare spare) {
    List<Integer> both = List.of(spare.forNode(), spare.slot().node());
    return now.members().stream().anyMatch(old -> nodeOf(old) == spare.forNode() && !isUnwell(old))
        && now.voters().stream()
            .filter(bad -> isUnwell(bad) && !both.contains(nodeOf(bad)))
            .anyMatch(bad -> !racks.allowsVotesOn(votingNodesWith(both, bad)));
  }

  private List<Integer> votingNodesWith(List<Integer> added, long removed) {
    Stream<Integer> staying =
        now.voters().stream().filter(voter -> voter != removed).map(ReplicaSlot::nodeOf);
    return Stream.concat(staying, added.stream()).distinct().toList();
  }

  /**
   * A spare starts at the commit index. A majority have fsynced that, so of two bad voters the one
   * with the shorter log can be replaced at once. A coordinator's spare is whole before it votes:
   * its records mean nothing without the earlier ones, so no recovery could return them.
   */
  private @Nullable Membership withNewcomer(LongPredicate mayJoin) {
    for (ReplicaSlot slot :
        Stream.concat(wantedSpares().map(Spare::slot), assignment.slots().stream()).toList()) {
      Integer incarnation = links.incarnationOf(slot.node());
      long member = incarnation == null ? Raft.NOBODY : slot.member(incarnation);
      if (member != Raft.NOBODY && !now.contains(member) && mayJoin.test(member)) {
        return assignment.hasSpareOn(slot.node()) && !assignment.policy().isOfCoordinator()
            ? now.withSpare(
                new Membership.Spare(member, replica.stateIndex(), replica.state().endOffset()))
            : now.withLearner(member);
      }
    }
    return null;
  }

  private @Nullable Membership tidied(LongPredicate mayLeave) {
    for (Membership.Spare spare : now.spares()) {
      // A replica that lacks history takes no such steps, so a spare that does has become whole.
      if (raft.isSelfOrFollower(spare.member(), follower -> follower.hasAllUpTo(spare.index()))) {
        return now.withWhole(spare.member());
      }
    }
    return now.learners().stream()
        .filter(learner -> !isWanted(learner) && !isStillNeeded(learner, mayLeave))
        .findFirst()
        .map(now::without)
        .orElse(null);
  }

  private boolean isStillNeeded(long learner, LongPredicate mayLeave) {
    return assignment.leaving().stream().anyMatch(slot -> isIn(slot, learner))
        && (needsLeavingLogs() || !areSlotsFilled() || !mayLeave.test(learner));
  }

  private Rank rankOf(long member) {
    if (isUnwell(member)) {
      return healthOf(member);
    }
    List<Spare> standingIn = wantedSpares().filter(spare -> !mustGiveWay(spare)).toList();
    if (standingIn.stream().anyMatch(spare -> spare.forNode() == nodeOf(member))) {
      return Rank.COVERED;
    }
    return hasSlot(member) || standingIn.stream().anyMatch(spare -> isIn(spare.slot(), member))
        ? Rank.SOUND
        : Rank.UNWANTED;
  }

  private boolean isUnwell(long member) {
    return healthOf(member) != Rank.SOUND;
  }

  /** The member's rank as far as this leader sees, whatever the controller wants. */
  private Rank healthOf(long member) {
    DiskReport disk = links.diskOf(nodeOf(member));
    if (assignment.slotsAndLeaving().noneMatch(slot -> isIn(slot, member))) {
      return Rank.LOST;
    } else if (disk == null
        || disk.pendingNanos() >= FROZEN_NANOS
        || (disk.fitness() == DiskReport.Fitness.FULL
            && assignment.hasSpareOn(nodeOf(member))
            && !isWanted(member))
        || !raft.isSelfOrFollower(member, raft::isInTouch)) {
      return Rank.DOWN;
    }
    return disk.shownFitness().canLead() && raft.isSelfOrFollower(member, each -> !each.isLagging())
        ? Rank.SOUND
        : Rank.BAD;
  }

  /** The leader comes last among equals, since it must hand over before it is replaced. */
  private long durableIndexOf(long voter) {
    return raft.followers().stream()
        .filter(follower -> follower.member() == voter)
        .mapToLong(follower -> raft.isInTouch(follower) ? follower.durableIndex() : -1)
        .findAny()
        .orElse(Long.MAX_VALUE);
  }

  private Stream<Spare> wantedSpares() {
    return assignment.spares().stream().filter(Spare::isWanted);
  }

  private boolean isCovered(int node) {
    return wantedSpares().anyMatch(spare -> spare.forNode() == node);
  }

  private boolean isWanted(long member) {
    return hasSlot(member) || wantedSpares().anyMatch(spare -> isIn(spare.slot(), member));
  }

  private boolean hasSlot(long member) {
    return Reconfiguration.hasSlot(member, assignment, links);
  }

  private boolean isIn(ReplicaSlot slot, long member) {
    return Reconfiguration.isIn(slot, member, links);
  }

  private boolean isCaughtUp(long member) {
    return raft.isSelfOrFollower(member, Progress::isCaughtUp);
  }
}
