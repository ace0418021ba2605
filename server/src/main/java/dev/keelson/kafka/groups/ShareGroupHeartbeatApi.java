package dev.keelson.kafka.groups;

import dev.keelson.group.state.GroupLimits;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.queue.directory.QueueDirectory;
import dev.keelson.queue.directory.QueueErrors;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ShareGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ShareGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ShareGroupHeartbeatRequest;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** The request with which a share consumer joins, stays, learns its partitions and leaves. */
record ShareGroupHeartbeatApi(CoordinatorRelay relay, QueueDirectory directory)
    implements Api<ShareGroupHeartbeatRequestData> {
  @Override
  public Signature<ShareGroupHeartbeatRequestData> signature() {
    return new Signature<>(
        ApiKeys.SHARE_GROUP_HEARTBEAT, 1, 1, ShareGroupHeartbeatRequestData::new);
  }

  @Override
  public void handle(Call call, ShareGroupHeartbeatRequestData request) {
    List<String> topics = Objects.requireNonNullElse(request.subscribedTopicNames(), List.of());
    String flaw = flawIn(request, topics);
    if (!call.may(AclOperation.READ, ResourceType.GROUP, request.groupId())) {
      call.reply(failed(Errors.GROUP_AUTHORIZATION_FAILED));
    } else if (flaw != null) {
      call.reply(failed(Errors.INVALID_REQUEST).setErrorMessage(flaw));
    } else if (!topics.stream()
        .allMatch(topic -> call.may(AclOperation.DESCRIBE, ResourceType.TOPIC, topic))) {
      call.reply(failed(Errors.TOPIC_AUTHORIZATION_FAILED));
    } else {

      relay.send(
          call,
          AclOperation.READ,
          request.groupId(),
          request,
          ShareGroupHeartbeatApi::failed,
          call::reply);
    }
  }

  private static @Nullable String flawIn(
      ShareGroupHeartbeatRequestData request, List<String> topics) {
    if (request.memberId().isEmpty()) {
      return "The member ID is empty.";
    } else if (Stream.concat(Stream.of(request.memberId(), request.rackId()), topics.stream())
        .anyMatch(name -> name != null && name.length() > GroupLimits.NAME_CHARS)) {
      return "A member ID, a rack and a topic's name may each have 255 characters.";
    } else if (request.memberEpoch() < ShareGroupHeartbeatRequest.LEAVE_GROUP_MEMBER_EPOCH) {
      return "There is no member epoch " + request.memberEpoch() + ".";
    } else if (topics.stream().mapToLong(String::length).sum() > GroupLimits.MEMBER_BYTES) {
      return "A subscription may have 1 MiB.";
    }
    return request.memberEpoch() == ShareGroupHeartbeatRequest.JOIN_GROUP_MEMBER_EPOCH
            && topics.isEmpty()
        ? "A member that joins must give a subscription."
        : null;
  }

  private static ShareGroupHeartbeatResponseData failed(Errors error) {
    return new ShareGroupHeartbeatResponseData()
        .setErrorCode(error.code())
        .setErrorMessage(QueueErrors.explain(error));
  }
}
