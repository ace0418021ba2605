package dev.keelson.kafka.groups;

import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.protocol.ApiKeys;

/** Removes members without waiting for their sessions to end. */
record LeaveGroupApi(CoordinatorRelay relay) implements Api<LeaveGroupRequestData> {
  @Override
  public Signature<LeaveGroupRequestData> signature() {
    return new Signature<>(ApiKeys.LEAVE_GROUP, 0, 5, LeaveGroupRequestData::new);
  }

  @Override
  public void handle(Call call, LeaveGroupRequestData request) {
    relay.send(
        call,
        AclOperation.READ,
        request.groupId(),
        request,
        error -> new LeaveGroupResponseData().setErrorCode(error.code()),
        call::reply);
  }
}
