package dev.keelson.kafka.groups;

import dev.keelson.group.GroupReply;
import dev.keelson.group.Groups;
import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.network.Countdown;
import java.util.List;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;

/** Lists the groups that this node coordinates, and that the client may see. */
record ListGroupsApi(Groups groups) implements Api<ListGroupsRequestData> {
  @Override
  public Signature<ListGroupsRequestData> signature() {
    return new Signature<>(ApiKeys.LIST_GROUPS, 0, 5, ListGroupsRequestData::new);
  }

  @Override
  public void handle(Call call, ListGroupsRequestData request) {
    var response = new ListGroupsResponseData();
    var parts = new Countdown(() -> call.reply(response));
    GroupReply<ListGroupsResponseData> merge =
        GroupReply.to(
            some -> {
              if (some.errorCode() == Errors.NONE.code() && CoordinatorRelay.mayKeep(call, some)) {
                some.groups().stream()
                    .filter(group -> shows(call, request, group))
                    .forEach(response.groups()::add);
              } else {
                // Unlike NOT_COORDINATOR, this makes a client ask the same node again.
                response.setErrorCode(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
              }
              parts.end();
            },
            error -> new ListGroupsResponseData().setErrorCode(error.code()));
    for (long partitionId : groups.listedPartitions()) {
      parts.begin();
      groups.list(partitionId, call.version(), merge);
    }
    parts.seal();
  }

  private static boolean shows(Call call, ListGroupsRequestData request, ListedGroup group) {
    return passes(request.statesFilter(), group.groupState())
        && passes(request.typesFilter(), group.groupType())
        && (call.may(AclOperation.DESCRIBE, ResourceType.CLUSTER, Resource.CLUSTER_NAME)
            || call.may(AclOperation.DESCRIBE, ResourceType.GROUP, group.groupId()));
  }

  private static boolean passes(List<String> filter, String value) {
    return filter.isEmpty() || filter.stream().anyMatch(value::equalsIgnoreCase);
  }
}
