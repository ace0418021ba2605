package dev.keelson.group;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Hash;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.group.pending.PendingOffsets;
import dev.keelson.group.pending.TransactionRequests;
import dev.keelson.group.state.GroupLimits;
import dev.keelson.group.state.GroupRecord.Offset;
import dev.keelson.group.state.GroupRecord.Summary;
import dev.keelson.group.state.GroupRecordKey;
import dev.keelson.group.state.GroupRecordTable;
import dev.keelson.group.state.GroupStateLog;
import dev.keelson.group.state.MergedOffsets;
import dev.keelson.group.state.TopicIds;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Transaction;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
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
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Commits, fetches and deletes the offsets of the groups in one partition. */
final class OffsetManager {
  private static final long UNNAMED_OFFSET_BYTES = 64;

  private final Cluster cluster;
  private final GroupStateLog state;
  private final GroupRecordTable table;
  final PendingOffsets pending;

  /** When a client last deleted an offset, by the hash of its group. A collision costs a retry. */
  private final long[] deletedAtMillis = new long[1_024];

  OffsetManager(Cluster cluster, GroupStateLog state) {
    this.cluster = cluster;
    this.state = state;
    this.table = state.table();
    pending = new PendingOffsets(state);
    Arrays.fill(deletedAtMillis, Long.MIN_VALUE);
  }

  /** What a request would do to one offset. A deletion takes it to -1. */
  private record Move(String group, @Nullable Offset from, long to) {
    boolean goesBack() {
      return from != null && to < from.offset();
    }

    boolean undoesAnother(int connection) {
      return from != null
          && from.offset() != to
          && (from.connection() != connection || connection == Envelope.OPERATOR);
    }
  }

  /**
   * Whether a request would move an offset that another connection has moved since the request may
   * have been sent. The state's clock stands still between coordinators, and so errs towards doubt.
   * Hence a request that has only waited for a coordinator may still move an offset forward.
   */
  boolean isInDoubt(Envelope envelope, long nowNanos) {
    long ageNanos = nowNanos - envelope.earliestNanos();
    if (ageNanos < Envelope.FRESH_NANOS) {
      return false;
    }
    long sinceMillis = state.nowMillis() - Nanos.toMillis(ageNanos) - 1;
    return movesOf(envelope.request())
        .filter(move -> !envelope.wasFresh() || move.goesBack())
        .anyMatch(
            move ->
                move.from() != null
                    ? move.from().commitMillis() >= sinceMillis
                        && move.undoesAnother(envelope.connection())
                    : deletedAtMillis[placeOf(move.group())] >= sinceMillis);
  }

  private int placeOf(String group) {
    return Math.floorMod(Hash.of(group), deletedAtMillis.length);
  }

  boolean rewindsAnother(Envelope envelope) {
    return movesOf(envelope.request())
        .anyMatch(move -> move.goesBack() && move.undoesAnother(envelope.connection()));
  }

  private Stream<Move> movesOf(ApiMessage request) {
    Stream.Builder<Move> moves = Stream.builder();
    if (request instanceof OffsetCommitRequestData commit) {
      for (var topic : commit.topics()) {
        for (var each : topic.partitions()) {
          var key = GroupRecordKey.offset(commit.groupId(), topic.name(), each.partitionIndex());
          addMoves(key, each.committedOffset(), moves);
        }
      }
    } else if (request instanceof TxnOffsetCommitRequestData commit) {
      return movesOf(TransactionRequests.asPlain(commit));
    } else if (request instanceof OffsetDeleteRequestData delete) {
      for (var topic : delete.topics()) {
        for (var each : topic.partitions()) {
          var key = GroupRecordKey.offset(delete.groupId(), topic.name(), each.partitionIndex());
          addMoves(key, -1, moves);
        }
      }
    } else if (request instanceof DeleteGroupsRequestData delete) {
      String group = delete.groupsNames().getFirst();
      if (!table.summaries().containsKey(group)) {
        return Stream.empty();
      }
      return Stream.concat(
              table.offsetsAfter(GroupRecordKey.beforeOffsets(group)).map(Map.Entry::getValue),
              pending.allOf(group))
          .map(from -> new Move(group, from, -1));
    }
    return moves.build();
  }

