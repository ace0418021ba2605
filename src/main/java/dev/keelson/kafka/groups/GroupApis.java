package dev.keelson.kafka.groups;

import dev.keelson.group.Groups;
import dev.keelson.kafka.KafkaListener;

/** Adds consumer groups to a door. */
public final class GroupApis {
  private GroupApis() {}

  public static void register(KafkaListener listener, Groups groups) {
    var relay = new CoordinatorRelay(groups);
    listener.register(new FindCoordinatorApi(groups));
    listener.register(new JoinGroupApi(relay));
    listener.register(new SyncGroupApi(relay));
    listener.register(new HeartbeatApi(relay));
    listener.register(new LeaveGroupApi(relay));
    listener.register(new OffsetCommitApi(relay));
    listener.register(new OffsetFetchApi(relay));
    listener.register(new OffsetDeleteApi(relay));
    listener.register(new ListGroupsApi(groups));
    listener.register(new DescribeGroupsApi(relay));
    listener.register(new DeleteGroupsApi(relay));
  }
}
