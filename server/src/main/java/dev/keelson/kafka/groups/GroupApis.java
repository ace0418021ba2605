package dev.keelson.kafka.groups;

import dev.keelson.cluster.Cluster;
import dev.keelson.group.Groups;
import dev.keelson.kafka.network.ApiRegistry;
import dev.keelson.kafka.routing.AbsentReplicas;
import dev.keelson.kafka.routing.MetadataWaiters;
import dev.keelson.kafka.routing.Routing;
import dev.keelson.loop.Loop;
import dev.keelson.queue.directory.QueueDirectory;
import dev.keelson.transaction.Transactions;

/** Registers the APIs for consumer groups. */
public final class GroupApis {
  private GroupApis() {}

  public static void register(
      ApiRegistry registry,
      Loop loop,
      Groups groups,
      Transactions transactions,
      Cluster cluster,
      MetadataWaiters waiters,
      Routing routing) {
    var relay = new CoordinatorRelay(groups, cluster);
    registry.register(
        new FindCoordinatorApi(groups, transactions, routing, new AbsentReplicas(routing)));
    registry.register(new JoinGroupApi(relay));
    registry.register(new SyncGroupApi(relay));
    registry.register(new HeartbeatApi(relay));
    registry.register(new LeaveGroupApi(relay));
    registry.register(new ConsumerGroupHeartbeatApi(relay));
    registry.register(new ConsumerGroupDescribeApi(relay));
    registry.register(new OffsetCommitApi(relay, cluster, waiters));
    registry.register(new OffsetFetchApi(relay, cluster, waiters));
    registry.register(new OffsetDeleteApi(relay, cluster, waiters));
    registry.register(new ListGroupsApi(loop, groups));
    registry.register(new DescribeGroupsApi(relay));
    registry.register(new DeleteGroupsApi(relay));
  }

  /** Adds the APIs for share groups, but for those that take and acknowledge jobs. */
  public static void registerForQueues(
      ApiRegistry registry, Groups groups, QueueDirectory directory, MetadataWaiters waiters) {
    var relay = new CoordinatorRelay(groups, directory.cluster());
    registry.register(new ShareGroupHeartbeatApi(relay, directory));
    registry.register(new ShareGroupDescribeApi(directory));
    registry.register(new DescribeShareGroupOffsetsApi(directory, waiters));
    registry.register(new AlterShareGroupOffsetsApi(directory, waiters));
    registry.register(new DeleteShareGroupOffsetsApi(relay, directory, waiters));
  }
}
