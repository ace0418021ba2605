package dev.keelson.cluster.member;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.controller.ControllerClient;
import dev.keelson.cluster.controller.ControllerRequest;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataCache;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.loop.CoalescedTask;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Assignment;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.ReplicaManager;
import dev.keelson.store.Store;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.agrona.collections.Int2IntCounterMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's replicas, and the note from which it restarts, in step with its metadata. A
 * replica is created at once, but deleted only when a restart could no longer bring its slot back.
 */
final class ReplicaReconciler {
  private record WantedReplica(Assignment assignment, long generation) {}

  private static final Logger LOG = LoggerFactory.getLogger(ReplicaReconciler.class);
  private static final long REPORT_GAP_NANOS = Nanos.millis(20);

  private final int self;
  private final MetadataCheckpoint checkpoint;
  private final ReplicaManager replicaManager;
  private final MetadataCache cache;
  private final ControllerClient client;
  private final CoalescedTask report;
  private final Runnable coReplicasChanged;

  /** What the metadata gives this node. */
  private final Map<Long, WantedReplica> wanted = new TreeMap<>();

  /** How many slots of those partitions each node has. */
  private final Int2IntCounterMap slotsByNode = new Int2IntCounterMap(0);

  /** The version that {@link #wanted} reflects, or -1 before the first. */
  private long wantedVersion = -1;

  private long savedVersion;
  private boolean reporting;

  ReplicaReconciler(
      int self,
      Loop loop,
      Store store,
      ReplicaManager replicaManager,
      MetadataCache cache,
      ControllerClient client,
      Runnable coReplicasChanged) {
    this.self = self;
    this.replicaManager = replicaManager;
    this.cache = cache;
    this.client = client;
    this.coReplicasChanged = coReplicasChanged;
    report = new CoalescedTask(loop, REPORT_GAP_NANOS, this::reportDeletions);
    checkpoint = new MetadataCheckpoint(loop, store, cache, this::deletionAsOfNow);
    cache.onChange(
        touched -> {
          if (touched.partitionIds().stream().anyMatch(this::returnsOldSlot)) {
            LOG.warn(
                "A recovery of the controller has undone changes that this node had acted on."
                    + " It keeps its data, and rejoins every stream as a learner.");
            replicaManager.salvage().renewIncarnation();
          }
          touched.partitionIds().forEach(this::refresh);
          wantedVersion = cache.version();
          checkpoint.save();
        });
  }

  /** Starts from the note, or from the cluster's first metadata if there is none. */
  void recover(Metadata first) {
    cache.replace(checkpoint.recover(first));
    deletionAsOfNow().run();
  }

  /** The other nodes with which this one shares a partition. */
  Set<Integer> coReplicas() {
    var nodes = new TreeSet<Integer>();
    slotsByNode.forEach((node, _) -> nodes.add(node));
    nodes.remove(self);
    return nodes;
  }

  /**
   * Whether the node is given a slot that it had lost, by a change that a recovery of the
   * controller has undone. The replica may have been deleted, and an empty one must not vote under
   * its name.
   */
  private boolean returnsOldSlot(long partitionId) {
    Placement placement = cache.metadata().placement(partitionId);
    ReplicaSlot slot = placement == null ? null : placement.slotOf(self);
    WantedReplica before = wanted.get(partitionId);
    return slot != null
        && slot.generation() <= wantedVersion
        && (before == null || before.generation() != slot.generation());
  }

  private void refresh(long partitionId) {
    Placement placement = cache.metadata().placement(partitionId);
    if (placement != null) {
      replicaManager.salvage().fence(partitionId, placement.recovery().version());
    }
    WantedReplica holding = wantedReplicaOf(partitionId);
    WantedReplica before = wanted.get(partitionId);
    if (Objects.equals(holding, before)) {
      return;
    }
    countSlots(before, -1);
    countSlots(holding, 1);
    if (holding == null) {
      wanted.remove(partitionId);
    } else {
      wanted.put(partitionId, holding);
      assign(holding.assignment());
    }
    coReplicasChanged.run();
  }

  private void countSlots(@Nullable WantedReplica holding, int sign) {
    if (holding != null) {
      holding.assignment().slots().forEach(slot -> slotsByNode.addAndGet(slot.node(), sign));
      holding.assignment().leaving().forEach(slot -> slotsByNode.addAndGet(slot.node(), sign));
    }
  }

  /**
   * A recovered controller's log holds only what follows the recovered metadata. So a node takes a
   * slot there only once a restart could not leave it with the log and older metadata.
   */
  private void assign(Assignment assignment) {
    if (assignment.partitionId() != Cluster.CONTROLLER_PARTITION
        || savedVersion >= assignment.recovery().version()) {
      replicaManager.assign(assignment);
    }
  }

  private @Nullable WantedReplica wantedReplicaOf(long partitionId) {
    Placement placement = cache.metadata().placement(partitionId);
    ReplicaSlot slot = placement == null ? null : placement.slotOf(self);
    if (placement == null || slot == null) {
      return null;
    }
    Topic topic = cache.metadata().topicOf(partitionId);
    var assignment =
        new Assignment(
            partitionId,
            placement.version(),
            placement.slots(),
            placement.leaving(),
            placement.founders(),
            topic == null ? -1 : topic.settings().retentionMillis(),
            topic == null ? -1 : topic.settings().retentionBytes(),
            placement.recovery());
    return new WantedReplica(assignment, slot.generation());
  }

  /** To be run once the present version is durable, whatever has changed by then. */
  private Runnable deletionAsOfNow() {
    var generations = new HashMap<Long, Long>();
    wanted.forEach((partitionId, holding) -> generations.put(partitionId, holding.generation()));
    long version = cache.version();
    return () -> {
      long before = savedVersion;
      savedVersion = version;
      replicaManager.deleteUnassigned(version, generations).forEach(this::takeNewSlot);
      WantedReplica controller = wanted.get(Cluster.CONTROLLER_PARTITION);
      if (controller != null && before < controller.assignment().recovery().version()) {
        assign(controller.assignment());
      }
      report.ask();
    };
  }

  /**
   * Says so until the metadata shows that the controller has heard: see {@link PendingDeletions}.
   */
  private void reportDeletions() {
    if (!reporting && cache.metadata().pendingDeletions().awaits(self, savedVersion)) {
      reporting = true;
      client.send(
          new ControllerRequest.Checkpointed(self, savedVersion),
          _ -> {
            reporting = false;
            report.ask();
          });
    }
  }

  /** A slot that was given while the replica of an earlier one was still here has had to wait. */
  private void takeNewSlot(long partitionId) {
    WantedReplica holding = wanted.get(partitionId);
    if (holding != null) {
      assign(holding.assignment());
    }
  }
}
