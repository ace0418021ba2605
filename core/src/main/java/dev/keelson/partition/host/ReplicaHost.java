package dev.keelson.partition.host;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Loops;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.loop.PerLoop;
import dev.keelson.loop.Scratch;
import dev.keelson.loop.ShardLoop;
import dev.keelson.partition.Assignment;
import dev.keelson.partition.BatchSender;
import dev.keelson.partition.Extent;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.NodeEvent;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.PartitionReader;
import dev.keelson.partition.PartitionReader.Isolation;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ProducerAnswer;
import dev.keelson.partition.ProducerLimits;
import dev.keelson.partition.ProducerQuestion;
import dev.keelson.partition.ReadResult;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.partition.ReplicaManager;
import dev.keelson.partition.ReplicaManager.Directory;
import dev.keelson.partition.ReplicaRecovery;
import dev.keelson.partition.archive.Archive;
import dev.keelson.partition.fetch.ColdReadThrottle;
import dev.keelson.partition.fetch.FetchRouter;
import dev.keelson.partition.fetch.LeaderFact;
import dev.keelson.partition.fetch.LocalFollower;
import dev.keelson.partition.fetch.ReadRounds;
import dev.keelson.partition.leadership.LeaderBalancer;
import dev.keelson.partition.milestone.Milestones;
import dev.keelson.partition.produce.ProduceBudget;
import dev.keelson.partition.produce.ProducerRoom;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.replication.CatchUpFlow;
import dev.keelson.partition.replication.CopyMemory;
import dev.keelson.partition.state.Payload;
import dev.keelson.partition.state.QuestionCodec;
import dev.keelson.peer.health.DiskReport;
import dev.keelson.peer.health.MajorityClock;
import dev.keelson.peer.health.Sickness;
import dev.keelson.peer.node.Links;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.raft.Raft;
import dev.keelson.store.Store;
import dev.keelson.store.StoredLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * All the replicas on this node, as the layers above see them. It passes each call to the {@link
 * Shard} that owns the partition, and each answer back to the loop that called.
 */
public final class ReplicaHost implements ReplicaManager, Partitions {
  private final Loop control;
  private final Loops loops;
  private final Links links;
  private final LateDirectory directory = new LateDirectory();
  private final Leaderships leaderships;
  private final ProduceBudget.Totals totals;
  private final PerLoop<ProduceBudget> budgets;
  private final PerLoop<FetchRouter> fetchRouters;
  private final List<Shard> shards;
  private final Scratch payloads;

  // These belong to the control loop.
  private final ColdReadThrottle coldReads;
  private final ProducerRoom producerRoom;
  private final List<Consumer<NodeEvent>> eventListeners = new ArrayList<>();
  private final List<Consumer<LeaderHandle>> leadershipListeners = new ArrayList<>();
  private final List<Runnable> cutOffListeners = new ArrayList<>();
  private LongConsumer onSetAside = _ -> {};

  private final LeaderBalancer.Shared balancing = new LeaderBalancer.Shared();
  private volatile boolean inMinority;

  /** Brings back the replicas that the store has recovered. They need no controller to work. */
  public ReplicaHost(
      Loop control,
      Store store,
      @Nullable Archive archive,
      Links links,
      MemoryAccount account,
      long unansweredBudgetBytes,
      ProducerLimits producerLimits) {
    this.control = control;
    this.links = links;
    loops = control.loops();
    payloads = new Scratch(loops);
    leaderships = new Leaderships(this::onLastLeadershipEnded);
    totals = new ProduceBudget.Totals(account, unansweredBudgetBytes);
    budgets = loops.each(loop -> new ProduceBudget(loop, links.of(loop), totals));
    fetchRouters =
        loops.each(
            loop ->
                new FetchRouter(
                    loop,
                    links.of(loop),
                    directory,
                    leaderships::leaderOf,
                    leaderships::handleOf,
                    links::takeTicket));
    coldReads = new ColdReadThrottle(control, this::publishedBytes);
    CatchUpFlow.acknowledgeOn(control, links.rpc());
    var wantedLinks = new WantedLinks(control, links, leaderships);
    producerRoom = new ProducerRoom(control, links, producerLimits);
    var shared =
        new Shard.Shared(
            store,
            archive,
            directory,
            links.clock(),
            new ReadRounds(loops, links, leaderships::handleOf),
            leaderships,
            coldReads,
            new CopyMemory(control),
            producerRoom,
            balancing,
            this::isCutOff,
            (before, after) -> control.execute(() -> wantedLinks.replace(before, after)),
            event -> control.execute(() -> eventListeners.forEach(each -> each.accept(event))),
            leadership -> control.execute(() -> announce(leadership)),
            () -> control.execute(links::onReplicaCreated),
            partitionId -> onSetAside.accept(partitionId));
    shards =
        loops.shards().stream()
            .map(loop -> new Shard(loop, links.of(loop), budgets.of(loop), shared))
            .toList();
    store.logs().forEach(log -> shardOf(log.id()).recover(log));
    producerRoom.start(shards.stream().map(Shard::producers).toList());
    links.of(control).onTick(this::tick);
  }

