package dev.keelson.group;

import dev.keelson.cluster.Cluster;
import dev.keelson.group.state.GroupLimits;
import dev.keelson.group.state.GroupRecord.Phase;
import dev.keelson.group.state.GroupRecordKey;
import dev.keelson.group.state.GroupRecordTable;
import dev.keelson.group.state.GroupStateLog;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.LeaderHandle;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResult;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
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
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;

/**
 * Carries out requests on the groups of one partition. It acts and answers as if every change were
 * committed at once, and its {@link CoordinatorRuntime} holds each answer back until that is true.
 * Each request names one group.
 */
final class GroupCoordinator {
  private static final long REBALANCE_TICK_NANOS = Nanos.millis(50);
  private static final long STABLE_TICK_NANOS = Nanos.millis(500);
  private static final long METADATA_CHECK_TIMEOUT_NANOS = Nanos.seconds(2);

  private final Loop loop;
  private final Cluster cluster;
  private final LeaderHandle leadership;
  private final GroupStateLog state;
  private final GroupRecordTable table;
  private final OffsetManager offsets;

  /**
   * The groups that have members, and that have been used since this node became the leader. Only
   * these have a timer running.
   */
  private final Map<String, ClassicGroup> activeGroups = new HashMap<>();

  GroupCoordinator(Loop loop, Cluster cluster, LeaderHandle leadership, GroupStateLog state) {
    this.loop = loop;
    this.cluster = cluster;
    this.leadership = leadership;
    this.state = state;
    this.table = state.table();
    this.offsets = new OffsetManager(cluster, state);
  }

  void startExpiry() {
    new GroupExpiry(loop, cluster, leadership, state, id -> withGroup(id, _ -> {})).start();
  }

  void handle(Envelope envelope, GroupReply<ApiMessage> reply) {
    switch (envelope.request()) {
      case JoinGroupRequestData join ->
          withGroup(
              join.groupId(), group -> JoinValidator.join(group, table, envelope, join, reply));
      case SyncGroupRequestData sync -> withGroup(sync.groupId(), group -> group.sync(sync, reply));
      case HeartbeatRequestData beat ->
          withGroup(beat.groupId(), group -> reply.answer(heartbeat(group, beat)));
      case LeaveGroupRequestData leave ->
          withGroup(leave.groupId(), group -> reply.answer(leave(group, leave)));
      case OffsetCommitRequestData commit ->
          withGroup(commit.groupId(), group -> commit(group, commit, envelope, reply));
      case OffsetFetchRequestData fetch ->
          fetchOffsets(fetch, reply, loop.nanos() + METADATA_CHECK_TIMEOUT_NANOS);
      case OffsetDeleteRequestData delete ->
          withGroup(delete.groupId(), group -> deleteOffsets(group, delete, reply));
      case DescribeGroupsRequestData describe ->
          withGroup(describe.groups().getFirst(), group -> reply.answer(describe(group)));
      case DeleteGroupsRequestData delete ->
          withGroup(delete.groupsNames().getFirst(), group -> delete(group, reply));
      case ListGroupsRequestData _ -> reply.answer(list());
      default -> reply.refuse(Errors.INVALID_REQUEST);
    }
  }

  private void withGroup(String id, Consumer<ClassicGroup> action) {
    ClassicGroup group = activeGroups.get(id);
    if (group == null) {
      group = new ClassicGroup(id, loop, state);
    }
    action.accept(group);
    if (group.isEmpty()) {
      activeGroups.remove(id);
    } else if (activeGroups.put(id, group) == null) {
      tickLater(group);
    }
  }

  private void tickLater(ClassicGroup group) {
    loop.schedule(
        group.summary().phase() == Phase.STABLE ? STABLE_TICK_NANOS : REBALANCE_TICK_NANOS,
        () -> {
          if (!leadership.isOver() && group.equals(activeGroups.get(group.id))) {
            withGroup(group.id, ClassicGroup::tick);
            tickLater(group);
          }
        });
  }

