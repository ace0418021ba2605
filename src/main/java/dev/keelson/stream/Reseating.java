package dev.keelson.stream;

import static dev.keelson.stream.Assignment.Seat.nodeOf;

import dev.keelson.peer.Links;
import dev.keelson.raft.Membership;
import dev.keelson.raft.Progress;
import dev.keelson.raft.Raft;
import dev.keelson.stream.Assignment.Seat;
import org.jspecify.annotations.Nullable;

/**
 * Moves a stream's membership toward its assignment, a step at a time: a newcomer learns, is made a
 * voter once it is level, and only then is its predecessor removed. A node that has lost its memory
 * is a newcomer to its own seat, so this one procedure also repairs lost and rolled-back disks.
 * There the predecessor goes first: it will never vote again, and with two voters on one node, that
 * node alone could take the majority with it.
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

  /** Whether the leader has no seat, and all who have one are ready to carry on without it. */
  static boolean awaitsOnlyLeader(Replica replica, Links links) {
    if (replica.assignment == null) {
      return false;
    }
    var reseating = new Reseating(replica, replica.assignment, links);
    return !reseating.isSeated(replica.raft.self()) && reseating.allSeatsVote();
  }

  private boolean advance() {
    Membership next = nextStep();
    boolean arrived =
        !assignment.leaving().isEmpty()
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
    for (long learner : now.learners()) {
      if (!isSeated(learner)) {
        return now.without(learner);
      } else if (isLevel(learner) && now.voters().stream().noneMatch(v -> sameNode(v, learner))) {
        return now.withVoter(learner);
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
    for (Progress follower : raft.followers()) {
      if (follower.member() == member) {
        return follower.isLevel();
      }
    }
    return member == raft.self();
  }
}
