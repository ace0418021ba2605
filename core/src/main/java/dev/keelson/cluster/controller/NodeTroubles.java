package dev.keelson.cluster.controller;

import dev.keelson.cluster.gossip.NodeHealth;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.health.DiskReport.Fitness;
import dev.keelson.peer.health.HoldDown;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Which nodes are bad, and which of them may be <i>covered</i>, that is, have spares stand in for
 * their replicas. Only the set of covered nodes outlives a controller, since the metadata has it.
 */
final class NodeTroubles {
  /** A node that has just been missed is often back at once, as after a quick restart. */
  private static final long DOWN_PATIENCE_NANOS = Nanos.millis(1_500);

  /** Time for the other nodes to report too, if all are overloaded. */
  private static final long UNWELL_PATIENCE_NANOS = Nanos.seconds(1);

  /** How long a node keeps its place in the order, so that bad nodes do not take turns. */
  private static final long MEMORY_NANOS = Nanos.seconds(10);

  /** When a trouble of most nodes ends, the last of them says so this much later. */
  private static final long STRAGGLERS_NANOS = Nanos.seconds(4);

  private static final int FEWEST_COVERED = 2;
  private static final int NODES_PER_COVERED = 10;
  private static final long NEVER = Long.MAX_VALUE;

  /** In the order in which nodes are covered. */
  private enum Trouble {
    DEAD,
    FROZEN,
    UNWELL,
    NONE
  }

  private final class Watch {
    final HoldDown holdDown;
    long faultySinceNanos = NEVER;
    boolean hasLasted;
    boolean isBad;
    Trouble worst = Trouble.NONE;
    long worstUntilNanos;

    /** Whether the hold-down is only for a trouble that an earlier controller saw. */
    boolean isInherited;

    Watch(boolean isCovered) {
      holdDown = new HoldDown(isCovered);
      isInherited = isCovered;
    }

    void holdDown() {
      holdDown.onUnwell();
      isInherited = false;
    }

    void observe(Trouble trouble, boolean holdsUpCommits, long elapsedNanos) {
      faultySinceNanos = trouble == Trouble.NONE ? NEVER : Math.min(faultySinceNanos, loop.nanos());
      long patienceNanos = trouble == Trouble.DEAD ? DOWN_PATIENCE_NANOS : UNWELL_PATIENCE_NANOS;
      boolean wasBad = isBad;
      boolean hadLasted = hasLasted;
      hasLasted = isFaulty() && (hadLasted || loop.nanos() - faultySinceNanos >= patienceNanos);
      isBad = hasLasted || (isFaulty() && (wasBad || holdsUpCommits));
      hasAnyWorsened |= (isBad && !wasBad) || (hasLasted && !hadLasted);
      remember(isBad ? trouble : Trouble.NONE);
      if (isBad) {
        holdDown();
      } else if (!isFaulty()) {
        holdDown.onWell(elapsedNanos);
      }
    }

    void remember(Trouble trouble) {
      if (trouble.compareTo(worst) <= 0 || loop.nanos() >= worstUntilNanos) {
        worst = trouble;
        worstUntilNanos = loop.nanos() + MEMORY_NANOS;
      }
    }

    boolean isFaulty() {
      return faultySinceNanos != NEVER;
    }
  }

  private final Loop loop;
  private final NodeHealth health;
  private final Map<Integer, Watch> watches = new TreeMap<>();
  private final Set<Integer> covered = new TreeSet<>();
  private Set<Integer> lagging = Set.of();
  private long observedAtNanos;
  private int mostCovered;
  private long mostAreUnwellUntilNanos;
  private boolean areManyLagging;
  private boolean hasAnyWorsened;

  NodeTroubles(Loop loop, NodeHealth health) {
    this.loop = loop;
    this.health = health;
    observedAtNanos = loop.nanos();
  }

  /** {@code laggingNow} are the nodes that some leader finds behind, with no other fault. */
  void observe(Metadata metadata, Set<Integer> laggingNow) {
    lagging = laggingNow;
    covered.clear();
    covered.addAll(metadata.coveredNodes());
    watches.keySet().removeIf(id -> metadata.node(id) == null);
    Set<Integer> holdingUp = nodesThatHoldUpCommits(metadata);
    hasAnyWorsened = false;
    int up = 0;
    int unwell = 0;
    for (Node node : metadata.nodes()) {
      Trouble trouble = troubleOf(node.id());
      watchOf(node.id())
          .observe(trouble, holdingUp.contains(node.id()), loop.nanos() - observedAtNanos);
      if (health.isUp(node.id())) {
        up++;
        unwell += trouble != Trouble.NONE || health.hasJustStarted(node.id()) ? 1 : 0;
      }
    }
    observedAtNanos = loop.nanos();
    mostCovered = Math.max(FEWEST_COVERED, metadata.nodes().size() / NODES_PER_COVERED);
    if (2 * unwell > up) {
      mostAreUnwellUntilNanos = loop.nanos() + STRAGGLERS_NANOS;
    }
    long uncovered = lagging.stream().filter(id -> !covered.contains(id)).count();
    areManyLagging = uncovered > mostCovered || 2 * uncovered >= up;
  }

