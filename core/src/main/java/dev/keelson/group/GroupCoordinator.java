package dev.keelson.group;

import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.coordinator.CoordinatorRuntime;
import dev.keelson.group.pending.TransactionRequests;
import dev.keelson.group.state.GroupExpiry;
import dev.keelson.group.state.GroupLimits;
import dev.keelson.group.state.GroupRecord.GroupType;
import dev.keelson.group.state.GroupRecord.Membership;
import dev.keelson.group.state.GroupRecord.Phase;
import dev.keelson.group.state.GroupRecord.Summary;
import dev.keelson.group.state.GroupRecordKey;
import dev.keelson.group.state.GroupRecordTable;
import dev.keelson.group.state.GroupStateLog;
import dev.keelson.group.state.MergedOffsets;
import dev.keelson.group.state.StatePacer;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Transaction;
import dev.keelson.record.ChangeLog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResult;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupResponseData.MemberResponse;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.ShareGroupDescribeRequestData;
import org.apache.kafka.common.message.ShareGroupHeartbeatRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out requests on the groups of one partition. It acts and answers as if every change were
 * committed at once, and its {@link CoordinatorRuntime} holds each answer back until that is true.
 * Each request names one group.
 */
final class GroupCoordinator {
  private static final Logger LOG = LoggerFactory.getLogger(GroupCoordinator.class);
  private static final long METADATA_CHECK_TIMEOUT_NANOS = Nanos.seconds(2);

  private final CoordinatorRuntime runtime;
  private final Loop loop;
  private final Cluster cluster;
  private final MergedOffsets mergedOffsets;
  private final BooleanSupplier knowsTopics;
  private final GroupStateLog state;
  private final GroupRecordTable table;
  private final OffsetManager offsets;
  private final ShareCoordinator shares;
  private final ConsumerSettings consumers;
  private final StatePacer reads;

  /** Apart from {@link #reads}, so that looking at a group never delays its rebalance. */
  private final StatePacer writes;

  /**
   * The groups that have members, and that have been used since this node became the leader. Only
   * these have a timer running.
   */
  private final Map<String, Group> activeGroups = new HashMap<>();

  GroupCoordinator(
      CoordinatorRuntime runtime,
      GroupStateLog state,
      MergedOffsets mergedOffsets,
      ConsumerSettings consumers,
      BooleanSupplier knowsTopics) {
    this.runtime = runtime;
    this.loop = runtime.loop;
    this.cluster = runtime.cluster;
    this.mergedOffsets = mergedOffsets;
    this.knowsTopics = knowsTopics;
    this.consumers = consumers;
    this.reads = new StatePacer(loop);
    this.writes = new StatePacer(loop);
    this.state = state;
    this.table = state.table();
    this.offsets = new OffsetManager(cluster, state);
    this.shares = new ShareCoordinator(loop, cluster, state);
  }

  void startExpiry() {
    new GroupExpiry(runtime, state, this::activate).start();
  }

  private void activate(String id) {
    if (shares.has(id)) {
      shares.activate(id);
    } else {
      withGroup(id, _ -> {});
    }
  }

  /** A share group's members stay, since they keep no positions. */
  void removeMembers(String id) {
    if (!shares.has(id)) {
      withGroup(id, group -> List.copyOf(group.members().all()).forEach(group::remove));
    }
  }

  /** Stops the timers and drops the targets, which would otherwise keep the table in memory. */
  void close() {
    activeGroups.values().forEach(GroupCoordinator::retire);
    activeGroups.clear();
    shares.close();
  }

