package dev.keelson.group;

import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.Cluster;
import dev.keelson.group.assignor.Holders;
import dev.keelson.group.assignor.TargetAssignment;
import dev.keelson.group.assignor.TargetAssignor;
import dev.keelson.group.packed.PartitionSet;
import dev.keelson.group.state.ConsumerState;
import dev.keelson.group.state.GroupRecord.GroupType;
import dev.keelson.group.state.GroupRecord.Membership;
import dev.keelson.group.state.GroupRecord.Phase;
import dev.keelson.group.state.GroupRecord.Summary;
import dev.keelson.group.state.GroupRecordKey;
import dev.keelson.group.state.GroupStateLog;
import dev.keelson.group.state.Subscription;
import dev.keelson.loop.Nanos;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the members of a {@link ConsumerGroup} towards a target assignment, each at its own pace.
 *
 * <p>One rule keeps a partition from having two readers: a member is given a partition only while
 * no other member's record holds it. The record that releases it is therefore written before the
 * one that gives it out, and the next coordinator may load any prefix of the records.
 *
 * <p>The target is not saved. Nothing depends on it for safety, and a new coordinator computes it
 * again from what the members hold. Every member epoch is drawn from one counter, the group's
 * generation, which is written first. So no epoch that a client has seen is given out again.
 */
final class Reconciler {
  private static final Logger LOG = LoggerFactory.getLogger(Reconciler.class);
  private static final long NEVER = Long.MAX_VALUE;

  /** What only this coordinator knows of a member. */
  private static final class Progress {
    /** Its share of the latest target, or until there is one, what it held at first. */
    PartitionSet share;

    /** Whether that share was computed from its present subscription. */
    boolean hasTarget;

    /** When it is removed, unless it has given up its partitions or has joined again. */
    long deadlineNanos = NEVER;

    /** Answers the request that waits for its target. */
    @Nullable Runnable waiting;

    Progress(PartitionSet share) {
      this.share = share;
    }
  }

  private final Cluster cluster;
  private final BooleanSupplier knowsTopics;
  private final TargetAssignor assignor;
  private final GroupStateLog state;
  private final GroupMembers members;
  private final Map<String, Progress> progressBySlot = new HashMap<>();

  /** The slots of the members that do not yet hold exactly their share. */
  private final Set<String> unsettled = new HashSet<>();

  private Holders holders = new Holders(Map.of());
  private Summary summary;
  private long targetInputs;
  private long targetBytes;
  private long targetMetadataVersion = -1;
  private boolean membersChanged = true;
  private boolean assigning;
  private boolean assignmentFailed;
  private boolean closed;

  Reconciler(
      Cluster cluster,
      BooleanSupplier knowsTopics,
      TargetAssignor assignor,
      GroupStateLog state,
      GroupMembers members) {
    this.cluster = cluster;
    this.knowsTopics = knowsTopics;
    this.assignor = assignor;
    this.state = state;
    this.members = members;
    this.summary = members.savedSummary();
    for (GroupMember member : members.all()) {
      progressBySlot.put(slotOf(member), new Progress(member.consumer().assigned()));
      review(member);
    }
  }

  Summary summary() {
    return summary;
  }

  boolean isSettled(GroupMember member) {
    return !unsettled.contains(slotOf(member));
  }

  PartitionSet targetOf(GroupMember member) {
    return progressOf(member).share;
  }

  /** Drops the target. A request that still waits for it is a classic join, and keeps waiting. */
  void close() {
    closed = true;
    state.table().chargeUnsaved(members.group(), -targetBytes);
    targetBytes = 0;
  }

  // Membership