  /**
   * The nodes that get no patience, since some partition has no quick majority without them. A disk
   * counts only if it has stalled beside two quick ones, which is no overload of all. Dead nodes
   * alone leave no majority that could take a spare.
   */
  private Set<Integer> nodesThatHoldUpCommits(Metadata metadata) {
    List<Integer> failing =
        metadata.nodes().stream()
            .map(Node::id)
            .filter(
                id ->
                    !health.isUp(id)
                        || (health.fitnessOf(id) == Fitness.SLOW && health.hasStalled(id)))
            .toList();
    var holdingUp = new TreeSet<Integer>();
    if (failing.size() > 1) {
      for (Placement shape : metadata.shapes().keySet()) {
        List<Integer> own = shape.replicas().stream().filter(failing::contains).toList();
        if (shape.spares().isEmpty()
            && 2 * own.size() >= shape.slots().size()
            && own.stream().anyMatch(health::isUp)) {
          holdingUp.addAll(own);
        }
      }
    }
    return holdingUp;
  }

  private Trouble troubleOf(int node) {
    if (!health.isUp(node)) {
      return Trouble.DEAD;
    } else if (health.isSlow(node)) {
      return health.hasStalled(node) ? Trouble.FROZEN : Trouble.UNWELL;
    }
    return health.fitnessOf(node) == Fitness.SICK ? Trouble.UNWELL : Trouble.NONE;
  }

  private Watch watchOf(int node) {
    return watches.computeIfAbsent(node, _ -> new Watch(covered.contains(node)));
  }

  /** Whether the node is dead, frozen, slow or sick, if only since a moment ago. */
  boolean isFaulty(int node) {
    return watchOf(node).isFaulty();
  }

  /** Whether it has been faulty for long enough to be covered, or commits wait for it. */
  boolean isBad(int node) {
    return watchOf(node).isBad;
  }

  /**
   * Whether it is bad only since commits wait. Its other partitions have time, and their spares
   * would meet its hand-offs.
   */
  boolean isBadOnlyForWaiting(int node) {
    return isBad(node) && !watchOf(node).hasLasted;
  }

  /**
   * Whether it is well, and has been for a time that doubles with each relapse. A new controller
   * has not seen that time, so it believes a node that has served its own hold-down and is fit.
   */
  boolean isTrusted(int node) {
    Watch watch = watchOf(node);
    return !watch.isFaulty()
        && (!watch.holdDown.holds() || (watch.isInherited && health.canBePreferred(node)));
  }

  /** Whether the last {@link #observe} has given more partitions a reason for a spare. */
  boolean hasAnyWorsened() {
    return hasAnyWorsened;
  }

  boolean isAnyBad() {
    return watches.values().stream().anyMatch(watch -> watch.isBad);
  }

  boolean canTakeSpares(int node) {
    return !isFaulty(node)
        && !covered.contains(node)
        && health.fitnessOf(node).canLead()
        && !health.isInDoubt(node)
        && !health.keepsMovesWaiting(node);
  }

  /** Whether nothing at all speaks against the node. */
  boolean isBeyondDoubt(int node) {
    return isTrusted(node) && health.canBePreferred(node) && !lagging.contains(node);
  }

  /** One of the node's replicas is far behind. */
  void noteFarBehind(int node) {
    watchOf(node).remember(Trouble.UNWELL);
  }

  /** Whether a replica on the node that is bad or far behind may get a spare. */
  boolean mayBeCovered(int node) {
    if (covered.contains(node)) {
      return !isDisplaced(node);
    }
    Trouble trouble = watchOf(node).worst;
    // Spares would only add to a load that is too much for all.
    boolean isGeneral =
        health.isUp(node)
            ? loop.nanos() < mostAreUnwellUntilNanos || (areManyLagging && !isBad(node))
            : health.mayYetStart(node);
    return !isGeneral
        && covered.stream().filter(id -> watchOf(id).worst.compareTo(trouble) <= 0).count()
            < mostCovered;
  }

  /** Whether a covered node must make way for others that are worse. */
  boolean isDisplaced(int node) {
    return covered.size() > mostCovered
        && worstFirst(List.copyOf(covered)).indexOf(node) >= mostCovered;
  }

  List<Integer> worstFirst(List<Integer> nodes) {
    return nodes.stream().sorted(Comparator.comparing(id -> watchOf(id).worst)).toList();
  }

  String describe(int node) {
    if (!isBad(node)) {
      return "far behind";
    } else if (!health.isUp(node)) {
      return "down";
    }
    return health.isSlow(node) ? "slow" : "sick";
  }

  /** Notes that a spare is wanted for the node. Returns whether it is the first. */
  boolean cover(int node) {
    watchOf(node).holdDown();
    return covered.add(node);
  }
}
