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
import org.apache.kafka.common.resource.ResourceType;

/** Describes groups and their members, asking each group's coordinator. */
record DescribeGroupsApi(CoordinatorRelay relay) implements Api<DescribeGroupsRequestData> {
  private static final short FIRST_VERSION_WITH_NOT_FOUND = 6;

  @Override
  public Signature<DescribeGroupsRequestData> signature() {
    return new Signature<>(ApiKeys.DESCRIBE_GROUPS, 0, 6, DescribeGroupsRequestData::new);
  }

  @Override
  public void handle(Call call, DescribeGroupsRequestData request) {
    var response = new DescribeGroupsResponseData();
    Countdown.forEach(
        call,
        new LinkedHashSet<>(request.groups()),
        (group, done) ->
            relay.send(
                call,
                AclOperation.DESCRIBE,
                group,
                new DescribeGroupsRequestData().setGroups(List.of(group)),
                error -> new DescribeGroupsResponseData().setGroups(List.of(failed(group, error))),
                one -> {
                  response.groups().add(shown(call, request, one));
                  done.run();
                }),
        () -> call.reply(response));
  }

  private static DescribedGroup shown(
      Call call, DescribeGroupsRequestData request, DescribeGroupsResponseData one) {
    DescribedGroup group = one.groups().getFirst();
    if (!CoordinatorRelay.mayKeep(call, one)) {
      return failed(group.groupId(), Errors.COORDINATOR_LOAD_IN_PROGRESS);
    }
    if (group.groupState().equals("Dead") && call.version() >= FIRST_VERSION_WITH_NOT_FOUND) {
      group.setErrorCode(Errors.GROUP_ID_NOT_FOUND.code());
      group.setErrorMessage("Group " + group.groupId() + " not found.");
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
