package dev.keelson.http.groups;

import dev.keelson.cluster.metadata.Topic;
import dev.keelson.group.ConsumerBytes;
import dev.keelson.http.groups.GroupView.Member;
import dev.keelson.http.groups.GroupView.Partition;
import dev.keelson.status.streams.StreamView;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.kafka.common.message.ConsumerProtocolAssignment.TopicPartition;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.jspecify.annotations.Nullable;

/**
 * What a coordinator has said of a group, sorted by stream and partition. It is built off the loop.
 */
final class GroupReport {
  /** A coordinator's answers as they came. */
  record Answers(GroupView.Type type, DescribedGroup group, OffsetFetchResponseData offsets) {
    boolean exists() {
      return !group.groupState().equals("Dead");
    }

    /** A measure of the work of showing this group: roughly, the partitions that it names. */
    int size() {
      return offsets.topics().stream().mapToInt(topic -> topic.partitions().size()).sum()
          + group.members().stream()
              .mapToInt(m -> 1 + (m.memberAssignment().length + m.memberMetadata().length) / 8)
              .sum();
    }
  }

  private static final class Position {
    @Nullable Long committedOffset;
    @Nullable String member;
  }

  private final Answers answers;
  private final SortedMap<String, SortedMap<Integer, Position>> positions = new TreeMap<>();

  /** Whether the group has committed in a partition that this node has not heard of. */
  private boolean lacksPartition;

  /** A client can assign whatever it likes, so only partitions of {@code topics} are kept. */
  GroupReport(Answers answers, Map<String, Topic> topics) {
    this.answers = answers;
    for (var topic : answers.offsets().topics()) {
      for (var committed : topic.partitions()) {
        Topic known = topics.get(topic.name());
        lacksPartition |= known == null || known.partitionId(committed.partitionIndex()) < 0;
        positionIn(known, committed.partitionIndex()).committedOffset = committed.committedOffset();
      }
    }
    if (answers.group().protocolType().equals(ConsumerBytes.PROTOCOL_TYPE)) {
      for (var member : answers.group().members()) {
        var assignment = ConsumerBytes.assignment(ByteBuffer.wrap(member.memberAssignment()));
        for (TopicPartition assigned : assignment.assignedPartitions()) {
          Topic topic = topics.get(assigned.topic());
          assigned.partitions().forEach(p -> positionIn(topic, p).member = member.memberId());
        }
      }
    }
  }

  private Position positionIn(@Nullable Topic topic, int partition) {
    if (topic == null || topic.partitionId(partition) < 0) {
      return new Position();
    }
    return positions
        .computeIfAbsent(topic.name(), _ -> new TreeMap<>())
        .computeIfAbsent(partition, _ -> new Position());
  }

  static SortedSet<String> streamsOf(List<GroupReport> reports) {
    var names = new TreeSet<String>();
    reports.forEach(report -> names.addAll(report.positions.keySet()));
    return names;
  }

  /** Shows only {@code streams}, but all partitions of those in which the group has a position. */
  GroupView view(Map<String, StreamView> streams) {
    List<Partition> partitions = new ArrayList<>();
    positions.forEach(
        (name, byNumber) -> {
          StreamView stream = streams.get(name);
          if (stream != null) {
            for (StreamView.Partition each : stream.partitions()) {
              Position position = byNumber.getOrDefault(each.partition(), new Position());
              partitions.add(view(name, each, position));
            }
          }
        });
    DescribedGroup group = answers.group();
    Long most = lacksPartition ? null : mostLag(partitions, streams);
    long known =
        partitions.stream().map(Partition::lag).filter(Objects::nonNull).reduce(0L, Long::sum);
    return new GroupView(
        group.groupId(),
        answers.type(),
        GroupView.State.of(group.groupState()),
        group.protocolType(),
        group.protocolData(),
        Objects.equals(most, known) ? most : null,
        most,
        members(partitions),
        partitions);
  }

  private static Partition view(String stream, StreamView.Partition partition, Position position) {
    StreamView.Log log = partition.log();
    int number = partition.partition();
    Long committed = position.committedOffset;
    if (log == null) {
      return new Partition(stream, number, committed, null, null, null, false, position.member);
    }
    Long lag = committed == null ? null : log.messagesFrom(committed);
    boolean expired = committed != null && committed >= 0 && committed < log.startOffset();
    return new Partition(
        stream,
        number,
        committed,
        log.startOffset(),
        log.endOffset(),
        lag,
        expired,
        position.member);
  }

  /** Where the group has committed nothing, its consumers may start at either end. */
  private static @Nullable Long mostLag(
      List<Partition> partitions, Map<String, StreamView> streams) {
    long total = 0;
    for (Partition each : partitions) {
      StreamView stream = Objects.requireNonNull(streams.get(each.stream()));
      StreamView.Log log = stream.partitions().get(each.partition()).log();
      if (log == null) {
        return null;
      }
      total += log.messagesFrom(Objects.requireNonNullElse(each.committedOffset(), 0L));
    }
    return total;
  }

  private List<Member> members(List<Partition> partitions) {
    Map<@Nullable String, Integer> counts = new HashMap<>();
    partitions.forEach(partition -> counts.merge(partition.member(), 1, Integer::sum));
    return answers.group().members().stream()
        .map(
            member ->
                new Member(
                    member.memberId(),
                    member.groupInstanceId(),
                    member.clientId(),
                    member.clientHost().replaceFirst("^/", ""),
                    counts.getOrDefault(member.memberId(), 0)))
        .toList();
  }
}