  private static HeartbeatResponseData heartbeat(ClassicGroup group, HeartbeatRequestData beat) {
    Errors error = group.heartbeat(beat.memberId(), beat.groupInstanceId(), beat.generationId());
    return new HeartbeatResponseData().setErrorCode(error.code());
  }

  private static LeaveGroupResponseData leave(ClassicGroup group, LeaveGroupRequestData request) {
    var response = new LeaveGroupResponseData();
    if (request.members().isEmpty()) {
      // Before version 3 a request names one member, and not in a list.
      return response.setErrorCode(group.leave(request.memberId(), null).code());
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
                  .setErrorCode(group.leave(member.memberId(), member.groupInstanceId()).code()));
    }
    return response;
  }

  private void commit(
      ClassicGroup group,
      OffsetCommitRequestData request,
      Envelope envelope,
      GroupReply<ApiMessage> reply) {
    int via = envelope.via();
    boolean direct = via == cluster.self() && !envelope.held();
    boolean mayMoveBack = direct || via == Envelope.VIA_OPERATOR;
    Errors error =
        group.mayCommit(
            request.memberId(), request.groupInstanceId(), request.generationIdOrMemberEpoch());
    if (error != Errors.NONE) {
      reply.refuse(error);
    } else if (!mayMoveBack && offsets.mayHaveBeenOvertaken(request, via)) {
      // A client that is still waiting looks up the coordinator, and commits there.
      reply.refuse(Errors.COORDINATOR_NOT_AVAILABLE);
    } else {
      reply.answer(offsets.commit(request, via));
    }
  }

  /**
   * Answers once this node has checked that its metadata is current. Stale metadata could let it
   * give out the offset of a deleted topic, and a consumer would then skip the start of a new topic
   * with the same name.
   */
  private void fetchOffsets(
      OffsetFetchRequestData request, GroupReply<ApiMessage> reply, long deadlineNanos) {
    if (cluster.isSyncedWithController()) {
      reply.answer(offsets.fetch(request));
    } else if (loop.nanos() < deadlineNanos && !leadership.isOver()) {
      loop.schedule(GroupStateLog.RETRY_NANOS, () -> fetchOffsets(request, reply, deadlineNanos));
    } else {
      reply.refuse(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    }
  }

  private void deleteOffsets(
      ClassicGroup group, OffsetDeleteRequestData request, GroupReply<ApiMessage> reply) {
    if (!exists(group)) {
      reply.refuse(Errors.GROUP_ID_NOT_FOUND);
    } else if (!group.isEmpty() && !group.summary().protocolType().equals("consumer")) {
      reply.refuse(Errors.NON_EMPTY_GROUP);
    } else {
      reply.answer(offsets.delete(request, group.members.subscribedTopics()));
    }
  }

  private DescribeGroupsResponseData describe(ClassicGroup group) {
    var response = new DescribeGroupsResponseData();
    var described = group.describe();
    response.groups().add(exists(group) ? described : described.setGroupState("Dead"));
    return response;
  }

  private void delete(ClassicGroup group, GroupReply<ApiMessage> reply) {
    if (!exists(group)) {
      reply.refuse(Errors.GROUP_ID_NOT_FOUND);
    } else if (!group.isEmpty()) {
      reply.refuse(Errors.NON_EMPTY_GROUP);
    } else {
      // The summary goes last, so that a group that is half deleted can still be found.
      table.offsetKeys(group.id).forEach(key -> state.put(key, null));
      state.put(GroupRecordKey.summary(group.id), null);
      var response = new DeleteGroupsResponseData();
      response.results().add(new DeletableGroupResult().setGroupId(group.id));
      reply.answer(response);
    }
  }

  private ListGroupsResponseData list() {
    var response = new ListGroupsResponseData();
    for (var group : table.summaries().entrySet()) {
      response
          .groups()
          .add(
              new ListedGroup()
                  .setGroupId(group.getKey())
                  .setProtocolType(group.getValue().protocolType())
                  .setGroupState(group.getValue().phase().kafkaName)
                  .setGroupType("classic"));
    }
    return response;
  }

  private boolean exists(ClassicGroup group) {
    return table.summaries().containsKey(group.id);
  }
}