  private Shard shardOf(long partitionId) {
    return shards.get(loops.shardOf(partitionId).index());
  }

  private <T> void askShards(BiConsumer<Shard, Consumer<T>> question, Consumer<List<T>> done) {
    loops.askShards((loop, reply) -> question.accept(shards.get(loop.index()), reply), done);
  }

  private long publishedBytes() {
    return shards.stream().mapToLong(Shard::publishedBytes).sum();
  }

  private void announce(LeaderHandle leadership) {
    if (!leadership.isOver()) {
      leadershipListeners.forEach(listener -> listener.accept(leadership));
    }
  }

  private void tick() {
    producerRoom.tick();
    coldReads.notePublishes();
    reportIfCutOff();
  }

  /** Runs on a shard. If the control loop has yet to find the minority, its tick reports that. */
  private void onLastLeadershipEnded() {
    if (inMinority) {
      control.execute(this::reportIfCutOff);
    }
  }

  private void reportIfCutOff() {
    inMinority = links.isInMinority();
    if (isCutOff()) {
      cutOffListeners.forEach(Runnable::run);
    }
  }

  @Override
  public void publish(
      long partitionId,
      long producerKey,
      BatchSender sender,
      ByteBuffer batch,
      Consumer<Outcome> done) {
    // A batch is usually appended within this call, and so needs no memory of its own.
    ByteBuffer room = payloads.borrow(Payload.BATCH + batch.remaining());
    try {
      publish(partitionId, Payload.fill(room, producerKey, sender, batch), sender.fence(), done);
    } finally {
      payloads.giveBack();
    }
  }

  private void publish(long partitionId, ByteBuffer payload, long fence, Consumer<Outcome> done) {
    Loop caller = loops.current();
    ShardLoop owner = loops.shardOf(partitionId);
    ProduceBudget budget = budgets.of(caller);
    if (!budget.hasRoom()) {
      done.accept(new Outcome.Refused(Outcome.Reason.OVERLOADED));
      return;
    }
    // As Loop.runOrFail, without its lambda.
    try {
      if (caller.equals(owner)) {
        shards.get(owner.index()).produce().publish(partitionId, payload, fence, done);
      } else {
        new PostedPublish(caller, partitionId, payload, fence, done).sendTo(owner, budget);
      }
    } catch (RuntimeException | Error failure) {
      owner.fail(failure);
      throw failure;
    }
  }

  @Override
  public void ask(
      long partitionId,
      long producerKey,
      BatchSender asker,
      long metadataVersion,
      ProducerQuestion question,
      Consumer<ProducerAnswer> done) {
    ByteBuffer batch =
        QuestionCodec.batchOf(question, producerKey, asker.spread(), metadataVersion);
    publish(
        partitionId,
        producerKey,
        asker,
        batch,
        outcome -> done.accept(QuestionCodec.answerIn(outcome, question)));
  }

  /** A publish on its way to its partition's shard, and then its outcome on the way back. */
  private final class PostedPublish implements Runnable, Consumer<Outcome> {
    private final Loop caller;
    private final long partitionId;
    private final Consumer<Outcome> done;
    private final long fence;
    private @Nullable ByteBuffer payload;
    private @Nullable Outcome outcome;
    private int chargedBytes;
    private boolean isPooled;

    PostedPublish(
        Loop caller, long partitionId, ByteBuffer payload, long fence, Consumer<Outcome> done) {
      this.fence = fence;
      this.caller = caller;
      this.partitionId = partitionId;
      this.payload = payload;
      this.done = done;
    }

    void sendTo(ShardLoop owner, ProduceBudget budget) {
      if (!owner.tryRunNow(this)) {
        ByteBuffer lent = Objects.requireNonNull(payload);
        ByteBuffer pooled = loops.bufferPool().tryTake(lent.remaining());
        isPooled = pooled != null;
        payload = pooled == null ? Scratch.keep(lent) : pooled.put(0, lent, 0, lent.remaining());
        chargedBytes = ProduceBudget.bytesFor(payload);
        budget.charge(chargedBytes);
        owner.execute(this);
      }
    }

