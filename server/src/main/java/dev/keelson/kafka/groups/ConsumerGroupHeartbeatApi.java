package dev.keelson.kafka.groups;

import dev.keelson.group.assignor.TargetAssignor;
import dev.keelson.group.assignor.TopicPattern;
import dev.keelson.group.state.GroupLimits;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/**
 * The one request of the consumer protocol (KIP-848), with which a member joins, stays, learns its
 * partitions, gives them up and leaves. Whatever needs no knowledge of the group is checked here.
 */
record ConsumerGroupHeartbeatApi(CoordinatorRelay relay)
    implements Api<ConsumerGroupHeartbeatRequestData> {

  @Override
  public Signature<ConsumerGroupHeartbeatRequestData> signature() {
    return new Signature<>(
        ApiKeys.CONSUMER_GROUP_HEARTBEAT, 0, 1, ConsumerGroupHeartbeatRequestData::new);
  }

  @Override
  public long extraWeightBytes(ConsumerGroupHeartbeatRequestData request) {
    return TopicPattern.weightBytes(request.subscribedTopicRegex());
  }

  @Override
  public void handle(Call call, ConsumerGroupHeartbeatRequestData request) {
    // The relay refuses a client that may not use the group, whatever else is wrong.
    boolean mayRead = call.may(AclOperation.READ, ResourceType.GROUP, request.groupId());
    ConsumerGroupHeartbeatResponseData refusal = mayRead ? check(call, request) : null;
    if (refusal != null) {
      call.reply(refusal);
      return;
    }
    relay.send(
        call,
        AclOperation.READ,
        request.groupId(),
        request,
        error -> failed(error, explain(error)),
        call::reply);
  }

  private static @Nullable ConsumerGroupHeartbeatResponseData check(
      Call call, ConsumerGroupHeartbeatRequestData request) {
    String flaw = flawIn(request, call.version());
    if (flaw != null) {
      return failed(Errors.INVALID_REQUEST, flaw);
    }
    String assignor = request.serverAssignor();
    if (assignor != null && !TargetAssignor.NAMES.contains(assignor)) {
      return failed(
          Errors.UNSUPPORTED_ASSIGNOR,
          "Set group.remote.assignor to " + String.join(" or ", TargetAssignor.NAMES) + ".");
    }
    List<String> topics = Objects.requireNonNullElse(request.subscribedTopicNames(), List.of());
    if (!topics.stream().allMatch(t -> call.may(AclOperation.DESCRIBE, ResourceType.TOPIC, t))) {
      return failed(Errors.TOPIC_AUTHORIZATION_FAILED, null);
    }
    try {
      if (request.subscribedTopicRegex() != null) {
        TopicPattern.compile(request.subscribedTopicRegex());
      }
      return null;
    } catch (IllegalArgumentException refused) {
      return failed(Errors.INVALID_REGULAR_EXPRESSION, refused.getMessage());
    }
  }

  private static @Nullable String flawIn(ConsumerGroupHeartbeatRequestData request, short version) {
    int epoch = request.memberEpoch();
    boolean joins = epoch == ConsumerGroupHeartbeatRequest.JOIN_GROUP_MEMBER_EPOCH;
    if (request.memberId().isEmpty() && (version > 0 || !joins)) {
      return "The member ID is empty.";
    }
    if (Stream.of(request.memberId(), request.instanceId(), request.rackId())
        .anyMatch(name -> name != null && name.length() > GroupLimits.NAME_CHARS)) {
      return "A member ID, an instance ID and a rack may each have 255 characters.";
    }
    if ("".equals(request.instanceId())) {
      return "The instance ID is empty.";
    }
    if (epoch < ConsumerGroupHeartbeatRequest.LEAVE_GROUP_STATIC_MEMBER_EPOCH) {
      return "There is no member epoch " + epoch + ".";
    }
    List<String> topics = request.subscribedTopicNames();
    if (topics != null
        && topics.stream().mapToLong(String::length).sum() > GroupLimits.MEMBER_BYTES) {
      return "A subscription may have 1 MiB.";
    }
    boolean subscribes = topics != null || request.subscribedTopicRegex() != null;
    boolean ownsNothing = request.topicPartitions() != null && request.topicPartitions().isEmpty();
    return joins && !(subscribes && ownsNothing && request.rebalanceTimeoutMs() >= 0)
        ? "A member that joins must give a subscription, a rebalance timeout, and no partitions."
        : null;
  }

  private static @Nullable String explain(Errors error) {
    return switch (error) {
      case GROUP_ID_NOT_FOUND ->
          "The group's present members are not consumers, or need an assignor of their own, so it"
              + " cannot change to group.protocol=consumer while they are in it.";
      case GROUP_MAX_SIZE_REACHED ->
          "The group has too many members, subscriptions or partitions for its coordinator.";
      case UNRELEASED_INSTANCE_ID ->
          "Another member has this group.instance.id. If it was killed, it keeps the ID until its"
              + " session times out.";
      default -> null;
    };
  }

  private static ConsumerGroupHeartbeatResponseData failed(Errors error, @Nullable String message) {
    return new ConsumerGroupHeartbeatResponseData()
        .setErrorCode(error.code())
        .setErrorMessage(message);
  }
}
