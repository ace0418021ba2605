package dev.keelson.stream;

import dev.keelson.loop.Nanos;
import dev.keelson.peer.Hearing;
import dev.keelson.peer.Links;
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
      replica.onProbation = true;
      waiting.add(replica);
    }
  }

  void review(long nowNanos) {
    if (over || !links.hearing().isRollCalled()) {
      return;
    }
    for (Replica replica : waiting) {
      replica.onProbation =
          !replica.isDeleted()
              && !links.hearing().excusesAbsentees()
              && absentees(replica).findAny().isPresent();
    }
    waiting.removeIf(replica -> !replica.onProbation);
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
          waiting.stream().flatMap(this::absentees).distinct().sorted().toList(),
          node.store.mayBeACopy() ? " (its files are copies)" : ", or --witness-wait is over");
    }
  }

  /** Whether every seat that the node had when it started has a replica, which has been here. */
  private boolean holdsEverySeat() {
    return node.directory.isChecked() && all.stream().allMatch(held -> held.assignment != null);
  }

  private Stream<Integer> absentees(Replica replica) {
    return replica.nodes().filter(peer -> peer != links.self() && !isHeard(replica, peer));
  }

  /**
   * A voter's node that answers from a new disk has forgotten whatever that voter knew, for good.
   * There is no use in waiting for it, but a copied folder must not go on without it.
   */
  private boolean isHeard(Replica replica, int peer) {
    Integer incarnation = links.hearing().incarnationHeard(peer);
    return incarnation != null
        && (!node.store.mayBeACopy()
            || replica.assignment == null
            || replica.raft.membership().voters().stream()
                .filter(voter -> Seat.nodeOf(voter) == peer)
                .allMatch(voter -> isSeatedOn(replica.assignment, voter, incarnation)));
  }

  private static boolean isSeatedOn(Assignment assignment, long voter, int incarnation) {
    return Stream.concat(assignment.seats().stream(), assignment.leaving().stream())
        .filter(seat -> seat.node() == Seat.nodeOf(voter))
        .allMatch(seat -> seat.member(incarnation) == voter);
  }
}
