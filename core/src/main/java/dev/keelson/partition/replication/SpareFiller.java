package dev.keelson.partition.replication;

import static dev.keelson.partition.Assignment.ReplicaSlot.nodeOf;
import static java.util.Objects.requireNonNull;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Assignment;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.ReplicaManager.Directory;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.replication.LogRange.Question;
import dev.keelson.peer.health.DiskReport;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.raft.Membership;
import dev.keelson.raft.Progress;
import dev.keelson.raft.Raft;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Has a spare copy the history that it began without. It does so when it is to stay, when it has
 * outgrown the history of a log that could shrink, and when its leader asks, because another voter
 * may need a snapshot, the spare cannot vote without it, or a move cannot end. A copy waits while
 * the spare's disk has no room for it.
 */
final class SpareFiller {
  private static final long PAUSE_NANOS = Nanos.seconds(1);
  private static final long FAR_BEHIND_NANOS = Nanos.seconds(10);
  private static final long WEIGH_GAP_NANOS = Nanos.seconds(10);
  private static final long LEAST_WEIGHED_BYTES = 1 << 20;

  private final Loop loop;
  private final LoopLinks links;
  private final Directory directory;
  private final RetainedDataCopier copier;

  /** The spares that are copying, and the leaders that have lately asked theirs to. */
  private final Set<Replica> underWay = new HashSet<>();

  private final Set<Replica> latelyWeighed = new HashSet<>();

  /** The leaders that are about to look whether their spares must copy. */
  private final Set<Replica> watched = new HashSet<>();

  SpareFiller(Loop loop, LoopLinks links, Directory directory, RetainedDataCopier copier) {
    this.loop = loop;
    this.links = links;
    this.directory = directory;
    this.copier = copier;
  }

  void review(Replica replica) {
    if (replica.lacksHistory()) {
      if (isToStay(replica)) {
        copyHistory(replica);
      } else {
        copyHistoryIfSmaller(replica);
      }
    } else if (!replica.raft().membership().spares().isEmpty() && replica.raft().isAccepting()) {
      fillIfStill(replica, this::spareThatCannotVote);
      fillIfStill(replica, SpareFiller::spareThatHoldsUpAMove);
      fillForCompaction(replica);
    }
  }

  /** No survey of holes asks a spare for its range, so its leader does that to order a copy. */
  void onAskedForRange(int from, @Nullable Replica replica) {
    if (replica != null && replica.lacksHistory() && from == replica.leaderNode()) {
      copyHistory(replica);
    }
  }

  /**
   * A snapshot takes a voter's log until it has copied the compacted data. Beside a spare, that
   * would leave the history on the leader alone. So this tells the spare to copy it first. Even if
   * nothing can commit meanwhile, only a spare that is gone for good is not waited for.
   */
  boolean mustFillASpareFirst(Replica leader, Progress voter) {
    Progress spare = leader.voterWithoutHistory();
    if (spare == null || spare.member() == voter.member()) {
      return false;
    }
    int node = nodeOf(spare.member());
    orderCopy(leader, node);
    return !leader.hasLostItsDisk(spare.member()) && !directory.isDead(node);
  }

  private void orderCopy(Replica leader, int spareNode) {
    if (links.isUp(spareNode) && underWay.add(leader)) {
      askForRange(spareNode, leader, _ -> endLater(leader));
    }
  }

  private void fillIfStill(Replica leader, Function<Replica, Optional<Integer>> spareToFill) {
    if (spareToFill.apply(leader).isPresent() && watched.add(leader)) {
      loop.schedule(
          FAR_BEHIND_NANOS,
          () -> {
            watched.remove(leader);
            spareToFill.apply(leader).ifPresent(node -> orderCopy(leader, node));
          });
    }
  }

  /**
   * No log is deleted while a replica that stays lacks what a voting spare lacks. A dead or frozen
   * one does for ever, so its spare must become the third copy.
   */
  private static Optional<Integer> spareThatHoldsUpAMove(Replica leader) {
    Assignment assignment = leader.assignment();
    Progress voter = leader.voterWithoutHistory();
    if (assignment == null || assignment.leaving().isEmpty() || voter == null) {
      return Optional.empty();
    }
    Raft raft = leader.raft();
    long lacked = requireNonNull(raft.membership().spare(voter.member())).index();
    return assignment.spares().stream()
        .filter(spare -> spare.isWanted() && spare.slot().node() == nodeOf(voter.member()))
        .filter(spare -> !assignment.isLeaving(spare.forNode()))
        .filter(
            spare ->
                raft.membership().members().stream()
                    .noneMatch(
                        old -> nodeOf(old) == spare.forNode() && raft.isKnownToHold(old, lacked)))
        .map(spare -> spare.slot().node())
        .findAny();
  }

