package dev.keelson.kafka.groups;

import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.protocol.ApiKeys;

/** Keeps a member's session alive, and tells it of a rebalance. */
record HeartbeatApi(CoordinatorRelay relay) implements Api<HeartbeatRequestData> {
  @Override
  public Signature<HeartbeatRequestData> signature() {
    return new Signature<>(ApiKeys.HEARTBEAT, 0, 4, HeartbeatRequestData::new);
  }

  @Override
  public void handle(Call call, HeartbeatRequestData request) {
    relay.send(
        call,
        AclOperation.READ,
        request.groupId(),
        request,
        error -> new HeartbeatResponseData().setErrorCode(error.code()),
        call::reply);
  }
}