    @Override
    public void run() {
      ByteBuffer taken = payload;
      if (taken == null) {
        done.accept(Objects.requireNonNull(outcome));
      } else {
        payload = null;
        budgets.get().charge(-chargedBytes);
        shardOf(partitionId).produce().publish(partitionId, taken, fence, this);
        if (isPooled) {
          Scratch.spoil(taken, 0, taken.limit());
          loops.bufferPool().giveBack(taken);
        }
      }
    }

    @Override
    public void accept(Outcome reached) {
      outcome = reached;
      caller.execute(this);
    }
  }

  @Override
  public @Nullable LeaderHandle leadership(long partitionId) {
    // A publish asks this on the shard whose objects it is about to touch anyway.
    ShardLoop owner = loops.shardOf(partitionId);
    return loops.isCurrent(owner)
        ? shards.get(owner.index()).leadership(partitionId)
        : leaderships.handleOf(partitionId);
  }

  @Override
  public void openFollower(long partitionId, Consumer<@Nullable PartitionReader> done) {
    Consumer<Optional<PartitionReader>> reply =
        loops.replyHere(found -> done.accept(found.orElse(null)));
    loops
        .shardOf(partitionId)
        .execute(
            () ->
                reply.accept(Optional.ofNullable(shardOf(partitionId).openFollower(partitionId))));
  }

  @Override
  public void findSavedHere(long partitionId, long timeMillis, LongConsumer done) {
    Replica replica = shardOf(partitionId).replica(partitionId);
    if (replica == null || (timeMillis >= 0 && replica.lacksHistory())) {
      done.accept(0);
      return;
    }
    long startOffset = replica.state().startOffset();
    long endOffset = replica.state().endOffset();
    if (timeMillis < 0) {
      done.accept(endOffset);
      return;
    }
    replica
        .tiered()
        .findByTime(
            timeMillis,
            Long.MAX_VALUE,
            then -> replica.log().findByTime(timeMillis, startOffset, then),
            read -> {
              if (read instanceof StoredLog.Read.Entries(long offset, var found)) {
                done.accept(
                    found.isEmpty()
                        ? endOffset
                        : Math.min(Math.max(offset, startOffset), endOffset));
              } else {
                done.accept(0);
              }
            });
  }

  @Override
  public boolean isFitForReaders(int node) {
    LoopLinks known = links.of(loops.current());
    if (node == known.self()) {
      return LocalFollower.isFit(known.health());
    }
    DiskReport disk = known.diskOf(node);
    return known.roundsWith(node) != null
        && disk != null
        && disk.fitness() == DiskReport.Fitness.FIT
        && !disk.isFarBehind(known.health().report().latencyNanos());
  }

  @Override
  public long takeTicket() {
    return links.takeTicket();
  }

  @Override
  public void read(
      long partitionId,
      long offset,
      int maxBytes,
      long waitNanos,
      Isolation isolation,
      Consumer<ReadResult> done) {
    fetch(
        new FetchRouter.Request(partitionId, offset, maxBytes, waitNanos, isolation, false), done);
  }

  @Override
  public void readEvenIfHidden(
      long partitionId,
      long offset,
      int maxBytes,
      long waitNanos,
      Isolation isolation,
      Consumer<ReadResult> done) {
    fetch(
        new FetchRouter.Request(
            partitionId, offset, maxBytes, waitNanos, isolation, directory.isHidden(partitionId)),
        done);
  }

  private void fetch(FetchRouter.Request request, Consumer<ReadResult> done) {
    control.runOrFail(() -> fetchRouters.get().fetch(request, isCutOff(), done));
  }

  @Override
  public void findExtent(long partitionId, Consumer<@Nullable Extent> done) {
    findExtent(new FetchRouter.ExtentQuestion(partitionId, false), done);
  }

  @Override
  public void findExtentEvenIfHidden(long partitionId, Consumer<@Nullable Extent> done) {
    findExtent(new FetchRouter.ExtentQuestion(partitionId, directory.isHidden(partitionId)), done);
  }

  private void findExtent(FetchRouter.ExtentQuestion question, Consumer<@Nullable Extent> done) {
    control.runOrFail(() -> fetchRouters.get().findExtent(question, isCutOff(), done));
  }

  @Override
  public void findByTime(long partitionId, long timeMillis, Consumer<OptionalLong> done) {
    var search = new FetchRouter.Search(partitionId, timeMillis);
    control.runOrFail(() -> fetchRouters.get().findByTime(search, isCutOff(), done));
  }

  @Override
  public void forwardTrim(long partitionId, long offset, Consumer<Boolean> done) {
    var trim = new FetchRouter.Trim(partitionId, offset);
    control.runOrFail(() -> fetchRouters.get().trim(trim, isCutOff(), done));
  }

