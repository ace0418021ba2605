package dev.keelson.cluster.controller;

import dev.keelson.cluster.balance.ReplicaSizes;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.partition.Assignment.ReplicaSlot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.agrona.collections.Int2IntCounterMap;

/**
 * Limits the moves under way on each node. A node that receives a replica is charged its size, so
 * it takes eight large replicas at a time, or hundreds of small ones. The move's other nodes are
 * charged only for their bookkeeping, and a node that is down for nothing.
 *
 * <p>This does not set the rate of the copies, which {@link dev.keelson.loop.Headroom} does. It
 * makes large copies end one after another, and not all together at the end.
 */
final class MoveBudget {
  private static final long BUDGET_BYTES = 256 << 20;
  private static final long LEAST_CHARGE_BYTES = BUDGET_BYTES / 256;
  private static final long MOST_CHARGE_BYTES = BUDGET_BYTES / 8;

  // A node that opened many replicas at once would keep its publishers waiting. So a round starts
  // few moves to it, and two more for each that it has finished since the last round.
  private static final int FEWEST_STARTS = 2;
  private static final int MOST_STARTS = 24;

  /** Every node applies every move to its metadata, so the whole cluster has such a limit too. */
  private static final int WHOLE_CLUSTER = -2;

  private static final int CLUSTER_TIMES_NODE = 4;

  private static final int NO_NODE = -1;

  /**
   * Moves that share a budget. Nothing else may hold up a repair. A move that depends on a doubtful
   * node may never end, so it holds up only those that depend on the same node in the same way. The
   * moves that keep such a node may be the ones that make room there.
   */
  private record Lane(boolean isRepair, int doubtfulNode, boolean joinsDoubtfulNode) {}

  private record Account(int node, Lane lane) {}

  private final IntPredicate isUp;
  private final IntPredicate hasStalled;
  private final IntPredicate lacksRoom;
  private final Map<Account, Long> chargedBytes = new HashMap<>();
  private final Int2IntCounterMap incoming = new Int2IntCounterMap(0);
  private final Int2IntCounterMap finished = new Int2IntCounterMap(0);
  private final Int2IntCounterMap starts = new Int2IntCounterMap(0);
  private ReplicaSizes sizes = ReplicaSizes.UNKNOWN;

  /** A node is <i>doubtful</i> if it has stalled, or lacks room for producers. */
  MoveBudget(IntPredicate isUp, IntPredicate hasStalled, IntPredicate lacksRoom) {
    this.isUp = isUp;
    this.hasStalled = hasStalled;
    this.lacksRoom = lacksRoom;
  }

  /** Begins a round of starting moves. */
  void beginRound(List<Placement> underWay, ReplicaSizes surveyed) {
    sizes = surveyed;
    finished.clear();
    incoming.forEach(finished::put);
    incoming.clear();
    starts.clear();
    chargedBytes.clear();
    underWay.forEach(this::charge);
    incoming.forEach((node, moves) -> finished.addAndGet(node, -moves));
  }

  /** Lets this round start only the fewest moves, however many have ended. */
  void slowDown() {
    finished.clear();
  }

  /** A move may overdraw the budget, or small ones could keep a large one waiting for ever. */
  boolean hasRoomFor(Placement move) {
    return receiversOf(move).stream().allMatch(node -> starts.get(node) < allowedStarts(node))
        && chargesFor(move).keySet().stream()
            .allMatch(account -> bytesAheadIn(account) < BUDGET_BYTES);
  }

  /** A doubtful node gets no new replica while the moves that keep it use up their budget. */
  private long bytesAheadIn(Account account) {
    Lane lane = account.lane();
    var keeping =
        new Account(account.node(), new Lane(lane.isRepair(), lane.doubtfulNode(), false));
    return chargedBytes.getOrDefault(keeping, 0L)
        + (lane.joinsDoubtfulNode() ? chargedBytes.getOrDefault(account, 0L) : 0);
  }

  void start(Placement move) {
    charge(move);
    receiversOf(move).forEach(starts::incrementAndGet);
  }

  private int allowedStarts(int node) {
    int times = node == WHOLE_CLUSTER ? CLUSTER_TIMES_NODE : 1;
    int earned = 2 * Math.max(0, finished.get(node));
    return Math.min(times * FEWEST_STARTS + earned, times * MOST_STARTS);
  }

  private void charge(Placement move) {
    chargesFor(move).forEach((account, bytes) -> chargedBytes.merge(account, bytes, Long::sum));
    receiversOf(move).forEach(incoming::incrementAndGet);
  }

  /**
   * A move that adds no replica, such as a change of the preferred leader, counts on all its nodes.
   */
  private static List<Integer> receiversOf(Placement move) {
    var nodes = new ArrayList<>(move.joining().isEmpty() ? move.replicas() : move.joining());
    nodes.add(WHOLE_CLUSTER);
    return nodes;
  }

  private Map<Account, Long> chargesFor(Placement move) {
    List<Integer> joining = move.joining();
    Lane lane = laneOf(move, joining);
    var charges = new HashMap<Account, Long>();
    for (ReplicaSlot slot : move.slotsAndLeaving()) {
      int node = slot.node();
      if (isUp.test(node)) {
        long bytes = joining.contains(node) ? sizes.bytesOf(move).orElse(MOST_CHARGE_BYTES) : 0;
        charges.put(
            new Account(node, lane),
            awaitsRoom(move, node)
                ? MOST_CHARGE_BYTES
                : Math.clamp(bytes, LEAST_CHARGE_BYTES, MOST_CHARGE_BYTES));
      }
    }
    return charges;
  }

  /** Such a move may wait for ever, so it is charged most, and few are left half done. */
  private boolean awaitsRoom(Placement move, int node) {
    return lacksRoom.test(node) && move.replicas().contains(node);
  }

  private Lane laneOf(Placement move, List<Integer> joining) {
    int doubtful =
        Stream.concat(joining.stream(), move.slotsAndLeaving().stream().map(ReplicaSlot::node))
            .filter(node -> isUp.test(node) && (hasStalled.test(node) || awaitsRoom(move, node)))
            .findFirst()
            .orElse(NO_NODE);
    boolean isRepair = move.leaving().stream().anyMatch(slot -> !isUp.test(slot.node()));
    return new Lane(isRepair, doubtful, joining.contains(doubtful));
  }
}
