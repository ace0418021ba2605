package dev.keelson.group;

import dev.keelson.group.state.GroupLimits;
import dev.keelson.group.state.GroupRecord.Membership;
import dev.keelson.group.state.GroupRecord.Phase;
import dev.keelson.group.state.GroupRecord.Summary;
import dev.keelson.group.state.GroupRecordKey;
import dev.keelson.group.state.GroupStateLog;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroupMember;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData.JoinGroupResponseMember;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * One group's cycle of rebalances, in Kafka's classic protocol: all members join, one of them
 * assigns the partitions, and all sync to learn their share.
 *
 * <p>The next coordinator may load any prefix of the records written here, so their order matters:
 * the phase is JOINING before the members change, and STABLE only after every assignment is
 * written.
 */
final class ClassicGroup {
  static final ByteBuffer NO_BYTES = ByteBuffer.allocate(0);

  /** Lets consumers that start together share the first rebalance. */
  private static final long INITIAL_REBALANCE_DELAY_NANOS = Nanos.millis(300);

  final String id;
  final GroupMembers members;
  private final Loop loop;
  private final GroupStateLog state;
  private Summary summary;
  private long phaseBeganNanos;
  private long initialDelayEndNanos;

  ClassicGroup(String id, Loop loop, GroupStateLog state) {
    this.id = id;
    this.loop = loop;
    this.state = state;
    this.members = new GroupMembers(id, loop, state);
    this.summary =
        state.table().summaries().getOrDefault(id, Summary.ofNewGroup(state.nowMillis()));
    this.phaseBeganNanos = loop.nanos();
  }

  Summary summary() {
    return summary;
  }

  /**
   * An empty group has no members and no timers, so all of its state is in the table and this
   * object can be dropped.
   */
  boolean isEmpty() {
    return summary.phase() == Phase.EMPTY;
  }

  /** Adds or updates a member that {@link JoinValidator} has accepted. */
  void join(
      Membership applicant, String protocolType, GroupReply<? super JoinGroupResponseData> reply) {
    GroupMember known = members.inSlot(applicant.slot());
    boolean restarted =
        known != null && !known.membership().memberId().equals(applicant.memberId());
    boolean undisturbed = known != null && fitsGeneration(known.membership(), applicant, restarted);
    if (known != null) {
      known.interrupt(
          restarted ? Errors.FENCED_INSTANCE_ID : Errors.REBALANCE_IN_PROGRESS, loop.nanos());
    }
    if (isEmpty()) {
      summary = summary.withProtocolType(protocolType);
      initialDelayEndNanos = loop.nanos() + INITIAL_REBALANCE_DELAY_NANOS;
    }
    if (!undisturbed) {
      beginRebalance();
    }
    GroupMember member = members.put(applicant);
    member.awaitJoin(reply);
    if (undisturbed) {
      member.answerJoin(joinResponse(member), loop.nanos());
    } else {
      advance();
    }
  }

  /**
   * Whether a member that joins again can be given the present generation with no rebalance. That
   * is so if it only missed an answer, or if it is a static member that restarted with the same
   * topics. The exception is the leader of a stable group, which joins because it wants to assign
   * again.
   */
  private boolean fitsGeneration(Membership known, Membership applicant, boolean restarted) {
    boolean unchanged = !restarted && known.protocols().equals(applicant.protocols());
    return switch (summary.phase()) {
      case EMPTY, JOINING -> false;
      case SYNCING -> unchanged;
      case STABLE ->
          restarted
              ? applicant.metadataFor(summary.protocol()) != null
                  && Set.copyOf(GroupMembers.topicsOf(known))
                      .equals(Set.copyOf(GroupMembers.topicsOf(applicant)))
              : unchanged && !leads(known);
    };
  }