  /** An offset that awaits its transaction's marker can be undone, just as a committed one can. */
  private void addMoves(GroupRecordKey key, long to, Stream.Builder<Move> moves) {
    moves.add(new Move(key.group(), table.offset(key), to));
    pending.allFor(key).forEach(from -> moves.add(new Move(key.group(), from, to)));
  }

  void deleteAll(String group) {
    pending.dropAllOf(group);
    if (table.offsetCount(group) > 0) {
      state.removeOffsets(group);
      deletedAtMillis[placeOf(group)] = state.nowMillis();
    }
  }

  OffsetCommitResponseData commit(OffsetCommitRequestData request, int connection) {
    var response = new OffsetCommitResponseData();
    for (var topic : request.topics()) {
      var results = new OffsetCommitResponseTopic().setName(topic.name());
      for (var partition : topic.partitions()) {
        Errors error =
            isDeleted(topic.topicId())
                ? Errors.UNKNOWN_TOPIC_ID
                : commit(request, topic.name(), partition, connection, null);
        results
            .partitions()
            .add(
                new OffsetCommitResponsePartition()
                    .setPartitionIndex(partition.partitionIndex())
                    .setErrorCode(error.code()));
      }
      response.topics().add(results);
    }
    return response;
  }

  /** The node that sent the id knew it, and this node's metadata is at least as new. */
  private boolean isDeleted(Uuid id) {
    return !id.equals(Uuid.ZERO_UUID) && cluster.metadata().topic(TopicIds.inMetadata(id)) == null;
  }

  TxnOffsetCommitResponseData commitWithin(
      Transaction transaction, OffsetCommitRequestData request, int connection) {
    return TransactionRequests.answer(
        request, (topic, partition) -> commit(request, topic, partition, connection, transaction));
  }

  private Errors commit(
      OffsetCommitRequestData request,
      String topic,
      OffsetCommitRequestPartition partition,
      int connection,
      @Nullable Transaction transaction) {
    String group = request.groupId();
    long partitionId = partitionOf(topic, partition.partitionIndex());
    if (partitionId < 0) {
      return unknownPartition();
    }
    String metadata = Objects.requireNonNullElse(partition.committedMetadata(), "");
    if (metadata.length() > GroupLimits.OFFSET_METADATA_CHARS) {
      return Errors.OFFSET_METADATA_TOO_LARGE;
    }
    GroupRecordKey key = GroupRecordKey.offset(group, topic, partition.partitionIndex());
    var offset =
        new Offset(
            partitionId,
            partition.committedOffset(),
            partition.committedLeaderEpoch(),
            metadata,
            state.nowMillis(),
            connection,
            Math.max(request.retentionTimeMs(), GroupLimits.OFFSET_RETENTION_MILLIS));
    if (!table.hasRoom(group, table.growthBytes(key, offset))) {
      return Errors.INVALID_COMMIT_OFFSET_SIZE;
    }
    if (!table.summaries().containsKey(group)) {
      state.put(GroupRecordKey.summary(group), Summary.ofNewGroup(state.nowMillis()));
    }
    MergedOffsets.spareNamesakes(key, partitionId, state, cluster.metadata());
    if (transaction != null) {
      return pending.add(transaction, key, offset);
    }
    pending.dropAllFor(key);
    state.put(key, offset);
    return Errors.NONE;
  }

