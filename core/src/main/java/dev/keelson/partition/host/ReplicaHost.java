package dev.keelson.partition.host;

import dev.keelson.loop.HeapAccount;
import dev.keelson.loop.Lane;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Slices;
import dev.keelson.partition.Assignment;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.NodeEvent;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ReadResult;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.partition.ReplicaManager;
import dev.keelson.partition.ReplicaManager.Directory;
import dev.keelson.partition.ReplicaRecovery;
import dev.keelson.partition.ReplicaStatus;
import dev.keelson.partition.WaitingPartitions;
import dev.keelson.partition.fetch.ColdReadThrottle;
import dev.keelson.partition.fetch.FetchRouter;
import dev.keelson.partition.leadership.LeaderBalancer;
import dev.keelson.partition.produce.ProduceBudget;
import dev.keelson.partition.produce.ProduceForwarder;
import dev.keelson.partition.produce.ProduceService;
import dev.keelson.partition.produce.ProducerEviction;
import dev.keelson.partition.replica.CleanupReport;
import dev.keelson.partition.replica.CommitConflicts;
import dev.keelson.partition.replica.QuorumHealth;
import dev.keelson.partition.replica.RaftCodec;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.replication.CatchUpAcks;
import dev.keelson.partition.replication.DamageRepair;
import dev.keelson.partition.state.Payload;
import dev.keelson.peer.health.DiskReport;
import dev.keelson.peer.health.Sickness;
import dev.keelson.peer.node.Links;
import dev.keelson.peer.node.Peers;
import dev.keelson.peer.transport.Service;
import dev.keelson.raft.Raft;
import dev.keelson.store.Store;
import dev.keelson.store.StoredLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * All the replicas on this node, as the layers above see them. It builds the node-wide parts, and
 * passes messages, publishes and ticks on to the {@link HostedReplicas}.
 */
public final class ReplicaHost implements ReplicaManager, Partitions {
  private final Loop loop;
  private final Store store;
  private final Links links;
  private final LateDirectory directory = new LateDirectory();
  private final ProduceBudget budget;
  private final FetchRouter fetchRouter;
  private final LeaderBalancer balancer;
  private final DamageRepair repairs;
  private final CommitConflicts conflicts;
  private final ProducerEviction eviction;
  private final HostedReplicas hosted;
  private final List<Replica> all = new ArrayList<>();
  private final List<Consumer<NodeEvent>> eventListeners = new ArrayList<>();
  private final List<Consumer<LeaderHandle>> leadershipListeners = new ArrayList<>();
  private LongConsumer onSetAside = _ -> {};
  private boolean cutOff;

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
    var quorum = new QuorumHealth(links);
    var forwarder = new ProduceForwarder(links, this::produce);
    budget = new ProduceBudget(links, quorum, account, unansweredBudgetBytes);
    fetchRouter = new FetchRouter(loop, links, directory, this::replica, this::leadership);
    balancer = new LeaderBalancer(loop, links, directory, this::emit);
    repairs = new DamageRepair(loop, store, links, this::replica, this::emit);
    conflicts = new CommitConflicts(loop, this::emit);
    eviction = new ProducerEviction(loop, links, all, maxProducers);
    hosted =
        new HostedReplicas(
            new HostedReplicas.Shared(
                loop,
                store,
                links,
                directory,
                quorum,
                budget,
                forwarder,
                new ColdReadThrottle(loop),
                new CatchUpAcks(loop, links.rpc()),
                repairs,
                conflicts,
                balancer,
                new WantedLinks(loop, links),
                this::emit,
                leadership ->
                    leadershipListeners.forEach(listener -> listener.accept(leadership))));

