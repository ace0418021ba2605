package dev.keelson.kafka.groups;

import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import dev.keelson.kafka.network.Countdown;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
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
    var groups = new LinkedHashSet<>(request.groupsNames());
    relay.recordDeletions(
        call, signature().key(), groups, "", mayBeSent -> delete(call, groups, mayBeSent));
  }

  private void delete(Call call, Set<String> groups, Predicate<String> mayBeSent) {
    var response = new DeleteGroupsResponseData();
    Countdown.forEach(
        call,
        groups,
        (group, done) -> {
          Consumer<DeleteGroupsResponseData> add =
              one -> {
                response.results().addAll(one.results());
                done.run();
              };
          if (mayBeSent.test(group)) {
            var one = new DeleteGroupsRequestData().setGroupsNames(List.of(group));
            relay.send(call, AclOperation.DELETE, group, one, error -> failed(group, error), add);
          } else {
            add.accept(failed(group, Errors.COORDINATOR_LOAD_IN_PROGRESS));
          }
        },
        () -> call.reply(response));
  }

  private static DeleteGroupsResponseData failed(String group, Errors error) {
    var response = new DeleteGroupsResponseData();
    response.results().add(new DeletableGroupResult().setGroupId(group).setErrorCode(error.code()));
    return response;
  }
}