  /**
   * Racks can keep a spare from a dead voter's vote. It cannot have a slow voter's either, or only
   * one voter would be known to hold the history. Once it is whole, it can.
   */
  private Optional<Integer> spareThatCannotVote(Replica leader) {
    Assignment assignment = leader.assignment();
    Raft raft = leader.raft();
    if (assignment == null
        || raft.membership().votingSpares().findAny().isPresent()
        || raft.followers().stream().noneMatch(each -> each.isVoter() && !raft.isInTouch(each))) {
      return Optional.empty();
    }
    return assignment.spares().stream()
        .filter(spare -> spare.isWanted() && isUpButUnfit(spare.forNode()))
        .map(spare -> spare.slot().node())
        .findAny();
  }

  private boolean isUpButUnfit(int node) {
    DiskReport disk = links.diskOf(node);
    return disk != null && !disk.shownFitness().canLead();
  }

  /** Compaction passes a voter that is behind only once the spare is whole: see {@code Cleanup}. */
  private void fillForCompaction(Replica leader) {
    long commitIndex = leader.log().commitIndex();
    if (compacts(leader) && leader.voterWithoutHistory() != null && watched.add(leader)) {
      loop.schedule(
          FAR_BEHIND_NANOS,
          () -> {
            watched.remove(leader);
            leader.raft().followers().stream()
                .filter(each -> each.isVoter() && each.durableIndex() < commitIndex)
                .forEach(each -> mustFillASpareFirst(leader, each));
          });
    }
  }

  private static boolean compacts(Replica replica) {
    Assignment assignment = replica.assignment();
    return assignment != null && assignment.policy().compacts();
  }

  private boolean isToStay(Replica spare) {
    Assignment assignment = spare.assignment();
    Membership members = spare.raft().membership();
    return assignment != null
        && (assignment.slots().contains(new ReplicaSlot(links.self(), spare.log().generation()))
            || (members.contains(spare.member()) && !members.isSpare(spare.member())));
  }

  /**
   * A spare neither compacts nor sheds commands, and its leader sheds none, so beside a disk that
   * stays slow they could fill their nodes. Once it has more than it lacks, a copy costs less.
   */
  private void copyHistoryIfSmaller(Replica spare) {
    if (!(compacts(spare) || spare.hasHadQueues())
        || spare.log().sizeBytes() < LEAST_WEIGHED_BYTES
        || !links.isUp(spare.leaderNode())
        || !latelyWeighed.add(spare)) {
      return;
    }
    loop.schedule(WEIGH_GAP_NANOS, () -> latelyWeighed.remove(spare));
    askForRange(
        spare.leaderNode(),
        spare,
        range -> {
          if (range != null && !spare.isDeleted() && range.isOutgrownBy(spare)) {
            copyHistory(spare);
          }
        });
  }

  /** The spare goes on voting meanwhile. */
  private void copyHistory(Replica spare) {
    int leader = spare.leaderNode();
    if (!links.isUp(leader) || !underWay.add(spare)) {
      return;
    }
    askForRange(
        leader,
        spare,
        range -> {
          if (range == null || spare.isDeleted() || spare.isFenced() || !spare.lacksHistory()) {
            endLater(spare);
          } else if (range.logStartOffset() >= spare.log().startOffset()) {
            onCopied(spare, true);
          } else {
            copier.refill(
                spare,
                leader,
                range.logStartOffset(),
                range.bytesBeyond(spare),
                source -> onCopied(spare, source >= 0));
          }
        });
  }

  private void onCopied(Replica spare, boolean hasSucceeded) {
    if (hasSucceeded && !spare.isDeleted()) {
      spare.onHistoryCopied();
    }
    endLater(spare);
  }

  private void askForRange(int peer, Replica replica, Consumer<@Nullable LogRange> done) {
    LogRange.ask(links, peer, new Question(replica.partitionId(), 0), done);
  }

  private void endLater(Replica replica) {
    loop.schedule(PAUSE_NANOS, () -> underWay.remove(replica));
  }
}
