package dev.keelson.kafka.groups;

import dev.keelson.kafka.Api;
import dev.keelson.kafka.Call;
import java.util.LinkedHashSet;
import java.util.List;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.protocol.ApiKeys;

/** Describes groups and their members, asking each group's coordinator. */
record DescribeGroupsApi(Relay relay) implements Api<DescribeGroupsRequestData> {
  @Override
  public Signature<DescribeGroupsRequestData> signature() {
    return new Signature<>(ApiKeys.DESCRIBE_GROUPS, 0, 5, DescribeGroupsRequestData::new);
  }

  @Override
  public void handle(Call call, DescribeGroupsRequestData request) {

    var response = new DescribeGroupsResponseData();
    Relay.forEach(
        new LinkedHashSet<>(request.groups()),
        (group, finished) ->
            relay.send(
                call,
                AclOperation.DESCRIBE,
                group,
                new DescribeGroupsRequestData().setGroups(List.of(group)),
                error ->
                    new DescribeGroupsResponseData()
                        .setGroups(
                            List.of(
                                new DescribedGroup().setGroupId(group).setErrorCode(error.code()))),
                one -> {
                  response.groups().addAll(one.groups());
                  finished.run();
                }),
        () -> call.reply(response));
  }
}
