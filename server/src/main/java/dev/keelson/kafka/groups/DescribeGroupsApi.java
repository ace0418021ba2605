package dev.keelson.kafka.groups;

import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.network.Countdown;
import java.util.LinkedHashSet;
import java.util.List;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** Describes groups and their members, asking each group's coordinator. */
record DescribeGroupsApi(CoordinatorRelay relay) implements Api<DescribeGroupsRequestData> {
  @Override
  public Signature<DescribeGroupsRequestData> signature() {
    return new Signature<>(ApiKeys.DESCRIBE_GROUPS, 0, 5, DescribeGroupsRequestData::new);
  }

  @Override
  public void handle(Call call, DescribeGroupsRequestData request) {
    var response = new DescribeGroupsResponseData();
    var parts = new Countdown(() -> call.reply(response));
    for (String group : new LinkedHashSet<>(request.groups())) {
      parts.begin();
      relay.send(
          call,
          AclOperation.DESCRIBE,
          group,
          new DescribeGroupsRequestData().setGroups(List.of(group)),
          error -> failed(group, error),
          one -> {
            var kept =
                CoordinatorRelay.mayKeep(call, one)
                    ? one
                    : failed(group, Errors.COORDINATOR_LOAD_IN_PROGRESS);
            response.groups().addAll(kept.groups());
            parts.end();
          });
    }
    parts.seal();
  }

  private static DescribeGroupsResponseData failed(String group, Errors error) {
    return new DescribeGroupsResponseData()
        .setGroups(List.of(new DescribedGroup().setGroupId(group).setErrorCode(error.code())));
  }
}