  @Override
  public boolean isCongested() {
    return budgets.get().isCongested();
  }

  @Override
  public void onForwardedSaved(ForwardedListener listener) {
    totals.onForwardedSaved(listener);
  }

  @Override
  public boolean isSick() {
    return links.of(loops.current()).sickness() != null;
  }

  @Override
  public @Nullable Sickness sickness() {
    return links.sickness();
  }

  @Override
  public List<Integer> unsteadyPeers() {
    return balancing.unsteadyPeers(control.nanos());
  }

  @Override
  public void findMilestones(long partitionId, Consumer<@Nullable Milestones> done) {
    control.runOrFail(
        () -> fetchRouters.get().find(LeaderFact.MILESTONES, partitionId, isCutOff(), done));
  }

  @Override
  public void findClosedAt(long partitionId, Consumer<@Nullable Integer> done) {
    control.runOrFail(
        () -> fetchRouters.get().find(LeaderFact.CLOSED_AT, partitionId, isCutOff(), done));
  }

  @Override
  public MajorityClock clock() {
    return links.clock();
  }

  @Override
  public boolean mayJustHaveFailed(int node, long sinceNanos) {
    control.requireCurrent();
    return links.mayJustHaveFailed(node, sinceNanos);
  }

  @Override
  public boolean isCutOff() {
    return links.isWithdrawn() || hasFoundItselfCutOff();
  }

  @Override
  public boolean hasFoundItselfCutOff() {
    return links.hasClosedItsLinks() || (inMinority && !leaderships.leadsAny());
  }

  @Override
  public void onCutOff(Runnable listener) {
    cutOffListeners.add(listener);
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
    loops.shardOf(partitionId).execute(() -> shardOf(partitionId).assign(assignment));
  }

  @Override
  public void deleteUnassigned(
      long version,
      Map<Long, Long> generations,
      LongFunction<RecoveryPoint> recoveries,
      Consumer<Map<Long, Deletion>> done) {
    this.<Map<Long, Deletion>>askShards(
        (shard, reply) -> reply.accept(shard.deleteUnassigned(version, generations, recoveries)),
        deleted -> {
          var all = new LinkedHashMap<Long, Deletion>();
          deleted.forEach(all::putAll);
          done.accept(all);
        });
  }

  @Override
  public void onSetAside(LongConsumer listener) {
    onSetAside = listener;
  }

  @Override
  public ReplicaRecovery recovery() {
    return new ShardedRecovery(loops, links, shards);
  }

  @Override
  public void leave(Runnable done) {
    links.health().leave();
    var finished = new AtomicBoolean();
    Runnable once =
        () -> {
          if (!finished.getAndSet(true)) {
            done.run();
          }
        };
    control.schedule(LEAVE_WITHIN_NANOS, once);
    awaitHandOffs(finished::get, once);
  }

  private void awaitHandOffs(BooleanSupplier isTooLate, Runnable done) {
    this.<Boolean>askShards(
        (shard, reply) -> reply.accept(shard.leadsAnyFollower()),
        leads -> {
          if (leads.contains(true) && !isTooLate.getAsBoolean()) {
            control.schedule(Links.TICK_NANOS, () -> awaitHandOffs(isTooLate, done));
          } else {
            done.run();
          }
        });
  }

  @Override
  public DiskReport disk() {
    return links.health().report();
  }

  @Override
  public void setLoaded(boolean isLoaded) {
    links.setLoaded(isLoaded);
  }

  @Override
  public boolean isKeptOutByNoise() {
    return links.health().isKeptOutByNoise();
  }

  @Override
  public void describeReplicas(Consumer<Description> done) {
    askShards(Shard::describe, parts -> done.accept(Description.sum(parts)));
  }

  @Override
  public long unansweredBytes() {
    return totals.unansweredBytes();
  }

  @Override
  public long producers() {
    return producerRoom.count();
  }

  @Override
  public long producerWeight() {
    return producerRoom.weight();
  }

  @Override
  public long windowBytes() {
    return producerRoom.windowBytes();
  }

  @Override
  public boolean keepsMovesWaiting() {
    return producerRoom.keepsMovesWaiting();
  }

  public int replicaCount() {
    return leaderships.replicas();
  }

  @Override
  public void onEvent(Consumer<NodeEvent> listener) {
    eventListeners.add(listener);
  }

  // The rest looks into the shards without asking, and so is only for a simulation.

  public @Nullable Replica replica(long partitionId) {
    return shardOf(partitionId).replica(partitionId);
  }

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
    return shards.stream()
        .flatMap(shard -> shard.activeReplicas().stream())
        .map(Replica::partitionId)
        .toList();
  }
}
