package dev.keelson.sim.checks;

import dev.keelson.cluster.metadata.Placement;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.raft.Membership;
import dev.keelson.sim.Simulation;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Helpers that count and print Raft's member ids; see {@link ReplicaSlot#member}. */
public final class MemberIds {
  private MemberIds() {}

  static boolean isMajority(List<Long> voters, LongPredicate counts) {
    int count = 0;
    for (long voter : voters) {
      count += counts.test(voter) ? 1 : 0;
    }
    return count > voters.size() / 2;
  }

  /** Whether the member's node still has the same replica slot and the same incarnation. */
  public static boolean exists(long member, Placement placement, Simulation simulation) {
    Integer incarnation = simulation.node(ReplicaSlot.nodeOf(member)).promises.incarnation();
    return incarnation != null
        && placement.allSlots().stream().anyMatch(slot -> slot.member(incarnation) == member);
  }

  static String describe(List<Long> members) {
    return members.stream()
        .map(member -> "n%d.%03x".formatted(ReplicaSlot.nodeOf(member), member & 0xfff))
        .toList()
        .toString();
  }

  static String describe(@Nullable Membership membership) {
    return membership == null
        ? "the founders"
        : describe(membership.voters())
            + (membership.swapping() ? " swapping + " : " + ")
            + describe(membership.learners());
  }
}
