package dev.keelson.kafka.admin;

import dev.keelson.cluster.AuditRecord;
import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.door.OfferedBatch;
import dev.keelson.kafka.dialect.Quirk;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.network.Countdown;
import dev.keelson.kafka.routing.Routing;
import dev.keelson.partition.PartitionReader;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResult;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsTopicResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DeleteRecordsRequest;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** Moves the start of partitions forward. */
public final class DeleteRecordsApi implements Api<DeleteRecordsRequestData> {
  private static final int TOPICS_PER_AUDIT_RECORD = 50;

  /** More than an audit record has room for. */
  private static final int MAX_AUDITED_PARTITIONS = 300;

  private final Cluster cluster;
  private final Routing routing;

  public DeleteRecordsApi(Cluster cluster, Routing routing) {
    this.cluster = cluster;
    this.routing = routing;
  }

  @Override
  public Signature<DeleteRecordsRequestData> signature() {
    return new Signature<>(ApiKeys.DELETE_RECORDS, 0, 2, DeleteRecordsRequestData::new);
  }

  @Override
  public void handle(Call call, DeleteRecordsRequestData request) {
    call.holdLaterRequests();
    // No command is involved, so the audit record is made first: this node may not outlive the
    // trim.
    long nowNanos = call.loop().nanos();
    boolean isRecent =
        call.client().has(Quirk.RETRIES_RECORD_DELETIONS)
            ? !call.requester().mayBeOld(nowNanos)
            : call.requester().isRecent(nowNanos);
    // By identity, since a request may name a topic twice.
    Set<DeleteRecordsTopic> recorded = Collections.newSetFromMap(new IdentityHashMap<>());
    var records = new Countdown(() -> trimAll(call, request, isRecent, recorded));
    request.topics().stream()
        .filter(topic -> !topic.partitions().isEmpty() && routing.topic(topic.name()) != null)
        .filter(topic -> call.may(AclOperation.DELETE, ResourceType.TOPIC, topic.name()))
        .gather(Gatherers.windowFixed(TOPICS_PER_AUDIT_RECORD))
        .forEach(
            topics -> {
              var items = topics.stream().map(DeleteRecordsApi::describe).toList();
              records.begin();
              Consumer<Boolean> then =
                  isRecorded -> {
                    if (isRecorded) {
                      recorded.addAll(topics);
                    }
                    records.end();
                  };
              cluster.audit().reportFirst(call.actor(), signature().key().name, items, then);
            });
    records.seal();
  }

  private static AuditRecord.Item describe(DeleteRecordsTopic topic) {
    String offsets =
        topic.partitions().stream()
            .limit(MAX_AUDITED_PARTITIONS)
            .map(partition -> partition.partitionIndex() + ":" + partition.offset())
            .collect(Collectors.joining(",", "before=[", "]"));
    return new AuditRecord.Item(topic.name(), offsets, AuditRecord.Result.STARTED);
  }

  /** The end has no meaning in a request that may have been sent long ago. */
  private void trimAll(
      Call call,
      DeleteRecordsRequestData request,
      boolean isRecent,
      Set<DeleteRecordsTopic> recorded) {
    var response = new DeleteRecordsResponseData();
    var parts = new Countdown(() -> call.reply(response));
    for (var topic : request.topics()) {
      var answers = new DeleteRecordsTopicResult().setName(topic.name());
      response.topics().add(answers);
      for (var partition : topic.partitions()) {
        int index = partition.partitionIndex();
        var answer =
            new DeleteRecordsPartitionResult().setPartitionIndex(index).setLowWatermark(-1);
        answers.partitions().add(answer);
        if (!isRecent && partition.offset() == DeleteRecordsRequest.HIGH_WATERMARK) {
          answer.setErrorCode(Errors.REQUEST_TIMED_OUT.code());
          continue;
        }
        parts.begin();
        routing.confirmReader(
            call,
            new Routing.Question(AclOperation.DELETE, topic.name(), index, -1),
            reader -> {
              if (recorded.contains(topic)) {
                trim(call, routing.topic(topic.name()), reader, partition.offset(), answer, parts);
              } else {
                // The record had no room or could not be saved, or the topic or the right to it has
                // only just arrived.
                end(answer, Errors.THROTTLING_QUOTA_EXCEEDED, parts);
              }
            },
            error -> end(answer, error, parts));
      }
    }
    parts.seal();
  }

  private void trim(
      Call call,
      @Nullable Topic topic,
      PartitionReader reader,
      long asked,
      DeleteRecordsPartitionResult answer,
      Countdown parts) {
    long offset = asked == DeleteRecordsRequest.HIGH_WATERMARK ? reader.endOffset() : asked;
    // In this order: what is published after the client has given up lies beyond the offset.
    if (!call.requester().isWaiting().getAsBoolean()) {
      end(answer, Errors.REQUEST_TIMED_OUT, parts);
    } else if (topic != null && topic.settings().isReadOnly()) {
      end(answer, OfferedBatch.INTERNAL_TOPIC.error(), parts);
    } else if (topic != null && topic.settings().compacts() && !topic.settings().deletes()) {
      end(answer, Errors.POLICY_VIOLATION, parts);
    } else if (offset < 0 || offset > reader.endOffset()) {
      end(answer, Errors.OFFSET_OUT_OF_RANGE, parts);
    } else {
      routing.trimBefore(
          reader.partitionId(),
          offset,
          saved -> {
            if (saved) {
              answer.setLowWatermark(Math.max(offset, reader.startOffset()));
            }
            end(answer, saved ? Errors.NONE : Errors.NOT_LEADER_OR_FOLLOWER, parts);
          });
    }
  }

  private static void end(DeleteRecordsPartitionResult answer, Errors error, Countdown parts) {
    answer.setErrorCode(error.code());
    parts.end();
  }
}
