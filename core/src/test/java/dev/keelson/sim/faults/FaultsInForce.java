package dev.keelson.sim.faults;

import static dev.keelson.cluster.metadata.ValueFamily.OUT;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.loop.Nanos.toMillis;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimAdmin;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Which nodes and links are healthy, and since when, going by what has been done to them. A node's
 * word that its doubts have ended can end its excuse early. Once all has settled, it has none.
 */
public final class FaultsInForce {
  /** What the nemesis does to a node that cannot be seen on its disk, host or loop. */
  public enum Ailment {
    SLOW_DISK,
    /** The disk is quick again, but jobs that began while it was slow are still under way. */
    SLOW_JOBS,
    FULL_DISK,
    /** It is leaving, or its next fsync will fail. */
    WILL_STOP,
    /** It has been taken out of the cluster, or may have been. */
    REMOVED
  }

  /**
   * Within this time two healthy nodes have linked, exchanged heartbeats, and saved each other's
   * durable position.
   */
  static final long ACQUAINTED_AFTER_NANOS = seconds(3);

  /** A node that has just started suspects nobody at first. */
  public static final long SETTLED_AFTER_NANOS = seconds(10);

  /** A replica asks at its next tick. */
  private static final long COMPARED_AFTER_NANOS = millis(100);

  private static final long LONGEST_USUAL_JOB_NANOS = millis(50);

  /**
   * The load alone can queue this much work on a simulated disk, and the disk then counts as slow.
   */
  private static final long OVERLOADED_NANOS = millis(500);

  private static final long NEVER = Long.MAX_VALUE;

  private static final class Machine {
    final EnumSet<Ailment> ailments = EnumSet.noneOf(Ailment.class);
    final long[] steadySinceNanos = new long[SimAdmin.MAX_NODES + 1];

    /**
     * The nodes to which the present process has been connected for {@code ACQUAINTED_AFTER_NANOS}.
     */
    final BitSet reached = new BitSet();

    /** Each set of them that it has had all at once, and when it last had. */
    final Map<BitSet, Long> reachedTogetherAtNanos = new HashMap<>();

    final Set<Integer> incarnations = new HashSet<>();
    boolean healthy;

    /** Whether a start was not clean, and the node has not been seen to end its doubts since. */
    boolean unclean;

    /** Whether it has started or stood still, and may not have been informed since. */
    boolean wasAway;

    /** Whether its last reboot must cost no wait, unless a further fault strikes. */
    boolean hasWitness;

    /** The last version of the metadata that may have recorded it as out. */
    long outUntilVersion = -1;

    boolean isOut;
    long process;
    int marksLost;
    int powerCuts;
    int tamperings;
    @Nullable Integer incarnation;

    /**
     * The disk's incarnation when it was tampered with, until it is clear whether the node keeps
     * that incarnation.
     */
    @Nullable Integer suspect;

    Machine() {
      Arrays.fill(steadySinceNanos, NEVER);
    }
  }

  private final Simulation simulation;
  private final List<Machine> machines = new ArrayList<>();
  private final SureWitnesses witnesses;
  private long changedAtNanos;
  private long mendedAtNanos;
  private boolean excusedAnOverloadedDisk;

  FaultsInForce(Simulation simulation) {
    this.simulation = simulation;
    witnesses = new SureWitnesses(simulation, this);
  }

  public void begin(SimNode node, Ailment ailment) {
    of(node).ailments.add(ailment);
  }

  void end(SimNode node, Ailment ailment) {
    if (of(node).ailments.remove(ailment) && ailment == Ailment.SLOW_DISK) {
      begin(node, Ailment.SLOW_JOBS);
    }
  }

  boolean has(SimNode node, Ailment ailment) {
    return of(node).ailments.contains(ailment);
  }

  /** A fault has just begun. */
  void struck() {
    machines.forEach(machine -> machine.hasWitness = false);
    changed();
    witnesses.onFault();
  }

  private void changed() {
    changedAtNanos = simulation.nanos();
    observe();
  }

  /** A fault has just ended. */
  void mended() {
    mendedAtNanos = simulation.nanos();
    changed();
  }

  /** Some connection of the node has been broken or stalled, though a new one would work. */
  void interrupted(SimNode node) {
    Arrays.fill(of(node).steadySinceNanos, NEVER);
    machines.forEach(other -> other.steadySinceNanos[node.id()] = NEVER);
  }

  public long changedAtNanos() {
    return changedAtNanos;
  }

  /** When a fault last ended, or a process last started. */
  public long mendedAtNanos() {
    return mendedAtNanos;
  }

  /** Whether a node with no fault has ever stopped counting as healthy, for its disk's backlog. */
  public boolean hasExcusedAnOverloadedDisk() {
    return excusedAnOverloadedDisk;
  }

  public boolean isHealthy(SimNode node) {
    return of(node).healthy;
  }

