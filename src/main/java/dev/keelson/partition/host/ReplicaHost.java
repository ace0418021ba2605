package dev.keelson.partition.host;

import static dev.keelson.partition.Assignment.ReplicaSlot.nodeOf;

import dev.keelson.loop.HeapAccount;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Slices;
import dev.keelson.partition.Assignment;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.PartitionEvent;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ReplicaManager;
import dev.keelson.partition.ReplicaRecovery;
import dev.keelson.partition.ReplicaStatus;
import dev.keelson.partition.WaitingPartitions;
import dev.keelson.partition.leadership.LeaderBalancer;
import dev.keelson.partition.leadership.Reconfiguration;
import dev.keelson.partition.produce.ProduceService;
import dev.keelson.partition.produce.ProducerEviction;
import dev.keelson.partition.replica.CommitConflicts;
import dev.keelson.partition.replica.RaftCodec;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.replication.CatchUpAcks;
import dev.keelson.partition.replication.DamageRepair;
import dev.keelson.partition.replication.Replicator;
import dev.keelson.peer.health.DiskReport;
import dev.keelson.peer.health.DiskReport.Fitness;
import dev.keelson.peer.node.Links;
import dev.keelson.peer.node.Peers;
import dev.keelson.peer.transport.Service;
import dev.keelson.raft.Raft;
import dev.keelson.store.Store;
import dev.keelson.store.StoredLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** All the replicas on this node. It hands each its messages, its ticks and its news of links. */
public final class ReplicaHost implements ReplicaManager {
  private static final int TICKS_PER_REVIEW = 8;
  private static final int TICKS_PER_SETTLED = 40;
  private static final int REPLICAS_PER_COUNT = 5_000;

  private final List<Replica> all = new ArrayList<>();
  public final ActiveReplicas rota = new ActiveReplicas(all);
  public final ElectionThrottle elections = new ElectionThrottle();
  public final LinkChanges linkChanges = new LinkChanges(all);
  public final WantedLinks wantedLinks;
  public final Loop loop;
  public final Store store;
  public final Links links;
  public final ProduceService gateway;
  public final LeaderBalancer succession;
  public final DamageRepair repairs;
  public final CatchUpAcks receipts;
  public final CommitConflicts conflicts;
  public Directory directory = new NoDirectory();

  private final ProducerEviction forgetting;

  private final Long2ObjectHashMap<Replica> byPartition = new Long2ObjectHashMap<>();
  private final Int2ObjectHashMap<Replicator> feedersByNode = new Int2ObjectHashMap<>();
  private final List<Replicator> feeders = new ArrayList<>();
  private final List<Consumer<PartitionEvent>> listeners = new ArrayList<>();
  private final ArrayDeque<Replica> toNotify = new ArrayDeque<>();
  private final Runnable notifyWaiting = this::notifyWaiting;
  private boolean producersMayBeTooMany;
  private long ticks;

  /** Brings back the replicas that the store has recovered. They need no controller to work. */
  public ReplicaHost(
      Loop loop,
      Store store,
      Links links,
      HeapAccount account,
      long unansweredBudgetBytes,
      LongSupplier maxProducers) {
    this.loop = loop;
    this.store = store;
    this.links = links;
    wantedLinks = new WantedLinks(loop, links);
    gateway = new ProduceService(this, account, unansweredBudgetBytes);
    succession = new LeaderBalancer(this);
    repairs = new DamageRepair(this);
    receipts = new CatchUpAcks(this);
    conflicts =
        new CommitConflicts(loop, event -> emit(event.kind(), event.partitionId(), event.node()));
    forgetting = new ProducerEviction(links, all, maxProducers);

    List.copyOf(store.logs()).forEach(log -> open(log, false));
    links.rpc().receive(Service.RAFT, RaftCodec.Envelope::decode, this::receive);
    links.rpc().beforeFlush(this::beforeFlush);
    links.onNewIncarnation(() -> all.forEach(replica -> replica.raft.rename(replica.member())));
    links.addListener(
        new Peers.Listener() {
          @Override
          public void up(int node) {
            succession.onLinkUp(node);
            linkChanges.changed(node);
          }

          @Override
          public void down(int node) {
            gateway.forwarding.onLinkDown(node);
            linkChanges.changed(node);
          }
        });
    loop.every(Links.TICK_NANOS, this::tick);
  }

  /** As of the last review, and so with no walk over the replicas. */
  public long lastCountedProducers() {
    return forgetting.lastCounted();
  }

