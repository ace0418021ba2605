package dev.keelson.partition.produce;

import dev.keelson.loop.HeapAccount;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.LeaderHandle;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.Partitions;
import dev.keelson.partition.ReadResult;
import dev.keelson.partition.fetch.ColdReadThrottle;
import dev.keelson.partition.fetch.FetchRouter;
import dev.keelson.partition.host.ReplicaHost;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.state.Payload;
import dev.keelson.raft.Entry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Where the front doors meet the partitions. It keeps the budget for publishes not yet answered.
 */
public final class ProduceService implements Partitions {
  private static final long STUCK_AFTER_NANOS = Nanos.seconds(1);
  private static final int STUCK_AFTER_SYNCS = 4;

  public final ProduceForwarder forwarding;
  public final ColdReadThrottle replays;
  final StalledPartitions laggards;
  private final ReplicaHost node;
  private final FetchRouter reading;
  private final HeapAccount.Share unanswered;
  private final Long2ObjectHashMap<ProduceRouter> intakes = new Long2ObjectHashMap<>();
  private final List<ProduceRouter> awake = new ArrayList<>();
  private final List<Consumer<LeaderHandle>> listeners = new ArrayList<>();
  private long savedAtNanos;
  private long newestSavedArrivedNanos;
  private long patienceNanos = STUCK_AFTER_NANOS;
  private boolean cutOff;

  public ProduceService(ReplicaHost node, HeapAccount account, long budgetBytes) {
    this.node = node;
    unanswered = account.share(budgetBytes + budgetBytes / 2);
    forwarding = new ProduceForwarder(node, this);
    replays = new ColdReadThrottle(node.loop);
    laggards = new StalledPartitions(node.links, this::budgetBytes);
    reading = new FetchRouter(node, this);
  }

  @Override
  public void publish(
      long partitionId, long producerKey, ByteBuffer batch, Consumer<Outcome> done) {
    ByteBuffer payload = Payload.of(producerKey, batch);
    node.loop.runOrFail(
        () -> {
          ProduceRouter router = router(partitionId);
          PendingProduce publish = router.admit(Entry.Kind.DATA, payload, done);
          if (publish != null) {
            router.route(publish);
          }
        });
  }

  @Override
  public @Nullable LeaderHandle leadership(long partitionId) {
    Replica replica = node.replica(partitionId);
    return replica == null ? null : replica.leadership;
  }

  @Override
  public void read(
      long partitionId, long offset, int maxBytes, long waitNanos, Consumer<ReadResult> done) {
    var request = new FetchRouter.Request(partitionId, offset, maxBytes, waitNanos);
    node.loop.runOrFail(() -> reading.atLeader(request, done));
  }

  @Override
  public boolean isCongested() {
    return unansweredBytes() >= budgetBytes();
  }

  /** The last third of the share is for what other nodes forward. */
  private long budgetBytes() {
    return unanswered.limitBytes() - unanswered.limitBytes() / 3;
  }

  boolean isNearlyFull() {
    return unansweredBytes() >= budgetBytes() - budgetBytes() / 4;
  }

  /** Doors stop reading at the budget, but other nodes cannot be made to stop forwarding. */
  boolean isOverfull() {
    return unansweredBytes() >= unanswered.limitBytes();
  }

  void progressed(PendingProduce saved) {
    savedAtNanos = node.loop.nanos();
    newestSavedArrivedNanos = Math.max(newestSavedArrivedNanos, saved.arrivedNanos);
  }

  /**
   * Whether a partition that has saved nothing since then is getting nowhere: much later publishes
   * have overtaken it, or nothing is saved at all. Under overload every partition waits long, and
   * refusing them would only add their retries to the load.
   */
  boolean isStuckSince(long sinceNanos, long nowNanos) {
    return newestSavedArrivedNanos - sinceNanos > patienceNanos
        || nowNanos - Math.max(sinceNanos, savedAtNanos) > patienceNanos;
  }

  public long unansweredBytes() {
    return unanswered.usedBytes();
  }

  void charge(long bytes) {
    unanswered.charge(bytes);
  }

  @Override
  public boolean isCutOff() {
    return cutOff;
  }

  @Override
  public void onLeadership(Consumer<LeaderHandle> listener) {
    listeners.add(listener);
  }

  public void began(LeaderHandle leadership) {
    listeners.forEach(listener -> listener.accept(leadership));
  }

  public ProduceRouter router(long partitionId) {
    ProduceRouter router = intakes.get(partitionId);
    if (router == null) {
      router = new ProduceRouter(node, this, partitionId);
      intakes.put(partitionId, router);
    }
    return router;
  }

  /** Gives the intake the next tick. */
  void tickSoon(ProduceRouter router) {
    awake.add(router);
  }

  /** The partition's replica here is gone, so its intake goes too once it is empty. */
  public void forget(long partitionId) {
    router(partitionId).wake();
  }

  void drain(long partitionId) {
    ProduceRouter router = intakes.get(partitionId);
    if (router != null) {
      router.drain();
    }
  }

  public void tick(long nowNanos, boolean isCutOff) {
    long syncNanos = Math.min(node.disk().latencyNanos(), node.links.health().peersNanos());
    patienceNanos = STUCK_AFTER_NANOS + STUCK_AFTER_SYNCS * syncNanos;
    cutOff = isCutOff;
    laggards.tick();
    List<ProduceRouter> due = List.copyOf(awake);
    awake.clear();
    for (ProduceRouter router : due) {
      router.awake = false;
      if (router.tick(nowNanos)) {
        router.wake();
      } else if (!router.awake && node.replica(router.partitionId) == null) {
        intakes.remove(router.partitionId, router);
      }
    }
  }
}
