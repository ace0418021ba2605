package dev.keelson.group;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.QueueSettings;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.group.packed.PartitionSet;
import dev.keelson.group.state.Caller;
import dev.keelson.group.state.ConsumerState;
import dev.keelson.group.state.GroupLimits;
import dev.keelson.group.state.GroupRecord.Membership;
import dev.keelson.group.state.GroupRecord.Phase;
import dev.keelson.group.state.GroupRecord.Summary;
import dev.keelson.group.state.GroupRecordKey;
import dev.keelson.group.state.GroupStateLog;
import dev.keelson.group.state.Subscription;
import dev.keelson.group.state.TopicIds;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.apache.kafka.common.message.ShareGroupDescribeResponseData;
import org.apache.kafka.common.message.ShareGroupDescribeResponseData.DescribedGroup;
import org.apache.kafka.common.message.ShareGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ShareGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ShareGroupHeartbeatRequest;
import org.jspecify.annotations.Nullable;

/**
 * The members of one share group (KIP-932). An assignment only says where a member should ask for
 * jobs, and locks keep members apart. So it is not saved, and nothing is revoked: each heartbeat is
 * answered with what follows from the members and the metadata at that moment. A member keeps the
 * epoch with which it joined.
 */
final class ShareGroup {
  /** With one reader, a member that hangs or dies would hold up its partitions. */
  private static final int FEWEST_READERS = 2;

  private final Cluster cluster;
  private final GroupStateLog state;
  private final GroupMembers members;

  /** The epochs of each topic's readers, in rising order. It is worked out again after a change. */
  private @Nullable Map<String, List<Integer>> readers;

  ShareGroup(Cluster cluster, GroupStateLog state, GroupMembers members) {
    this.cluster = cluster;
    this.state = state;
    this.members = members;
    if (members.savedSummary().phase() != Phase.EMPTY) {
      members.wakeBy(members.nanos());
    }
  }

  GroupMembers members() {
    return members;
  }

  void heartbeat(
      Caller caller,
      ShareGroupHeartbeatRequestData beat,
      GroupReply<? super ShareGroupHeartbeatResponseData> reply) {
    GroupMember member = members.inSlot(Membership.slot(beat.memberId(), null));
    var response = new ShareGroupHeartbeatResponseData().setMemberId(beat.memberId());
    if (beat.memberEpoch() == ShareGroupHeartbeatRequest.LEAVE_GROUP_MEMBER_EPOCH) {
      remove(member == null ? List.of() : List.of(member));
      reply.answer(response.setMemberEpoch(beat.memberEpoch()));
      return;
    }
    if (beat.memberEpoch() != ShareGroupHeartbeatRequest.JOIN_GROUP_MEMBER_EPOCH
        && (member == null || member.consumer().epoch() != beat.memberEpoch())) {
      reply.refuse(member == null ? Errors.UNKNOWN_MEMBER_ID : Errors.FENCED_MEMBER_EPOCH);
      return;
    }
    QueueSettings settings = QueueSettings.of(cluster.metadata(), members.group());
    member = update(member, caller, beat, settings.sessionMillis());
    if (member == null) {
      reply.refuse(Errors.GROUP_MAX_SIZE_REACHED);
      return;
    }
    member.heard(members.nanos());
    members.wakeBy(member.sessionEndNanos(members.nanos()));
    var assignment = new ShareGroupHeartbeatResponseData.Assignment();
    assign(
        member,
        (topic, partitions) ->
            assignment
                .topicPartitions()
                .add(
                    new ShareGroupHeartbeatResponseData.TopicPartitions()
                        .setTopicId(TopicIds.idOf(topic))
                        .setPartitions(partitions)));
    int intervalMillis =
        Math.min(settings.heartbeatMillis(), member.membership().sessionMillis() / 3);
    reply.answer(
        response
            .setMemberEpoch(member.consumer().epoch())
            .setHeartbeatIntervalMs(intervalMillis)
            .setAssignment(assignment));
  }

  /** Adds the member, or saves its new subscription. Null if there is no room. */
  private @Nullable GroupMember update(
      @Nullable GroupMember known,
      Caller caller,
      ShareGroupHeartbeatRequestData beat,
      int sessionMillis) {
    Subscription before = known == null ? Subscription.NONE : known.consumer().subscription();
    var wanted =
        new Subscription(
            beat.subscribedTopicNames() == null
                ? before.topics()
                : List.copyOf(new TreeSet<>(beat.subscribedTopicNames())),
            "",
            "",
            Objects.requireNonNullElse(beat.rackId(), before.rack()));
    if (known != null && wanted.equals(before)) {
      return known;
    }
    int groupEpoch = members.savedSummary().generation() + 1;
    int epoch = known == null ? groupEpoch : known.consumer().epoch();
    var consumer =
        new ConsumerState(wanted, epoch, epoch, false, PartitionSet.EMPTY, PartitionSet.EMPTY);
    var membership =
        new Membership(
            beat.memberId(),
            null,
            caller,
            sessionMillis,
            0,
            List.of(),
            ByteBuffer.allocate(0),
            consumer);
    if ((known == null && members.all().size() >= GroupLimits.MEMBERS_PER_GROUP)
        || !members.hasRoomFor(membership)) {
      return null;
    }
    // The summary goes first, so that no successor gives this epoch to another member.
    saveSummary(Phase.STABLE);
    return members.put(membership);
  }