  /**
   * Adds a member. A static member takes over the partitions of the process that it replaces.
   * Returns null if the group has no room.
   */
  @Nullable GroupMember admit(Membership applicant, Subscription subscription) {
    GroupMember replaced = members.inSlot(applicant.slot());
    var assigned = replaced == null ? PartitionSet.EMPTY : replaced.consumer().assigned();
    int epoch = summary.generation() + 1;
    Membership admitted =
        applicant.with(
            new ConsumerState(subscription, epoch, epoch, false, assigned, PartitionSet.EMPTY));
    if (!members.hasRoomFor(admitted)) {
      return null;
    }
    Progress progress =
        progressBySlot.computeIfAbsent(applicant.slot(), _ -> new Progress(PartitionSet.EMPTY));
    progress.deadlineNanos = NEVER;
    if (replaced == null || wantsOtherTopics(replaced.membership(), admitted)) {
      invalidate(progress);
    }
    write(replaced == null ? Phase.RECONCILING : summary.phase(), epoch);
    GroupMember member = save(admitted);
    member.heard(members.nanos());
    members.wakeBy(member.sessionEndNanos(members.nanos()));
    return member;
  }

  /** Changes a member's settings, but not its partitions. False if the group has no room. */
  boolean update(GroupMember member, Membership settings, Subscription subscription) {
    Membership next = settings.with(member.consumer().with(subscription));
    if (next.equals(member.membership())) {
      return true;
    }
    if (!members.hasRoomFor(next)) {
      return false;
    }
    if (wantsOtherTopics(member.membership(), next)) {
      invalidate(progressOf(member));
    }
    save(next);
    members.wakeBy(member.sessionEndNanos(members.nanos()));
    return true;
  }

  /** A static member that has stopped keeps its partitions for as long as its session. */
  void markAway(GroupMember member) {
    ConsumerState now = member.consumer();
    int epoch = summary.generation() + 1;
    write(summary.phase(), epoch);
    progressOf(member).deadlineNanos = NEVER;
    save(
        member
            .membership()
            .with(
                new ConsumerState(
                    now.subscription(), epoch, epoch, true, now.assigned(), PartitionSet.EMPTY)));
  }

  void remove(GroupMember member) {
    Runnable waiting = progressOf(member).waiting;
    progressBySlot.remove(slotOf(member));
    unsettled.remove(slotOf(member));
    count(member.consumer(), -1);
    members.remove(member);
    membersChanged = true;
    updatePhase();
    if (waiting != null) {
      waiting.run();
    }
    assignIfDue();
  }

  void tick() {
    for (GroupMember member : List.copyOf(members.all())) {
      long deadlineNanos =
          Math.min(member.sessionEndNanos(members.nanos()), progressOf(member).deadlineNanos);
      if (deadlineNanos <= members.nanos()) {
        LOG.info(
            "The group {} has removed its member {}, which {}",
            members.group(),
            member.membership().memberId(),
            deadlineNanos == progressOf(member).deadlineNanos
                ? "did not give up its partitions in time"
                : "sent no heartbeat for a whole session");
        remove(member);
      } else {
        members.wakeBy(deadlineNanos);
      }
    }
    if (members.isEmpty()) {
      updatePhase();
    }
    assignIfDue();
  }

  private static boolean wantsOtherTopics(Membership before, Membership after) {
    return !before.caller().user().equals(after.caller().user())
        || !requireNonNull(before.consumer())
            .subscription()
            .equals(requireNonNull(after.consumer()).subscription());
  }

  private void invalidate(Progress progress) {
    progress.hasTarget = false;
    membersChanged = true;
  }

  // Moving partitions

  /**
   * Takes one step for a member that goes on reading meanwhile. It must first hear what to give up,
   * and only a later request can report that it has.
   *
   * @param owned the partitions that it says that it holds, or null if it has not said
   */
  Errors reconcile(GroupMember member, @Nullable PartitionSet owned) {
    return step(member, owned, false);
  }

  /**
   * Takes one step for a member that takes no new partition before it is answered: a classic member
   * that is joining, or a process that has just started. What it does not own is released at once.
   */
  Errors reconcileStopped(GroupMember member, PartitionSet owned) {
    if (member.consumer().revoking().isEmpty()) {
      progressOf(member).deadlineNanos = NEVER;
    }
    return step(member, owned, true);
  }

