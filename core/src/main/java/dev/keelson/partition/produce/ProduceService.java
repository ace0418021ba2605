package dev.keelson.partition.produce;

import dev.keelson.loop.Loop;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.ReplicaManager.Directory;
import dev.keelson.peer.node.LoopLinks;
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
 * Takes the publishes for one shard's partitions, with a {@link ProduceRouter} for each that has
 * any.
 */
public final class ProduceService {
  private final Loop loop;

  private final LoopLinks links;
  private final Directory directory;
  private final ProduceBudget budget;
  private final ProduceForwarder forwarder;
  private final LongFunction<@Nullable LeaderAppender> appenders;
  private final Long2ObjectHashMap<ProduceRouter> routers = new Long2ObjectHashMap<>();
  private final List<ProduceRouter> dueForTick = new ArrayList<>();

  /** {@code appenders} has one for each partition with a replica here, whether or not it leads. */
  public ProduceService(
      Loop loop,
      LoopLinks links,
      Directory directory,
      ProduceBudget budget,
      LongFunction<@Nullable LeaderAppender> appenders) {
    this.loop = loop;

    this.links = links;
    this.directory = directory;
    this.budget = budget;
    this.forwarder = new ProduceForwarder(links, this);
    this.appenders = appenders;
  }

  public void onLinkDown(int peer) {
    forwarder.onLinkDown(peer);
  }

  /**
   * Saves a client's batch, here or wherever the leader is. The budget had room when this node took
   * the batch. Later batches on their way here may have filled the budget since, but to refuse the
   * oldest for their sake would put them all out of sequence. The payload may be lent by a {@code
   * Scratch}.
   */
  public void publish(long partitionId, ByteBuffer payload, long fence, Consumer<Outcome> done) {
    ProduceRouter router = router(partitionId);
    PendingProduce publish =
        router.admit(true, Entry.Kind.DATA, payload, PendingProduce.ANY_EPOCH, null, done);
    if (publish != null) {
      publish.fence = fence;
      router.route(publish);
      publish.keepPayload();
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
            .admit(budget.hasRoom(), kind, payload, epoch, null, done);
    if (publish != null) {
      appender.offer(publish);
    }
  }

  /** Appends within this call. Only while {@link LeaderAppender#canTakeCommand}. */
  public void appendCommandNow(
      LeaderAppender appender, int epoch, ByteBuffer command, Consumer<Outcome> done) {
    ProduceRouter router = router(appender.replica().partitionId());
    router.askForTick();
    appender.take(router.admitAnyway(Entry.Kind.COMMAND, command, epoch, null, done));
  }

  /**
   * Saves a batch that another node has forwarded. If this node does not lead, the batch goes back
   * with the name of a node that may. The payload is only lent.
   */
  void takeForwarded(
      long partitionId,
      ByteBuffer payload,
      long fence,
      IntConsumer sendBack,
      Consumer<Outcome> done) {
    LeaderAppender appender = appenders.apply(partitionId);
    if (appender == null) {
      sendBack.accept(directory.leaderOf(partitionId));
      return;
    }
    PendingProduce publish =
        router(partitionId)
            .admit(
                budget.hasRoomForForwarded(),
                Entry.Kind.DATA,
                payload,
                PendingProduce.ANY_EPOCH,
                sendBack,
                done);
    if (publish != null) {
      publish.fence = fence;
      appender.offer(publish);
      publish.keepPayload();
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
   * Runs the routers' timers. {@code isCutOff} is true if this node cannot expect to reach any
   * leader.
   */
  public void tick(boolean isCutOff) {
    forwarder.tick();
    if (!dueForTick.isEmpty()) {
      List<ProduceRouter> due = List.copyOf(dueForTick);
      dueForTick.clear();
      for (ProduceRouter router : due) {
        if (!router.tick(isCutOff) && appenders.apply(router.partitionId()) == null) {
          routers.remove(router.partitionId(), router);
        }
      }
    }
  }

  private ProduceRouter router(long partitionId) {
    loop.requireCurrent();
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
