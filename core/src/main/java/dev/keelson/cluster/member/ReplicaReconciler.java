package dev.keelson.cluster.member;

import dev.keelson.cluster.History;
import dev.keelson.cluster.Migration;
import dev.keelson.cluster.PausedCleanup;
import dev.keelson.cluster.controller.ControllerClient;
import dev.keelson.cluster.controller.ControllerRequest;
import dev.keelson.cluster.controller.ControllerRequest.ForgottenSlot;
import dev.keelson.cluster.metadata.Hash;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataCache;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.metadata.ValueFamily;
import dev.keelson.cluster.table.PartitionTable;
import dev.keelson.loop.CoalescedTask;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Assignment;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.CleanupPolicy;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.partition.ReplicaManager;
import dev.keelson.store.Store;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntSupplier;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.agrona.collections.Int2IntCounterMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this node's replicas, and the checkpoint from which it restarts, in step with its metadata.
 * A replica is created at once, but deleted only once a checkpoint without its slot is durable.
 * Otherwise a restart could bring the slot back with an empty log.
 */
final class ReplicaReconciler {
  /** {@code nameHash} is 0 while its stream is hidden. */
  private record WantedReplica(Assignment assignment, long generation, long nameHash) {
    /** A stream that gives up its name must say where it ended, though its replica stays. */
    boolean continues(WantedReplica before) {
      return generation == before.generation
          && (nameHash == before.nameHash || before.nameHash == 0);
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(ReplicaReconciler.class);

  /** A deletion visits every replica, and thousands may finish setting entries aside together. */
  private static final long DELETION_GAP_NANOS = Nanos.millis(100);

  /** A shard gets its part of this many replicas to delete, and then serves publishes. */
  private static final int REPLICAS_PER_TURN = 256;

  private static final long NO_SLOT = -1;

  private final int self;
  private final IntSupplier incarnation;
  private final MetadataCheckpoint checkpoint;
  private final ReplicaManager replicaManager;
  private final MetadataCache cache;
  private final ControllerReporter reporter;
  private final ForgottenSlots forgotten;

  private final ControllerReporter renewals;
  private final Runnable coReplicasChanged;

  /** The replicas that the metadata assigns to this node, by partition id. */
  private final PartitionTable<WantedReplica> wanted = new PartitionTable<>();

  private final NewReplicas unopened;
  private final DeletedEnds ends = new DeletedEnds();

  /** The partitions that may have a replica here from another slot, and since which version. */
  private final Map<Long, Long> leftovers = new LinkedHashMap<>();

  /**
   * The generations of the logs that this node had at its start, and that no checkpoint has named
   * since. A crash came just after their partitions' creation.
   */
  private final Map<Long, Long> unknownLogs = new HashMap<>();

  private final List<Runnable> awaitingAssignments = new ArrayList<>();

  /** How many slots of those partitions each node has. */
  private final Int2IntCounterMap slotsByNode = new Int2IntCounterMap(0);

  /** The version that {@link #wanted} reflects, or -1 before the first. */
  private long wantedVersion = -1;

  /** No partition from this id on had been created by that version, so this node has held none. */
  private long unheardOfFromId = Long.MAX_VALUE;

  /** Whether {@link #wanted} reflects a pause of cleanup, whose end names no partition. */
  private boolean isCleanupPaused;

  /** The ids of the nodes that {@link #wanted} has last, since they cannot use the archive. */
  private List<String> withoutArchive = List.of();

  /** Whether {@link #wanted} reflects a history in which this node had strayed from the others. */
  private boolean isStray;

  /** Whether an assignment waits for a {@link Migration}. */
  private boolean hasHeldBack;

  private long savedVersion;

  /** The saved version whose deletions every shard has carried out. */
  private long appliedVersion;

  /**
   * For the {@link #leftovers} at {@link #savedVersion}, the generation of this node's slot then.
   */
  private NavigableMap<Long, Long> savedGenerations = new TreeMap<>();

  ReplicaReconciler(
      int self,
      IntSupplier incarnation,
      Loop loop,
      Store store,
      ReplicaManager replicaManager,
      MetadataCache cache,
      ControllerClient client,
      LongPredicate hasLeader,
      Runnable coReplicasChanged) {
    this.self = self;
    this.incarnation = incarnation;
    this.replicaManager = replicaManager;
    this.cache = cache;
    this.coReplicasChanged = coReplicasChanged;
    reporter = new ControllerReporter(loop, client, this::nextDeletionReport);
    store.logs().forEach(log -> unknownLogs.put(log.id(), log.generation()));
    unknownLogs.keySet().forEach(partitionId -> leftovers.put(partitionId, 0L));
    forgotten = new ForgottenSlots(store);

    renewals = new ControllerReporter(loop, client, () -> forgotten.request(self, this::isWanted));
    unopened =
        new NewReplicas(
            loop, hasLeader.or(id -> !isFounderOf(id)), this::prefersThisNode, this::refresh);
    checkpoint = new MetadataCheckpoint(loop, self, store, cache, this::deletionAsOfNow);
    var deletion = new CoalescedTask(loop, DELETION_GAP_NANOS, this::deleteUnassigned);
    replicaManager.onSetAside(
        partitionId -> {
          logNameOf(partitionId);
          takeNewSlot(partitionId);
          deletion.ask();
        });
    cache.onChange(
        changed -> {
          List<String> lackedArchive = withoutArchive;
          withoutArchive = ValueFamily.WITHOUT_ARCHIVE.names(cache.metadata());
          List<Long> own = changed.partitionIds().stream().filter(this::concernsThisNode).toList();
          forgotten.addAll(own.stream().filter(this::returnsOldSlot).map(this::slotIn).toList());
          var created = new ArrayList<Long>();
          for (long partitionId : own) {
            if (partitionId >= unheardOfFromId
                && !isStray
                && !leftovers.containsKey(partitionId)
                && !wanted.contains(partitionId)) {
              created.add(partitionId);
            } else {
              refresh(partitionId);
            }
          }
          unopened.addAll(created);
          if (isCleanupPaused != PausedCleanup.isOn(cache.metadata())
              || !lackedArchive.equals(withoutArchive)) {
            wanted.values().forEach(each -> refresh(each.assignment().partitionId()));
          }
          isCleanupPaused = PausedCleanup.isOn(cache.metadata());
          wantedVersion = cache.version();
          unheardOfFromId = cache.metadata().nextPartitionId();
          if (changed.delta() == null) {
            isStray = History.lineageOf(cache.metadata()).size() == 1;
          }
          checkpoint.save();
        });
  }

  /** A node that has lost its disk takes no part in a partition's first election. */
  private boolean isFounderOf(long partitionId) {
    Placement placement = cache.metadata().placement(partitionId);
    ReplicaSlot slot = placement == null ? null : placement.slotOf(self);
    return placement != null
        && slot != null
        && placement.initialVoters().contains(slot.member(incarnation.getAsInt()));
  }

  private boolean prefersThisNode(long partitionId) {
    Placement placement = cache.metadata().placement(partitionId);
    return placement != null && placement.preferredLeader() == self;
  }

  private boolean concernsThisNode(long partitionId) {
    Placement placement = cache.metadata().placement(partitionId);
    boolean hasSlot = placement != null && placement.slotOf(self) != null;
    return (hasSlot || wanted.contains(partitionId) || leftovers.containsKey(partitionId))
        && !unopened.isWaiting(partitionId);
  }

  private long wantedGeneration(long partitionId) {
    WantedReplica replica = wanted.get(partitionId);
    return replica == null ? NO_SLOT : replica.generation();
  }

  /** Starts from the checkpoint, or from the cluster's first metadata if there is none. */
  void recover(Metadata first) {
    cache.replace(checkpoint.recover(first));
    for (WantedReplica replica : wanted.values()) {
      if (unknownLogs.remove(replica.assignment().partitionId(), replica.generation())) {
        leftovers.remove(replica.assignment().partitionId());
      }
    }
    deletionAsOfNow().run();
  }

  /**
   * Runs {@code done} once the replicas have been sent the present settings. After a recovery that
   * waits for a checkpoint: see {@link #assign}.
   */
  void whenAssigned(Runnable done) {
    if (savedVersion >= cache.metadata().lastRecoveryVersion()) {
      done.run();
    } else {
      awaitingAssignments.add(done);
    }
  }

  /** Asks the controller for a new slot in place of this one, until it has been given. */
  void renew(long partitionId, long generation) {
    forgotten.addAll(List.of(new ForgottenSlot(partitionId, generation)));
    renewals.reportSoon();
  }

  /** The other nodes with which this one shares a partition. */
  Set<Integer> coReplicas() {
    var nodes = new TreeSet<Integer>();
    slotsByNode.forEach((node, _) -> nodes.add(node));
    nodes.remove(self);
    return nodes;
  }

  /**
   * Whether this node is given back a slot that it had lost. That happens when a recovery of the
   * controller undoes a move. The replica may have been deleted meanwhile, and an empty replica
   * must not vote under the old one's member id. Nor must a node that has strayed keep a log that
   * the others have continued otherwise.
   */
  private boolean returnsOldSlot(long partitionId) {
    Placement placement = cache.metadata().placement(partitionId);
    ReplicaSlot slot = placement == null ? null : placement.slotOf(self);
    WantedReplica before = wanted.get(partitionId);
    if (isStray && placement != null && placement.allSlots().size() > 1) {
      return slot != null && slot.generation() <= wantedVersion;
    }
    return slot != null
        && slot.generation() <= wantedVersion
        && partitionId < unheardOfFromId
        && slot.generation() != unknownLogs.getOrDefault(partitionId, -1L)
        && (before == null || before.generation() != slot.generation());
  }

  private ForgottenSlot slotIn(long partitionId) {
    return new ForgottenSlot(
        partitionId, Objects.requireNonNull(wantedReplicaOf(partitionId)).generation());
  }

  private boolean isWanted(ForgottenSlot slot) {
    return wantedGeneration(slot.partitionId()) == slot.generation();
  }

  private void refresh(long partitionId) {
    WantedReplica replica = wantedReplicaOf(partitionId);
    if (replica == null || replica.generation() != unknownLogs.getOrDefault(partitionId, -1L)) {
      unknownLogs.remove(partitionId);
    }
    // The history that this node leaves may have recovered the partition later than the new one.
    long recovered =
        Math.max(recoveryOf(partitionId).version(), wantedVersion < historyId() ? historyId() : 0);
    replicaManager
        .recovery()
        .fence(
            partitionId,
            recovered,
            replica == null || forgotten.contains(partitionId, replica.generation())
                ? -1
                : replica.generation());
    WantedReplica before = wanted.get(partitionId);
    if (Objects.equals(replica, before)) {
      return;
    }
    if (before != null && (replica == null || !replica.continues(before))) {
      leftovers.put(partitionId, cache.version());
      ends.onUnassigned(partitionId, before.nameHash());
    }
    noteRegistration();
    countSlots(before, -1);
    countSlots(replica, 1);
    if (replica == null) {
      wanted.remove(partitionId);
    } else {
      wanted.put(partitionId, replica);
      assign(replica);
    }
    coReplicasChanged.run();
  }

  private void countSlots(@Nullable WantedReplica replica, int sign) {
    if (replica != null) {
      replica
          .assignment()
          .slotsAndLeaving()
          .forEach(slot -> slotsByNode.addAndGet(slot.node(), sign));
    }
  }

  /**
   * A node acts on a recovery only once that is in its checkpoint. Otherwise a restart could pair a
   * log with metadata that does not know it, and the next recovery would set the last copy aside.
   */
  private void assign(WantedReplica replica) {
    Assignment assignment = replica.assignment();
    if (isFolderUnmarked() && assignment.partitionId() != ReplicaManager.CONTROLLER_PARTITION) {
      hasHeldBack = true;
    } else if (savedVersion >= Math.max(historyId(), assignment.recovery().version())
        && !forgotten.contains(assignment.partitionId(), replica.generation())) {
      replicaManager.assign(assignment);
    }
  }

  /** A replica with no assignment takes no message, and so stores nothing in a newer format. */
  private boolean isFolderUnmarked() {
    Metadata metadata = cache.metadata();
    return Migration.isGathering(metadata)
        || (metadata.isMigrating() && savedVersion < metadata.featureLevel().version());
  }

  private long historyId() {
    return History.idOf(cache.metadata());
  }

  private @Nullable WantedReplica wantedReplicaOf(long partitionId) {
    Placement placement = cache.metadata().placement(partitionId);
    ReplicaSlot slot = placement == null ? null : placement.slotOf(self);
    if (placement == null || slot == null) {
      return null;
    }
    Topic topic = cache.metadata().ownerOf(partitionId);
    var assignment =
        new Assignment(
            partitionId,
            placement.version(),
            inOrderOfPreference(placement.slots()),
            placement.leaving(),
            placement.initialVoters(),
            placement.isUnsettled(),
            topic == null
                ? CleanupPolicy.KEEP_ALL
                : PausedCleanup.policyOf(topic, cache.metadata()),
            placement.recovery(),
            topic == null ? 1 : topic.settings().minInSyncReplicas(),
            topic == null ? 0 : topic.hiddenAt(),
            topic == null ? Assignment.Resumption.NONE : topic.resumption(),
            placement.spares());
    return new WantedReplica(
        assignment,
        slot.generation(),
        topic == null || topic.isHidden() ? 0 : Hash.of(topic.name()));
  }

  private void noteRegistration() {
    Node known = cache.metadata().node(self);
    ends.onMetadata(
        cache.version(), known != null && known.incarnation() == incarnation.getAsInt());
  }

  /**
   * Returns a task that deletes the replicas which the current version does not assign to this
   * node. It is run once that version is durable, and ignores any later changes.
   */
  private Runnable deletionAsOfNow() {
    noteRegistration();

    var generations = new TreeMap<Long, Long>();
    leftovers
        .keySet()
        .forEach(partitionId -> generations.put(partitionId, wantedGeneration(partitionId)));
    long version = cache.version();
    return () -> {
      long before = savedVersion;
      savedVersion = version;
      savedGenerations = generations;
      if (hasHeldBack || before < cache.metadata().lastRecoveryVersion()) {
        hasHeldBack = false;
        wanted.values().forEach(this::assign);
      }
      List<Runnable> waiting = List.copyOf(awaitingAssignments);
      awaitingAssignments.clear();
      waiting.forEach(this::whenAssigned);
      deleteUnassigned();
      forgotten.retain(
          slot -> isWanted(slot) || leftovers.getOrDefault(slot.partitionId(), 0L) > version);
      renewals.reportSoon();
    };
  }

  /** The store names its files after the partition's id, which an operator does not know. */
  private void logNameOf(long partitionId) {
    Topic topic = cache.metadata().topicOf(partitionId);
    if (topic != null) {
      LOG.info("partition {} is {}/{}", partitionId, topic.name(), topic.numberOf(partitionId));
    }
  }

  private void deleteUnassigned() {
    deleteUnassignedAfter(Long.MIN_VALUE);
  }

  private void deleteUnassignedAfter(long lastId) {
    if (savedVersion < cache.metadata().lastRecoveryVersion()) {
      return; // A log that is to be kept has yet to get its new slot.
    }
    if (isFolderUnmarked()) {
      return; // The pause of an old recovery, which keeps some logs, is yet to be recorded.
    }
    long version = savedVersion;
    List<Long> ids =
        savedGenerations.tailMap(lastId, false).keySet().stream().limit(REPLICAS_PER_TURN).toList();
    var generations = new TreeMap<Long, Long>();
    for (long partitionId : ids) {
      long generation = Objects.requireNonNull(savedGenerations.get(partitionId));
      Long unknown = unknownLogs.get(partitionId);
      if (unknown == null || generation != NO_SLOT || !mayBeWanted(partitionId, unknown)) {
        unknownLogs.remove(partitionId);
        generations.put(partitionId, generation);
      }
    }
    replicaManager.deleteUnassigned(
        version,
        generations,
        this::recoveryOf,
        deletions -> {
          deletions.forEach((id, deletion) -> ends.onDeletion(id, deletion, version));
          ends.retainFor(cache.metadata().pendingDeletions());
          deletions.forEach(
              (partitionId, deletion) -> {
                if (deletion.isDone()) {
                  leftovers.computeIfPresent(
                      partitionId, (_, since) -> since <= version ? null : since);
                  takeNewSlot(partitionId);
                }
              });
          if (ids.size() < REPLICAS_PER_TURN) {
            appliedVersion = Math.max(appliedVersion, version);
            reporter.reportSoon();
          } else if (version == savedVersion) {
            deleteUnassignedAfter(ids.getLast());
          }
        });
  }

  /** Until the operator stops waiting, a node may return with a creation that was undone. */
  private boolean mayBeWanted(long partitionId, long generation) {
    Metadata metadata = cache.metadata();
    return generation > savedVersion
        || wanted.contains(partitionId)
        || (PausedCleanup.isOn(metadata) && History.isYetToMerge(generation, metadata));
  }

  /** The shards call this too. */
  private RecoveryPoint recoveryOf(long partitionId) {
    Placement placement = cache.metadata().placement(partitionId);
    return placement == null ? RecoveryPoint.NONE : placement.recovery();
  }

  /**
   * Reports this node's checkpoint again and again, until the metadata shows that no deletion is
   * waiting for it: see {@link PendingDeletions}.
   */
  private Optional<ControllerRequest> nextDeletionReport() {
    return cache.metadata().pendingDeletions().awaits(self, appliedVersion)
        ? Optional.of(
            new ControllerRequest.Checkpointed(
                self, appliedVersion, incarnation.getAsInt(), ends.report()))
        : Optional.empty();
  }

  /**
   * Called when a partition's old replica has been deleted, or has set entries aside. If this node
   * has since been given a new slot in that partition, the slot can now be filled.
   */
  private void takeNewSlot(long partitionId) {
    WantedReplica replica = wanted.get(partitionId);
    if (replica != null) {
      assign(replica);
    }
  }

  /**
   * While an archive is being added, the first node that has it must not come to lead everything.
   */
  private List<ReplicaSlot> inOrderOfPreference(List<ReplicaSlot> slots) {
    Predicate<ReplicaSlot> lacksArchive =
        slot -> withoutArchive.contains(Integer.toString(slot.node()));
    return withoutArchive.isEmpty()
            || 2 * slots.stream().filter(lacksArchive).count() > slots.size()
        ? slots
        : slots.stream().sorted(Comparator.comparing(lacksArchive::test)).toList();
  }
}