  private Errors step(GroupMember member, @Nullable PartitionSet owned, boolean stopped) {
    ConsumerState now = member.consumer();
    Progress progress = progressOf(member);
    if (!progress.hasTarget && assignmentFailed && !assigning) {
      return Errors.GROUP_MAX_SIZE_REACHED;
    }
    if (isSettled(member) || mayStillRead(now.revoking(), owned)) {
      return Errors.NONE;
    }
    int epoch = summary.generation() + 1;
    PartitionSet assigned = now.assigned();
    PartitionSet revoking = PartitionSet.EMPTY;
    if (progress.hasTarget) {
      revoking = assigned.minus(progress.share);
      assigned = assigned.minus(revoking);
      if (stopped && owned != null) {
        revoking = revoking.minus(revoking.minus(owned));
      }
      if (revoking.isEmpty()) {
        assigned = assigned.plus(freeFor(now, progress.share).withEpoch(epoch));
      }
    }
    if (now.revoking().isEmpty() && assigned.equals(now.assigned())) {
      return Errors.NONE;
    }
    Membership next =
        member
            .membership()
            .with(
                new ConsumerState(
                    now.subscription(), epoch, now.epoch(), false, assigned, revoking));
    if (!members.hasRoomFor(next)) {
      return Errors.GROUP_MAX_SIZE_REACHED;
    }
    progress.deadlineNanos = NEVER;
    write(summary.phase(), epoch);
    save(next);
    return Errors.NONE;
  }

  /**
   * Whether a classic member should join again, because that would change its partitions. If so, it
   * has its rebalance timeout in which to come.
   */
  boolean callsBack(GroupMember member) {
    assignIfDue();
    ConsumerState now = member.consumer();
    Progress progress = progressOf(member);
    boolean canMove =
        !now.revoking().isEmpty()
            || (progress.hasTarget
                && !isSettled(member)
                && (!now.assigned().minus(progress.share).isEmpty()
                    || !freeFor(now, progress.share).isEmpty()));
    if (canMove) {
      startDeadline(member);
    } else {
      // It may never have heard an earlier call, and now has no reason to come.
      progress.deadlineNanos = NEVER;
    }
    return canMove;
  }

  private static boolean mayStillRead(PartitionSet revoking, @Nullable PartitionSet owned) {
    return owned == null ? !revoking.isEmpty() : revoking.minus(owned).size() < revoking.size();
  }

  /** The part of a share that nobody holds, or that only this member did and has just given up. */
  private PartitionSet freeFor(ConsumerState member, PartitionSet share) {
    PartitionSet wantedBack = member.revoking().minus(member.revoking().minus(share));
    return holders.heldBy(0, share).plus(holders.heldBy(1, wantedBack));
  }

  private GroupMember save(Membership next) {
    GroupMember before = members.inSlot(next.slot());
    if (before != null) {
      count(before.consumer(), -1);
    }
    GroupMember member = members.put(next);
    count(member.consumer(), 1);
    review(member);
    updatePhase();
    return member;
  }

  private void count(ConsumerState member, int change) {
    holders.add(member.assigned(), change);
    holders.add(member.revoking(), change);
  }

  private void review(GroupMember member) {
    ConsumerState now = member.consumer();
    Progress progress = progressOf(member);
    if (!now.revoking().isEmpty()) {
      startDeadline(member);
    }
    if (progress.hasTarget
        && now.revoking().isEmpty()
        && progress.share.hasSamePartitionsAs(now.assigned())) {
      unsettled.remove(slotOf(member));
    } else {
      unsettled.add(slotOf(member));
    }
  }

  private void startDeadline(GroupMember member) {
    Progress progress = progressOf(member);
    if (progress.deadlineNanos == NEVER) {
      progress.deadlineNanos =
          members.nanos() + Nanos.millis(member.membership().rebalanceMillis());
      members.wakeBy(progress.deadlineNanos);
    }
  }

  private void updatePhase() {
    boolean stable = unsettled.isEmpty() && !membersChanged;
    Phase phase = members.isEmpty() ? Phase.EMPTY : stable ? Phase.STABLE : Phase.RECONCILING;
    if (phase != summary.phase()) {
      write(phase, summary.generation());
    }
  }

  private void write(Phase phase, int generation) {
    write(phase, generation, summary.type() == GroupType.CONSUMER ? summary.protocol() : "");
  }

