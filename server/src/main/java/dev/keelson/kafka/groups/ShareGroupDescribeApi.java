package dev.keelson.kafka.groups;

import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.network.Countdown;
import dev.keelson.queue.directory.QueueDirectory;
import dev.keelson.queue.directory.QueueErrors;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ShareGroupDescribeRequestData;
import org.apache.kafka.common.message.ShareGroupDescribeResponseData;
import org.apache.kafka.common.message.ShareGroupDescribeResponseData.DescribedGroup;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;

/** Describes share groups, with their members. */
record ShareGroupDescribeApi(QueueDirectory directory)
    implements Api<ShareGroupDescribeRequestData> {
  @Override
  public Signature<ShareGroupDescribeRequestData> signature() {
    return new Signature<>(ApiKeys.SHARE_GROUP_DESCRIBE, 1, 1, ShareGroupDescribeRequestData::new);
  }

  @Override
  public void handle(Call call, ShareGroupDescribeRequestData request) {
    var response = new ShareGroupDescribeResponseData();
    Countdown.forEach(
        call,
        new LinkedHashSet<>(request.groupIds()),
        (group, done) -> {
          Consumer<DescribedGroup> add =
              one -> {
                response.groups().add(one);
                done.run();
              };
          if (call.may(AclOperation.DESCRIBE, ResourceType.GROUP, group)) {
            directory.describe(
                new QueueDirectory.Ask(group, call.caller()),
                found -> add.accept(shown(call, request, found)),
                error -> add.accept(failed(group, error)));
          } else {
            add.accept(failed(group, Errors.GROUP_AUTHORIZATION_FAILED));
          }
        },
        () -> call.reply(response));
  }

  private static DescribedGroup shown(
      Call call, ShareGroupDescribeRequestData request, DescribedGroup group) {
    if (!CoordinatorRelay.mayKeep(
        call, new ShareGroupDescribeResponseData().setGroups(List.of(group)))) {
      return failed(group.groupId(), Errors.COORDINATOR_LOAD_IN_PROGRESS);
    }
    boolean maySeeTopics =
        group.members().stream()
            .flatMap(member -> member.subscribedTopicNames().stream())
            .distinct()
            .allMatch(topic -> call.may(AclOperation.DESCRIBE, ResourceType.TOPIC, topic));
    if (!maySeeTopics) {
      return failed(group.groupId(), Errors.TOPIC_AUTHORIZATION_FAILED);
    }
    return request.includeAuthorizedOperations()
        ? group.setAuthorizedOperations(
            call.authorizedOperations(ResourceType.GROUP, group.groupId()))
        : group;
  }

  private static DescribedGroup failed(String group, Errors error) {
    return new DescribedGroup()
        .setGroupId(group)
        .setErrorCode(error.code())
        .setErrorMessage(QueueErrors.explain(error));
  }
}
