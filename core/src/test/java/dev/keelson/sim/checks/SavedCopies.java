package dev.keelson.sim.checks;

import static dev.keelson.sim.checks.Invariant.SAVED_STAYS_ON_MAJORITY;
import static dev.keelson.sim.checks.Invariant.SPARE_TAKES_NO_LOGS_PLACE;

import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.raft.Membership;
import dev.keelson.sim.SimNode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Checks that one partition's older messages stay on enough disks, though some of its replicas
 * begin after them. It does not ask the nodes which replicas are spares: any log counts as one that
 * begins after a message which is neither trimmed nor in the bucket.
 */
public final class SavedCopies {
  private final PartitionHistory partition;

  /** The first offset of each member that lacks history, or did when it was last looked at. */
  private final Map<Long, Long> firstOffsets = new HashMap<>();

  /** A node with a new incarnation keeps its logs, as other members. */
  private final Map<ReplicaSlot, Long> lastMembers = new HashMap<>();

  /** The members that have given up their logs for a snapshot, and lack the compacted data. */
  private final Set<Long> copying = new HashSet<>();

  private final Set<Long> sparesThatVoted = new HashSet<>();

  /** Since the last recovery. Any other log that is deleted was of another history. */
  private final Set<Long> membersSoFar = new HashSet<>();

  /** The last entry of the leader that committed last, whose voters it counted. */
  private @Nullable WrittenEntry savedBy;

  /** All below this offset has been trimmed, or has been in the bucket. */
  private long coveredOffset;

  SavedCopies(PartitionHistory partition) {
    this.partition = partition;
  }

  /** How many members have been counted for a commit while they lacked history. */
  public int sparesThatVoted() {
    return sparesThatVoted.size();
  }

  /** The first offset of a member that lacks history, or 0. */
  long firstOffsetOf(long member) {
    long first = firstOffsets.getOrDefault(member, 0L);
    return first > coveredOffset ? first : 0;
  }

  void setCopying(long member, boolean isCopying) {
    if (isCopying) {
      copying.add(member);
    } else {
      copying.remove(member);
    }
  }

  /** A member has replaced its log with one that holds, or will copy, all from {@code offset}. */
  void startedAgain(ReplicaSlot slot, long member, long offset, SimNode node) {
    lastMembers.put(slot, member);
    firstOffsets.put(member, offset);
    lookAtWhatIsCovered(node);
    check(node);
  }

  /** A member's log is seen to begin at {@code offset}, as after a repair or a restart. */
  void holdsFrom(ReplicaSlot slot, long member, long offset) {
    if (!firstOffsets.isEmpty()) {
      Long inherited = firstOffsets.get(lastMembers.put(slot, member));
      if (inherited != null) {
        firstOffsets.putIfAbsent(member, inherited);
      }
      firstOffsets.computeIfPresent(member, (_, before) -> Math.min(before, offset));
    }
  }

  void committedBy(WrittenEntry leadersLast, SimNode leader) {
    boolean votersDiffer =
        savedBy == null || !Objects.equals(savedBy.membership, leadersLast.membership);
    savedBy = leadersLast;
    if (votersDiffer && leadersLast.membership != null) {
      membersSoFar.addAll(leadersLast.membership.members());
    }
    if (votersDiffer && mayAnyLackMessages()) {
      lookAtWhatIsCovered(leader);
      check(leader);
    }
  }

  /** After a recovery or a restore, only the next commit says who must hold what. */
  void forgetVoters() {
    savedBy = null;
    membersSoFar.clear();
    coveredOffset = 0;
  }

  /** A node whose disk is sound deletes its log. */
  void deleted(long member, SimNode node) {
    Membership members = savedBy == null ? null : savedBy.membership;
    Placement placement = node.metadata().placement(partition.partitionId);
    if (firstOffsets.isEmpty() || members == null || placement == null) {
      return;
    }
    lookAtWhatIsCovered(node);
    List<Long> whole =
        members.members().stream().filter(other -> firstOffsetOf(other) == 0).toList();
    int votes = members.voters().size() - (members.swapping() ? 1 : 0);
    if (firstOffsetOf(member) == 0
        && membersSoFar.contains(member)
        && placement.slotOf(node.id()) == null
        && placement.recovery().version() == partition.lastCommitted().recoveryVersion
        && whole.size() < votes) {
      throw SPARE_TAKES_NO_LOGS_PLACE.broken(
          "%s deletes its log of %s, though only %s of %s have its history"
              .formatted(node, partition, MemberIds.describe(whole), MemberIds.describe(members)));
    }
  }

  private boolean mayAnyLackMessages() {
    return !firstOffsets.isEmpty() || !copying.isEmpty();
  }

  private void lookAtWhatIsCovered(SimNode node) {
    coveredOffset = Math.max(coveredOffset, partition.lastCommitted().startOffset);
    if (node.simulation.hasArchive()) {
      coveredOffset = ArchiveChecker.endOfRunFrom(coveredOffset, node.simulation, partition);
    }
    firstOffsets.values().removeIf(first -> first <= coveredOffset);
  }

  /**
   * A commit is checked for what the logs end with, so only a log's new start, or other voters, can
   * leave an older message on too few. The number of copies falls only where some log ends.
   */
  private void check(SimNode node) {
    if (savedBy == null || !mayAnyLackMessages() || partition.mayLoseCommits) {
      return;
    }
    for (List<Long> voters : partition.electoratesAt(savedBy)) {
      List<Long> spares = voters.stream().filter(firstOffsets::containsKey).toList();
      if (spares.isEmpty() && voters.stream().noneMatch(copying::contains)) {
        continue;
      }
      sparesThatVoted.addAll(spares);
      if (spares.size() > 1) {
        throw SPARE_TAKES_NO_LOGS_PLACE.broken(
            "%s of the voters %s of %s lack history"
                .formatted(MemberIds.describe(spares), MemberIds.describe(voters), partition));
      }
      boolean isSpareLost = spares.stream().anyMatch(spare -> isGoneForGood(spare, node));
      LongUnaryOperator savedEndOf =
          voter ->
              copying.contains(voter) && !isSpareLost
                  ? partition.rolledBackEndOf(voter)
                  : partition.savedEndOf(voter);
      requireOnMajority(coveredOffset, voters, savedEndOf, node);
      voters.forEach(
          voter -> requireOnMajority(savedEndOf.applyAsLong(voter), voters, savedEndOf, node));
    }
  }

  /** A snapshot cannot wait for such a spare, any more than for a whole replica's lost disk. */
  private static boolean isGoneForGood(long spare, SimNode any) {
    int id = ReplicaSlot.nodeOf(spare);
    return ValueFamily.DEAD_NODES.has(any.simulation.metadata(), id)
        || any.simulation.node(id).promises.wasTamperedWith();
  }

  private void requireOnMajority(
      long offset, List<Long> voters, LongUnaryOperator savedEndOf, SimNode node) {
    List<Long> holders =
        voters.stream()
            .filter(
                voter -> firstOffsetOf(voter) <= offset && offset < savedEndOf.applyAsLong(voter))
            .toList();
    if (offset >= coveredOffset
        && offset < partition.lastCommitted().endOffset
        && !MemberIds.isMajority(voters, holders::contains)) {
      throw SAVED_STAYS_ON_MAJORITY.broken(
          "after a step of %s, only %s of the voters %s have offset %d of %s"
              .formatted(
                  node,
                  MemberIds.describe(holders),
                  MemberIds.describe(voters),
                  offset,
                  partition));
    }
  }
}
