package dev.keelson.cluster.controller;

import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.ClusterSettings;
import dev.keelson.cluster.balance.ReplicaSizes;
import dev.keelson.cluster.balance.TrafficBalancer;
import dev.keelson.cluster.gossip.NodeHealth;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataDelta;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Node.State;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.placement.Capacity;
import dev.keelson.cluster.placement.ControllerReplicas;
import dev.keelson.cluster.placement.CoordinatorReplicas;
import dev.keelson.cluster.placement.PinnedRepair;
import dev.keelson.cluster.placement.Placer;
import dev.keelson.cluster.placement.Racks;
import dev.keelson.cluster.placement.Rebalance;
import dev.keelson.cluster.placement.Rebalance.Move;
import dev.keelson.cluster.placement.SlowDrains;
import dev.keelson.cluster.placement.SpreadRepairs;
import dev.keelson.cluster.placement.StalledRepairs;
import dev.keelson.loop.Headroom;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Roster;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The controller's background work: it marks nodes that stay down as away, plans reassignments when
 * something has changed, and starts the planned moves as a {@link MoveBudget} allows.
 */
final class ReplicaMover implements TrafficBalancer.Mover {
  /**
   * How long to wait after a change before planning. Nodes come and go in groups, and one plan for
   * the whole group moves fewer replicas than a plan for each node.
   */
  private static final long QUIET_NANOS = Nanos.seconds(3);

  /** How long a repair waits for a node that does not keep up. The copy itself may be the cause. */
  private static final long REPAIR_PATIENCE_NANOS = Nanos.seconds(60);

  private static final long CHECK_GAP_NANOS = Nanos.millis(200);
  private static final long NEVER = Long.MAX_VALUE;

  private final Loop loop;
  private final NodeHealth health;
  private final Placer placer;
  private final LeaderlessMoves leaderless;
  private final HeldMoves held;
  private final SlowDrains slowDrains;
  private final MoveBudget budget;
  private final long rebuildAfterNanos;
  private final boolean growsController;
  private final List<Move> planned = new ArrayList<>();
  private final Set<Long> moving = new TreeSet<>();
  private final Map<Integer, Long> graceUntilNanos = new HashMap<>();
  private final Map<Integer, Long> unfitSinceNanos = new HashMap<>();
  private List<Integer> unfit = List.of();
  private List<Integer> stalled = List.of();
  private int featureLevel;
  private long planAtNanos;
  private long checkAtNanos;
  private double waitWithoutMovesNanos;
  private ReplicaSizes sizes = ReplicaSizes.UNKNOWN;

  ReplicaMover(
      Loop loop,
      NodeHealth health,
      Placer placer,
      Controller.Leaders leaders,
      LongFunction<Roster> rosters,
      ClusterSettings settings) {
    this.loop = loop;
    this.health = health;
    this.placer = placer;
    budget =
        new MoveBudget(health::isUp, node -> stalled.contains(node), health::keepsMovesWaiting);
    leaderless = new LeaderlessMoves(loop, leaders);
    held = new HeldMoves(loop, rosters, health::keepsMovesWaiting);
    slowDrains = new SlowDrains(health::isUp, health::canTakeReplicas);
    rebuildAfterNanos = settings.rebuildAfterNanos();
    growsController = settings.growsController();
    planAtNanos = loop.nanos() + QUIET_NANOS;
  }

  boolean isPlanDue() {
    return loop.nanos() >= planAtNanos && !isBetweenSteps();
  }

  /** Makes a new plan within {@link #QUIET_NANOS}. */
  void replanSoon() {
    planAtNanos = Math.min(planAtNanos, loop.nanos() + QUIET_NANOS);
  }

