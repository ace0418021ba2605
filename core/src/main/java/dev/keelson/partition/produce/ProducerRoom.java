package dev.keelson.partition.produce;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.ProducerLimits;
import dev.keelson.partition.produce.RememberedProducers.Census;
import dev.keelson.peer.node.Links;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.peer.node.Peers;
import dev.keelson.peer.transport.Service;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the producers that all of a node's replicas remember together. A replica can neither
 * refuse an entry nor forget by itself: a producer that one leader has told to start again at 0
 * would have its new messages taken for duplicates by the next. So each node tells its peers what
 * it has no room for, and a leader refuses a new producer that any of the replicas has no room for.
 *
 * <p>A spare joins only where its producers fit in the free room. They then count against the heap,
 * and against nobody's share, so that one bad node has no other refuse a producer.
 *
 * <p>It belongs to the control loop. The methods that are not public are for the shards.
 */
public final class ProducerRoom implements Peers.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(ProducerRoom.class);

  private static final long BETWEEN_WARNINGS_NANOS = Nanos.seconds(600);
  private static final long BETWEEN_REVIEWS_NANOS = Nanos.millis(200);

  /** A leader that is refused asks again well within this time. */
  private static final long REFUSAL_HOLDS_NANOS = Nanos.seconds(3);

  /** Between two reviews a node gives away this part of the free room, since its peers do too. */
  private static final int PARTS = 8;

  /** Why a replica is to join this node. */
  enum Purpose {
    MOVE,
    /** Its partition lacks a replica until it has joined. */
    REPAIR,
    SPARE
  }

  private final Loop loop;
  private final Links links;
  private final ProducerLimits limits;
  private final InheritedPositions inherited;
  private final List<RememberedProducers> shards = new ArrayList<>();

  /** By node, this one included. A node that has ample room has none. */
  private final Map<Integer, RoomReport> reports = new ConcurrentHashMap<>();

  private final AbsentRooms absent;
  private final AtomicLong allowance = new AtomicLong();

  /** What is set aside for replicas that are moving here: see {@link MovingProducers}. */
  private final AtomicLong reserved = new AtomicLong();

  private volatile long movesWaitUntilNanos = Long.MIN_VALUE;
  private volatile long warnOfMovesAfterNanos;
  private volatile long capacity;
  private volatile long capacityForRepairs;
  private volatile long free;

  private long reviewedCount;
  private boolean reviewing;
  private long reviewAfterNanos;
  private long warnAfterNanos;

  public ProducerRoom(Loop loop, Links links, ProducerLimits limits) {
    this.loop = loop;
    this.links = links;
    this.limits = limits;
    inherited = new InheritedPositions(links);
    absent = new AbsentRooms(loop, links, this::lastKnownRoomOf);
    capacity = capacityNow();
    capacityForRepairs = limits.maxProducersForRepairs();
    free = capacity;
    links.addListener(this);
    links.rpc().receive(Service.PRODUCER_ROOM, RoomReport::decode, this::note);
  }

  /** Takes the shards' parts, in order, before any loop runs. */
  public void start(List<RememberedProducers> parts) {
    shards.addAll(parts);
    parts.forEach(RememberedProducers::count);
    renew(countWithoutSpares());
  }

  /** How many producers are remembered, as last counted. Any loop may ask. */
  public long count() {
    return shards.stream().mapToLong(RememberedProducers::lastCount).sum();
  }

  private long countOfSpares() {
    return shards.stream().mapToLong(RememberedProducers::lastCountOfSpares).sum();
  }

  private long countWithoutSpares() {
    return count() - countOfSpares();
  }

  /** The room that spares leave to the other replicas. They take the heap beyond the room first. */
  private long capacityBeside(long ofSpares) {
    return Math.min(capacity, capacityForRepairs - ofSpares);
  }

  /** The memory that they take, counted in idle producers. Any loop may ask. */
  public long weight() {
    return shards.stream().mapToLong(RememberedProducers::lastWeight).sum();
  }

  /** The heap that the replicas' queues take from this room. Any loop may ask. */
  public long windowBytes() {
    return shards.stream().mapToLong(RememberedProducers::lastWindowBytes).sum();
  }

  /** Whether replicas are waiting to move here, for lack of room for their producers. */
  public boolean keepsMovesWaiting() {
    return loop.nanos() < movesWaitUntilNanos;
  }

  private long capacityNow() {
    return Math.min(limits.maxProducers(), Integer.MAX_VALUE);
  }

  public void tick() {
    long nowNanos = loop.nanos();
    capacityForRepairs = limits.maxProducersForRepairs();
    // By now the partitions may have forgotten all that such a peer was last known to hold.
    absent.olderThan(limits.keptMillis()).forEach(this::forget);
    absent.tick();
    if (reviewing) {
      return;
    }
    if (allowance.get() < Math.ceilDiv(free, 2 * PARTS)) {
      review();
    } else if (nowNanos >= reviewAfterNanos) {
      reviewAfterNanos = nowNanos + BETWEEN_REVIEWS_NANOS;
      long count = countWithoutSpares();
      long before = free;
      measure(count);
      if (!isOverHalf(count) && !isShort(links.self())) {
        renew(count);
      } else if (count != reviewedCount || free != before) {
        review();
      }
    }
  }

  private boolean isOverHalf(long count) {
    return count > capacityBeside(countOfSpares()) / 2;
  }

  private void measure(long count) {
    capacity = capacityNow();
    free = Math.max(0, capacityBeside(countOfSpares()) - count);
  }

  private void renew(long count) {
    measure(count);
    long part = Math.ceilDiv(free, PARTS);
    allowance.updateAndGet(left -> reviewing || left == 0 ? part : Math.min(left, part));
  }

  private void review() {
    reviewing = true;
    loop.loops()
        .<Census>askShards(
            (shard, reply) -> reply.accept(shards.get(shard.index()).census()), this::conclude);
  }

  private void conclude(List<Census> parts) {
    var byUser = new HashMap<Long, Long>();
    var byStream = new HashMap<Long, Long>();
    for (Census part : parts) {
      part.byUser().forEach((user, count) -> byUser.merge(user, count, Long::sum));
      part.byStream().forEach((stream, count) -> byStream.merge(stream, count, Long::sum));
    }
    reviewedCount = parts.stream().mapToLong(Census::count).sum();
    renew(reviewedCount);
    reviewing = false;
    RoomReport report =
        isOverHalf(reviewedCount) ? RoomReport.of(free, byUser, byStream) : RoomReport.AMPLE;
    if (!report.equals(reportOf(links.self()))) {
      note(links.self(), report);
      links.up().forEach(this::tell);
      warnIfRefusing(report);
    }
  }

  private void warnIfRefusing(RoomReport report) {
    if (report.refusesAnybody() && loop.nanos() >= warnAfterNanos) {
      warnAfterNanos = loop.nanos() + BETWEEN_WARNINGS_NANOS;
      LOG.warn(
          "this node can remember {} producers, and has room for {} more. New producers are refused"
              + " to the users and streams that have their share. Raise --memory, or add nodes.",
          capacity,
          report.free());
    }
  }

  private void tell(int peer) {
    links.rpc().send(peer, Service.PRODUCER_ROOM, reportOf(links.self()).encode());
  }

  private void note(int node, RoomReport report) {
    if (report.isShort()) {
      reports.put(node, report);
    } else {
      reports.remove(node);
    }
  }

  @Override
  public void up(int peer) {
    forget(peer);
    if (isShort(links.self())) {
      tell(peer);
    }
  }

  @Override
  public void down(int peer) {
    absent.onLost(peer); // Its last report stands while it is away.
  }

  private void forget(int peer) {
    reports.remove(peer);
    absent.forget(peer);
  }

  private RoomReport reportOf(int node) {
    return reports.getOrDefault(node, RoomReport.AMPLE);
  }

  long keptMillis() {
    return limits.keptMillis();
  }

  boolean isShort(int node) {
    return reports.containsKey(node);
  }

  boolean isFull(int node) {
    return reportOf(node).free() == 0;
  }

  boolean isRefusing(int node) {
    return reportOf(node).refusesAnybody();
  }

  boolean isAnyRefusing() {
    return reports.values().stream().anyMatch(RoomReport::refusesAnybody);
  }

  InheritedPositions inherited() {
    return inherited;
  }

  boolean isAnyShort() {
    return !reports.isEmpty();
  }

  boolean isOverweight() {
    return weight() > capacity;
  }

  /**
   * Takes room for one new producer of a partition that has {@code count} already, on the nodes of
   * its replicas. Returns false if one of them has none.
   */
  boolean take(LoopLinks caller, long nowNanos, int[] nodes, int user, long stream) {
    if (allowance.get() == 0) {
      return false;
    }
    for (int node : nodes) {
      if (reportOf(node).refuses(user, stream)) {
        return false;
      }
    }
    for (int node : nodes) {
      // With one peer left, this node has every partition, and its own room stands for the other's.
      if (node != caller.self()
          && !caller.isUp(node)
          && (caller.up().size() > 1 || isShort(node))
          && !absent.take(node, caller.up().size(), nowNanos, user, stream)) {
        return false;
      }
    }
    return allowance.getAndUpdate(left -> Math.max(0, left - 1)) > 0;
  }

  /** Sets room aside for the producers of a replica that is to join this node. */
  boolean reserve(long producers, Purpose purpose, long nowNanos) {
    if (fits(reserved.addAndGet(producers), purpose)) {
      return true;
    }
    movesWaitUntilNanos = nowNanos + REFUSAL_HOLDS_NANOS;
    // Another move holds its room twice over while it copies, so this one may fit after it.
    if (reserved.addAndGet(-producers) == 0 && nowNanos >= warnOfMovesAfterNanos) {
      warnOfMovesAfterNanos = nowNanos + BETWEEN_WARNINGS_NANOS;
      LOG.warn(
          "a replica with {} producers waits to move here, since this node remembers {} and has"
              + " room for {} in all. Raise --memory, or move the replica elsewhere.",
          producers,
          count(),
          capacity);
    }
    return false;
  }

  /**
   * A repair may take the node beyond its room, since a partition that lacks a replica is in
   * danger, but not beyond its heap.
   */
  private boolean fits(long more, Purpose purpose) {
    long own = countWithoutSpares();
    long ofSpares = countOfSpares();
    return switch (purpose) {
      case MOVE -> own + more <= capacityBeside(ofSpares);
      case REPAIR -> own + ofSpares + more <= capacityForRepairs;
      case SPARE -> {
        long left = capacityBeside(ofSpares + more);
        yield own + ofSpares + more <= capacity
            && (left == capacity || !RoomReport.hasItsShare(own, left - own));
      }
    };
  }

  void release(long producers) {
    reserved.addAndGet(-producers);
  }

  /** What an absent node last said it had free, or else what this one has. */
  private long lastKnownRoomOf(int node) {
    return isShort(node) ? reportOf(node).free() : free;
  }
}
