package dev.keelson.kafka.groups;

import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.ApiKeys;

/** Joins a group. The answer comes when every member has joined. */
record JoinGroupApi(CoordinatorRelay relay) implements Api<JoinGroupRequestData> {
  @Override
  public Signature<JoinGroupRequestData> signature() {
    return new Signature<>(ApiKeys.JOIN_GROUP, 0, 9, JoinGroupRequestData::new);
  }

  @Override
  public void handle(Call call, JoinGroupRequestData request) {
    relay.send(
        call,
        AclOperation.READ,
        request.groupId(),
        request,
        error -> new JoinGroupResponseData().setErrorCode(error.code()),
        CoordinatorRelay.replyIfAwaited(call));
  }
}