  /**
   * Adds to the delta any changes of node state and any moves that are due. Called after the
   * requests have been decided.
   */
  void contribute(MetadataDelta delta) {
    boolean checkIsDue = loop.nanos() >= checkAtNanos;
    if (checkIsDue) {
      checkAtNanos = loop.nanos() + CHECK_GAP_NANOS;
      watchNodes(delta);
    }
    if (delta.changesNodes()) {
      planned.clear();
      planAtNanos = loop.nanos() + QUIET_NANOS;
    } else if (delta.deletesTopics() || delta.placesByHand()) {
      replanSoon();
    }
    if (checkIsDue && isPlanDue()) {
      plan(delta);
    }
    if (placer.placedOffCopysetsIn(delta)) {
      replanSoon();
    }
    if (checkIsDue && !(planned.isEmpty() && moving.isEmpty())) {
      startMoves(delta);
      // Moves that are stuck must not hold up those that the plan's sample has left out.
      if (planned.isEmpty() || !delta.committed().isSampledWhole()) {
        replanSoon();
      }
    }
    if (checkIsDue) {
      leaderless.check(moving, planned);
    }
  }

  @Override
  public void add(Move move) {
    planned.add(move);
  }

  ReplicaSizes sizes() {
    return sizes;
  }

  @Override
  public void onSizes(ReplicaSizes surveyed) {
    sizes = surveyed;
  }

  @Override
  public Set<Integer> busyNodes(MetadataDelta delta) {
    var nodes = new TreeSet<Integer>();
    if (loop.nanos() >= planAtNanos && !planned.isEmpty()) {
      // The plan that is due may have racks to repair, so no more moves for traffic get ahead of
      // it.
      delta.committed().nodes().forEach(node -> nodes.add(node.id()));
    }
    for (Move move : planned) {
      nodes.addAll(move.from().replicas());
      nodes.addAll(move.to());
    }
    for (long partitionId : moving) {
      Placement placement = delta.placement(partitionId);
      if (placement != null) {
        placement.allSlots().forEach(slot -> nodes.add(slot.node()));
      }
    }
    return nodes;
  }

  /**
   * Whether a move for traffic has a step left that it can take. A new plan would find its
   * partition on no copyset, and send it elsewhere.
   */
  private boolean isBetweenSteps() {
    return planned.stream()
        .anyMatch(
            move ->
                !move.origin().isEmpty()
                    && move.from().replicas().stream().allMatch(health::keepsUp)
                    && move.to().stream().allMatch(health::keepsUp));
  }

  private void watchNodes(MetadataDelta delta) {
    List<Integer> unfitNow =
        delta.committed().nodes().stream().map(Node::id).filter(id -> !health.keepsUp(id)).toList();
    // A node that is healthy again may need its share of partitions back. A node that has become
    // unhealthy matters only if there are planned moves, which may involve it.
    if (!unfitNow.containsAll(unfit) || (!unfitNow.equals(unfit) && !planned.isEmpty())) {
      replanSoon();
    }
    unfit = unfitNow;
    if (featureLevel != delta.committed().featureLevel().current()) {
      featureLevel = delta.committed().featureLevel().current();
      replanSoon(); // The controller may grow.
    }
    if (planned.isEmpty()
        && !CoordinatorReplicas.plan(delta.committed(), health::isUp, health::keepsUp).isEmpty()) {
      replanSoon();
    }
    findStalledNodes(delta.committed());
    markLongDownNodesAway(delta);
  }

  /** A node that is down is left to {@link #markLongDownNodesAway}. */
  private void findStalledNodes(Metadata metadata) {
    List<Integer> lagging =
        metadata.nodes().stream()
            .map(Node::id)
            .filter(id -> health.isUp(id) && !takesMoves(id))
            .toList();
    unfitSinceNanos.keySet().retainAll(lagging);
    lagging.forEach(id -> unfitSinceNanos.putIfAbsent(id, loop.nanos()));
    List<Integer> stalledNow =
        lagging.stream()
            .filter(
                id ->
                    loop.nanos() - requireNonNull(unfitSinceNanos.get(id)) >= REPAIR_PATIENCE_NANOS)
            .toList();
    if (!stalled.containsAll(stalledNow) && !(planned.isEmpty() && moving.isEmpty())) {
      replanSoon();
    }
    stalled = stalledNow;
  }

  private boolean takesMoves(int node) {
    return health.keepsUp(node) && !health.keepsMovesWaiting(node);
  }

