package dev.keelson.kafka.groups;

import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.network.Countdown;
import java.util.LinkedHashSet;
import java.util.List;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResult;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/** Deletes groups that have no members, with their offsets. */
record DeleteGroupsApi(CoordinatorRelay relay) implements Api<DeleteGroupsRequestData> {
  @Override
  public Signature<DeleteGroupsRequestData> signature() {
    return new Signature<>(ApiKeys.DELETE_GROUPS, 0, 3, DeleteGroupsRequestData::new);
  }

  @Override
  public void handle(Call call, DeleteGroupsRequestData request) {
    var response = new DeleteGroupsResponseData();
    var parts = new Countdown(() -> call.reply(response));
    for (String group : new LinkedHashSet<>(request.groupsNames())) {
      parts.begin();
      relay.send(
          call,
          AclOperation.DELETE,
          group,
          new DeleteGroupsRequestData().setGroupsNames(List.of(group)),
          error -> failed(group, error),
          one -> {
            one.results().forEach(result -> response.results().add(result.duplicate()));
            parts.end();
          });
    }
    parts.seal();
  }

  private static DeleteGroupsResponseData failed(String group, Errors error) {
    var response = new DeleteGroupsResponseData();
    response.results().add(new DeletableGroupResult().setGroupId(group).setErrorCode(error.code()));
    return response;
  }
}
