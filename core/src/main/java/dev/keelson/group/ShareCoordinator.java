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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.AlterShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.AlterShareGroupOffsetsResponseData;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.DeleteShareGroupOffsetsResponseData;
import org.apache.kafka.common.message.DeleteShareGroupStateRequestData;
import org.apache.kafka.common.message.DeleteShareGroupStateResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsRequestData.DescribeShareGroupOffsetsRequestTopic;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsResponseData;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsResponseData.DescribeShareGroupOffsetsResponseGroup;
import org.apache.kafka.common.message.DescribeShareGroupOffsetsResponseData.DescribeShareGroupOffsetsResponsePartition;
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
 * <p>A stream is noted as an offset for each of its partitions, and so follows it through renamings
 * and goes with it. The offset is where that partition's queue is to begin, or {@link #UNDECIDED}.
 * A partition that has none was added later, and begins at its first message.
 */
final class ShareCoordinator {
  /** Refuses to delete a group that has queues. See {@link Groups#removeQueuesWith}. */
  static final Errors HAS_QUEUES = Errors.INCONSISTENT_GROUP_PROTOCOL;

  private static final long UNDECIDED = -1;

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
      case DeleteShareGroupStateRequestData delete -> delete.groupId();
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
      case AlterShareGroupOffsetsRequestData _,
          DeleteShareGroupOffsetsRequestData _,
          DeleteShareGroupStateRequestData _
          when !group.members().isEmpty() ->
          reply.refuse(Errors.NON_EMPTY_GROUP);
      case AlterShareGroupOffsetsRequestData _,
          DeleteShareGroupOffsetsRequestData _,
          DeleteShareGroupStateRequestData _
          when isInDoubt(envelope, id) ->
          reply.refuse(Errors.COORDINATOR_LOAD_IN_PROGRESS);
      case AlterShareGroupOffsetsRequestData alter -> {
        if (alter.topics().stream()
            .allMatch(each -> note(id, cluster.metadata().topic(each.topicName())))) {
          group.noteChange();
          reply.answer(new AlterShareGroupOffsetsResponseData());
        } else {
          reply.refuse(Errors.GROUP_MAX_SIZE_REACHED);
        }
      }
      case ApiMessage _ when !has(id) -> reply.refuse(Errors.GROUP_ID_NOT_FOUND);
      case DeleteShareGroupOffsetsRequestData delete -> {
        delete.topics().forEach(each -> forget(id, each.topicName()));
        reply.answer(new DeleteShareGroupOffsetsResponseData());
      }
      case DeleteShareGroupStateRequestData delete -> {
        delete.topics().stream()
            .map(each -> topicWith(each.topicId()))
            .filter(topic -> topic != null && noteOf(id, topic, 0) != null)
            .forEach(topic -> forgetStarts(id, topic));
        reply.answer(new DeleteShareGroupStateResponseData());
      }
      case ShareGroupDescribeRequestData _ ->
          reply.answer(new ShareGroupDescribeResponseData().setGroups(List.of(group.describe())));
      case DescribeShareGroupOffsetsRequestData asked ->
          reply.answer(listStreams(id, asked.groups().getFirst().topics()));
      default -> reply.refuse(Errors.INVALID_REQUEST);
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
   * Notes one stream, and takes the given starts for those of its partitions that are undecided or
   * moved. The answer has each partition's start as its only text, which is negative if still
   * undecided.
   */
  private void open(InitializeShareGroupStateRequestData open, GroupReply<ApiMessage> reply) {
    String id = open.groupId();
    Topic topic = open.topics().isEmpty() ? null : topicWith(open.topics().getFirst().topicId());
    if (topic == null || !note(id, topic)) {
      reply.refuse(topic == null ? Errors.UNKNOWN_TOPIC_ID : Errors.GROUP_MAX_SIZE_REACHED);
      return;
    }
    for (var given : open.topics().getFirst().partitions()) {
      if (given.stateEpoch() == Groups.MOVED_START
          || startIn(id, topic, given.partition()) == UNDECIDED) {
        putStart(id, topic, given.partition(), Math.max(0, given.startOffset()));
      }
    }
    var result = new InitializeShareGroupStateResponseData.InitializeStateResult();
    for (int number = 0; number < topic.partitions(); number++) {
      var start = new InitializeShareGroupStateResponseData.PartitionResult().setPartition(number);
      result.partitions().add(start.setErrorMessage(Long.toString(startIn(id, topic, number))));
    }
    reply.answer(new InitializeShareGroupStateResponseData().setResults(List.of(result)));
  }

