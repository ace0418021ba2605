package dev.keelson.group;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Topic;
import dev.keelson.group.Fact.Offset;
import dev.keelson.group.Fact.Summary;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponsePartition;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponseTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Commits, fetches and deletes the offsets in one ledger. */
final class Offsets {
  private final Cluster cluster;
  private final Ledger ledger;
  private final Table table;

  Offsets(Cluster cluster, Ledger ledger) {
    this.cluster = cluster;
    this.ledger = ledger;
    this.table = ledger.table();
  }

  /**
   * Whether a commit would take back an offset that came through another node. If it was forwarded
   * or held, its client may meanwhile have given up and gone elsewhere.
   */
  boolean mayHaveBeenOvertaken(OffsetCommitRequestData request, int via) {
    for (var topic : request.topics()) {
      for (var partition : topic.partitions()) {
        Offset now =
            committed(Key.offset(request.groupId(), topic.name(), partition.partitionIndex()));
        if (now != null && now.via() != via && now.offset() > partition.committedOffset()) {
          return true;
        }
      }
    }
    return false;
  }

  OffsetCommitResponseData commit(OffsetCommitRequestData request, int via) {
    var response = new OffsetCommitResponseData();
    for (var topic : request.topics()) {
      var results = new OffsetCommitResponseTopic().setName(topic.name());
      for (var partition : topic.partitions()) {
        results
            .partitions()
            .add(
                new OffsetCommitResponsePartition()
                    .setPartitionIndex(partition.partitionIndex())
                    .setErrorCode(commit(request.groupId(), topic.name(), partition, via).code()));
      }
      response.topics().add(results);
    }
    return response;
  }

  private Errors commit(
      String group, String topic, OffsetCommitRequestPartition partition, int via) {
    long stream = streamOf(topic, partition.partitionIndex());
    if (stream < 0) {
      return unknownPartition();
    }
    String metadata = Objects.requireNonNullElse(partition.committedMetadata(), "");
    if (metadata.length() > Limits.OFFSET_METADATA_CHARS) {
      return Errors.OFFSET_METADATA_TOO_LARGE;
    }
    Key key = Key.offset(group, topic, partition.partitionIndex());
    var offset =
        new Offset(
            stream,
            partition.committedOffset(),
            partition.committedLeaderEpoch(),
            metadata,
            ledger.nowMillis(),
            via);
    if (!table.hasRoom(group, table.growthBytes(key, offset))) {
      return Errors.INVALID_COMMIT_OFFSET_SIZE;
    }
    if (!table.summaries().containsKey(group)) {
      ledger.put(Key.summary(group), Summary.ofNewGroup(ledger.nowMillis()));
    }
    ledger.put(key, offset);
    return Errors.NONE;
  }

  OffsetFetchResponseData fetch(OffsetFetchRequestData request) {
    Map<String, OffsetFetchResponseTopic> topics = new LinkedHashMap<>();
    for (Key key : keysOf(request)) {
      var result = new OffsetFetchResponsePartition().setPartitionIndex(key.partition());
      Offset offset = committed(key);
      if (offset == null) {
        result.setCommittedOffset(-1);
      } else {
        result.setCommittedOffset(offset.offset()).setCommittedLeaderEpoch(offset.leaderEpoch());
        result.setMetadata(offset.metadata());
      }
      topics
          .computeIfAbsent(key.name(), name -> new OffsetFetchResponseTopic().setName(name))
          .partitions()
          .add(result);
    }
    return new OffsetFetchResponseData().setTopics(List.copyOf(topics.values()));
  }

  /** Each once, or a small request could ask for an answer of any size. */
  private Collection<Key> keysOf(OffsetFetchRequestData request) {
    String group = request.groupId();
    if (request.topics() == null) {
      return table.offsetKeys(group).stream().filter(key -> committed(key) != null).toList();
    }
    Set<Key> keys = new LinkedHashSet<>();
    for (var topic : request.topics()) {
      topic.partitionIndexes().forEach(index -> keys.add(Key.offset(group, topic.name(), index)));
    }
    return keys;
  }

  private @Nullable Offset committed(Key key) {
    Offset offset = table.offset(key);
    return offset == null || cluster.metadata().isDeleted(offset.stream()) ? null : offset;
  }

  OffsetDeleteResponseData delete(OffsetDeleteRequestData request, Set<String> subscribedTopics) {
    var response = new OffsetDeleteResponseData();
    for (var topic : request.topics()) {
      var results = new OffsetDeleteResponseTopic().setName(topic.name());
      for (var partition : topic.partitions()) {
        Key key = Key.offset(request.groupId(), topic.name(), partition.partitionIndex());
        Errors error =
            subscribedTopics.contains(topic.name())
                ? Errors.GROUP_SUBSCRIBED_TO_TOPIC
                : delete(key);
        results
            .partitions()
            .add(
                new OffsetDeleteResponsePartition()
                    .setPartitionIndex(key.partition())
                    .setErrorCode(error.code()));
      }
      response.topics().add(results);
    }
    return response;
  }

  private Errors delete(Key key) {
    if (table.offset(key) != null) {
      ledger.put(key, null);
    }
    return streamOf(key.name(), key.partition()) < 0 ? unknownPartition() : Errors.NONE;
  }

  private Errors unknownPartition() {
    return cluster.isChecked()
        ? Errors.UNKNOWN_TOPIC_OR_PARTITION
        : Errors.COORDINATOR_LOAD_IN_PROGRESS;
  }

  private long streamOf(String name, int partition) {
    Topic topic = cluster.metadata().topic(name);
    return topic == null ? -1 : topic.stream(partition);
  }
}
