package dev.keelson.stream;

import static dev.keelson.stream.Assignment.Seat.nodeOf;

import dev.keelson.peer.Links;
import dev.keelson.raft.Membership;
import dev.keelson.raft.Progress;
import dev.keelson.raft.Raft;
import dev.keelson.stream.Assignment.Seat;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Moves a stream's membership toward its assignment, a step at a time: a newcomer learns, shares
 * its predecessor's vote once it is level, and then has it alone. With a vote each, the two would
 * raise the majority, and the newcomer's loss could take it away.
 *
 * <p>A node that has lost its memory is a newcomer to its own seat, so this one procedure also
 * repairs lost and rolled-back disks. There the predecessor goes first: it will never vote again.
 */
final class Reseating {
  private final Raft raft;
  private final Membership now;
  private final Assignment assignment;
  private final Links links;

  private Reseating(Replica replica, Assignment assignment, Links links) {
    this.raft = replica.raft;
    this.now = raft.membership();
    this.assignment = assignment;
    this.links = links;
  }

  /** Takes the next step, if there is one. Returns whether a move has been completed. */
  static boolean advance(Replica replica, Links links) {
    Assignment assignment = replica.assignment;
    // A leader whose metadata is behind must not undo what its predecessor did.
    return assignment != null
        && replica.raft.canChangeMembership()
        && assignment.version() >= replica.raft.membership().version()
        && new Reseating(replica, assignment, links).advance();
  }

  /** Whether the leader has no seat, and the next step is to remove it. */
  static boolean awaitsOnlyLeader(Replica replica, Links links) {
    if (replica.assignment == null) {
      return false;
    }
    var reseating = new Reseating(replica, replica.assignment, links);
    Membership now = reseating.now;
    long self = replica.raft.self();
    return !reseating.isSeated(self)
        && (now.swapping() ? now.predecessor() == self : reseating.allSeatsVote());
  }

  /**
   * Whether the voters are just the seats, with nobody leaving, and the leader is in the first seat
   * or has no link to it.
   */
  static boolean isSettled(Replica replica, Links links) {
    Assignment assignment = replica.assignment;
    Membership now = replica.raft.membership();
    return assignment != null
        && assignment.leaving().isEmpty()
        && (assignment.seats().getFirst().node() == links.self()
            || !links.isUp(assignment.seats().getFirst().node()))
        && now.learners().isEmpty()
        && now.voters().size() == assignment.seats().size()
        && !now.swapping()
        && new Reseating(replica, assignment, links).allSeatsVote();
  }

  private boolean advance() {
    Membership next = nextStep();
    boolean arrived =
        !assignment.leaving().isEmpty()
            && !now.swapping()
            && now.learners().isEmpty()
            && allSeatsVote()
            && now.voters().size() == assignment.seats().size();
    if (next == null && arrived && now.version() < assignment.version()) {
      next = now; // The version must be in the log before anyone deletes a replica.
    }
    if (next != null) {
      raft.changeMembership(next, assignment.version());
    }
    return next == null && arrived;
  }

  private @Nullable Membership nextStep() {
    if (now.swapping()) {
      return endSwap();
    }
    for (long learner : now.learners()) {
      Membership next = isSeated(learner) ? promote(learner) : now.without(learner);
      if (next != null) {
        return next;
      }
    }
    for (Seat seat : assignment.seats()) {
      Integer incarnation = links.incarnationOf(seat.node());
      if (incarnation != null && !now.contains(seat.member(incarnation))) {
        return now.withLearner(seat.member(incarnation));
      }
    }
    for (long voter : now.voters()) {
      if (voter != raft.self()
          && !isSeated(voter)
          && (allSeatsVote() || now.learners().stream().anyMatch(l -> sameNode(l, voter)))
          && now.without(voter).isMajority(this::isLevel)) {
        return now.without(voter);
      }
    }
    return null;
  }

  private @Nullable Membership promote(long learner) {
    if (!isLevel(learner) || now.voters().stream().anyMatch(voter -> sameNode(voter, learner))) {
      return null;
    } else if (now.voters().size() < assignment.seats().size()) {
      return now.withVoter(learner);
    }
    // The leader goes last, as it must hand over before its swap can end.
    return now.voters().stream()
        .filter(voter -> !isSeated(voter) && canBeSpared(voter))
        .min(Comparator.comparing(voter -> voter == raft.self()))
        .map(voter -> now.withSwap(voter, learner))
        .orElse(null);
  }

  /**
   * The newcomer may be gone already, unseen, and the shared vote with it. So the others should be
   * a majority, unless the stream has too few replicas for that.
   */
  private boolean canBeSpared(long voter) {
    return now.isMajority(
            other -> other != voter && raft.isSelfOrFollower(other, Progress::isStreaming))
        || now.voters().stream().allMatch(any -> raft.isSelfOrFollower(any, Progress::isStreaming));
  }

  /** Either end only makes a majority easier to find. */
  private @Nullable Membership endSwap() {
    long successor = now.successor();
    boolean leads = now.predecessor() == raft.self();
    boolean unwanted = !isSeated(successor) || (leads && isSeated(raft.self()));
    if (successor != raft.self()
        && (unwanted || !raft.isSelfOrFollower(successor, raft::isInTouch))) {
      return now.without(successor);
    }
    return leads ? null : now.without(now.predecessor());
  }

  /** A member on a node that cannot be asked for its incarnation has the benefit of the doubt. */
  private boolean isSeated(long member) {
    for (Seat seat : assignment.seats()) {
      if (seat.node() == nodeOf(member)) {
        Integer incarnation = links.incarnationOf(seat.node());
        return incarnation == null || seat.member(incarnation) == member;
      }
    }
    return false;
  }

  private boolean allSeatsVote() {
    return assignment.seats().stream().allMatch(seat -> hasVoterOn(seat.node()));
  }

  private boolean hasVoterOn(int node) {
    return now.voters().stream().anyMatch(voter -> nodeOf(voter) == node && isSeated(voter));
  }

  private static boolean sameNode(long member, long other) {
    return nodeOf(member) == nodeOf(other);
  }

  private boolean isLevel(long member) {
    return raft.isSelfOrFollower(member, Progress::isLevel);
  }
}
