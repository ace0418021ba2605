package dev.keelson.group;

import dev.keelson.group.state.ConsumerState;
import dev.keelson.group.state.GroupLimits;
import dev.keelson.group.state.GroupRecord.GroupType;
import dev.keelson.group.state.GroupRecord.Membership;
import dev.keelson.group.state.GroupRecord.Phase;
import dev.keelson.group.state.GroupRecord.Summary;
import dev.keelson.group.state.GroupRecordKey;
import dev.keelson.group.state.GroupStateLog;
import dev.keelson.loop.Nanos;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroupMember;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData.JoinGroupResponseMember;
import org.apache.kafka.common.message.OffsetCommitRequestData;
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
final class ClassicGroup implements Group {
  static final ByteBuffer NO_BYTES = ByteBuffer.allocate(0);

  /** Lets consumers that start together share the first rebalance. */
  private static final long INITIAL_REBALANCE_DELAY_NANOS = Nanos.millis(300);

  private static final long MIN_PHASE_MILLIS = 50;

  private final String id;
  private final GroupMembers members;
  private final GroupStateLog state;
  private Summary summary;
  private long phaseBeganNanos;
  private long initialDelayEndNanos;

  ClassicGroup(GroupStateLog state, GroupMembers members) {
    this.id = members.group();
    this.state = state;
    this.members = members;
    this.summary = members.savedSummary();
    this.phaseBeganNanos = members.nanos();
  }

  @Override
  public GroupMembers members() {
    return members;
  }

  @Override
  public Summary summary() {
    return summary;
  }