  void sync(SyncGroupRequestData request, GroupReply<? super SyncGroupResponseData> reply) {
    Errors error = heartbeat(request.memberId(), request.groupInstanceId(), request.generationId());
    GroupMember member = members.find(request.memberId(), request.groupInstanceId());
    if (member == null || error != Errors.NONE) {
      reply.refuse(error);
    } else if (differs(request.protocolType(), summary.protocolType())
        || differs(request.protocolName(), summary.protocol())) {
      reply.refuse(Errors.INCONSISTENT_GROUP_PROTOCOL);
    } else {
      member.interrupt(Errors.REBALANCE_IN_PROGRESS, loop.nanos());
      member.awaitSync(reply);
      if (summary.phase() == Phase.STABLE) {
        member.answerSync(syncResponse(member), loop.nanos());
      } else if (leads(member.membership())) {
        assign(member, request);
      }
    }
  }

  private void assign(GroupMember leader, SyncGroupRequestData request) {
    Map<String, ByteBuffer> shares = new HashMap<>();
    request.assignments().forEach(a -> shares.put(a.memberId(), ByteBuffer.wrap(a.assignment())));
    List<Membership> assigned =
        members.all().stream()
            .map(
                m ->
                    m.membership()
                        .withAssignment(shares.getOrDefault(m.membership().memberId(), NO_BYTES)))
            .toList();
    if (shares.values().stream().anyMatch(share -> share.remaining() > GroupLimits.MEMBER_BYTES)
        || !state.table().hasRoom(id, assigned.stream().mapToLong(members::growthBytes).sum())) {
      leader.interrupt(Errors.GROUP_MAX_SIZE_REACHED, loop.nanos());
      beginRebalance();
      return;
    }
    assigned.forEach(members::put);
    enter(summary.entering(Phase.STABLE, state.nowMillis()));
    members.all().forEach(member -> member.answerSync(syncResponse(member), loop.nanos()));
  }

  Errors heartbeat(String memberId, @Nullable String instance, int generation) {
    Errors error = validateMember(memberId, instance, generation);
    return error == Errors.NONE && summary.phase() == Phase.JOINING
        ? Errors.REBALANCE_IN_PROGRESS
        : error;
  }

  /**
   * A member may commit while it gives up its partitions (JOINING), but not while it waits for its
   * new assignment (SYNCING).
   */
  Errors mayCommit(String memberId, @Nullable String instance, int generation) {
    if (generation < 0 && isEmpty()) {
      return Errors.NONE;
    }
    Errors error = validateMember(memberId, instance, generation);
    return error == Errors.NONE && summary.phase() == Phase.SYNCING
        ? Errors.REBALANCE_IN_PROGRESS
        : error;
  }

  private Errors validateMember(String memberId, @Nullable String instance, int generation) {
    GroupMember member = members.find(memberId, instance);
    if (member == null) {
      return members.whyNotFound(instance);
    }
    if (generation != summary.generation()) {
      return Errors.ILLEGAL_GENERATION;
    }
    member.heard(loop.nanos());
    return Errors.NONE;
  }

  /**
   * Removes a member. An administrator names a static member by its instance ID alone, with an
   * empty member ID.
   */
  Errors leave(String memberId, @Nullable String instance) {
    GroupMember member =
        memberId.isEmpty()
            ? members.inSlot(Membership.slot(memberId, instance))
            : members.find(memberId, instance);
    if (member == null) {
      return members.whyNotFound(instance);
    }
    evict(other -> other == member);
    advance();
    return Errors.NONE;
  }

  /** Acts on the sessions and phases that have run out of time. */
  void tick() {
    evict(member -> member.isExpired(loop.nanos()));
    if (summary.phase() == Phase.SYNCING && isOverdue()) {
      evict(member -> !member.isWaiting());
    }
    advance();
  }

  private void evict(Predicate<GroupMember> unwanted) {
    for (GroupMember member : members.all().stream().filter(unwanted).toList()) {
      beginRebalance();
      members.remove(member);
    }
  }

  private void beginRebalance() {
    if (summary.phase() != Phase.JOINING) {
      enter(summary.entering(Phase.JOINING, state.nowMillis()));
      members.all().forEach(member -> member.interrupt(Errors.REBALANCE_IN_PROGRESS, loop.nanos()));
    }
  }