  private void write(Phase phase, int generation, String assignorName) {
    summary = Summary.ofConsumers(phase, generation, assignorName, state.nowMillis());
    state.put(GroupRecordKey.summary(members.group()), summary);
  }

  // The target

  /**
   * Runs {@code answer} at once, unless the member's share is about to be computed. A member has at
   * most one request waiting, and {@code answer} also runs if it is removed meanwhile.
   */
  void whenTargetIsKnown(GroupMember member, Runnable answer) {
    endWait(member);
    Progress progress = progressOf(member);
    if (assignIfDue() || (assigning && !progress.hasTarget)) {
      progress.waiting = answer;
    } else {
      answer.run();
    }
  }

  void endWait(GroupMember member) {
    Progress progress = progressOf(member);
    Runnable waiting = progress.waiting;
    progress.waiting = null;
    if (waiting != null) {
      waiting.run();
    }
  }

  /**
   * Starts to compute a target if the members or the metadata have changed, and returns whether it
   * did. Heartbeats make this check, so a change to the metadata causes no walk over all groups.
   */
  private boolean assignIfDue() {
    long version = cluster.metadata().contentVersion();
    // Stale metadata would take partitions from their readers, only to give them back.
    if (assigning
        || members.isEmpty()
        || !knowsTopics.getAsBoolean()
        || !(membersChanged || version != targetMetadataVersion)) {
      return false;
    }
    assigning = true;
    membersChanged = false;
    targetMetadataVersion = version;
    List<TargetAssignment.Member> inputs = new ArrayList<>();
    for (GroupMember member : members.all()) {
      Membership membership = member.membership();
      inputs.add(
          new TargetAssignment.Member(
              membership.slot(),
              membership.instance(),
              membership.caller().user(),
              member.consumer().subscription(),
              progressOf(member).share));
    }
    boolean complete = progressBySlot.values().stream().allMatch(progress -> progress.hasTarget);
    assignor.assign(
        members.group(),
        cluster,
        inputs,
        complete ? targetInputs : 0,
        target -> assigned(inputs, target));
    return true;
  }

  private void assigned(List<TargetAssignment.Member> inputs, @Nullable TargetAssignment target) {
    if (closed) {
      return;
    }
    assigning = false;
    assignmentFailed =
        target == null
            || !state
                .table()
                .hasRoomForUnsaved(members.group(), target.weightBytes() - targetBytes);
    if (target != null && !assignmentFailed) {
      install(inputs, target);
    } else if (target != null) {
      LOG.warn("The group {} has more partitions than fit in its memory", members.group());
    }
    updatePhase();
    assignIfDue();
    for (GroupMember member : members.all()) {
      if (progressOf(member).hasTarget || !assigning) {
        endWait(member);
      }
    }
  }

  private void install(List<TargetAssignment.Member> inputs, TargetAssignment target) {
    state.table().chargeUnsaved(members.group(), target.weightBytes() - targetBytes);
    targetBytes = target.weightBytes();
    targetInputs = target.inputs();
    if (!target.holders().hasSameTopicsAs(holders)) {
      holders = target.holders();
      members.all().forEach(member -> count(member.consumer(), 1));
    }
    if (!target.assignor().equals(summary.protocol())) {
      write(summary.phase(), summary.generation(), target.assignor());
    }
    for (int i = 0; i < inputs.size(); i++) {
      TargetAssignment.Member input = inputs.get(i);
      GroupMember member = members.inSlot(input.slot());
      if (member != null) {
        boolean current =
            member.consumer().subscription().equals(input.subscription())
                && member.membership().caller().user().equals(input.user());
        setShare(member, target.shares().get(i), current);
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // An unchanged share is the same set, and may be large.
  private void setShare(GroupMember member, PartitionSet share, boolean current) {
    Progress progress = progressOf(member);
    if (progress.share != share || progress.hasTarget != current) {
      progress.share = share;
      progress.hasTarget = current;
      review(member);
    }
  }

  private Progress progressOf(GroupMember member) {
    return requireNonNull(progressBySlot.get(slotOf(member)));
  }

  private static String slotOf(GroupMember member) {
    return member.membership().slot();
  }
}
