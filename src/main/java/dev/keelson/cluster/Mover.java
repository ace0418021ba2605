package dev.keelson.cluster;

import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.Node.State;
import dev.keelson.cluster.Rebalance.Move;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.agrona.collections.Int2IntCounterMap;
import org.jspecify.annotations.Nullable;

/**
 * The controller's background work: it gives up on nodes that stay down, plans when something has
 * changed, and starts the planned moves a few at a time.
 */
final class Mover {
  /** Nodes come and go in groups, and one plan for the lot moves less than one for each. */
  private static final long QUIET_NANOS = Nanos.seconds(3);

  private static final long LOOK_GAP_NANOS = Nanos.millis(200);
  private static final int MOVES_AT_ONCE_PER_NODE = 8;
  private static final int CONTROLLER_SEATS = 3;
  private static final long NEVER = Long.MAX_VALUE;

  private final Loop loop;
  private final Health health;
  private final Placer placer;
  private final long rebuildAfterNanos;
  private final List<Move> planned = new ArrayList<>();
  private final Set<Long> moving = new TreeSet<>();
  private final Map<Integer, Long> excusedUntilNanos = new HashMap<>();
  private List<Integer> unfit = List.of();
  private long planAtNanos;
  private long lookAtNanos;

  Mover(Loop loop, Health health, Placer placer, long rebuildAfterNanos) {
    this.loop = loop;
    this.health = health;
    this.placer = placer;
    this.rebuildAfterNanos = rebuildAfterNanos;
    planAtNanos = loop.nanos() + QUIET_NANOS;
  }

  /** Plans again soon. */
  void reconsider() {
    planAtNanos = Math.min(planAtNanos, loop.nanos() + QUIET_NANOS);
  }

  /** Adds what is due to a draft, after the requests. */
  void contribute(Draft draft) {
    boolean looks = loop.nanos() >= lookAtNanos;
    if (looks) {
      lookAtNanos = loop.nanos() + LOOK_GAP_NANOS;
      watchNodes(draft);
    }
    if (draft.changesNodes()) {
      planned.clear();
      planAtNanos = loop.nanos() + QUIET_NANOS;
    } else if (draft.deletesTopics()) {
      reconsider();
    }
    if (looks && loop.nanos() >= planAtNanos) {
      plan(draft);
    }
    if (placer.improvisedIn(draft)) {
      reconsider();
    }
    if (looks && !(planned.isEmpty() && moving.isEmpty())) {
      startMoves(draft);
      if (planned.isEmpty()) {
        reconsider();
      }
    }
  }

  private void watchNodes(Draft draft) {
    List<Integer> unfitNow =
        draft.committed().nodes().stream().map(Node::id).filter(id -> !health.keepsUp(id)).toList();
    // A node that is up and well again may be owed streams. One that is not can only spoil a plan.
    if (!unfitNow.containsAll(unfit) || (!unfitNow.equals(unfit) && !planned.isEmpty())) {
      reconsider();
    }
    unfit = unfitNow;
    giveUpOnAbsentees(draft);
  }

  /**
   * A node that has registered again is still suspected until a neighbour calls it, and none calls
   * one that is away. So its time starts anew.
   */
  private void giveUpOnAbsentees(Draft draft) {
    List<Integer> absent = health.downFor(rebuildAfterNanos);
    excusedUntilNanos.keySet().retainAll(absent);
    for (int id : absent) {
      Node before = draft.committed().node(id);
      Node node = draft.node(id);
      if (before != null && before.state() == State.AWAY) {
        excusedUntilNanos.put(id, loop.nanos() + rebuildAfterNanos);
      } else if (node != null
          && node.state() == State.ACTIVE
          && loop.nanos() >= excusedUntilNanos.getOrDefault(id, 0L)) {
        draft.add(new Change.NodePut(node.in(State.AWAY)));
      }
    }
  }

  private void plan(Draft draft) {
    planAtNanos = NEVER;
    planned.clear();
    var replicaCounts = new TreeSet<Integer>();
    for (Placement placement : draft.committed().placements()) {
      if (placement.isMoving()) {
        moving.add(placement.stream());
      }
      if (placement.stream() == Cluster.CONTROLLER_STREAM) {
        planController(placement, draft.committed());
      } else {
        replicaCounts.add(placement.seats().size());
      }
    }
    for (int replicas : replicaCounts) {
      planned.addAll(Rebalance.plan(placer.layout(replicas, draft), health::isUp, health::keepsUp));
    }
  }

