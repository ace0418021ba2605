package dev.keelson.cluster.member;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.controller.ControllerClient;
import dev.keelson.cluster.controller.ControllerRequest;
import dev.keelson.cluster.gossip.Gossip;
import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.loop.CoalescedTask;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.ReplicaManager;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Answers the partition layer's questions, and takes its news of finished moves to the controller.
 */
final class PartitionDirectory implements ReplicaManager.Directory {
  private static final long REPORT_GAP_NANOS = Nanos.millis(20);

  private final Cluster cluster;
  private final Gossip gossip;
  private final Registration registration;
  private final ControllerClient client;
  private final CoalescedTask report;
  private final Set<ControllerRequest.SettledMove> arrivals = new LinkedHashSet<>();
  private boolean reporting;

  PartitionDirectory(
      Loop loop,
      Cluster cluster,
      Gossip gossip,
      ControllerClient client,
      Registration registration) {
    this.registration = registration;
    this.gossip = gossip;
    this.cluster = cluster;
    this.client = client;
    report = new CoalescedTask(loop, REPORT_GAP_NANOS, this::report);
  }

  @Override
  public boolean isAfterStart(long version) {
    return registration.isAfterFirstAnswer(version);
  }

  @Override
  public boolean hasCaughtUpWith(int node) {
    return cluster.isSyncedWithController() || gossip.hasCaughtUpWith(node);
  }

  @Override
  public boolean isUp(int node) {
    return cluster.isUp(node);
  }

  @Override
  public List<Integer> replicasOf(long partitionId) {
    Placement placement = cluster.metadata().placement(partitionId);
    return placement == null ? List.of() : placement.replicas();
  }

  @Override
  public int leaderOf(long partitionId) {
    Placement placement = cluster.metadata().placement(partitionId);
    LeaderAndEpoch leader = cluster.leaderOf(partitionId);
    if (placement == null || leader == null) {
      return -1;
    }
    if (cluster.isUp(leader.node()) && placement.slotOf(leader.node()) != null) {
      return leader.node();
    }
    for (ReplicaSlot slot : placement.slots()) {
      if (cluster.isUp(slot.node())) {
        // This node's own replica has been asked already. The leader may only be out of its sight.
        boolean isOwn = slot.node() == cluster.self() && placement.slotOf(leader.node()) != null;
        return isOwn ? leader.node() : slot.node();
      }
    }
    return placement.preferredLeader();
  }

  @Override
  public void settled(long partitionId, long version) {
    arrivals.add(new ControllerRequest.SettledMove(partitionId, version));
    report.ask();
  }

  /** A report that fails is not kept, as the partition's leader repeats it. */
  private void report() {
    if (!reporting && !arrivals.isEmpty()) {
      reporting = true;
      var request = new ControllerRequest.Settled(List.copyOf(arrivals));
      arrivals.clear();
      client.send(
          request,
          _ -> {
            reporting = false;
            report.ask();
          });
    }
  }
}
