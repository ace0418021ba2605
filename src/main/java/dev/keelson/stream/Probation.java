package dev.keelson.stream;

import dev.keelson.loop.Nanos;
import dev.keelson.peer.Hearing;
import dev.keelson.peer.Links;
import dev.keelson.raft.Membership;
import dev.keelson.stream.Assignment.Seat;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replicas that may not vote or follow yet, after a restart. Any of a stream's other voters may
 * have counted on something that this disk no longer has, so each must first have its say at the
 * {@link Hearing}.
 */
final class Probation {
  /** How far a replica may take part in its stream. */
  enum Trust {
    /** It ignores leaders: one may be a leader whom it has helped to depose, and has forgotten. */
    NONE,
    /** It follows a leader, but neither votes nor counts toward a commit. */
    MAY_FOLLOW,
    FULL
  }

  private static final Logger LOG = LoggerFactory.getLogger(Probation.class);
  private static final long WARNING_GAP_NANOS = Nanos.seconds(20);

  private final Replicas node;
  private final Links links;
  private final List<Replica> all;
  private final List<Replica> waiting = new ArrayList<>();
  private boolean over;
  private long warnAtNanos;

  Probation(Replicas node, List<Replica> all) {
    this.node = node;
    this.links = node.links;
    this.all = all;
  }

  /** A new replica waits too: the disk may be from before it was first given the stream. */
  void admit(Replica replica) {
    if (!over) {
      replica.trust = Trust.NONE;
      waiting.add(replica);
    }
  }

  void review(long nowNanos) {
    if (over || !links.hearing().isRollCalled()) {
      return;
    }
    for (Replica replica : waiting) {
      replica.trust = trustIn(replica);
      if (replica.isTrusted() && replica.leaderNode() >= 0) {
        replica.raft.onDurable();
      }
    }
    waiting.removeIf(Replica::isTrusted);
    if (waiting.isEmpty()) {
      over = links.hearing().excusesAbsentees() || holdsEverySeat();
      if (over) {
        links.hearing().clearDisk();
      }
    } else if (nowNanos >= warnAtNanos) {
      warnAtNanos = nowNanos + WARNING_GAP_NANOS;
      LOG.warn(
          "{} replicas here do not vote until nodes {} confirm that this disk is not an old one{}."
              + " If those are gone for good, and it is not, start again with --witness-wait 0.",
          waiting.size(),
          waiting.stream()
              .flatMap(r -> Stream.concat(unheard(r), amnesiacs(r)))
              .distinct()
              .sorted()
              .toList(),
          node.store.mayBeACopy() ? " (its files are copies)" : ", or --witness-wait is over");
    }
  }

  private Trust trustIn(Replica replica) {
    if (replica.isDeleted() || links.hearing().excusesAbsentees()) {
      return Trust.FULL;
    } else if (unheard(replica).findAny().isPresent()) {
      return Trust.NONE;
    }
    return amnesiacs(replica).findAny().isPresent() ? Trust.MAY_FOLLOW : Trust.FULL;
  }

  private Stream<Integer> unheard(Replica replica) {
    return Stream.concat(absentees(replica), betterInformed(replica));
  }

  /**
   * Nodes that may have a newer plan. A copy's is as old as its log, and may not name the voter
   * that knows better.
   */
  private Stream<Integer> betterInformed(Replica replica) {
    if (!node.store.mayBeACopy() || node.directory.isChecked()) {
      return Stream.empty();
    }
    Assignment plan = replica.assignment;
    return (plan == null ? replica.nodes() : plan.seats().stream().map(Seat::node))
        .filter(peer -> peer != links.self() && !node.directory.hasCaughtUpWith(peer));
  }

  /** Whether every seat that the node had when it started has a replica, which has been here. */
  private boolean holdsEverySeat() {
    return node.directory.isChecked()
        && all.stream().allMatch(held -> held.assignment != null && !held.superseded);
  }

  /** A node whose move away is complete has passed on all that it held, and may never answer. */
  private Stream<Integer> absentees(Replica replica) {
    Assignment plan = replica.assignment;
    boolean current = plan != null && plan.version() >= replica.raft.membership().version();
    return (plan != null && current ? plan.seatsAndLeaving().map(Seat::node) : replica.nodes())
        .filter(peer -> peer != links.self() && links.hearing().incarnationHeard(peer) == null);
  }

  /**
   * Seats whose disks this log does not know as voters: they may have forgotten what a voter knew.
   * There is no use in waiting for that, but a copied folder must not count without it. It may
   * still follow a leader, and so learn that they are voters now.
   */
  private Stream<Integer> amnesiacs(Replica replica) {
    Assignment plan = replica.assignment;
    return plan == null || !node.store.mayBeACopy()
        ? Stream.empty()
        : plan.seatsAndLeaving()
            .filter(seat -> isStranger(replica, seat) && !hasLeft(replica, plan, seat))
            .map(Seat::node);
  }

  /**
   * A seat that this log has seen leave under the present plan has voted for nothing since. That
   * plan will not make it a voter again, so to wait for that would keep the move from ending.
   */
  private static boolean hasLeft(Replica replica, Assignment plan, Seat seat) {
    Membership committed = replica.raft.committedMembership();
    return plan.leaving().contains(seat)
        && committed.version() >= plan.version()
        && committed.members().stream().noneMatch(member -> Seat.nodeOf(member) == seat.node());
  }

  private boolean isStranger(Replica replica, Seat seat) {
    Integer incarnation = links.hearing().incarnationHeard(seat.node());
    return incarnation != null
        && !replica.raft.membership().voters().contains(seat.member(incarnation));
  }
}
