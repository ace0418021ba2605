package dev.keelson.kafka.groups;

import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;

/** Saves how far a group has read. It is answered once the offsets are on a majority of disks. */
record OffsetCommitApi(CoordinatorRelay relay) implements Api<OffsetCommitRequestData> {
  @Override
  public Signature<OffsetCommitRequestData> signature() {
    return new Signature<>(ApiKeys.OFFSET_COMMIT, 2, 8, OffsetCommitRequestData::new);
  }

  @Override
  public void handle(Call call, OffsetCommitRequestData request) {

    List<OffsetCommitRequestTopic> allowed = new ArrayList<>();
    List<OffsetCommitResponseTopic> denied = new ArrayList<>();
    for (var topic : request.topics()) {
      if (call.may(AclOperation.READ, ResourceType.TOPIC, topic.name())) {
        allowed.add(topic);
      } else {
        denied.add(failed(topic, Errors.TOPIC_AUTHORIZATION_FAILED));
      }
    }
    relay.send(
        call,
        AclOperation.READ,
        request.groupId(),
        request.setTopics(allowed),
        error -> {
          var response = new OffsetCommitResponseData();
          allowed.forEach(topic -> response.topics().add(failed(topic, error)));
          return response;
        },
        response -> {
          response.topics().addAll(denied);
          call.reply(response);
        });
  }

  private static OffsetCommitResponseTopic failed(OffsetCommitRequestTopic topic, Errors error) {
    var result = new OffsetCommitResponseTopic().setName(topic.name());
    for (var partition : topic.partitions()) {
      var failure = new OffsetCommitResponsePartition().setErrorCode(error.code());
      result.partitions().add(failure.setPartitionIndex(partition.partitionIndex()));
    }
    return result;
  }
}
