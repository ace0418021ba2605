package dev.keelson.kafka.groups;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.routing.MetadataWaiters;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponsePartition;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;

/** Forgets a group's offsets in topics that it no longer reads. */
record OffsetDeleteApi(CoordinatorRelay relay, Cluster cluster, MetadataWaiters waiters)
    implements Api<OffsetDeleteRequestData> {
  private static final int MAX_AUDITED_TOPICS = 20;

  @Override
  public Signature<OffsetDeleteRequestData> signature() {
    return new Signature<>(ApiKeys.OFFSET_DELETE, 0, 0, OffsetDeleteRequestData::new);
  }

  @Override
  public void handle(Call call, OffsetDeleteRequestData request) {
    waiters.awaitTopics(
        call,
        () -> request.topics().stream().allMatch(this::isKnown),
        () -> call.attempt(() -> delete(call, request)));
  }

  private boolean isKnown(OffsetDeleteRequestTopic asked) {
    Topic topic = cluster.metadata().topic(asked.name());
    return topic != null
        && asked.partitions().stream().allMatch(p -> topic.partitionId(p.partitionIndex()) >= 0);
  }

  private void delete(Call call, OffsetDeleteRequestData request) {
    var allowed = new OffsetDeleteRequestData().setGroupId(request.groupId());
    List<OffsetDeleteResponseTopic> denied = new ArrayList<>();
    for (var topic : request.topics()) {
      if (call.may(AclOperation.READ, ResourceType.TOPIC, topic.name())) {
        allowed.topics().add(topic);
      } else {
        denied.add(denied(topic));
      }
    }
    String topics =
        allowed.topics().stream()
            .limit(MAX_AUDITED_TOPICS)
            .map(OffsetDeleteRequestTopic::name)
            .collect(Collectors.joining(" "));
    relay.recordDeletions(
        call,
        signature().key(),
        List.of(request.groupId()),
        topics,
        mayBeSent -> {
          if (mayBeSent.test(request.groupId())) {
            send(call, allowed, denied);
          } else {
            short tryAgain = Errors.COORDINATOR_LOAD_IN_PROGRESS.code();
            call.reply(new OffsetDeleteResponseData().setErrorCode(tryAgain));
          }
        });
  }

  private void send(
      Call call, OffsetDeleteRequestData allowed, List<OffsetDeleteResponseTopic> denied) {
    relay.send(
        call,
        AclOperation.DELETE,
        allowed.groupId(),
        allowed,
        error -> new OffsetDeleteResponseData().setErrorCode(error.code()),
        response -> {
          response.topics().addAll(denied);
          response.topics().stream()
              .flatMap(topic -> topic.partitions().stream())
              .forEach(p -> p.setErrorCode(CoordinatorRelay.ifConfirmed(call, p.errorCode())));
          call.reply(response);
        });
  }

  private static OffsetDeleteResponseTopic denied(OffsetDeleteRequestTopic topic) {
    var result = new OffsetDeleteResponseTopic().setName(topic.name());
    for (var partition : topic.partitions()) {
      var denial =
          new OffsetDeleteResponsePartition()
              .setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code());
      result.partitions().add(denial.setPartitionIndex(partition.partitionIndex()));
    }
    return result;
  }
}