  public Partitions partitions() {
    return gateway;
  }

  /** The consensus state of a replica, for those who check or display it. */
  public @Nullable Raft raftOf(long partitionId) {
    Replica replica = replica(partitionId);
    return replica == null ? null : replica.raft;
  }

  /** Whether the replica is waiting for an absent peer after a restart. */
  public boolean isWaitingAfterRestart(long partitionId) {
    Replica replica = replica(partitionId);
    return replica != null
        && !replica.takesPart()
        && links.restartWait().hasWaitedForReachablePeers();
  }

  public @Nullable Replica replica(long partitionId) {
    return byPartition.get(partitionId);
  }

  private Replica open(StoredLog log, boolean isNew) {
    var replica = new Replica(this, log, isNew);
    byPartition.put(log.id(), replica);
    all.add(replica);
    replica.reviewLinks();
    replica.wake();
    return replica;
  }

  @Override
  public void consult(Directory newDirectory) {
    directory = newDirectory;
  }

  @Override
  public void assign(Assignment assignment) {
    long generation = ownSlot(assignment).generation();
    Replica replica = replica(assignment.partitionId());
    if (replica == null) {
      replica = open(store.create(assignment.partitionId(), generation), true);
    }
    if (replica.log.generation() < assignment.recovery().version()) {
      replica.keepThroughRecovery(assignment, generation);
    }
    if (replica.log.generation() == generation) {
      replica.assign(assignment);
    }
  }

  private ReplicaSlot ownSlot(Assignment assignment) {
    return assignment
        .slotsAndLeaving()
        .filter(slot -> slot.node() == links.self())
        .findFirst()
        .orElseThrow();
  }

  @Override
  public List<Long> deleteUnassigned(long version, Map<Long, Long> generations) {
    var deleted = new ArrayList<Long>();
    for (Replica replica : List.copyOf(all)) {
      long generation = replica.log.generation();
      if (generation <= version
          && generation != generations.getOrDefault(replica.partitionId, -1L)) {
        byPartition.remove(replica.partitionId);
        replica.delete();
        gateway.forget(replica.partitionId);
        deleted.add(replica.partitionId);
      }
    }
    all.removeIf(Replica::isDeleted);
    return deleted;
  }

  @Override
  public ReplicaRecovery salvage() {
    return new LocalReplicaRecovery(links, byPartition);
  }

  @Override
  public void leave(Runnable done) {
    links.health().leave();
    awaitHandOffs(loop.nanos() + LEAVE_WITHIN_NANOS, done);
  }

  private void awaitHandOffs(long deadlineNanos, Runnable done) {
    boolean leads = all.stream().anyMatch(r -> r.raft.isLeader() && !r.raft.followers().isEmpty());
    if (leads && loop.nanos() < deadlineNanos) {
      loop.schedule(Links.TICK_NANOS, () -> awaitHandOffs(deadlineNanos, done));
    } else {
      done.run();
    }
  }

  @Override
  public DiskReport disk() {
    return links.health().report();
  }

  @Override
  public List<ReplicaStatus> replicas() {
    return all.stream().map(ReplicaStatus::of).toList();
  }

  @Override
  public void describeReplicas(Consumer<List<ReplicaStatus>> done) {
    var described = new ArrayList<ReplicaStatus>(all.size());
    Consumer<Replica> describe =
        replica -> {
          if (!replica.isDeleted()) {
            described.add(ReplicaStatus.of(replica));
          }
        };
    Slices.forEach(loop, all, describe, () -> done.accept(described));
  }

  @Override
  public int damagedReplicas() {
    return repairs.count();
  }

  @Override
  public List<Divergence> divergences() {
    return conflicts.divergences();
  }

  @Override
  public WaitingPartitions holdups() {
    return WaitingPartitions.among(all, links);
  }

  @Override
  public long unansweredBytes() {
    return gateway.unansweredBytes();
  }

  @Override
  public long producers() {
    return forgetting.remembered();
  }

  @Override
  public void onEvent(Consumer<PartitionEvent> listener) {
    listeners.add(listener);
  }

  public void emit(PartitionEvent.Kind kind, long partitionId, int node) {
    var event = new PartitionEvent(kind, partitionId, node);
    listeners.forEach(listener -> listener.accept(event));
  }

