package dev.keelson.cluster.member;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.Migration;
import dev.keelson.cluster.controller.ControllerClient;
import dev.keelson.cluster.controller.ControllerRequest;
import dev.keelson.cluster.gossip.Gossip;
import dev.keelson.cluster.metadata.Hash;
import dev.keelson.cluster.metadata.LastOpening;
import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.loop.Loop;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.ReplicaManager;
import dev.keelson.partition.ReplicaManager.Versions;
import dev.keelson.partition.Roster;
import dev.keelson.partition.milestone.Milestone;
import dev.keelson.schema.Feature;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Answers the partition layer's questions, and reports its finished moves to the controller. */
final class PartitionDirectory implements ReplicaManager.Directory {

  private final Loop loop;
  private final Cluster cluster;
  private final Gossip gossip;
  private final ControllerReporter reporter;
  private final MetadataBarrier barrier;
  private final CleanupGrants grants;
  private final ReplicaReconciler reconciler;
  private final Set<ControllerRequest.SettledMove> unreported = new LinkedHashSet<>();

  PartitionDirectory(
      Loop loop,
      Cluster cluster,
      Gossip gossip,
      ControllerClient client,
      MetadataBarrier barrier,
      CleanupGrants grants,
      ReplicaReconciler reconciler) {
    this.gossip = gossip;
    this.loop = loop;
    this.cluster = cluster;
    reporter = new ControllerReporter(loop, client, this::nextReport);
    this.barrier = barrier;
    this.grants = grants;
    this.reconciler = reconciler;
  }

  @Override
  public boolean isHidden(long partitionId) {
    return cluster.metadata().isHidden(partitionId);
  }

  @Override
  public boolean mayHaveBeenDeletedUnsaved(long partitionId, long generation) {
    Metadata metadata = cluster.metadata();
    return metadata.placement(partitionId) == null
        && ValueFamily.ARCHIVE.has(metadata, ValueFamily.ONLY)
        && !ValueFamily.ERASED.has(metadata, partitionId)
        && (metadata.isMigrating() || generation < metadata.featureLevel().version());
  }

  @Override
  public void whenMetadataIsCurrent(Runnable done) {
    // The answer reaches the caller's shard after the assignments that were sent to it before.
    Loop caller = loop.loops().current();
    loop.execute(() -> barrier.await(() -> caller.execute(done)));
  }

  @Override
  public void whenCleanupIsGranted(long partitionId, Runnable done) {
    Loop caller = loop.loops().current();
    loop.execute(
        () -> grants.await(partitionId, () -> reconciler.whenAssigned(() -> caller.execute(done))));
  }

  @Override
  public boolean isComparingLogs() {
    return Migration.isFromBeforeGrants(cluster.metadata());
  }

  @Override
  public boolean isDead(int node) {
    return ValueFamily.DEAD_NODES.has(cluster.metadata(), node);
  }

  @Override
  public boolean isUp(int node) {
    return cluster.isUp(node);
  }

  @Override
  public List<Integer> replicasOf(long partitionId) {
    Placement placement = cluster.metadata().placement(partitionId);
    return placement == null
        ? List.of()
        : placement.allSlots().stream().map(ReplicaSlot::node).toList();
  }

  @Override
  public List<Integer> activeNodes() {
    return cluster.metadata().nodes().stream()
        .filter(node -> node.state() == Node.State.ACTIVE)
        .map(Node::id)
        .toList();
  }

  @Override
  public String rackOf(int id) {
    Node node = cluster.metadata().node(id);
    return node == null ? "" : node.rack();
  }

  @Override
  public @Nullable Versions versionsOf(long partitionId) {
    Placement placement = cluster.metadata().placement(partitionId);
    return placement == null
        ? null
        : new Versions(placement.version(), placement.recovery().version());
  }

  @Override
  public long placeOf(long partitionId) {
    Topic topic = cluster.metadata().topicOf(partitionId);
    return topic == null ? 0 : Hash.of(Hash.of(topic.name()), topic.numberOf(partitionId));
  }

  @Override
  public long streamOf(long partitionId) {
    Topic topic = cluster.metadata().topicOf(partitionId);
    return topic == null ? partitionId : topic.partitionId(0);
  }

  @Override
  public boolean isOn(Feature feature) {
    return cluster.metadata().isOn(feature);
  }

  @Override
  public Milestone latestMilestoneOf(long partitionId) {
    Metadata metadata = cluster.metadata();
    Topic topic = metadata.topicOf(partitionId);
    return new Milestone(
        LastOpening.versionFor(partitionId, metadata),
        topic == null || topic.earlierCounts().isEmpty() ? 0 : topic.partitions());
  }

  @Override
  public long contentVersion() {
    return cluster.metadata().contentVersion();
  }

  @Override
  public boolean predatesLevelSix(long partitionId) {
    Topic topic = cluster.metadata().topicOf(partitionId);
    return topic != null && !topic.linksProducerKeys();
  }

  @Override
  public long version() {
    return cluster.metadata().version();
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
    for (ReplicaSlot slot : placement.allSlots()) {
      if (cluster.isUp(slot.node())) {
        // The caller has already tried this node's own replica, so name the announced leader
        // instead. That leader may be alive, and merely unreachable from here.
        boolean isOwn = slot.node() == cluster.self() && placement.slotOf(leader.node()) != null;
        return isOwn ? leader.node() : slot.node();
      }
    }
    return placement.preferredLeader();
  }

  @Override
  public void announce(long partitionId, int epoch, Roster roster) {
    loop.execute(() -> gossip.leaders().announce(partitionId, epoch, roster));
  }

  @Override
  public void renewSlot(long partitionId, long generation) {
    loop.execute(() -> reconciler.renew(partitionId, generation));
  }

  @Override
  public void settled(long partitionId, long version) {
    loop.execute(
        () -> {
          unreported.add(new ControllerRequest.SettledMove(partitionId, version));
          reporter.reportSoon();
        });
  }

  /**
   * A move is reported once, even if the request fails, because the partition's leader keeps
   * calling {@link #settled} until the placement changes.
   */
  private Optional<ControllerRequest> nextReport() {
    if (unreported.isEmpty()) {
      return Optional.empty();
    }
    var request = new ControllerRequest.Settled(List.copyOf(unreported));
    unreported.clear();
    return Optional.of(request);
  }
}
