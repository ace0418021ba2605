package dev.keelson.kafka.groups;

import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.network.Countdown;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData.DescribedGroup;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;

/**
 * Describes consumer-protocol groups. For a classic group the answer is GROUP_ID_NOT_FOUND, on
 * which a client asks again with DescribeGroups.
 */
record ConsumerGroupDescribeApi(CoordinatorRelay relay)
    implements Api<ConsumerGroupDescribeRequestData> {

  @Override
  public Signature<ConsumerGroupDescribeRequestData> signature() {
    return new Signature<>(
        ApiKeys.CONSUMER_GROUP_DESCRIBE, 0, 1, ConsumerGroupDescribeRequestData::new);
  }

  @Override
  public void handle(Call call, ConsumerGroupDescribeRequestData request) {
    var response = new ConsumerGroupDescribeResponseData();
    Countdown.forEach(
        call,
        new LinkedHashSet<>(request.groupIds()),
        (group, done) ->
            relay.send(
                call,
                AclOperation.DESCRIBE,
                group,
                new ConsumerGroupDescribeRequestData().setGroupIds(List.of(group)),
                error ->
                    new ConsumerGroupDescribeResponseData()
                        .setGroups(List.of(failed(group, error))),
                one -> {
                  response.groups().add(shown(call, request, one));
                  done.run();
                }),
        () -> call.reply(response));
  }

  private static DescribedGroup shown(
      Call call, ConsumerGroupDescribeRequestData request, ConsumerGroupDescribeResponseData one) {
    DescribedGroup group = one.groups().getFirst();
    if (!CoordinatorRelay.mayKeep(call, one)) {
      return failed(group.groupId(), Errors.COORDINATOR_LOAD_IN_PROGRESS);
    }
    boolean maySeeTopics =
        group.members().stream()
            .flatMap(member -> Stream.of(member.assignment(), member.targetAssignment()))
            .flatMap(assignment -> assignment.topicPartitions().stream())
            .map(topic -> topic.topicName())
            .distinct()
            .allMatch(topic -> call.may(AclOperation.DESCRIBE, ResourceType.TOPIC, topic));
    if (!maySeeTopics) {
      return failed(group.groupId(), Errors.TOPIC_AUTHORIZATION_FAILED);
    }
    if (request.includeAuthorizedOperations() && group.errorCode() == Errors.NONE.code()) {
      group.setAuthorizedOperations(call.authorizedOperations(ResourceType.GROUP, group.groupId()));
    }
    return group;
  }

  private static DescribedGroup failed(String group, Errors error) {
    return new DescribedGroup().setGroupId(group).setErrorCode(error.code());
  }
}
