package dev.keelson.kafka.groups;

import dev.keelson.group.Groups;
import dev.keelson.kafka.KafkaDoor;

/** Adds consumer groups to a door. */
public final class GroupApis {
  private GroupApis() {}

  public static void register(KafkaDoor door, Groups groups) {
    var relay = new Relay(groups);
    door.register(new FindCoordinatorApi(groups));
    door.register(new JoinGroupApi(relay));
    door.register(new SyncGroupApi(relay));
    door.register(new HeartbeatApi(relay));
    door.register(new LeaveGroupApi(relay));
    door.register(new OffsetCommitApi(relay));
    door.register(new OffsetFetchApi(relay));
    door.register(new OffsetDeleteApi(relay));
    door.register(new ListGroupsApi(groups));
    door.register(new DescribeGroupsApi(relay));
    door.register(new DeleteGroupsApi(relay));
  }
}