  /**
   * Marks nodes as away once they have been down for {@link #rebuildAfterNanos}. An away node that
   * registers again stays suspected until a neighbour connects to it, and neighbours do not connect
   * to away nodes. So it gets a new grace period, or it would be marked away again at once.
   */
  private void markLongDownNodesAway(MetadataDelta delta) {
    List<Integer> absent = health.downFor(rebuildAfterNanos);
    graceUntilNanos.keySet().retainAll(absent);
    for (int id : absent) {
      Node before = delta.committed().node(id);
      Node node = delta.node(id);
      if (before != null && before.state() == State.AWAY) {
        graceUntilNanos.put(id, loop.nanos() + rebuildAfterNanos);
      } else if (node != null
          && node.state() == State.ACTIVE
          && loop.nanos() >= graceUntilNanos.getOrDefault(id, 0L)) {
        delta.add(new Change.NodePut(node.withState(State.AWAY)));
      }
    }
  }

  private void plan(MetadataDelta delta) {
    planAtNanos = NEVER;
    planned.clear();
    var replicaCounts = new TreeSet<Integer>();
    for (Placement placement : delta.committed().samplePlacements()) {
      if (placement.isMoving()) {
        moving.add(placement.partitionId());
      }
      if (placement.partitionId() == Cluster.CONTROLLER_PARTITION) {
        planController(placement, delta.committed());
      } else {
        replicaCounts.add(placement.slots().size());
      }
    }
    planned.addAll(CoordinatorReplicas.plan(delta.committed(), health::isUp, health::keepsUp));
    planned.addAll(PinnedRepair.plan(delta.committed(), health::isUp, health::keepsUp));
    for (int replicas : replicaCounts) {
      List<Move> moves =
          Rebalance.plan(placer.layout(replicas, delta), health::isUp, health::keepsUp);
      planned.addAll(
          sizes.meanNodeBytes() < SpreadRepairs.LEAST_NODE_BYTES
              ? moves
              : new SpreadRepairs(delta.committed().nodes(), health::isUp, this::takesMoves)
                  .spread(moves));
    }
    if (!stalled.isEmpty()) {
      List<Move> rerouted =
          new StalledRepairs(delta.committed(), health::isUp, this::takesMoves, stalled::contains)
              .reroute(planned);
      planned.clear();
      planned.addAll(rerouted);
      // No event says that a node which was stalled already holds up another repair.
      if (delta.committed().samplePlacements().stream()
          .anyMatch(each -> StalledRepairs.isRepair(each, delta.committed()))) {
        planAtNanos = loop.nanos() + REPAIR_PATIENCE_NANOS;
      }
    }
    planSlowDrains(delta);
    planned.sort(Comparator.comparingLong(this::slackOf));
  }

  /** These replace the planned moves that could not begin. */
  private void planSlowDrains(MetadataDelta delta) {
    var moves = new LinkedHashMap<Long, Move>();
    slowDrains
        .planTo(unfit, delta.committed())
        .forEach(move -> moves.put(move.from().partitionId(), move));
    for (Move move : planned) {
      long partitionId = move.from().partitionId();
      if (moves.containsKey(partitionId)
          && canFinish(move.stepTo(move.to(), delta.version()), delta.committed())) {
        moves.remove(partitionId);
      }
    }
    planned.removeIf(move -> moves.containsKey(move.from().partitionId()));
    planned.addAll(moves.values());
  }

  /**
   * How many more replicas the partition could do without, if the move replaces a bad one. Other
   * moves come after all those.
   */
  private long slackOf(Move move) {
    Placement from = move.from();
    if (from.replicas().stream().allMatch(id -> health.keepsUp(id) || move.to().contains(id))) {
      return Long.MAX_VALUE;
    }
    long sound =
        from.slotsAndLeaving().stream().filter(slot -> health.keepsUp(slot.node())).count();
    return sound - (from.slots().size() / 2 + 1);
  }

  private void planController(Placement placement, Metadata metadata) {
    List<Integer> current = placement.replicas();
    if (current.stream().anyMatch(id -> metadata.node(id) == null)
        || (placement.isMoving() && canFinish(placement, metadata))) {
      return;
    }
    List<Integer> to =
        ControllerReplicas.wanted(placement, metadata, health::keepsUp, growsController);
    if (!Set.copyOf(to).equals(Set.copyOf(current))) {
      planned.add(new Move(placement, to));
    }
  }

