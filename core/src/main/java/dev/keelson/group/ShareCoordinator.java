package dev.keelson.group;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.group.state.GroupRecord.Offset;
import dev.keelson.group.state.GroupRecord.Phase;
import dev.keelson.group.state.GroupRecord.Summary;
import dev.keelson.group.state.GroupRecordKey;
import dev.keelson.group.state.GroupRecordTable;
import dev.keelson.group.state.GroupStateLog;
import dev.keelson.group.state.MergedOffsets;
import dev.keelson.group.state.TopicIds;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.message.AlterShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.AlterShareGroupOffsetsResponseData;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.DeleteShareGroupOffsetsResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsResponseData;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsResponseData.DescribeShareGroupOffsetsResponseGroup;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsResponseData.DescribeShareGroupOffsetsResponseTopic;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.InitializeShareGroupStateRequestData;
import org.apache.kafka.common.message.InitializeShareGroupStateResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.ShareGroupDescribeRequestData;
import org.apache.kafka.common.message.ShareGroupDescribeResponseData;
import org.apache.kafka.common.message.ShareGroupHeartbeatRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link GroupCoordinator} that has the share groups: their members, and the streams
 * in which each has queues. The queues themselves are in those streams' partitions.
 *
 * <p>A stream is noted as an offset of its first partition, and so follows it through renamings and
 * goes with it. The offset is the number of partitions that the stream had then, and its metadata
 * says where the group began.
 */
final class ShareCoordinator {
  /** Refuses to delete a group that has queues. See {@link Groups#removeQueuesWith}. */
  static final Errors HAS_QUEUES = Errors.INCONSISTENT_GROUP_PROTOCOL;

  private final Loop loop;
  private final Cluster cluster;
  private final GroupStateLog state;
  private final GroupRecordTable table;

  /** Those that have members, and so an alarm. */
  private final Map<String, ShareGroup> activeGroups = new HashMap<>();

  ShareCoordinator(Loop loop, Cluster cluster, GroupStateLog state) {
    this.loop = loop;
    this.cluster = cluster;
    this.state = state;
    this.table = state.table();
  }

  boolean has(String id) {
    return table.shareGroups().contains(id);
  }

  void activate(String id) {
    withGroup(id, _ -> {});
  }

  void close() {
    activeGroups.values().forEach(group -> group.members().cancelAlarm());
    activeGroups.clear();
  }

  /** The group that a request for share groups names. Null for any other request. */
  private static @Nullable String groupOf(ApiMessage request) {
    return switch (request) {
      case ShareGroupHeartbeatRequestData beat -> beat.groupId();
      case ShareGroupDescribeRequestData asked -> asked.groupIds().stream().findFirst().orElse("");
      case InitializeShareGroupStateRequestData open -> open.groupId();
      case AlterShareGroupOffsetsRequestData alter -> alter.groupId();
      case DeleteShareGroupOffsetsRequestData delete -> delete.groupId();
      case DescribeShareGroupOffsetsRequestData asked ->
          asked.groups().isEmpty() ? "" : asked.groups().getFirst().groupId();
      default -> null;
    };
  }

  /** Answers the request, unless it is one for consumer groups that may go on to them. */
  boolean takes(Envelope envelope, GroupReply<ApiMessage> reply) {
    String id = groupOf(envelope.request());
    if (id == null) {
      return !table.shareGroups().isEmpty() && keepsOut(envelope.request(), reply);
    } else if (id.isEmpty() || (table.summaries().containsKey(id) && !has(id))) {
      reply.refuse(Errors.GROUP_ID_NOT_FOUND);
    } else {
      withGroup(id, group -> carryOut(envelope, id, group, reply));
    }
    return true;
  }