  private void receive(int from, RaftCodec.Envelope envelope) {
    Replica replica = replica(envelope.partitionId());
    if (replica != null) {
      replica.receive(from, envelope);
    }
    Replicator feeder = feedersByNode.get(from);
    if (feeder != null && feeder.hasBacklog()) {
      links.rpc().flushSoon(); // The frame has brought fresh credit.
    }
  }

  public Replicator feederOf(int node) {
    Replicator feeder = feedersByNode.get(node);
    if (feeder == null) {
      feeder = new Replicator(this, node);
      feedersByNode.put(node, feeder);
      feeders.add(feeder);
    }
    return feeder;
  }

  private void beforeFlush() {
    for (int i = 0; i < feeders.size(); i++) {
      feeders.get(i).drain();
    }
  }

  /** Has the replica tell its waiters, once Raft has returned: they may publish again at once. */
  public void afterRaft(Replica replica) {
    if (!replica.notifying) {
      replica.notifying = true;
      if (toNotify.isEmpty()) {
        loop.atCycleEnd(notifyWaiting);
      }
      toNotify.addLast(replica);
    }
  }

  private void notifyWaiting() {
    while (!toNotify.isEmpty()) {
      toNotify.removeFirst().notifyWaiting();
    }
  }

  private void tick() {
    long nowNanos = loop.nanos();
    hearPeers();
    elections.review(nowNanos);
    boolean anyFull = isFull(links.self()) || links.up().stream().anyMatch(this::isFull);
    if (anyFull || !links.health().fitness().canLead()) {
      all.forEach(Replica::wake);
    }
    var led = new ArrayList<Replica>();
    for (int i = 0; i < rota.awake().size(); i++) {
      Replica replica = rota.awake().get(i);
      if (replica.isDeleted()) {
        continue;
      }
      replica.catchUpOnLinks();
      replica.raft.tick();
      replica.writer.tick(nowNanos);
      if (replica.raft.isLeader()) {
        led.add(replica);
      }
    }
    ticks++;
    for (Replica replica : led) {
      replica.writer.setOutOfSpace(anyFull && isOutOfSpace(replica));
      if (rota.hasPeriodEnded(replica, TICKS_PER_REVIEW)) {
        reconfigure(replica);
      }
    }
    producersMayBeTooMany |= !rota.awake().isEmpty();
    // Counting them takes a walk over all replicas, so the more there are, the rarer it is.
    if (ticks % (TICKS_PER_REVIEW * (1L + all.size() / REPLICAS_PER_COUNT)) == 0
        && producersMayBeTooMany) {
      producersMayBeTooMany = forgetting.review(nowNanos);
    }
    succession.tick(led);
    feeders.forEach(Replicator::tick);
    conflicts.tick();
    gateway.tick(nowNanos, links.isInMinority() && all.stream().noneMatch(r -> r.raft.isLeader()));
    rota.review();
  }

  /** A peer is heard once its metadata is here too, which may name more replicas to wait for. */
  private void hearPeers() {
    if (!links.restartWait().isOver()) {
      links.up().stream().filter(directory::hasCaughtUpWith).forEach(links.restartWait()::heard);
    }
  }

  private void reconfigure(Replica replica) {
    if (Reconfiguration.advance(replica, links)
        && replica.assignment != null
        && rota.hasPeriodEnded(replica, TICKS_PER_SETTLED)) {
      directory.settled(replica.partitionId, replica.assignment.version());
    }
  }

  /** Whether a commit would need a full disk: one of a follower, or this one with no way out. */
  private boolean isOutOfSpace(Replica replica) {
    LongPredicate hasSpace =
        member ->
            !isFull(nodeOf(member))
                && (member == replica.raft.self() || replica.isReachable(member));
    // Deleting a partition frees space, and takes a write to the controller's.
    return replica.partitionId != CONTROLLER_PARTITION
        && !replica.raft.membership().isMajority(hasSpace);
  }

  private boolean isFull(int node) {
    DiskReport disk = links.diskOf(node);
    return disk != null && disk.fitness() == Fitness.FULL;
  }

  private static final class NoDirectory implements Directory {
    @Override
    public int leaderOf(long partitionId) {
      return -1;
    }

    @Override
    public boolean isAfterStart(long version) {
      return false;
    }

    @Override
    public boolean isUp(int node) {
      return false;
    }

    @Override
    public List<Integer> replicasOf(long partitionId) {
      return List.of();
    }

    @Override
    public boolean hasCaughtUpWith(int node) {
      return false;
    }

    @Override
    public void settled(long partitionId, long version) {}
  }
}
