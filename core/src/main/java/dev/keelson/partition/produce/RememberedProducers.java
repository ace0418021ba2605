package dev.keelson.partition.produce;

import dev.keelson.loop.Loop;
import dev.keelson.partition.Assignment;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.ReplicaManager.Directory;
import dev.keelson.partition.replica.ForgottenProducers;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.state.PartitionCommand;
import dev.keelson.partition.state.PartitionState;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.peer.transport.Service;
import dev.keelson.raft.Entry;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongFunction;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The producers that one shard's replicas remember, within the node's {@link ProducerRoom}. A
 * producer is forgotten only when it has long been idle, and even then only if room is short.
 */
public final class RememberedProducers {
  private static final int TICKS_PER_COUNT = 8;
  private static final int REPLICAS_PER_COUNT = 1_000;

  /** A producer that has been idle for this long is unlikely to have several batches in flight. */
  private static final int IDLE_SECONDS = 60;

  /** After so many counts, all shards have given up what their idle producers can spare. */
  private static final int GENTLE_COUNTS = 2;

  /**
   * How many producers there are: in all, of each user, and against the share of each stream. A
   * producer that counts against its user counts only a third against its stream.
   */
  record Census(long count, Map<Long, Long> byUser, Map<Long, Long> byStream) {}

  private final Loop loop;
  private final LoopLinks links;
  private final Directory directory;
  private final ProducerRoom room;
  private final Collection<Replica> replicas;
  private final LongFunction<@Nullable Replica> byPartition;

  /** What leaders have told the replicas here that are catching up. */
  private final Map<Replica, ForgottenProducers> forgottenAhead = new LinkedHashMap<>();

  private final MovingProducers moving;

  private long ticks;
  private boolean mayHaveChanged = true;
  private boolean anyCrowded;
  private int overweightCounts;
  private volatile long lastCount;
  private volatile long lastWeight;

  /** {@code replicas} is a live view. */
  public RememberedProducers(
      Loop loop,
      LoopLinks links,
      Directory directory,
      ProducerRoom room,
      Collection<Replica> replicas,
      LongFunction<@Nullable Replica> byPartition) {
    this.loop = loop;
    this.links = links;
    this.directory = directory;
    this.room = room;
    this.replicas = replicas;
    this.byPartition = byPartition;
    this.moving = new MovingProducers(loop, links, room, byPartition);
    links.rpc().receive(Service.FORGOTTEN_PRODUCERS, ForgottenProducers::decode, this::receive);
  }

  public MovingProducers moving() {
    return moving;
  }

  /** Any loop may ask. */
  long lastCount() {
    return lastCount;
  }

  /** Any loop may ask. */
  long lastWeight() {
    return lastWeight;
  }

  /** Takes room for a producer that is new to a partition which is led here, if there is any. */
  boolean admit(Replica replica, int user) {
    PartitionState state = replica.state();
    int count = state.producerCount();
    int limit = PartitionState.MAX_PRODUCERS;
    if (count >= limit
        || (user != 0
            && count > limit / 2
            && RoomReport.hasItsShare(state.producersOf(user), limit - count))) {
      return false;
    }
    long stream = directory.streamOf(replica.partitionId());
    return room.take(links, loop.nanos(), nodesOf(replica), user, stream);
  }

  private static int[] nodesOf(Replica replica) {
    var members = replica.raft().membership().members();
    return members.stream().mapToInt(ReplicaSlot::nodeOf).distinct().toArray();
  }

  /** Counting takes a walk over the replicas, so the more there are, the rarer it is. */
  public void tick(boolean anyReplicaIsActive) {
    mayHaveChanged |= anyReplicaIsActive || moving.holdsRoom();
    moving.tick();
    if (!forgottenAhead.isEmpty() && ticks % TICKS_PER_COUNT == 0) {
      forgetAhead();
    }
    if (++ticks % (TICKS_PER_COUNT * (1L + replicas.size() / REPLICAS_PER_COUNT)) == 0) {
      if (mayHaveChanged) {
        count();
      }
      overweightCounts = room.isOverweight() ? Math.min(overweightCounts, GENTLE_COUNTS) + 1 : 0;
      if (overweightCounts > 0 && lastWeight > lastCount) {
        dropEarlierBatches(overweightCounts > GENTLE_COUNTS ? -1 : IDLE_SECONDS);
      }
      if (anyCrowded || room.isAnyShort()) {
        replicas.forEach(this::forgetIdleIfShort);
      }
    }
  }

  void count() {
    long count = 0;
    long weight = 0;
    int crowded = PartitionState.MAX_PRODUCERS / 2;
    anyCrowded = false;
    for (Replica replica : replicas) {
      PartitionState state = replica.state();
      count += state.producerCount();
      weight += state.producerWeight();
      anyCrowded |= state.producerCount() > crowded;
      if (replica.assignment() != null) { // Not before a migration has begun.
        state.encodeAges();
      }
    }
    mayHaveChanged = false;
    lastCount = count;
    lastWeight = weight;
    moving.onCounted();
  }

  Census census() {
    count();
    var byUser = new Long2LongHashMap(0);
    var byStream = new HashMap<Long, Long>();
    for (Replica replica : replicas) {
      PartitionState state = replica.state();
      if (state.producerCount() > 0) {
        long named = state.forEachProducersUser(user -> byUser.put(user, byUser.get(user) + 1));
        // Or else a user who has its share would have used up its stream's share as well.
        long held = state.producerCount() - named * 2 / 3;
        byStream.merge(directory.streamOf(replica.partitionId()), held, Long::sum);
      }
    }
    return new Census(lastCount, byUser, byStream);
  }

  private void dropEarlierBatches(int idleSeconds) {
    for (Replica replica : replicas) {
      replica.state().setTime(replica.log().serviceMillis());
      replica.state().dropEarlierBatches(idleSeconds);
    }
    count();
  }

  private void forgetIdleIfShort(Replica replica) {
    PartitionState state = replica.state();
    Assignment assignment = replica.assignment();
    if (state.producerCount() == 0
        || assignment == null
        || !replica.raft().isAccepting()
        || !replica.raft().isEstablished()
        || state.isForgettingIdle()) {
      return;
    }
    state.setTime(replica.log().serviceMillis());
    if (state.mayHaveIdleProducers(room.keptMillis())
        && (state.producerCount() > PartitionState.MAX_PRODUCERS / 2
            || Arrays.stream(nodesOf(replica)).anyMatch(room::isShort))) {
      PartitionCommand command = state.forgetIdle(room.keptMillis(), assignment.recovery().epoch());
      if (command != null) {
        replica.raft().propose(Entry.Kind.COMMAND, 0, 0, command.encode());
      }
    }
  }

  private void receive(int from, ForgottenProducers forgotten) {
    Replica replica = byPartition.apply(forgotten.partitionId());
    if (replica != null && replica.leaderNode() == from && forgotten.isNewsTo(replica)) {
      forgottenAhead.put(replica, forgotten);
    }
  }

  /**
   * Forgets early what the log will forget. A replica leads only once it has those entries too, so
   * no client sees the difference.
   */
  private void forgetAhead() {
    forgottenAhead.entrySet().removeIf(told -> !told.getValue().isNewsTo(told.getKey()));
    if (room.isShort(links.self()) || room.isOverweight()) {
      forgottenAhead.forEach((replica, told) -> replica.state().forgetBelow(told.offset()));
      mayHaveChanged = true;
    }
  }
}