  @Override
  public void join(
      Membership applicant, String protocolType, GroupReply<? super JoinGroupResponseData> reply) {
    GroupMember known = members.inSlot(applicant.slot());
    boolean restarted =
        known != null && !known.membership().memberId().equals(applicant.memberId());
    boolean undisturbed = known != null && fitsGeneration(known.membership(), applicant, restarted);
    if (known != null) {
      known.interrupt(
          restarted ? Errors.FENCED_INSTANCE_ID : Errors.REBALANCE_IN_PROGRESS, members.nanos());
    }
    if (isEmpty()) {
      summary = summary.asClassic(protocolType);
      initialDelayEndNanos = members.nanos() + INITIAL_REBALANCE_DELAY_NANOS;
    }
    if (!undisturbed) {
      beginRebalance();
    }
    GroupMember member = members.put(applicant);
    member.awaitJoin(reply);
    if (undisturbed) {
      member.answerJoin(joinResponse(member), members.nanos());
    } else {
      advance();
    }
    setAlarm();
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
      case EMPTY, JOINING, RECONCILING -> false;
      case SYNCING -> unchanged;
      case STABLE ->
          restarted
              ? applicant.metadataFor(summary.protocol()) != null
                  && new HashSet<>(topicsOf(known)).equals(new HashSet<>(topicsOf(applicant)))
              : unchanged && !leads(known);
    };
  }

  @Override
  public void sync(SyncGroupRequestData request, GroupReply<? super SyncGroupResponseData> reply) {
    Errors error = heartbeat(request.memberId(), request.groupInstanceId(), request.generationId());
    GroupMember member = members.find(request.memberId(), request.groupInstanceId());
    if (member == null || error != Errors.NONE) {
      reply.refuse(error);
    } else if (differs(request.protocolType(), summary.protocolType())
        || differs(request.protocolName(), summary.protocol())) {
      reply.refuse(Errors.INCONSISTENT_GROUP_PROTOCOL);
    } else {
      member.interrupt(Errors.REBALANCE_IN_PROGRESS, members.nanos());
      member.awaitSync(reply);
      if (summary.phase() == Phase.STABLE) {
        member.answerSync(syncResponse(member), members.nanos());
      } else if (leads(member.membership())) {
        assign(member, request);
        setAlarm();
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
      leader.interrupt(Errors.GROUP_MAX_SIZE_REACHED, members.nanos());
      beginRebalance();
      return;
    }
    assigned.forEach(members::put);
    enter(summary.entering(Phase.STABLE, state.nowMillis()));
    members.all().forEach(member -> member.answerSync(syncResponse(member), members.nanos()));
  }

  @Override
  public Errors heartbeat(String memberId, @Nullable String instance, int generation) {
    Errors error = validateMember(memberId, instance, generation);
    return error == Errors.NONE && summary.phase() == Phase.JOINING
        ? Errors.REBALANCE_IN_PROGRESS
        : error;
  }

  /**
   * A member may commit while it gives up its partitions (JOINING), but not while it waits for its
   * new assignment (SYNCING).
   */
  @Override
  public Errors mayCommit(OffsetCommitRequestData request, short version) {
    Errors error =
        validateMember(
            request.memberId(), request.groupInstanceId(), request.generationIdOrMemberEpoch());
    return error == Errors.NONE && summary.phase() == Phase.SYNCING
        ? Errors.REBALANCE_IN_PROGRESS
        : error;
  }

  private Errors validateMember(String memberId, @Nullable String instance, int generation) {
    GroupMember member = members.find(memberId, instance);
    if (member == null) {
      return members.whyNotFound(instance);
    }
    // Just after a change from the consumer protocol, each member still has its own epoch.
    ConsumerState before = member.membership().consumer();
    boolean changing =
        summary.phase() == Phase.JOINING && before != null && generation == before.epoch();
    if (generation != summary.generation() && !changing) {
      return Errors.ILLEGAL_GENERATION;
    }
    member.heard(members.nanos());
    return Errors.NONE;
  }

  @Override
  public void remove(GroupMember member) {
    evict(other -> other == member);
    advance();
    setAlarm();
  }

  @Override
  public void tick() {
    evict(member -> member.sessionEndNanos(members.nanos()) <= members.nanos());
    if (summary.phase() == Phase.SYNCING && isOverdue()) {
      evict(member -> !member.isWaiting());
    }
    advance();
    setAlarm();
  }

  private void setAlarm() {
    long nowNanos = members.nanos();
    long nextNanos = Long.MAX_VALUE;
    for (GroupMember member : members.all()) {
      nextNanos = Math.min(nextNanos, member.sessionEndNanos(nowNanos));
    }
    // A late static member can keep a rebalance overdue. Its session then decides.
    if (summary.phase() != Phase.STABLE && !isOverdue()) {
      nextNanos = Math.min(nextNanos, phaseEndNanos());
    }
    if (initialDelayEndNanos > nowNanos) {
      nextNanos = Math.min(nextNanos, initialDelayEndNanos);
    }
    if (!members.isEmpty()) {
      members.wakeBy(nextNanos);
    }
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
      members
          .all()
          .forEach(member -> member.interrupt(Errors.REBALANCE_IN_PROGRESS, members.nanos()));
    }
  }

  /** Starts the next generation, if every member has joined or the rebalance timeout has passed. */
  private void advance() {
    if (summary.phase() != Phase.JOINING
        || (!members.isEmpty() && members.nanos() < initialDelayEndNanos)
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
      members.all().forEach(member -> member.answerJoin(joinResponse(member), members.nanos()));
    } else if (members.isEmpty()) {
      enterNextGeneration(Phase.EMPTY, "", "");
    }
  }

  private boolean isOverdue() {
    return members.nanos() >= phaseEndNanos();
  }

  /** A rebalance timeout may be 0 or less, but the members need a moment in which to answer. */
  private long phaseEndNanos() {
    long allowedMillis =
        members.all().stream()
            .mapToLong(member -> member.membership().rebalanceMillis())
            .max()
            .orElse(0);
    return phaseBeganNanos + Nanos.millis(Math.max(MIN_PHASE_MILLIS, allowedMillis));
  }

  private void enterNextGeneration(Phase phase, String protocol, String leaderSlot) {
    int next = summary.generation() + 1;
    enter(
        new Summary(
            GroupType.CLASSIC,
            phase,
            next,
            summary.protocolType(),
            protocol,
            leaderSlot,
            state.nowMillis()));
  }

  private void enter(Summary next) {
    summary = next;
    phaseBeganNanos = members.nanos();
    state.put(GroupRecordKey.summary(id), next);
  }

  private boolean leads(Membership member) {
    return member.slot().equals(summary.leaderSlot());
  }

  private JoinGroupResponseData joinResponse(GroupMember member) {
    GroupMember leader = members.inSlot(summary.leaderSlot());
    boolean leads = member == leader;
    List<JoinGroupResponseMember> subscriptions = new ArrayList<>();
    for (GroupMember other : leads ? members.all() : List.<GroupMember>of()) {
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
        .setLeader(leader == null ? "" : leader.membership().memberId())
        // A static leader that returns to a stable group is not asked to assign again.
        .setSkipAssignment(leads && summary.phase() == Phase.STABLE)
        .setMemberId(member.membership().memberId())
        .setMembers(subscriptions);
  }

  private SyncGroupResponseData syncResponse(GroupMember member) {
    return new SyncGroupResponseData()
        .setProtocolType(summary.protocolType())
        .setProtocolName(summary.protocol())
        .setAssignment(Utils.toArray(member.membership().assignment()));
  }

  @Override
  public Set<String> subscribedTopics() {
    Set<String> topics = new HashSet<>();
    members.all().forEach(member -> topics.addAll(topicsOf(member.membership())));
    return topics;
  }

  private static List<String> topicsOf(Membership consumer) {
    var subscription = ConsumerBytes.subscription(consumer.protocols().getFirst().metadata());
    return subscription == null ? List.of() : subscription.topics();
  }

  @Override
  public DescribedGroup describe() {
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