    List.copyOf(store.logs()).forEach(log -> open(log, false));
    links.rpc().receive(Service.RAFT, RaftCodec.Envelope::decode, hosted::receive);
    links.rpc().handleInLane(Service.RAFT);
    links.rpc().receive(Service.CLEANUP, CleanupReport::decode, hosted::receive);
    links.onNewIncarnation(() -> all.forEach(replica -> replica.raft().rename(replica.member())));
    links.addListener(
        new Peers.Listener() {
          @Override
          public void up(int node) {
            balancer.onLinkUp(node);
            hosted.onLinkChanged(node);
          }

          @Override
          public void down(int node) {
            hosted.onLinkDown(node);
            hosted.onLinkChanged(node);
          }
        });
    loop.every(Links.TICK_NANOS, this::tick);
  }

  public @Nullable Replica replica(long partitionId) {
    return hosted.replica(partitionId);
  }

  private Replica open(StoredLog log, boolean isNew) {
    all.add(hosted.open(log, isNew));
    return all.getLast();
  }

  private void emit(NodeEvent event) {
    Lane.requireSerial();
    eventListeners.forEach(listener -> listener.accept(event));
  }

  private void tick() {
    hearPeers();

    eviction.tick(!hosted.isIdle());
    balancer.tick(hosted.takeLeadersToBalance(), hosted.ticksPerRotation());
    conflicts.tick();
    budget.tick();
    cutOff = links.isInMinority() && all.stream().noneMatch(replica -> replica.raft().isLeader());
    hosted.tick(cutOff);
  }

  /**
   * After a restart, the restart wait counts a peer as heard only once this node has that peer's
   * metadata too, because newer metadata may name more replicas to wait for.
   */
  private void hearPeers() {
    if (!links.restartWait().isOver()) {
      links.up().stream().filter(directory::hasCaughtUpWith).forEach(links.restartWait()::heard);
    }
  }

  @Override
  public void publish(
      long partitionId, long producerKey, ByteBuffer batch, Consumer<Outcome> done) {
    ByteBuffer payload = Payload.of(producerKey, batch);
    Consumer<Outcome> serially = outcome -> Lane.serially(() -> done.accept(outcome));
    loop.runOrFail(() -> produce(partitionId).publish(partitionId, payload, serially));
  }

  @Override
  public void publishInLane(
      long partitionId, long producerKey, ByteBuffer batch, Consumer<Outcome> done) {
    ByteBuffer payload = Payload.of(producerKey, batch);
    // As Loop.runOrFail, without its lambda.
    try {
      produce(partitionId).publishInLane(partitionId, payload, done);
    } catch (RuntimeException | Error failure) {
      loop.fail(failure);
      throw failure;
    }
  }

  private ProduceService produce(long partitionId) {
    return hosted.produce(partitionId);
  }

  @Override
  public @Nullable LeaderHandle leadership(long partitionId) {
    return hosted.leadership(partitionId);
  }

  @Override
  public void read(
      long partitionId, long offset, int maxBytes, long waitNanos, Consumer<ReadResult> done) {
    var request = new FetchRouter.Request(partitionId, offset, maxBytes, waitNanos);
    loop.runOrFail(() -> fetchRouter.fetch(request, cutOff, done));
  }

  @Override
  public void findByTime(long partitionId, long timeMillis, Consumer<OptionalLong> done) {
    var search = new FetchRouter.Search(partitionId, timeMillis);
    loop.runOrFail(() -> fetchRouter.findByTime(search, cutOff, done));
  }

  @Override
  public boolean isCongested() {
    return budget.isCongested();
  }

  @Override
  public void onForwardedSaved(ForwardedListener listener) {
    budget.onForwardedSaved(listener);
  }

  @Override
  public boolean isSick() {
    return links.sickness() != null;
  }

  @Override
  public @Nullable Sickness sickness() {
    return links.sickness();
  }

  @Override
  public boolean mayJustHaveFailed(int node, long sinceNanos) {
    return links.mayJustHaveFailed(node, sinceNanos);
  }

  @Override
  public boolean isCutOff() {
    return cutOff;
  }

  @Override
  public void onLeadership(Consumer<LeaderHandle> listener) {
    leadershipListeners.add(listener);
  }

  @Override
  public void setDirectory(Directory newDirectory) {
    directory.set(newDirectory);
  }

  @Override
  public void assign(Assignment assignment) {
    long partitionId = assignment.partitionId();
    long generation =
        assignment
            .slotsAndLeaving()
            .filter(slot -> slot.node() == links.self())
            .findFirst()
            .orElseThrow()
            .generation();
    Replica replica = replica(partitionId);
    if (replica == null) {
      replica = open(store.create(partitionId, generation), true);
      links.onReplicaCreated();
    }
    if (replica.log().generation() < assignment.recovery().version()) {
      replica.keepThroughRecovery(assignment, generation, () -> onSetAside.accept(partitionId));
    }
    if (replica.log().generation() == generation) {
      hosted.assign(assignment);
    }
  }

  @Override
  public List<Long> deleteUnassigned(
      long version, Map<Long, Long> generations, LongFunction<RecoveryPoint> recoveries) {
    List<Long> deleted =
        hosted.delete(
            replica -> {
              long partitionId = replica.partitionId();
              long generation = replica.log().generation();
              return generation <= version
                  && generation != generations.getOrDefault(partitionId, -1L)
                  && replica.mayBeDeleted(
                      recoveries.apply(partitionId),
                      recoveries.apply(CONTROLLER_PARTITION),
                      () -> onSetAside.accept(partitionId));
            });
    all.removeIf(Replica::isDeleted);
    return deleted;
  }

  @Override
  public void onSetAside(LongConsumer listener) {
    onSetAside = listener;
  }

  @Override
  public ReplicaRecovery recovery() {
    return new LocalReplicaRecovery(links, all, this::replica);
  }

  @Override
  public void leave(Runnable done) {
    links.health().leave();
    awaitHandOffs(loop.nanos() + LEAVE_WITHIN_NANOS, done);
  }

  private void awaitHandOffs(long deadlineNanos, Runnable done) {
    boolean leads =
        all.stream().anyMatch(r -> r.raft().isLeader() && !r.raft().followers().isEmpty());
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
    return all.stream().map(ReplicaReports::status).toList();
  }

  @Override
  public void describeReplicas(Consumer<List<ReplicaStatus>> done) {
    var described = new ArrayList<ReplicaStatus>(all.size());
    Consumer<Replica> describe =
        replica -> {
          if (!replica.isDeleted()) {
            described.add(ReplicaReports.status(replica));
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
  public WaitingPartitions waitingPartitions() {
    return ReplicaReports.waiting(all, links);
  }

  @Override
  public long unansweredBytes() {
    return budget.unansweredBytes();
  }

  @Override
  public long producers() {
    return eviction.remembered();
  }

  /** As {@link #producers()}, but as of the last count, and so with no walk over the replicas. */
  public long lastCountedProducers() {
    return eviction.lastCounted();
  }

  @Override
  public void onEvent(Consumer<NodeEvent> listener) {
    eventListeners.add(listener);
  }

  /** The consensus state of a replica, for those who check or display it. */
  public @Nullable Raft raftOf(long partitionId) {
    Replica replica = replica(partitionId);
    return replica == null ? null : replica.raft();
  }

  /** Whether the replica is waiting for an absent peer after a restart. */
  public boolean isWaitingAfterRestart(long partitionId) {
    Replica replica = replica(partitionId);
    return replica != null
        && !replica.takesPart()
        && links.restartWait().hasWaitedForReachablePeers();
  }

  /** The partitions whose replicas get the next tick. An idle partition is not among them. */
  public List<Long> activePartitions() {
    return hosted.activeReplicas().stream().map(Replica::partitionId).toList();
  }
}
