package dev.keelson.kafka.groups;

import dev.keelson.cluster.metadata.Topic;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.routing.MetadataWaiters;
import dev.keelson.kafka.routing.Routing;
import dev.keelson.kafka.routing.TopicRefusals;
import dev.keelson.queue.directory.QueueDirectory;
import dev.keelson.queue.directory.QueueErrors;
import dev.keelson.record.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.AlterShareGroupOffsetsRequestData;
import org.apache.kafka.common.message.AlterShareGroupOffsetsResponseData;
import org.apache.kafka.common.message.AlterShareGroupOffsetsResponseData.AlterShareGroupOffsetsResponsePartition;
import org.apache.kafka.common.message.AlterShareGroupOffsetsResponseData.AlterShareGroupOffsetsResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** Moves the starts of a share group that has no workers. The group is made if need be. */
record AlterShareGroupOffsetsApi(QueueDirectory directory, MetadataWaiters waiters)
    implements Api<AlterShareGroupOffsetsRequestData> {
  private static final Refusal NEGATIVE =
      new Refusal(Errors.INVALID_REQUEST, "A start cannot be negative.");

  @Override
  public Signature<AlterShareGroupOffsetsRequestData> signature() {
    return new Signature<>(
        ApiKeys.ALTER_SHARE_GROUP_OFFSETS, 0, 0, AlterShareGroupOffsetsRequestData::new);
  }

  @Override
  public void handle(Call call, AlterShareGroupOffsetsRequestData request) {
    if (call.may(AclOperation.READ, ResourceType.GROUP, request.groupId())) {
      waiters.requireConfirmation(call, () -> alter(call, request));
    } else {
      call.reply(failed(Errors.GROUP_AUTHORIZATION_FAILED));
    }
  }

  private void alter(Call call, AlterShareGroupOffsetsRequestData request) {
    var response = new AlterShareGroupOffsetsResponseData();
    List<Topic> streams = new ArrayList<>();
    Map<Long, Long> offsets = new TreeMap<>();
    for (var asked : request.topics()) {
      Topic topic = directory.cluster().metadata().topic(asked.topicName());
      Refusal ofTopic = TopicRefusals.onChanging(call, AclOperation.READ, asked.topicName(), topic);
      var shown = new AlterShareGroupOffsetsResponseTopic().setTopicName(asked.topicName());
      int before = offsets.size();
      for (var each : asked.partitions()) {
        long id = topic == null ? -1 : topic.partitionId(each.partitionIndex());
        Refusal refusal = ofTopic != null ? ofTopic : refusalOf(id, each.startOffset());
        var partition =
            new AlterShareGroupOffsetsResponsePartition().setPartitionIndex(each.partitionIndex());
        shown.partitions().add(partition);
        if (refusal == null) {
          offsets.put(id, each.startOffset());
        } else {
          partition.setErrorCode(refusal.code()).setErrorMessage(refusal.message());
        }
      }
      if (topic != null && offsets.size() > before) {
        streams.add(topic);
        shown.setTopicId(Routing.idOf(topic));
      }
      response.responses().add(shown);
    }
    if (streams.isEmpty()) {
      call.reply(response);
      return;
    }
    directory.moveStarts(
        new QueueDirectory.Ask(request.groupId(), call.caller(), call.requester()),
        streams,
        offsets,
        error -> call.reply(error == Errors.NONE ? response : failed(error)));
  }

  private static @Nullable Refusal refusalOf(long partitionId, long offset) {
    if (partitionId < 0) {
      return Refusal.of(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    }
    return offset < 0 ? NEGATIVE : null;
  }

  private static AlterShareGroupOffsetsResponseData failed(Errors error) {
    return new AlterShareGroupOffsetsResponseData()
        .setErrorCode(error.code())
        .setErrorMessage(QueueErrors.explain(error));
  }
}