  private void carryOut(
      Envelope envelope, String id, ShareGroup group, GroupReply<ApiMessage> reply) {
    switch (envelope.request()) {
      case ShareGroupHeartbeatRequestData beat -> group.heartbeat(envelope.caller(), beat, reply);
      case InitializeShareGroupStateRequestData open -> open(open, reply);
      case AlterShareGroupOffsetsRequestData _, DeleteShareGroupOffsetsRequestData _
          when !group.members().isEmpty() ->
          reply.refuse(Errors.NON_EMPTY_GROUP);
      case AlterShareGroupOffsetsRequestData _, DeleteShareGroupOffsetsRequestData _
          when isInDoubt(envelope, id) ->
          reply.refuse(Errors.COORDINATOR_LOAD_IN_PROGRESS);
      case AlterShareGroupOffsetsRequestData alter -> {
        if (alter.topics().stream()
            .allMatch(each -> note(id, cluster.metadata().topic(each.topicName()), "") != null)) {
          group.noteChange();
          reply.answer(new AlterShareGroupOffsetsResponseData());
        } else {
          reply.refuse(Errors.GROUP_MAX_SIZE_REACHED);
        }
      }
      case ApiMessage _ when !has(id) -> reply.refuse(Errors.GROUP_ID_NOT_FOUND);
      case DeleteShareGroupOffsetsRequestData delete -> {
        delete.topics().stream()
            .map(each -> keyOf(id, each.topicName()))
            .filter(key -> table.offset(key) != null)
            .forEach(key -> state.put(key, null));
        reply.answer(new DeleteShareGroupOffsetsResponseData());
      }
      case ShareGroupDescribeRequestData _ ->
          reply.answer(new ShareGroupDescribeResponseData().setGroups(List.of(group.describe())));
      default -> reply.answer(listStreams(id));
    }
  }

  /**
   * Whether a member has left, or a start has been moved, since the request may have been sent. Its
   * client may have given it up by now. One that has not asks again.
   */
  private boolean isInDoubt(Envelope envelope, String id) {
    long ageNanos = loop.nanos() - envelope.earliestNanos();
    Summary summary = table.summaries().get(id);
    return summary != null
        && ageNanos >= Envelope.FRESH_NANOS
        && summary.sinceMillis() >= state.nowMillis() - Nanos.toMillis(ageNanos) - 1;
  }

  /** As in Kafka, a name belongs to one type of group until that group is deleted. */
  private boolean keepsOut(ApiMessage request, GroupReply<ApiMessage> reply) {
    String id =
        switch (request) {
          case ConsumerGroupHeartbeatRequestData beat -> beat.groupId();
          case ConsumerGroupDescribeRequestData asked -> asked.groupIds().getFirst();
          case JoinGroupRequestData join -> join.groupId();
          case SyncGroupRequestData sync -> sync.groupId();
          case HeartbeatRequestData beat -> beat.groupId();
          case LeaveGroupRequestData leave -> leave.groupId();
          case OffsetCommitRequestData commit -> commit.groupId();
          case TxnOffsetCommitRequestData commit -> commit.groupId();
          case OffsetFetchRequestData fetch -> fetch.groupId();
          case OffsetDeleteRequestData delete -> delete.groupId();
          case DescribeGroupsRequestData asked -> asked.groups().getFirst();
          case DeleteGroupsRequestData delete -> delete.groupsNames().getFirst();
          default -> "";
        };
    if (!has(id)) {
      return false;
    }
    switch (request) {
      case JoinGroupRequestData _ -> reply.refuse(Errors.INCONSISTENT_GROUP_PROTOCOL);
      case SyncGroupRequestData _, HeartbeatRequestData _, LeaveGroupRequestData _ ->
          reply.refuse(Errors.UNKNOWN_MEMBER_ID);
      case OffsetFetchRequestData _ -> reply.answer(new OffsetFetchResponseData());
      case DescribeGroupsRequestData _ -> {
        var none = new DescribeGroupsResponseData.DescribedGroup().setGroupState("Dead");
        reply.answer(new DescribeGroupsResponseData().setGroups(List.of(none.setGroupId(id))));
      }
      case DeleteGroupsRequestData _ -> withGroup(id, group -> delete(id, group, reply));
      default -> reply.refuse(Errors.GROUP_ID_NOT_FOUND);
    }
    return true;
  }