  /** Starts the next generation, if every member has joined or the rebalance timeout has passed. */
  private void advance() {
    if (summary.phase() != Phase.JOINING
        || (!members.isEmpty() && loop.nanos() < initialDelayEndNanos)
        || !(members.all().stream().allMatch(GroupMember::isWaiting) || isOverdue())) {
      return;
    }
    // A static member that is late keeps its place for as long as its session.
    evict(member -> !member.isWaiting() && member.membership().instance() == null);
    GroupMember leader = members.inSlot(summary.leaderSlot());
    if (leader == null || !leader.isWaiting()) {
      leader = members.all().stream().filter(GroupMember::isWaiting).findFirst().orElse(null);
    }
    if (leader != null) {
      enterNextGeneration(Phase.SYNCING, members.selectProtocol(), leader.membership().slot());
      members.all().forEach(member -> member.answerJoin(joinResponse(member), loop.nanos()));
    } else if (members.isEmpty()) {
      enterNextGeneration(Phase.EMPTY, "", "");
    }
  }

  private boolean isOverdue() {
    long allowedMillis =
        members.all().stream()
            .mapToLong(member -> member.membership().rebalanceMillis())
            .max()
            .orElse(0);
    return loop.nanos() - phaseBeganNanos > Nanos.millis(allowedMillis);
  }

  private void enterNextGeneration(Phase phase, String protocol, String leaderSlot) {
    int next = summary.generation() + 1;
    enter(
        new Summary(phase, next, summary.protocolType(), protocol, leaderSlot, state.nowMillis()));
  }

  private void enter(Summary next) {
    summary = next;
    phaseBeganNanos = loop.nanos();
    state.put(GroupRecordKey.summary(id), next);
  }

  private boolean leads(Membership member) {
    return member.slot().equals(summary.leaderSlot());
  }

  private JoinGroupResponseData joinResponse(GroupMember member) {
    GroupMember leader = members.inSlot(summary.leaderSlot());
    // A static leader that returns to a stable group is not asked to assign again.
    boolean assigns = member == leader && summary.phase() == Phase.SYNCING;
    List<JoinGroupResponseMember> subscriptions = new ArrayList<>();
    for (GroupMember other : assigns ? members.all() : List.<GroupMember>of()) {
      subscriptions.add(
          new JoinGroupResponseMember()
              .setMemberId(other.membership().memberId())
              .setGroupInstanceId(other.membership().instance())
              .setMetadata(subscriptionOf(other)));
    }
    return new JoinGroupResponseData()
        .setGenerationId(summary.generation())
        .setProtocolType(summary.protocolType())
        .setProtocolName(summary.protocol())
        .setLeader(
            leader == null || (member == leader && !assigns) ? "" : leader.membership().memberId())
        .setMemberId(member.membership().memberId())
        .setMembers(subscriptions);
  }

  private SyncGroupResponseData syncResponse(GroupMember member) {
    return new SyncGroupResponseData()
        .setProtocolType(summary.protocolType())
        .setProtocolName(summary.protocol())
        .setAssignment(Utils.toArray(member.membership().assignment()));
  }

  DescribedGroup describe() {
    boolean stable = summary.phase() == Phase.STABLE;
    var described =
        new DescribedGroup()
            .setGroupId(id)
            .setGroupState(summary.phase().kafkaName)
            .setProtocolType(summary.protocolType())
            .setProtocolData(stable ? summary.protocol() : "");
    for (GroupMember member : members.all()) {
      var entry =
          new DescribedGroupMember()
              .setMemberId(member.membership().memberId())
              .setGroupInstanceId(member.membership().instance())
              .setClientId(member.membership().caller().clientId())
              .setClientHost(member.membership().caller().host());
      if (stable) {
        entry.setMemberMetadata(subscriptionOf(member));
        entry.setMemberAssignment(Utils.toArray(member.membership().assignment()));
      }
      described.members().add(entry);
    }
    return described;
  }

  private byte[] subscriptionOf(GroupMember member) {
    ByteBuffer metadata = member.membership().metadataFor(summary.protocol());
    return Utils.toArray(metadata == null ? NO_BYTES : metadata);
  }

  private static boolean differs(@Nullable String claimed, String actual) {
    return claimed != null && !claimed.equals(actual);
  }
}