  void handle(Envelope envelope, GroupReply<ApiMessage> reply) {
    String user = envelope.caller().user();
    StatePacer pacer = envelope.request() instanceof SyncGroupRequestData ? writes : reads;
    long waitNanos = pacer.reserve(user, StatePacer.Work.COPY, bytesCopiedBy(envelope));
    if (waitNanos == StatePacer.TOO_LONG
        || !maySave(user, envelope)
        || offsets.isInDoubt(envelope, loop.nanos())) {
      reply.refuse(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    } else if (waitNanos > 0) {
      runtime.schedule(waitNanos, () -> carryOutAndCharge(envelope, reply));
    } else {
      carryOutAndCharge(envelope, reply);
    }
  }

  private void carryOutAndCharge(Envelope envelope, GroupReply<ApiMessage> reply) {
    String user = envelope.caller().user();
    long beforeBytes = state.changedBytes();
    table.actFor(user, () -> carryOut(envelope, reply));
    if (!(envelope.request() instanceof OffsetCommitRequestData)) {
      writes.charge(user, StatePacer.Work.SAVE, state.changedBytes() - beforeBytes);
    }
    // The leader is sent every member's subscription.
    if (envelope.request() instanceof JoinGroupRequestData join
        && activeGroups.get(join.groupId()) instanceof ClassicGroup group
        && Membership.slot(join.memberId(), join.groupInstanceId())
            .equals(group.summary().leaderSlot())) {
      writes.charge(user, StatePacer.Work.COPY, group.members().savedBytes());
    }
  }

  /** For the requests whose answer is a copy of saved state, and that no later one depends on. */
  private long bytesCopiedBy(Envelope envelope) {
    return switch (envelope.request()) {
      case DescribeGroupsRequestData asked -> table.membersBytes(asked.groups().getFirst());
      case ConsumerGroupDescribeRequestData asked ->
          table.membersBytes(asked.groupIds().getFirst());
      case ShareGroupDescribeRequestData asked ->
          asked.groupIds().stream().mapToLong(table::membersBytes).sum();
      case OffsetFetchRequestData asked -> offsets.bytesCopiedBy(asked, envelope.after());
      case SyncGroupRequestData sync -> {
        Group group = activeGroups.get(sync.groupId());
        GroupMember member =
            group == null ? null : group.members().find(sync.memberId(), sync.groupInstanceId());
        yield member == null ? 0 : member.membership().weightBytes();
      }
      default -> 0;
    };
  }

  /** A small change to a member, or to its assignment, saves all of its subscription again. */
  private boolean maySave(String user, Envelope envelope) {
    return switch (envelope.request()) {
      case JoinGroupRequestData join -> writes.mayStart(user, table.membersBytes(join.groupId()));
      case ConsumerGroupHeartbeatRequestData beat when beat.memberEpoch() >= 0 ->
          (envelope.isPlainHeartbeat() && beat.rackId() == null)
              || writes.mayStart(user, table.membersBytes(beat.groupId()));
      case ShareGroupHeartbeatRequestData beat when beat.memberEpoch() >= 0 ->
          envelope.isPlainHeartbeat() || writes.mayStart(user, table.membersBytes(beat.groupId()));
      default -> true;
    };
  }

  private void carryOut(Envelope envelope, GroupReply<ApiMessage> reply) {
    if (shares.takes(envelope, reply)) {
      return;
    }
    switch (envelope.request()) {
      case ConsumerGroupHeartbeatRequestData beat -> consumerHeartbeat(envelope, beat, reply);
      case ConsumerGroupDescribeRequestData describe ->
          withGroup(describe.groupIds().getFirst(), group -> describeConsumers(group, reply));
      case JoinGroupRequestData join ->
          withGroup(join.groupId(), GroupType.CLASSIC, group -> join(group, envelope, join, reply));
      case SyncGroupRequestData sync -> withGroup(sync.groupId(), group -> group.sync(sync, reply));
      case HeartbeatRequestData beat ->
          withGroup(beat.groupId(), group -> reply.answer(heartbeat(group, envelope, beat)));
      case LeaveGroupRequestData leave ->
          withGroup(leave.groupId(), group -> reply.answer(leave(group, leave)));
      case OffsetCommitRequestData commit ->
          withGroup(commit.groupId(), group -> commit(group, commit, envelope, reply));
      case TxnOffsetCommitRequestData commit ->
          withGroup(
              commit.groupId(), group -> commitWithinTransaction(group, commit, envelope, reply));
      case EndTxnRequestData marker -> {
        offsets.pending.end(
            TransactionRequests.groupOf(marker),
            Transaction.named(marker.transactionalId()),
            marker.committed());
        reply.answer(new EndTxnResponseData());
      }
      case OffsetFetchRequestData fetch ->
          fetchOffsets(
              () -> offsets.fetch(fetch, envelope.after()),
              isCurrentFor(fetch),
              reply,
              loop.nanos() + METADATA_CHECK_TIMEOUT_NANOS);
      case OffsetDeleteRequestData delete ->
          withGroup(delete.groupId(), group -> deleteOffsets(group, envelope, delete, reply));
      case DescribeGroupsRequestData describe ->
          withGroup(
              describe.groups().getFirst(), group -> answerQuery(reply, () -> describe(group)));
      case DeleteGroupsRequestData delete
          when !table.summaries().containsKey(delete.groupsNames().getFirst()) ->
          reply.refuse(Errors.GROUP_ID_NOT_FOUND);
      case DeleteGroupsRequestData delete ->
          withGroup(delete.groupsNames().getFirst(), group -> delete(group, reply));
      case ListGroupsRequestData _ -> answerQuery(reply, () -> list(envelope.after()));
      default -> reply.refuse(Errors.INVALID_REQUEST);
    }
  }

  private void withGroup(String id, Consumer<Group> action) {
    withGroup(id, null, action);
  }

  /**
   * Runs {@code action} on a group, and then keeps the group active if it has members.
   *
   * @param typeIfEmpty set by a request to join, since the first member decides a group's type
   */
  private void withGroup(String id, @Nullable GroupType typeIfEmpty, Consumer<Group> action) {
    Group group = activeGroups.get(id);
    if (group == null) {
      var members = new GroupMembers(id, loop, state, () -> withGroup(id, Group::tick));
      Summary saved = members.savedSummary();
      boolean chosen = typeIfEmpty != null && saved.phase() == Phase.EMPTY;
      group = open(chosen ? requireNonNull(typeIfEmpty) : saved.type(), members);
    }
    action.accept(group);
    if (group instanceof ConsumerGroup consumerGroup && consumerGroup.hasOnlyClassicMembers()) {
      consumerGroup.close();
      ProtocolChange.downgrade(group.members(), state);
      group = open(GroupType.CLASSIC, group.members());
    }
    if (group.isEmpty()) {
      activeGroups.remove(id);
      retire(group);
    } else {
      activeGroups.put(id, group);
    }
  }

  private Group open(GroupType type, GroupMembers members) {
    if (members.savedSummary().phase() != Phase.EMPTY) {
      // The first tick finishes whatever was left half done, and sets the alarm.
      members.wakeBy(members.nanos());
    }
    return switch (type) {
      case CLASSIC -> new ClassicGroup(state, members);
      case SHARE -> throw new IllegalStateException("ShareCoordinator has the share groups");
      case CONSUMER -> {
        var reconciler = new Reconciler(cluster, knowsTopics, consumers.assignor(), state, members);
        yield new ConsumerGroup(cluster, consumers.sessionMillis(), members, reconciler);
      }
    };
  }

  private static void retire(Group group) {
    group.members().cancelAlarm();
    if (group instanceof ConsumerGroup consumerGroup) {
      consumerGroup.close();
    }
  }

  private void consumerHeartbeat(
      Envelope envelope, ConsumerGroupHeartbeatRequestData beat, GroupReply<ApiMessage> reply) {
    String id = beat.groupId();
    boolean joins = beat.memberEpoch() == ConsumerGroupHeartbeatRequest.JOIN_GROUP_MEMBER_EPOCH;
    withGroup(id, _ -> {});
    if (activeGroups.get(id) instanceof ClassicGroup classic) {
      Errors error =
          joins ? upgrade(classic, envelope) : classic.members().whyNotFound(beat.instanceId());
      if (error != Errors.NONE) {
        reply.refuse(error);
        return;
      }
      activeGroups.put(id, open(GroupType.CONSUMER, classic.members()));
    }
    withGroup(
        id, GroupType.CONSUMER, group -> ((ConsumerGroup) group).heartbeat(envelope, beat, reply));
  }

  /** Only a stable group's subscriptions are read. */
  private Errors upgrade(ClassicGroup classic, Envelope envelope) {
    long bytes = classic.summary().phase() == Phase.STABLE ? classic.members().savedBytes() : 0;
    return reads.tryStart(envelope.caller().user(), StatePacer.Work.PARSE, bytes)
        ? ProtocolChange.upgrade(classic.members(), state, cluster.metadata())
        : Errors.COORDINATOR_LOAD_IN_PROGRESS;
  }

  /**
   * Answers a request that changes nothing. A failure here leaves the state sound, and must not
   * stop the node, since the request would go on to the next coordinator and stop that too.
   */
  private static void answerQuery(GroupReply<ApiMessage> reply, Supplier<ApiMessage> query) {
    answer(reply, ask(query));
  }

  private static Optional<ApiMessage> ask(Supplier<ApiMessage> query) {
    try {
      return Optional.of(query.get());
    } catch (RuntimeException e) {
      LOG.warn("A question about a group cannot be answered", e);
      return Optional.empty();
    }
  }

  private static void answer(GroupReply<ApiMessage> reply, Optional<ApiMessage> response) {
    response.ifPresentOrElse(reply::answer, () -> reply.refuse(Errors.UNKNOWN_SERVER_ERROR));
  }

  private static void describeConsumers(Group group, GroupReply<ApiMessage> reply) {
    if (group instanceof ConsumerGroup consumerGroup) {
      var response = new ConsumerGroupDescribeResponseData();
      answerQuery(reply, () -> response.setGroups(List.of(consumerGroup.describeInFull())));
    } else {
      reply.refuse(Errors.GROUP_ID_NOT_FOUND);
    }
  }

  /**
   * librdkafka ignores the answer to its last heartbeat, and joins with no ID, as a member that has
   * restarted does. Only the connection tells them apart.
   */
  private void join(
      Group group, Envelope envelope, JoinGroupRequestData join, GroupReply<ApiMessage> reply) {
    GroupMember holder = steadyHolder(group, join.groupInstanceId());
    if (holder != null
        && join.memberId().isEmpty()
        && holder.hasPredecessorOn(envelope.connection())) {
      reply.refuse(Errors.FENCED_INSTANCE_ID);
    } else {
      JoinValidator.join(group, envelope, join, reply);
    }
  }

  private HeartbeatResponseData heartbeat(
      Group group, Envelope envelope, HeartbeatRequestData beat) {
    Errors error = group.heartbeat(beat.memberId(), beat.groupInstanceId(), beat.generationId());
    GroupMember member = group.members().find(beat.memberId(), beat.groupInstanceId());
    if (member != null) {
      member.beat(loop.nanos());
    }
    error = unlessFencedByItself(error, group, beat.memberId(), beat.groupInstanceId());
    GroupMember holder =
        error == Errors.FENCED_INSTANCE_ID ? steadyHolder(group, beat.groupInstanceId()) : null;
    if (holder != null && beat.memberId().isEmpty() && envelope.connection() != envelope.origin()) {
      holder.notePredecessorOn(envelope.connection());
    }
    return new HeartbeatResponseData().setErrorCode(error.code());
  }

  /**
   * librdkafka drops its ID when its session ends, and then sends a heartbeat and a commit. Being
   * fenced is fatal. A holder that has not been heard steadily here may be its own former self.
   */
  private Errors unlessFencedByItself(
      Errors error, Group group, String memberId, @Nullable String instance) {
    if (error != Errors.FENCED_INSTANCE_ID || !memberId.isEmpty()) {
      return error;
    }
    return steadyHolder(group, instance) != null ? error : Errors.UNKNOWN_MEMBER_ID;
  }

  private @Nullable GroupMember steadyHolder(Group group, @Nullable String instance) {
    GroupMember holder =
        instance == null ? null : group.members().inSlot(Membership.slot("", instance));
    return holder != null && holder.hasBeenHeard() && !holder.mayHaveGivenUp(loop.nanos())
        ? holder
        : null;
  }

  private static LeaveGroupResponseData leave(Group group, LeaveGroupRequestData request) {
    var response = new LeaveGroupResponseData();
    if (request.members().isEmpty()) {
      // Before version 3 a request names one member, and not in a list.
      return response.setErrorCode(leave(group, request.memberId(), null).code());
    }
    if (request.members().size() > GroupLimits.MEMBERS_PER_GROUP) {
      return response.setErrorCode(Errors.INVALID_REQUEST.code());
    }
    for (var member : request.members()) {
      response
          .members()
          .add(
              new MemberResponse()
                  .setMemberId(member.memberId())
                  .setGroupInstanceId(member.groupInstanceId())
                  .setErrorCode(leave(group, member.memberId(), member.groupInstanceId()).code()));
    }
    return response;
  }

  /** An administrator names a static member by its instance ID alone, with an empty member ID. */
  private static Errors leave(Group group, String memberId, @Nullable String instance) {
    GroupMember member =
        memberId.isEmpty()
            ? group.members().inSlot(Membership.slot(memberId, instance))
            : group.members().find(memberId, instance);
    if (member == null) {
      return group.members().whyNotFound(instance);
    }
    group.remove(member);
    return Errors.NONE;
  }

  /**
   * As in Kafka, a producer need not name a member, and a member may commit during a rebalance
   * (KIP-447).
   */
  private void commitWithinTransaction(
      Group group,
      TxnOffsetCommitRequestData request,
      Envelope envelope,
      GroupReply<ApiMessage> reply) {
    OffsetCommitRequestData plain = TransactionRequests.asPlain(request);
    boolean namesNobody = plain.memberId().isEmpty() && plain.groupInstanceId() == null;
    Errors error =
        plain.generationIdOrMemberEpoch() < 0 && (namesNobody || group.isEmpty())
            ? Errors.NONE
            : group.mayCommit(plain, (short) ConsumerGroup.FIRST_COMMIT_VERSION);
    if (error == Errors.NONE || error == Errors.REBALANCE_IN_PROGRESS) {
      reply.answer(
          offsets.commitWithin(
              Transaction.named(request.transactionalId()), plain, envelope.connection()));
    } else {
      reply.refuse(
          error == Errors.STALE_MEMBER_EPOCH
              ? Errors.ILLEGAL_GENERATION
              : unlessFencedByItself(error, group, plain.memberId(), plain.groupInstanceId()));
    }
  }

  private void commit(
      Group group,
      OffsetCommitRequestData request,
      Envelope envelope,
      GroupReply<ApiMessage> reply) {
    // A member of the consumer protocol that has left keeps its ID, but has no epoch.
    boolean mayHaveLeft =
        !request.memberId().isEmpty()
            && envelope.version() >= ConsumerGroup.FIRST_COMMIT_VERSION
            && group.summary().generation() > 0;
    boolean fromNonMember =
        request.generationIdOrMemberEpoch() < 0 && group.isEmpty() && !mayHaveLeft;
    Errors error = fromNonMember ? Errors.NONE : group.mayCommit(request, envelope.version());
    if (error != Errors.NONE) {
      reply.refuse(
          unlessFencedByItself(error, group, request.memberId(), request.groupInstanceId()));
    } else if (envelope.isUndatedAt(cluster.self()) && offsets.rewindsAnother(envelope)) {
      // A client that is still waiting looks up the coordinator, and commits there.
      reply.refuse(Errors.COORDINATOR_NOT_AVAILABLE);
    } else {
      reply.answer(offsets.commit(request, envelope.connection()));
    }
  }

  /**
   * Stale metadata could give out the offset of a deleted topic, and a consumer would then skip the
   * start of a new topic with the same name. It could also deny the offset of a topic that has been
   * restored, and the consumer would lose its place.
   */
  private BooleanSupplier isCurrentFor(OffsetFetchRequestData fetch) {
    BooleanSupplier isConfirmed =
        offsets.namesUnknownTopic(fetch) ? cluster.confirmMetadata() : () -> true;
    return () -> cluster.isSyncedWithController() && isConfirmed.getAsBoolean();
  }

  private void fetchOffsets(
      Supplier<ApiMessage> fetch,
      BooleanSupplier isMetadataCurrent,
      GroupReply<ApiMessage> reply,
      long deadlineNanos) {
    Metadata metadata = cluster.metadata();
    long version = metadata.version();
    boolean isReady = isMetadataCurrent.getAsBoolean() && mergedOffsets.followMetadata();
    Optional<ApiMessage> response = isReady ? ask(fetch) : Optional.empty();
    // The control loop may have been half way through giving a name to another stream.
    if (isReady && metadata.isStillAt(version) && metadata.equals(cluster.metadata())) {
      answer(reply, response);
    } else if (loop.nanos() < deadlineNanos) {
      runtime.schedule(
          ChangeLog.RETRY_NANOS,
          () -> fetchOffsets(fetch, isMetadataCurrent, reply, deadlineNanos));
    } else {
      reply.refuse(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    }
  }

  private void deleteOffsets(
      Group group,
      Envelope envelope,
      OffsetDeleteRequestData request,
      GroupReply<ApiMessage> reply) {
    if (!exists(group)) {
      reply.refuse(Errors.GROUP_ID_NOT_FOUND);
    } else if (!group.isEmpty()
        && !group.summary().protocolType().equals(ConsumerBytes.PROTOCOL_TYPE)) {
      reply.refuse(Errors.NON_EMPTY_GROUP);
    } else if (!reads.tryStart(
        envelope.caller().user(), StatePacer.Work.PARSE, group.members().savedBytes())) {
      reply.refuse(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    } else {
      reply.answer(offsets.delete(request, group.subscribedTopics()));
    }
  }

  private DescribeGroupsResponseData describe(Group group) {
    var response = new DescribeGroupsResponseData();
    var described = group.describe();
    response.groups().add(exists(group) ? described : described.setGroupState("Dead"));
    return response;
  }

  private void delete(Group group, GroupReply<ApiMessage> reply) {
    if (!group.isEmpty()) {
      reply.refuse(Errors.NON_EMPTY_GROUP);
    } else {
      // The summary goes last, so that a group that is half deleted can still be found.
      String id = group.members().group();
      offsets.deleteAll(id);
      state.put(GroupRecordKey.summary(id), null);
      var response = new DeleteGroupsResponseData();
      response.results().add(new DeletableGroupResult().setGroupId(id));
      reply.answer(response);
    }
  }

  private ListGroupsResponseData list(@Nullable GroupRecordKey after) {
    var response = new ListGroupsResponseData();
    for (var group :
        table.summaries().tailMap(after == null ? "" : after.group(), false).entrySet()) {
      if (response.groups().size() == Pieces.itemsAfter(after)) {
        break;
      }
      response
          .groups()
          .add(
              new ListedGroup()
                  .setGroupId(group.getKey())
                  .setProtocolType(group.getValue().protocolType())
                  .setGroupState(group.getValue().phase().kafkaName)
                  .setGroupType(group.getValue().type().kafkaName));
    }
    return response;
  }

  private boolean exists(Group group) {
    return table.summaries().containsKey(group.members().group());
  }
}