  /**
   * A plan passes over a partition that is moving. If that still has a replica to be taken off its
   * node, it cannot wait for the planned moves to run out: those to a full node never do.
   */
  private void forgetEndedMoves(MetadataDelta delta) {
    for (long partitionId : moving) {
      Placement placement = delta.placement(partitionId);
      if (placement != null
          && !placement.isMoving()
          && StalledRepairs.isRepair(placement, delta.committed())) {
        replanSoon();
      }
    }
    moving.removeIf(partitionId -> !isMoving(delta, partitionId));
  }

  private void startMoves(MetadataDelta delta) {
    forgetEndedMoves(delta);
    // A move that cannot finish is no load on anybody, and must not hold up the others.
    List<Placement> underWay =
        moving.stream()
            .filter(partitionId -> !leaderless.contains(partitionId))
            .map(partitionId -> requireNonNull(delta.placement(partitionId)))
            .filter(move -> canFinish(move, delta.committed()))
            .toList();
    budget.beginRound(held.removeFrom(underWay), sizes);
    // Every node applies every move, so this node's publishes stand for those of all.
    double waitNanos = loop.loops().headroom().recentWaitNanos();
    waitWithoutMovesNanos = underWay.isEmpty() ? waitNanos : waitWithoutMovesNanos;
    if (Headroom.isLate(waitNanos, waitWithoutMovesNanos)) {
      budget.slowDown();
    }
    var racks = new Racks(delta.committed().nodes());
    var later = new ArrayList<Move>();
    var capacity = new Capacity(delta, health::keepsUp);
    for (Move move : planned) {
      long partitionId = move.from().partitionId();
      Placement now = delta.placement(partitionId);
      if (!move.from().equals(now)) {
        if (now != null && move.from().equals(now.settled())) {
          later.add(move); // Its previous step is still under way.
        }
        continue;
      }
      Move fitted = delta.isLarge() || leaderless.contains(partitionId) ? null : capacity.fit(move);
      Placement next = fitted == null ? null : firstStep(fitted, racks, delta);
      if (fitted == null || next == null) {
        later.add(move);
      } else {
        budget.start(next);
        moving.add(partitionId);
        delta.add(new Change.Placed(next));
        if (!next.replicas().equals(fitted.to())) {
          later.add(new Move(next.settled(), fitted.to(), fitted.origin()));
        }
      }
    }
    planned.clear();
    planned.addAll(later);
  }

  /** The placement with which the move begins, or null if it must wait. */
  private @Nullable Placement firstStep(Move move, Racks racks, MetadataDelta delta) {
    long version = delta.version();
    Placement whole = move.stepTo(move.to(), version);
    if (!canFinish(whole, delta.committed()) || !budget.hasRoomFor(whole)) {
      return null;
    } else if (move.from().isMoving()) {
      return whole;
    }
    // A step that kept a slot on a node that is down could not finish.
    List<Placement> steps =
        racks.firstSteps(move.from().replicas(), move.to()).stream()
            .map(step -> move.stepTo(step, version))
            .filter(step -> canFinish(step, delta.committed()))
            .toList();
    if (steps.isEmpty()) {
      return whole;
    }
    // The best steps may all keep a full node, and never get a turn. One will do that is no worse
    // than where the move begins or ends.
    int mostPairs =
        Math.max(
            racks.sharedPairs(steps.getFirst().replicas()),
            Math.max(racks.sharedPairs(move.from().replicas()), racks.sharedPairs(move.to())));
    return steps.stream()
        .filter(step -> racks.sharedPairs(step.replicas()) <= mostPairs && budget.hasRoomFor(step))
        .findFirst()
        .orElse(null);
  }

  /** Whether every slot is on a node that is up, and each new one on a node that can catch up. */
  private boolean canFinish(Placement placement, Metadata metadata) {
    return placement.slots().stream()
        .allMatch(
            slot ->
                slot.generation() < placement.movedAt()
                    ? health.isUp(slot.node())
                    : health.keepsUp(slot.node())
                        || slowDrains.needs(placement, slot.node(), metadata));
  }

  private static boolean isMoving(MetadataDelta delta, long partitionId) {
    Placement placement = delta.placement(partitionId);
    return placement != null && placement.isMoving();
  }
}