  /** Whether a new connection between the two would carry anything, both ways. */
  public static boolean areConnected(SimNode one, SimNode other) {
    return one.host().carriesAllTo(other.host()) && other.host().carriesAllTo(one.host());
  }

  /**
   * For how long both have been healthy and connected, without a break; negative if they are not.
   */
  long steadyForNanos(SimNode one, SimNode other) {
    return simulation.nanos() - of(one).steadySinceNanos[other.id()];
  }

  /**
   * Whether its disk was tampered with, and it may yet have to give up its incarnation for that.
   */
  public boolean isSuspect(SimNode node) {
    return of(node).suspect != null;
  }

  /**
   * Whether the restart rule lets the node wait for a replica that it cannot hear: after a start
   * that was not clean and has no witness, or after any absence if no informed peer is within
   * reach, and two are not.
   */
  public boolean mayAwaitAbsentNodes(SimNode node) {
    return hasRebootedUnwitnessed(node) || mayBeUninformed(node);
  }

  public boolean hasRebootedUnwitnessed(SimNode node) {
    return of(node).unclean && !of(node).hasWitness && !witnesses.reachesItsMark(node);
  }

  public boolean mayBeUninformed(SimNode node) {
    return of(node).wasAway && !canBeInformed(node, 0);
  }

  /** Whether the replicas of a stream that the node can hear must stand in for the rest. */
  public boolean hasWitnessesAmong(SimNode node, List<SimNode> replicas) {
    return witnesses.standIn(node, replicas) && reachesController(node) && !mayBeUninformed(node);
  }

  boolean isUnclean(SimNode node) {
    return of(node).unclean;
  }

  /**
   * Whether a reboot that began now would have a witness. That is sure if every node has for some
   * time been down or well, and either the stop is orderly or the controller keeps its majority.
   */
  public boolean wouldHaveWitness(SimNode node, boolean isOrderly) {
    observe();
    List<SimNode> running = simulation.nodes().stream().filter(SimNode::isRunning).toList();
    return simulation.nanos() - changedAtNanos >= ACQUAINTED_AFTER_NANOS
        && running.stream()
            .allMatch(
                one ->
                    !of(one).unclean
                        && running.stream()
                            .allMatch(other -> steadyForNanos(one, other) >= SETTLED_AFTER_NANOS))
        && (isOrderly || isControllersMajority(any -> any.isRunning() && !any.equals(node)));
  }

  /** The node has rebooted with a witness, or the operator has vouched for it. */
  public void witnessed(SimNode node) {
    of(node).hasWitness = true;
  }

  /**
   * Whether the node may still take the other for out, and is out of reach of a majority that could
   * record a return.
   */
  public boolean mayShutOut(SimNode node, SimNode other) {
    return !node.equals(other)
        && (OUT.has(node.metadata(), other.id())
            || node.metadata().version() <= of(other).outUntilVersion)
        && !reachesController(node);
  }

  public boolean reachesController(SimNode node) {
    return isControllersMajority(any -> canHear(node, any) && !mayAwaitAbsentNodes(any));
  }

  private boolean isControllersMajority(Predicate<SimNode> counts) {
    return simulation.votersOf(Cluster.CONTROLLER_PARTITION).stream()
        .allMatch(
            voters ->
                2 * voters.stream().map(simulation::node).filter(counts).count() > voters.size());
  }

  /** Whether the two are healthy, and can hear each other. */
  public boolean canHear(SimNode node, SimNode other) {
    return steadyForNanos(node, other) >= 0;
  }

  /** Whether the node's present process has had time to compare a log with all of these at once. */
  public boolean hasReached(SimNode node, List<SimNode> replicas, long logOpenedAtNanos) {
    return of(node).reachedTogetherAtNanos.entrySet().stream()
        .anyMatch(
            each ->
                each.getValue() >= logOpenedAtNanos + COMPARED_AFTER_NANOS
                    && replicas.stream().allMatch(any -> each.getKey().get(any.id())));
  }

  private boolean canBeInformed(SimNode node, long forNanos) {
    List<SimNode> heard =
        simulation.nodes().stream().filter(any -> steadyForNanos(node, any) >= forNanos).toList();
    return heard.size() >= simulation.nodes().size() - 1
        || heard.stream()
            .anyMatch(peer -> !of(peer).wasAway && node.isLinkedToProcess(peer.processId()));
  }

