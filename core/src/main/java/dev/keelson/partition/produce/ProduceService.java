package dev.keelson.partition.produce;

import dev.keelson.loop.Lane;
import dev.keelson.loop.Loop;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.ReplicaManager.Directory;
import dev.keelson.peer.node.Links;
import dev.keelson.raft.Entry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongFunction;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Takes the publishes for one lane's partitions, with a {@link ProduceRouter} for each that has
 * any.
 */
public final class ProduceService {
  private final Loop loop;
  private final Lane lane;
  private final Links links;
  private final Directory directory;
  private final ProduceBudget budget;
  private final ProduceForwarder forwarder;
  private final LongFunction<@Nullable LeaderAppender> appenders;
  private final Long2ObjectHashMap<ProduceRouter> routers = new Long2ObjectHashMap<>();
  private final List<ProduceRouter> dueForTick = new ArrayList<>();
  private final ProduceForwarder.SentBack sentBack = new ProduceForwarder.SentBack();

  /**
   * Publishes that serial code or the lane itself has posted. The lane's next must not overtake
   * them.
   */
  private int queuedPublishes;

  /** {@code appenders} has one for each partition with a replica here, whether or not it leads. */
  public ProduceService(
      Loop loop,
      Lane lane,
      Links links,
      Directory directory,
      ProduceBudget budget,
      ProduceForwarder forwarder,
      LongFunction<@Nullable LeaderAppender> appenders) {
    this.loop = loop;
    this.lane = lane;
    this.links = links;
    this.directory = directory;
    this.budget = budget;
    this.forwarder = forwarder;
    this.appenders = appenders;
  }

  Lane lane() {
    return lane;
  }

  ProduceForwarder.SentBack sentBack() {
    return sentBack;
  }

  public void onLinkDown(int peer) {
    sentBack.forget(peer);
  }

  /** As {@link #publish}, from any lane. {@code done} may be called in this one. */
  public void publishInLane(long partitionId, ByteBuffer payload, Consumer<Outcome> done) {
    Lane from = Lane.current();
    if (from == lane && queuedPublishes == 0) {
      publish(partitionId, payload, done);
      return;
    }
    budget.charge(payload.remaining());
    int counted = from == null || from == lane ? 1 : 0; // Other lanes may not touch the count.
    if (counted > 0) {
      queuedPublishes++;
    }
    lane.post(new PostedPublish(partitionId, payload, done, counted));
  }

  private final class PostedPublish implements Runnable {
    private final long partitionId;
    private final ByteBuffer payload;
    private final Consumer<Outcome> done;
    private final int counted;

    PostedPublish(long partitionId, ByteBuffer payload, Consumer<Outcome> done, int counted) {
      this.partitionId = partitionId;
      this.payload = payload;
      this.done = done;
      this.counted = counted;
    }

    @Override
    public void run() {
      queuedPublishes -= counted;
      budget.charge(-payload.remaining());
      publish(partitionId, payload, done);
    }
  }

  /** Saves a client's batch, here or wherever the leader is. */
  public void publish(long partitionId, ByteBuffer payload, Consumer<Outcome> done) {
    ProduceRouter router = router(partitionId);
    PendingProduce publish =
        router.admit(Entry.Kind.DATA, payload, PendingProduce.ANY_EPOCH, null, done);
    if (publish != null) {
      router.route(publish);
    }
  }

  /**
   * Saves an entry only if the local replica still leads in {@code epoch}. It is never forwarded.
   */
  public void appendInEpoch(
      LeaderAppender appender,
      int epoch,
      Entry.Kind kind,
      ByteBuffer payload,
      Consumer<Outcome> done) {
    PendingProduce publish =
        router(appender.replica().partitionId())
            .admit(
                kind, payload, epoch, null, outcome -> Lane.serially(() -> done.accept(outcome)));
    if (publish != null) {
      appender.offer(publish);
    }
  }

  /**
   * Saves a batch that another node has forwarded. If this node does not lead, the batch goes back
   * with the name of a node that may.
   */
  void takeForwarded(
      long partitionId, ByteBuffer payload, IntConsumer sendBack, Consumer<Outcome> done) {
    LeaderAppender appender = appenders.apply(partitionId);
    if (appender == null) {
      sendBack.accept(directory.leaderOf(partitionId));
      return;
    }
    PendingProduce publish =
        router(partitionId)
            .admit(Entry.Kind.DATA, payload, PendingProduce.ANY_EPOCH, sendBack, done);
    if (publish != null) {
      appender.offer(publish);
    }
  }

  /** The node that leads, going by the local replica if there is one; -1 if none is known. */
  int leaderOf(long partitionId) {
    LeaderAppender appender = appenders.apply(partitionId);
    return appender == null ? directory.leaderOf(partitionId) : appender.replica().leaderNode();
  }

  /** Something has changed at the local replica that may let waiting publishes move. */
  public void drain(long partitionId) {
    ProduceRouter router = routers.get(partitionId);
    if (router != null) {
      router.drain();
    }
  }

  /** The partition's replica here is gone, so its router goes too once it is empty. */
  public void onReplicaDeleted(long partitionId) {
    router(partitionId).askForTick();
  }

  /**
   * Runs the routers' timers, in the lane. {@code isCutOff} is true if this node cannot expect to
   * reach any leader.
   */
  public void tick(boolean isCutOff) {
    if (!dueForTick.isEmpty()) {
      List<ProduceRouter> due = List.copyOf(dueForTick);
      dueForTick.clear();
      due.forEach(router -> tickInLane(router, isCutOff));
    }
  }

  private void tickInLane(ProduceRouter router, boolean isCutOff) {
    if (router.knowsLeader()) {
      router.tick(isCutOff);
    } else {
      tickSerially(router, isCutOff);
    }
  }

  private void tickSerially(ProduceRouter router, boolean isCutOff) {
    Lane.serially(
        () -> {
          if (!router.tick(isCutOff) && appenders.apply(router.partitionId()) == null) {
            routers.remove(router.partitionId(), router);
          }
        });
  }

  private ProduceRouter router(long partitionId) {
    lane.requireOwner();
    ProduceRouter router = routers.get(partitionId);
    if (router == null) {
      router =
          new ProduceRouter(
              partitionId, loop, links, directory, budget, forwarder, appenders, dueForTick::add);
      routers.put(partitionId, router);
    }
    return router;
  }
}
