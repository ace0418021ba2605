package dev.keelson.kafka.groups;

import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;

/** Tells a group's committed offsets: the latest that are saved, and no others. */
record OffsetFetchApi(CoordinatorRelay relay) implements Api<OffsetFetchRequestData> {
  @Override
  public Signature<OffsetFetchRequestData> signature() {
    return new Signature<>(ApiKeys.OFFSET_FETCH, 1, 7, OffsetFetchRequestData::new);
  }

  @Override
  public void handle(Call call, OffsetFetchRequestData request) {

    relay.send(
        call,
        AclOperation.DESCRIBE,
        request.groupId(),
        request,
        error -> failed(request, error),
        response -> {
          if (request.topics() == null) {
            response.topics().removeIf(topic -> !maySee(call, topic));
          } else {
            response.topics().stream()
                .filter(topic -> !maySee(call, topic))
                .forEach(OffsetFetchApi::conceal);
          }
          call.reply(response);
        });
  }

  /** The error goes on each partition too, because version 1 has no other place for it. */
  private static OffsetFetchResponseData failed(OffsetFetchRequestData request, Errors error) {
    var response = new OffsetFetchResponseData().setErrorCode(error.code());
    if (request.topics() != null) {
      for (var topic : request.topics()) {
        var result = new OffsetFetchResponseTopic().setName(topic.name());
        topic.partitionIndexes().forEach(index -> result.partitions().add(failed(index, error)));
        response.topics().add(result);
      }
    }
    return response;
  }

  private static OffsetFetchResponsePartition failed(int partition, Errors error) {
    return new OffsetFetchResponsePartition()
        .setPartitionIndex(partition)
        .setCommittedOffset(-1)
        .setErrorCode(error.code());
  }

  private static boolean maySee(Call call, OffsetFetchResponseTopic topic) {
    return call.may(AclOperation.DESCRIBE, ResourceType.TOPIC, topic.name());
  }

  private static void conceal(OffsetFetchResponseTopic topic) {
    topic
        .partitions()
        .replaceAll(p -> failed(p.partitionIndex(), Errors.TOPIC_AUTHORIZATION_FAILED));
  }
}