  private @Nullable Topic topicWith(Uuid id) {
    return cluster.metadata().topic(TopicIds.inMetadata(id));
  }

  private @Nullable Offset noteOf(String id, Topic topic, int number) {
    Offset note = table.offset(GroupRecordKey.offset(id, topic.name(), number));
    return note != null && note.partitionId() == topic.partitionId(number) ? note : null;
  }

  private long startIn(String id, Topic topic, int number) {
    Offset note = noteOf(id, topic, number);
    return note == null ? 0 : note.offset();
  }

  /** False if the stream has gone, or there is no room. */
  private boolean note(String id, @Nullable Topic topic) {
    if (topic == null || noteOf(id, topic, 0) != null) {
      return topic != null;
    }
    long growthBytes = 0;
    for (int number = 0; number < topic.partitions(); number++) {
      GroupRecordKey key = GroupRecordKey.offset(id, topic.name(), number);
      growthBytes += table.growthBytes(key, startAt(topic, number, UNDECIDED));
    }
    if (!table.hasRoom(id, growthBytes)) {
      return false;
    } else if (!has(id)) {
      state.put(GroupRecordKey.summary(id), Summary.ofSharers(Phase.EMPTY, 0, state.nowMillis()));
    }
    forgetStarts(id, topic);
    return true;
  }

  /**
   * A successor may find any prefix of these changes. The first partition goes last, since its note
   * says that the others are there.
   */
  private void forgetStarts(String id, @Nullable Topic topic) {
    if (topic != null) {
      for (int number = topic.partitions() - 1; number >= 0; number--) {
        putStart(id, topic, number, UNDECIDED);
      }
    }
  }

  private void putStart(String id, Topic topic, int number, long offset) {
    GroupRecordKey key = GroupRecordKey.offset(id, topic.name(), number);
    MergedOffsets.spareNamesakes(key, topic.partitionId(number), state, cluster.metadata());
    state.put(key, startAt(topic, number, offset));
  }

  private Offset startAt(Topic topic, int number, long offset) {
    return new Offset(
        topic.partitionId(number), offset, -1, "", state.nowMillis(), 0, Long.MAX_VALUE);
  }

  private void forget(String id, String stream) {
    table
        .offsetsAfter(GroupRecordKey.offset(id, stream, -1))
        .map(Map.Entry::getKey)
        .takeWhile(key -> key.name().equals(stream))
        .toList()
        .forEach(key -> state.put(key, null));
  }

  private Stream<Topic> streamsOf(String id) {
    return table
        .offsetsAfter(GroupRecordKey.beforeOffsets(id))
        .filter(note -> note.getKey().partition() == 0)
        .map(note -> cluster.metadata().topicOf(note.getValue().partitionId()))
        .filter(Objects::nonNull);
  }

  /** Those that are {@code named} come with their starts. */
  private DescribeShareGroupOffsetsResponseData listStreams(
      String id, @Nullable List<DescribeShareGroupOffsetsRequestTopic> named) {
    List<DescribeShareGroupOffsetsResponseTopic> topics = new ArrayList<>();
    for (Topic topic : streamsOf(id).toList()) {
      var shown =
          new DescribeShareGroupOffsetsResponseTopic()
              .setTopicName(topic.name())
              .setTopicId(TopicIds.idOf(topic));
      if (named != null && named.stream().anyMatch(each -> each.topicName().equals(topic.name()))) {
        for (int number = 0; number < topic.partitions(); number++) {
          shown
              .partitions()
              .add(
                  new DescribeShareGroupOffsetsResponsePartition()
                      .setPartitionIndex(number)
                      .setStartOffset(startIn(id, topic, number)));
        }
      }
      topics.add(shown);
    }
    return new DescribeShareGroupOffsetsResponseData()
        .setGroups(
            List.of(new DescribeShareGroupOffsetsResponseGroup().setGroupId(id).setTopics(topics)));
  }
}