  private void delete(String id, ShareGroup group, GroupReply<ApiMessage> reply) {
    if (!group.members().isEmpty()) {
      reply.refuse(Errors.NON_EMPTY_GROUP);
    } else if (streamsOf(id).findAny().isPresent()) {
      reply.refuse(HAS_QUEUES);
    } else {
      state.removeOffsets(id);
      state.put(GroupRecordKey.summary(id), null);
      var response = new DeleteGroupsResponseData();
      response.results().add(new DeleteGroupsResponseData.DeletableGroupResult().setGroupId(id));
      reply.answer(response);
    }
  }

  private void withGroup(String id, Consumer<ShareGroup> action) {
    ShareGroup group = activeGroups.get(id);
    if (group == null) {
      var members = new GroupMembers(id, loop, state, () -> withGroup(id, ShareGroup::tick));
      group = new ShareGroup(cluster, state, members);
    }
    action.accept(group);
    if (group.members().isEmpty()) {
      group.remove(List.of());
      group.members().cancelAlarm();
      activeGroups.remove(id);
    } else {
      activeGroups.put(id, group);
    }
  }

  /**
   * Notes one stream. The answer has the first partition that it lacked when first noted. Its only
   * text has the start that was first asked for, a space, and that request's age in milliseconds.
   */
  private void open(InitializeShareGroupStateRequestData open, GroupReply<ApiMessage> reply) {
    Topic topic =
        open.topics().isEmpty() || open.topics().getFirst().partitions().isEmpty()
            ? null
            : cluster.metadata().topic(TopicIds.inMetadata(open.topics().getFirst().topicId()));
    Offset noted =
        topic == null
            ? null
            : note(
                open.groupId(),
                topic,
                Long.toString(open.topics().getFirst().partitions().getFirst().startOffset()));
    if (noted == null) {
      reply.refuse(topic == null ? Errors.UNKNOWN_TOPIC_ID : Errors.GROUP_MAX_SIZE_REACHED);
      return;
    }
    var firstAdded =
        new InitializeShareGroupStateResponseData.PartitionResult()
            .setErrorMessage(noted.metadata() + " " + (state.nowMillis() - noted.commitMillis()));
    var result =
        new InitializeShareGroupStateResponseData.InitializeStateResult()
            .setPartitions(List.of(firstAdded.setPartition((int) noted.offset())));
    reply.answer(new InitializeShareGroupStateResponseData().setResults(List.of(result)));
  }

  /** Null if the stream has gone, or there is no room. A reset gives an empty {@code start}. */
  private @Nullable Offset note(String id, @Nullable Topic topic, String start) {
    if (topic == null) {
      return null;
    }
    GroupRecordKey key = keyOf(id, topic.name());
    Offset before = table.offset(key);
    long partitions = topic.partitions();
    if (before != null && before.partitionId() == topic.partitionId(0)) {
      if (start.isEmpty() || !before.metadata().isEmpty()) {
        return before;
      }
      partitions = before.offset();
    }
    long nowMillis = state.nowMillis();
    var note =
        new Offset(topic.partitionId(0), partitions, -1, start, nowMillis, 0, Long.MAX_VALUE);
    if (!table.hasRoom(id, table.growthBytes(key, note))) {
      return null;
    }
    if (!has(id)) {
      state.put(GroupRecordKey.summary(id), Summary.ofSharers(Phase.EMPTY, 0, nowMillis));
    }
    MergedOffsets.spareNamesakes(key, note.partitionId(), state, cluster.metadata());
    state.put(key, note);
    return note;
  }

  private static GroupRecordKey keyOf(String id, String stream) {
    return GroupRecordKey.offset(id, stream, 0);
  }

  private Stream<Topic> streamsOf(String id) {
    return table
        .offsetsAfter(GroupRecordKey.beforeOffsets(id))
        .map(note -> cluster.metadata().topicOf(note.getValue().partitionId()))
        .filter(Objects::nonNull);
  }

  private DescribeShareGroupOffsetsResponseData listStreams(String id) {
    var topics =
        streamsOf(id)
            .map(
                topic ->
                    new DescribeShareGroupOffsetsResponseTopic()
                        .setTopicName(topic.name())
                        .setTopicId(TopicIds.idOf(topic)))
            .toList();
    return new DescribeShareGroupOffsetsResponseData()
        .setGroups(
            List.of(new DescribeShareGroupOffsetsResponseGroup().setGroupId(id).setTopics(topics)));
  }
}
