package dev.keelson.kafka.groups;

import dev.keelson.kafka.network.Api;
import dev.keelson.kafka.network.Call;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiKeys;

/** Gives a member its partitions, once the group's leader has assigned them. */
record SyncGroupApi(CoordinatorRelay relay) implements Api<SyncGroupRequestData> {
  @Override
  public Signature<SyncGroupRequestData> signature() {
    return new Signature<>(ApiKeys.SYNC_GROUP, 0, 5, SyncGroupRequestData::new);
  }

  @Override
  public void handle(Call call, SyncGroupRequestData request) {
    relay.send(
        call,
        AclOperation.READ,
        request.groupId(),
        request,
        error -> new SyncGroupResponseData().setErrorCode(error.code()),
        CoordinatorRelay.replyIfAwaited(call));
  }
}
