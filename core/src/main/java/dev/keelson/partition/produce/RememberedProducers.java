package dev.keelson.partition.produce;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Assignment;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.ProducerIds;
import dev.keelson.partition.ReplicaManager.Directory;
import dev.keelson.partition.produce.InheritedPositions.Position;
import dev.keelson.partition.replica.ForgottenProducers;
import dev.keelson.partition.replica.Replica;
import dev.keelson.partition.state.PartitionCommand;
import dev.keelson.partition.state.PartitionState;
import dev.keelson.partition.state.Payload;
import dev.keelson.partition.state.ProducerSection;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.peer.transport.Service;
import dev.keelson.raft.Entry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The producers that one shard's replicas remember, within the node's {@link ProducerRoom}. A
 * producer leaves memory only when it has long been idle, and even then only if room is short.
 * {@link ProducerRecall} then finds it in the log.
 */
public final class RememberedProducers {
  private static final int TICKS_PER_COUNT = 8;
  private static final int REPLICAS_PER_COUNT = 1_000;

  /** A producer that has been idle for this long is unlikely to have several batches in flight. */
  private static final int IDLE_SECONDS = 60;

  /** After so many counts, all shards have given up what their idle producers can spare. */
  private static final int GENTLE_COUNTS = 2;

  private static final int MAX_BEQUEATHED = 1_000;

  /** With so many producers, a partition is about to refuse those of its busiest user. */
  private static final int NEARLY_FULL = ProducerSection.MAX_PRODUCERS / 8 * 5;

  /**
   * How many producers there are, apart from spares': in all, of each user, and against the share
   * of each stream. A producer that counts against its user counts only a third against its stream.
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
  private final LogScans scans;
  private final KeyFilter selfNamedInLogs = new KeyFilter();

  /** Of the partitions that were deleted in this cycle. */
  private final List<Position> bequeathed = new ArrayList<>();