  /** Brings all up to date. Called at each fault, and often enough to see processes come and go. */
  public void observe() {
    List<SimNode> nodes = simulation.nodes();
    Metadata metadata = simulation.metadata();
    nodes.forEach(node -> observeNode(node, metadata));
    for (SimNode node : nodes) {
      Machine machine = of(node);
      var together = new BitSet();
      for (SimNode other : nodes) {
        long[] sinceNanos = machine.steadySinceNanos;
        boolean steady = machine.healthy && isHealthy(other) && areConnected(node, other);
        sinceNanos[other.id()] =
            steady ? Math.min(sinceNanos[other.id()], simulation.nanos()) : NEVER;
        together.set(other.id(), steadyForNanos(node, other) >= ACQUAINTED_AFTER_NANOS);
      }
      machine.reached.or(together);
      machine.reachedTogetherAtNanos.put(together, simulation.nanos());
      if (steadyForNanos(node, node) >= ACQUAINTED_AFTER_NANOS) {
        endWaits(node, machine);
      }
    }
    witnesses.observe();
  }

  private void observeNode(SimNode node, Metadata metadata) {
    Machine machine = of(node);
    if (node.disk().busyForNanos() <= LONGEST_USUAL_JOB_NANOS) {
      machine.ailments.remove(Ailment.SLOW_JOBS);
    }
    boolean faultless =
        node.isRunning()
            && !node.loop().isPaused()
            && !node.disk().isFrozen()
            && node.host().lagNanos() == 0
            && node.host().lossShare() == 0
            && !node.cpu().isSick()
            && machine.ailments.isEmpty();
    boolean healthy = faultless && node.disk().busyForNanos() <= OVERLOADED_NANOS;
    if (faultless && !healthy && machine.healthy) {
      excusedAnOverloadedDisk = true;
      node.trace(
          () ->
              "IS EXCUSED: its disk is busy for %d ms"
                  .formatted(toMillis(node.disk().busyForNanos())));
    }
    boolean restarted = machine.process != node.processId();
    if (restarted || healthy != machine.healthy) {
      changedAtNanos = simulation.nanos();
      mendedAtNanos = restarted || healthy ? changedAtNanos : mendedAtNanos;
    }
    if (restarted) {
      machine.reachedTogetherAtNanos.clear();
      machine.reached.clear();
      interrupted(node);
    }
    if (machine.tamperings != node.tamperings()) {
      machine.suspect = machine.incarnation;
      machine.reachedTogetherAtNanos.clear();
      witnesses.onTamperedWith(node);
      machine.reached.clear();
      interrupted(node);
    }
    if (machine.marksLost - machine.powerCuts != node.marksLost() - node.powerCuts()) {
      witnesses.onMarkGivenUp(node);
    }
    machine.powerCuts = node.powerCuts();
    machine.wasAway |= restarted || !healthy;
    machine.unclean |=
        machine.marksLost != node.marksLost() || machine.tamperings != node.tamperings();
    Integer incarnation = node.promises.incarnation();
    if (incarnation != null) {
      machine.incarnation = incarnation;
      // A snapshot can bring back an earlier incarnation, and that is no new disk.
      boolean isNew = machine.incarnations.add(incarnation);
      machine.suspect = isNew || machine.suspect == null ? null : incarnation;
    }
    boolean isOut = OUT.has(metadata, node.id());
    if (isOut || machine.isOut) {
      machine.outUntilVersion =
          Math.max(machine.outUntilVersion, metadata.version() - (isOut ? 0 : 1));
    }
    machine.isOut = isOut;
    machine.healthy = healthy;
    machine.process = node.processId();
    machine.marksLost = node.marksLost();
    machine.tamperings = node.tamperings();
  }

  /** A disk that has gone back is whole again once every peer has seen it, and it has caught up. */
  private void endWaits(SimNode node, Machine machine) {
    machine.wasAway = machine.wasAway && !canBeInformed(node, ACQUAINTED_AFTER_NANOS);
    machine.unclean &=
        simulation.nodes().stream()
            .anyMatch(any -> steadyForNanos(node, any) < SETTLED_AFTER_NANOS);
    if ((machine.unclean || machine.suspect != null)
        && machine.reached.cardinality() == simulation.nodes().size()
        && node.core().cluster().isSyncedWithController()
        && !node.replicas().isAnyInDoubt()) {
      machine.unclean = false;
      machine.suspect = null;
    }
  }

  /** Every fault in force, in words. Empty if there is none. */
  public List<String> describe() {
    var faults = new ArrayList<String>();
    for (SimNode node : simulation.nodes()) {
      var own = new ArrayList<Object>(of(node).ailments);
      if (!node.isRunning() || node.loop().isPaused()) {
        own.add(node.isRunning() ? "paused" : "down");
      }
      if (node.disk().isFrozen()) {
        own.add("frozen disk");
      }
      if (node.cpu().isSick()) {
        own.add(node.cpu());
      }
      if (node.isRunning()) {
        own.addAll(node.host().describeFaults());
      }
      if (!own.isEmpty()) {
        faults.add(node + " " + own);
      }
    }
    return faults;
  }

  private Machine of(SimNode node) {
    while (machines.size() < node.id()) {
      machines.add(new Machine());
    }
    return machines.get(node.id() - 1);
  }
}