  OffsetFetchResponseData fetch(OffsetFetchRequestData request, @Nullable GroupRecordKey after) {
    Map<String, OffsetFetchResponseTopic> topics = new LinkedHashMap<>();
    for (GroupRecordKey key : keysOf(request, after)) {
      var result = new OffsetFetchResponsePartition().setPartitionIndex(key.partition());
      Offset offset = isOfHiddenStream(key) ? table.offset(key) : committed(key);
      if (request.requireStable() && pending.hasAnyFor(key)) {
        result.setCommittedOffset(-1).setErrorCode(Errors.UNSTABLE_OFFSET_COMMIT.code());
      } else if (offset == null) {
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

  /** The state that a fetch copies, and that its own size does not show. */
  long bytesCopiedBy(OffsetFetchRequestData request, @Nullable GroupRecordKey after) {
    String group = request.groupId();
    long bytes =
        request.topics() == null
            ? UNNAMED_OFFSET_BYTES * Math.min(table.offsetCount(group), Pieces.itemsAfter(after))
            : 0;
    return table.metadataBytes(group) == 0
        ? bytes
        : bytes
            + keysOf(request, after).stream()
                .map(table::offset)
                .mapToLong(offset -> offset == null ? 0 : offset.weightBytes())
                .sum();
  }

  /**
   * The keys that a request asks for, without duplicates: by repeating a key, a small request could
   * ask for an answer of any size.
   */
  private Collection<GroupRecordKey> keysOf(
      OffsetFetchRequestData request, @Nullable GroupRecordKey after) {
    String group = request.groupId();
    if (request.topics() == null) {
      var from =
          after == null
              ? GroupRecordKey.beforeOffsets(group)
              : GroupRecordKey.offset(group, after.name(), after.partition());
      return table
          .offsetsAfter(from)
          .map(Map.Entry::getKey)
          .filter(key -> committed(key) != null)
          .limit(Pieces.itemsAfter(after))
          .toList();
    }
    Set<GroupRecordKey> keys = new LinkedHashSet<>();
    for (var topic : request.topics()) {
      topic
          .partitionIndexes()
          .forEach(index -> keys.add(GroupRecordKey.offset(group, topic.name(), index)));
    }
    return keys;
  }

  /** Null also if the offset is of a topic that has been deleted, or no longer has that name. */
  private @Nullable Offset committed(GroupRecordKey key) {
    Offset offset = table.offset(key);
    if (offset == null || cluster.metadata().isDeleted(offset.partitionId())) {
      return null;
    }
    Topic topic = cluster.metadata().ownerOf(offset.partitionId());
    return topic == null || (topic.name().equals(key.name()) && !topic.isHidden()) ? offset : null;
  }

  /**
   * A consumer that has assigned itself a partition asks only once, and may wait for the stream's
   * restore. If a new stream takes the name instead, the offset is below its start.
   */
  private boolean isOfHiddenStream(GroupRecordKey key) {
    Offset offset = table.offset(key);
    return offset != null
        && cluster.metadata().isHidden(offset.partitionId())
        && cluster.metadata().topic(key.name()) == null;
  }

  /** Whether a fetch names a topic that this node lacks, and which may have been restored since. */
  boolean namesUnknownTopic(OffsetFetchRequestData request) {
    return request.topics() != null
        && request.topics().stream()
            .anyMatch(asked -> cluster.metadata().topic(asked.name()) == null);
  }

  OffsetDeleteResponseData delete(OffsetDeleteRequestData request, Set<String> subscribedTopics) {
    var response = new OffsetDeleteResponseData();
    for (var topic : request.topics()) {
      var results = new OffsetDeleteResponseTopic().setName(topic.name());
      for (var partition : topic.partitions()) {
        GroupRecordKey key =
            GroupRecordKey.offset(request.groupId(), topic.name(), partition.partitionIndex());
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

  private Errors delete(GroupRecordKey key) {
    pending.dropAllFor(key);
    if (table.offset(key) != null) {
      state.put(key, null);
      deletedAtMillis[placeOf(key.group())] = state.nowMillis();
    }
    return partitionOf(key.name(), key.partition()) < 0 ? unknownPartition() : Errors.NONE;
  }

  private Errors unknownPartition() {
    return cluster.isSyncedWithController()
        ? Errors.UNKNOWN_TOPIC_OR_PARTITION
        : Errors.COORDINATOR_LOAD_IN_PROGRESS;
  }

  private long partitionOf(String name, int partition) {
    Topic topic = cluster.metadata().topic(name);
    return topic == null ? -1 : topic.partitionId(partition);
  }
}