  private long ticks;
  private boolean mayHaveChanged = true;
  private boolean anyCrowded;
  private int overweightCounts;
  private long reviewedNanos;
  private volatile long lastCount;
  private volatile long lastCountOfSpares;
  private volatile long lastWeight;
  private volatile long lastWindowBytes;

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
    this.scans = new LogScans(loop);
    links.rpc().receive(Service.FORGOTTEN_PRODUCERS, ForgottenProducers::decode, this::receive);
  }

  public MovingProducers moving() {
    return moving;
  }

  /** Any loop may ask. */
  long lastCount() {
    return lastCount;
  }

  /** The part of {@link #lastCount} that spares hold. Any loop may ask. */
  long lastCountOfSpares() {
    return lastCountOfSpares;
  }

  /** Any loop may ask. */
  long lastWeight() {
    return lastWeight;
  }

  /** The walk that counts producers also weighs the windows of queues. Any loop may ask. */
  long lastWindowBytes() {
    return lastWindowBytes;
  }

  LogScans scans() {
    return scans;
  }

  ProducerRecall newRecall(Replica replica, boolean isForSelfNamed, Runnable onFound) {
    return new ProducerRecall(scans, selfNamedInLogs, replica, isForSelfNamed, onFound);
  }

  /** Whether a Kafka producer is too young to have left memory, by most nodes' clocks. */
  boolean isRecent(long producerId) {
    return ProducerIds.isRecent(producerId, links.clock().latestMillis());
  }

  /** See {@link Directory#placeOf}. */
  long placeOf(Replica replica) {
    return directory.placeOf(replica.partitionId());
  }

  /**
   * Whether the batch comes next after what its producer saved in a deleted stream of this name.
   */
  boolean inherits(Replica replica, ByteBuffer payload) {
    long key = Payload.producerKey(payload);
    return room.inherited()
        .contains(
            new Position(
                placeOf(replica), key, Payload.producerEpoch(payload), Payload.sequence(payload)));
  }

  /** The replica's stream has been deleted: see {@link InheritedPositions}. */
  void bequeath(Replica replica, long place) {
    if (bequeathed.isEmpty() && replica.state().producers().count() > 0) {
      loop.atCycleEnd(this::spreadBequeathed);
    }
    int most = Math.min(MAX_BEQUEATHED, InheritedPositions.MAX_KEPT - bequeathed.size());
    replica
        .state()
        .producers()
        .forLatest(
            most, (key, epoch, next) -> bequeathed.add(new Position(place, key, epoch, next)));
  }

  private void spreadBequeathed() {
    List<Position> positions = List.copyOf(bequeathed);
    bequeathed.clear();
    loop.loops().control().execute(() -> room.inherited().spread(positions));
  }

  /** Takes room for a producer that is new to a partition which is led here, if there is any. */
  boolean admit(Replica replica, int user) {
    PartitionState state = replica.state();
    int count = state.producers().count();
    int limit = ProducerSection.MAX_PRODUCERS;
    if (count >= limit
        || (user != 0
            && count > limit / 2
            && RoomReport.hasItsShare(state.producers().countOf(user), limit - count))) {
      return false;
    }
    long stream = directory.streamOf(replica.partitionId());
    int[] nodes = nodesOf(replica);
    int[] sharing = Arrays.stream(nodes).filter(node -> !isSpareOn(node, replica)).toArray();
    return Arrays.stream(nodes).noneMatch(room::isFull)
        && room.take(links, loop.nanos(), sharing, user, stream);
  }

  /** Whether the partition's replica on that node is a spare that is not to stay. */
  static boolean isSpareOn(int node, Replica replica) {
    Assignment assignment = replica.assignment();
    return assignment != null
        && !assignment.spares().isEmpty()
        && assignment.hasSpareOn(node)
        && assignment.slots().stream().noneMatch(slot -> slot.node() == node);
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
        forgetIdleIfDue();
      }
    }
  }

  void count() {
    long count = 0;
    long ofSpares = 0;
    long weight = 0;
    long windowBytes = 0;
    int crowded = ProducerSection.MAX_PRODUCERS / 2;
    anyCrowded = false;
    for (Replica replica : replicas) {
      PartitionState state = replica.state();
      count += state.producers().count();
      ofSpares += isSpareOn(links.self(), replica) ? state.producers().count() : 0;
      weight += state.producers().weight();
      windowBytes += state.queues().heapBytes();
      state.shrinkIfIdle(replica.log().serviceMillis());
      anyCrowded |= state.producers().count() > crowded;
    }
    mayHaveChanged = false;
    lastCount = count;
    lastCountOfSpares = ofSpares;
    lastWeight = weight;
    lastWindowBytes = windowBytes;
    moving.onCounted();
  }

  Census census() {
    count();
    var byUser = new Long2LongHashMap(0);
    var byStream = new HashMap<Long, Long>();
    for (Replica replica : replicas) {
      PartitionState state = replica.state();
      if (state.producers().count() > 0 && !isSpareOn(links.self(), replica)) {
        long named = state.producers().forEachUser(user -> byUser.put(user, byUser.get(user) + 1));
        // Or else a user who has its share would have used up its stream's share as well.
        long held = state.producers().count() - named * 2 / 3;
        byStream.merge(directory.streamOf(replica.partitionId()), held, Long::sum);
      }
    }
    return new Census(lastCount - lastCountOfSpares, byUser, byStream);
  }

  private void dropEarlierBatches(int idleSeconds) {
    for (Replica replica : replicas) {
      replica.state().setTime(replica.log().serviceMillis());
      replica.state().producers().dropEarlierBatches(idleSeconds);
    }
    count();
  }

  /** This walks over the producers. So it is done each hour, or each minute if any is refused. */
  private void forgetIdleIfDue() {
    long periodMillis = room.keptMillis() / (room.isAnyRefusing() ? 24 * 60 : 24);
    if (loop.nanos() - reviewedNanos >= Nanos.millis(periodMillis) || reviewedNanos == 0) {
      reviewedNanos = loop.nanos();
      replicas.forEach(this::forgetIdleIfShort);
    }
  }

  private void forgetIdleIfShort(Replica replica) {
    PartitionState state = replica.state();
    Assignment assignment = replica.assignment();
    if (state.producers().count() == 0
        || assignment == null
        || !replica.raft().isAccepting()
        || !replica.raft().isEstablished()
        || state.producers().isForgettingIdle()) {
      return;
    }
    state.setTime(replica.log().serviceMillis());
    if (state.producers().count() > ProducerSection.MAX_PRODUCERS / 2
        || Arrays.stream(nodesOf(replica)).anyMatch(room::isShort)) {
      boolean isRunningOut =
          state.producers().count() > NEARLY_FULL
              || Arrays.stream(nodesOf(replica)).anyMatch(room::isRefusing);
      PartitionCommand command =
          state
              .producers()
              .forgetIdle(room.keptMillis(), assignment.recovery().epoch(), isRunningOut);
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
      forgottenAhead.forEach((replica, told) -> replica.state().forgetBelow(told.below()));
      mayHaveChanged = true;
    }
  }
}