  /**
   * Replaces seats that are out of service, adds some if the cluster began with too few, and
   * spreads them over the racks: the founders may all have been in one.
   */
  private void planController(Placement placement, Metadata metadata) {
    List<Integer> active = Placer.active(metadata).stream().map(Node::id).toList();
    List<Integer> seated = placement.replicas();
    if (seated.stream().anyMatch(id -> metadata.node(id) == null)
        || (placement.isMoving() && canFinish(placement))) {
      return;
    }
    var candidates = new ArrayList<>(seated);
    candidates.retainAll(active);
    active.stream()
        .filter(id -> !seated.contains(id) && health.keepsUp(id))
        .forEach(candidates::add);
    int wanted =
        candidates.size() >= CONTROLLER_SEATS
            ? Math.max(seated.size(), CONTROLLER_SEATS)
            : seated.size();
    if (candidates.size() >= wanted) {
      // The present seats are the first candidates, so one is given up only for a better spread.
      List<Integer> to = new Racks(metadata.nodes()).spread(candidates, wanted);
      if (!Set.copyOf(to).equals(Set.copyOf(seated))) {
        planned.add(new Move(placement, to));
      }
    }
  }

  private void startMoves(Draft draft) {
    var busy = new Int2IntCounterMap(0);
    moving.removeIf(stream -> !isMoving(draft, stream));
    for (long stream : moving) {
      Placement placement = requireNonNull(draft.placement(stream));
      // A move that cannot finish is no load on anybody, and must not hold up the others.
      if (canFinish(placement)) {
        placement.holders().forEach(seat -> busy.incrementAndGet(seat.node()));
      }
    }
    var racks = new Racks(draft.committed().nodes());
    var later = new ArrayList<Move>();
    var capacity = new Capacity(draft, health::keepsUp);
    for (Move move : planned) {
      long stream = move.from().stream();
      Placement now = draft.placement(stream);
      if (!move.from().equals(now)) {
        if (now != null && move.from().equals(now.settled())) {
          later.add(move); // Its previous step is still under way.
        }
        continue;
      }
      Move fitted = draft.isLarge() ? null : capacity.fit(move);
      Placement next = fitted == null ? null : firstStep(fitted, racks, draft.version(), busy);
      if (fitted == null || next == null) {
        later.add(move);
      } else {
        next.holders().forEach(seat -> busy.incrementAndGet(seat.node()));
        moving.add(stream);
        draft.add(new Change.Placed(next));
        if (!next.replicas().equals(fitted.to())) {
          later.add(new Move(next.settled(), fitted.to()));
        }
      }
    }
    planned.clear();
    planned.addAll(later);
  }

  /** The placement with which the move begins, or null if it must wait. */
  private @Nullable Placement firstStep(
      Move move, Racks racks, long version, Int2IntCounterMap busy) {
    Placement whole = move.from().movedTo(move.to(), version);
    if (!canFinish(whole)
        || whole.holders().stream().anyMatch(s -> busy.get(s.node()) >= MOVES_AT_ONCE_PER_NODE)) {
      return null;
    } else if (move.from().isMoving()) {
      return whole;
    }
    // A step that kept a seat on a node that is down could not finish.
    return racks.firstSteps(move.from().replicas(), move.to()).stream()
        .map(step -> move.from().movedTo(step, version))
        .filter(this::canFinish)
        .findFirst()
        .orElse(whole);
  }

  /** Whether every seat is on a node that is up, and each new one on a node that can catch up. */
  private boolean canFinish(Placement placement) {
    return placement.seats().stream()
        .allMatch(
            seat ->
                seat.generation() < placement.version()
                    ? health.isUp(seat.node())
                    : health.keepsUp(seat.node()));
  }

  private static boolean isMoving(Draft draft, long stream) {
    Placement placement = draft.placement(stream);
    return placement != null && placement.isMoving();
  }
}