  /** Dates a change to the queues of a group that has no members. */
  void noteChange() {
    saveSummary(Phase.EMPTY);
  }

  private void saveSummary(Phase phase) {
    readers = null;
    int epoch = members.savedSummary().generation() + 1;
    state.put(
        GroupRecordKey.summary(members.group()),
        Summary.ofSharers(phase, epoch, state.nowMillis()));
  }

  void remove(List<GroupMember> gone) {
    gone.forEach(members::remove);
    if (members.isEmpty() ? members.savedSummary().phase() != Phase.EMPTY : !gone.isEmpty()) {
      saveSummary(members.isEmpty() ? Phase.EMPTY : Phase.STABLE);
    }
  }

  /** Removes the silent members, and sets the alarm for the next. */
  void tick() {
    long nowNanos = members.nanos();
    remove(members.all().stream().filter(m -> m.sessionEndNanos(nowNanos) <= nowNanos).toList());
    members.all().stream()
        .mapToLong(member -> member.sessionEndNanos(nowNanos))
        .min()
        .ifPresent(members::wakeBy);
  }

  private void assign(GroupMember member, BiConsumer<Topic, List<Integer>> assigned) {
    for (String name : member.consumer().subscription().topics()) {
      Topic topic = cluster.metadata().topic(name);
      if (topic != null && !topic.settings().internal()) {
        List<Integer> epochs = readersOf(name);
        int rank = Collections.binarySearch(epochs, member.consumer().epoch());
        assigned.accept(topic, partitionsOf(rank, epochs.size(), topic.partitions()));
      }
    }
  }

  private List<Integer> readersOf(String topic) {
    if (readers == null) {
      Map<String, List<Integer>> all = new HashMap<>();
      members.all().stream()
          .map(GroupMember::consumer)
          .sorted(Comparator.comparingInt(ConsumerState::epoch))
          .forEach(
              each -> {
                for (String name : each.subscription().topics()) {
                  all.computeIfAbsent(name, _ -> new ArrayList<>()).add(each.epoch());
                }
              });
      readers = all;
    }
    return Objects.requireNonNull(readers.get(topic));
  }

  /**
   * Deals a topic's seats out to its readers in turn. There are enough seats for each reader to
   * have one, and for each partition to have its fewest readers.
   */
  static List<Integer> partitionsOf(int rank, int readers, int partitions) {
    int copies = Math.min(FEWEST_READERS, readers);
    if (rank >= copies * partitions) {
      return List.of(rank % partitions);
    }
    var assigned = new ArrayList<Integer>();
    for (int seat = rank; seat < copies * partitions; seat += readers) {
      assigned.add(seat / copies);
    }
    return assigned;
  }

  DescribedGroup describe() {
    Summary summary = members.savedSummary();
    var described =
        new DescribedGroup()
            .setGroupId(members.group())
            .setGroupState(summary.phase().kafkaName)
            .setGroupEpoch(summary.generation())
            .setAssignmentEpoch(summary.generation())
            .setAssignorName(summary.protocol());
    members.all().forEach(member -> described.members().add(describe(member)));
    return described;
  }

  private ShareGroupDescribeResponseData.Member describe(GroupMember member) {
    Subscription wanted = member.consumer().subscription();
    var assignment = new ShareGroupDescribeResponseData.Assignment();
    assign(
        member,
        (topic, partitions) ->
            assignment
                .topicPartitions()
                .add(
                    new ShareGroupDescribeResponseData.TopicPartitions()
                        .setTopicId(TopicIds.idOf(topic))
                        .setTopicName(topic.name())
                        .setPartitions(partitions)));
    return new ShareGroupDescribeResponseData.Member()
        .setMemberId(member.membership().memberId())
        .setRackId(wanted.rack().isEmpty() ? null : wanted.rack())
        .setMemberEpoch(member.consumer().epoch())
        .setClientId(member.membership().caller().clientId())
        .setClientHost(member.membership().caller().host())
        .setSubscribedTopicNames(wanted.topics())
        .setAssignment(assignment);
  }
}
