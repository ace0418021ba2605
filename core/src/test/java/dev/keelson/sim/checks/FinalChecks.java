package dev.keelson.sim.checks;

import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;
import static dev.keelson.sim.checks.Invariant.CONVERGENCE;
import static dev.keelson.sim.checks.Invariant.QUIET;

import dev.keelson.cluster.HeldNames;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.placement.Racks;
import dev.keelson.peer.health.DiskReport.Fitness;
import dev.keelson.raft.Entry;
import dev.keelson.sim.Dice;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.clients.SimAdmin;
import dev.keelson.sim.clients.SimConsumer;
import dev.keelson.sim.clients.SimProducer;
import dev.keelson.sim.clients.SimWorkload;
import dev.keelson.sim.faults.FaultKind;
import dev.keelson.sim.faults.FaultsInForce;
import dev.keelson.sim.faults.Nemesis;
import dev.keelson.store.StoredLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The checks at the end of a random run, where the cluster must be not only safe but also make
 * progress and converge.
 */
public final class FinalChecks {
  private static final long CONVERGE_WITHIN_NANOS = seconds(90);

  /**
   * Long, because the hold-down before a node leads again doubles each time that its disk turns
   * slow.
   */
  private static final long HAND_BACK_WITHIN_NANOS = seconds(400);

  private static final long QUIET_FOR_NANOS = millis(1_100);
  private static final long POLL_NANOS = millis(50);
  private static final List<FaultKind> LASTING =
      List.of(
          FaultKind.CRASH,
          FaultKind.POWER_CUT,
          FaultKind.PAUSE,
          FaultKind.FROZEN_DISK,
          FaultKind.SLOW_DISK,
          FaultKind.FULL_DISK,
          FaultKind.ISOLATION,
          FaultKind.BROKEN_LINK,
          FaultKind.ONE_WAY_PARTITION,
          FaultKind.MANY_SLOW_DISKS,
          FaultKind.BRIDGE,
          FaultKind.STALLED_CONNECTION,
          FaultKind.STALLED_DATA,
          FaultKind.BLOCKED_DATA,
          FaultKind.LARGE_PACKETS_LOST,
          FaultKind.LOSSY,
          FaultKind.STUTTER,
          FaultKind.STALLED_LOOP,
          FaultKind.STARVED_CPU,
          FaultKind.RACK_CUT);

  private final Simulation simulation;
  private final Nemesis nemesis;
  private final SimAdmin administrator;
  private final SimWorkload workload;
  private final Dice dice;

  public FinalChecks(
      Simulation simulation, Nemesis nemesis, SimAdmin administrator, SimWorkload workload) {
    this.simulation = simulation;
    this.nemesis = nemesis;
    this.administrator = administrator;
    this.workload = workload;
    this.dice = new Dice(simulation.scheduler.newRandom());
  }

  /**
   * Leaves the faults as they are, or swaps them for a few others, and lets those last. Every
   * partition that has a healthy majority must then work, through every node that can reach it.
   */
  public void demandProgress(Liveness liveness) {
    if (dice.chance(0.75)) {
      var healthy = new ArrayList<>(simulation.nodes());
      var broken = new ArrayList<SimNode>();
      for (int count = dice.below(healthy.size() / 2 + 1); count > 0; count--) {
        broken.add(healthy.remove(dice.below(healthy.size())));
      }
      simulation.network().heal();
      healthy.forEach(nemesis::heal);
      broken.forEach(node -> nemesis.inflictForGood(dice.pick(LASTING), node));
      awaitSlowJobs(healthy);
    }
    simulation.trace.add("", () -> "=== these faults last: " + nemesis.faults.describe());
    // Some faults take effect only after a while, as when a node's memory has filled.
    simulation.runFor(dice.scaled(millis(10), seconds(4)));
    liveness.finish();
  }

  /**
   * From a whole cluster: one node dies, and another reboots. Where that has no witness, the
   * operator vouches for it. Then the dead node returns, and a third dies.
   */
  public void demandProgressAfterARebootBesideADeadNode(Liveness liveness) {
    simulation.trace.add("", () -> "=== a node dies, and another reboots");
    var nodes = new ArrayList<>(simulation.nodes());
    nodes.removeIf(administrator::mayBeRemoved);
    if (nodes.size() < 2) {
      // Removals that were refused count too, so their nodes must make up the number.
      simulation.nodes().stream()
          .filter(administrator::mayBeRemoved)
          .filter(node -> simulation.metadata().node(node.id()) != null)
          .forEach(nodes::add);
    }
    SimNode dead = nodes.remove(dice.below(nodes.size()));
    SimNode rebooted = dice.pick(nodes);
    boolean isOrderly = dice.chance(0.4);
    simulation.runFor(FaultsInForce.SETTLED_AFTER_NANOS);
    nemesis.inflictForGood(dice.chance(0.5) ? FaultKind.CRASH : FaultKind.POWER_CUT, dead);
    simulation.runFor(seconds(3));

    boolean hasWitness = nemesis.faults.wouldHaveWitness(rebooted, isOrderly);
    if (isOrderly) {
      nemesis.keepDown(rebooted, seconds(100_000));
      rebooted.leave();
      simulation.await("the stop", () -> !rebooted.isRunning());
    }
    nemesis.inflictForGood(FaultKind.POWER_CUT, rebooted);
    simulation.runFor(dice.scaled(millis(1), seconds(5)));
    nemesis.heal(rebooted);
    if (!hasWitness) {
      rebooted
          .loop()
          .execute(() -> rebooted.core().cluster().recoveries().vouch(rebooted.id(), "", _ -> {}));
    }
    nemesis.faults.witnessed(rebooted);
    liveness.finish();

    nemesis.heal(dead);
    simulation.runFor(dice.scaled(millis(1), seconds(5)));
    nemesis.inflictForGood(FaultKind.CRASH, dice.pick(nodes));
    liveness.finish();
  }

  /**
   * Heals everything and runs on with only the safety checks, since some partition may stay down.
   */
  public void healWithoutDemands() {
    healAll();
    simulation.runFor(seconds(5));
  }

  private void healAll() {
    simulation.network().heal();
    simulation.nodes().forEach(nemesis::heal);
  }

  /** A disk is healed only when the jobs that it began while it was slow are over. */
  private void awaitSlowJobs(List<SimNode> healed) {
    simulation.runFor(
        healed.stream().mapToLong(node -> node.disk().busyForNanos()).max().orElse(0));
  }

  /**
   * Heals everything. Every operation that was begun must then finish, and every replica must be
   * complete.
   */
  public void demandConvergence() {
    simulation.trace.add("", () -> "=== all is healed, and must converge");
    healAll();
    workload.stop();
    awaitSlowJobs(simulation.nodes());
    workload.clients().forEach(clients -> clients.readers().forEach(SimConsumer::stop));
    demand(CONVERGENCE, CONVERGE_WITHIN_NANOS, this::unfinished);
    for (Placement placement : simulation.metadata().placements()) {
      SimConsumer reader = new SimConsumer(simulation, placement.partitionId(), _ -> {}).start();
      demand(
          CONVERGENCE,
          CONVERGE_WITHIN_NANOS,
          () ->
              reader.isAtEnd() || simulation.metadata().placement(placement.partitionId()) == null
                  ? null
                  : "s%d cannot be read at %d".formatted(placement.partitionId(), reader.offset()));
      reader.stop();
      placement
          .replicas()
          .forEach(
              id -> {
                readRetainedData(simulation.node(id), placement.partitionId());
                readEveryEntry(simulation.node(id), placement.partitionId());
              });
    }
  }

  public void demandQuiet() {
    simulation.trace.add("", () -> "=== all has converged, and must fall quiet");
    if (dice.chance(0.2)) {
      demand(CONVERGENCE, HAND_BACK_WITHIN_NANOS, this::misplacedLeader);
    }
    demand(
        QUIET,
        CONVERGE_WITHIN_NANOS,
        () ->
            simulation.network().monotonousForNanos() < QUIET_FOR_NANOS
                ? "nodes keep sending more than heartbeats"
                : unfinished());
    simulation.nodes().stream().filter(SimNode::isRunning).forEach(SimNode::audit);
  }

  private @Nullable String unfinished() {
    if (!simulation.nodes().stream().allMatch(SimNode::isRunning)) {
      return "a node will not stay up";
    }
    Metadata metadata = simulation.metadata();
    for (SimWorkload.Clients clients : workload.clients()) {
      if (administrator.isDeleted(clients.partitionId(), metadata)) {
        clients.producers().forEach(SimProducer::abandon);
      } else if (clients.producers().stream().anyMatch(producer -> producer.unsaved() > 0)) {
        return "a producer cannot finish on s" + clients.partitionId();
      }
    }
    for (SimNode node : simulation.nodes()) {
      String problem = unfinished(node, metadata);
      if (problem != null) {
        return node + " " + problem;
      }
    }
    for (Placement placement : metadata.placements()) {
      String problem = unfinished(placement);
      if (problem != null) {
        return "s" + placement.partitionId() + " " + problem;
      }
    }
    Set<Record> held = HeldNames.all(metadata);
    return held.isEmpty() ? null : "names are still held: " + held;
  }

  private @Nullable String unfinished(SimNode node, Metadata metadata) {
    Node known = metadata.node(node.id());
    if (nemesis.isDoomed(node)) {
      return "neither stops nor serves";
    } else if (node.hasRequests() || node.core().replicaManager().unansweredBytes() != 0) {
      return "owes answers";
    } else if (known == null) {
      return administrator.mayBeRemoved(node) ? null : "has not joined";
    } else if (!node.core().cluster().isReady()
        || node.metadata().version() != metadata.version()) {
      return "is not up to date";
    } else if (node.replicas().isAnyInDoubt()) {
      return "has a replica in doubt";
    } else if (known.state() == Node.State.DRAINING && metadata.partitionsOn(node.id()) > 0) {
      return "is not drained";
    }
    return node.store().logs().size() == metadata.partitionsOn(node.id()) ? null : "has stray logs";
  }

  private @Nullable String unfinished(Placement placement) {
    PartitionHistory history = simulation.history.of(placement.partitionId());
    WrittenEntry end = history.lastCommitted();
    SimNode leader = simulation.currentLeaderOf(placement.partitionId());
    if (leader == null || placement.isMoving()) {
      return leader == null ? "has no leader" : "is still moving";
    }
    if (!placement.pinned()
        && new Racks(simulation.metadata().nodes()).couldSpreadBetter(placement.replicas())) {
      return "shares a rack needlessly, on " + placement.replicas();
    }
    var members = new ArrayList<Long>();
    for (int id : placement.replicas()) {
      WatchedLog log = simulation.node(id).log(placement.partitionId());
      if (log == null || !log.durable().equals(end) || log.commitIndex() != end.index) {
        return "is not caught up on n" + id;
      }
      members.add(log.member());
    }
    if (!Set.copyOf(members).equals(Set.copyOf(history.votersAt(end)))
        || (end.membership != null && !end.membership.learners().isEmpty())) {
      return "has members " + MemberIds.describe(end.membership);
    }
    for (Node node : simulation.metadata().nodes()) {
      var believed = simulation.node(node.id()).core().cluster().leaderOf(placement.partitionId());
      if (believed == null || believed.node() != leader.id()) {
        return "is led by %s, but n%d believes %s".formatted(leader, node.id(), believed);
      }
    }
    return null;
  }

  private @Nullable String misplacedLeader() {
    for (Placement placement : simulation.metadata().placements()) {
      SimNode preferred = simulation.node(placement.preferredLeader());
      if (preferred.leadership(placement.partitionId()) == null) {
        Fitness fitness = preferred.core().replicaManager().disk().fitness();
        return "s%d has not gone back to %s, which is %s"
            .formatted(placement.partitionId(), preferred, fitness);
      }
    }
    return null;
  }

  /**
   * Reading verifies each entry's checksum, and the node must then repair whatever it finds
   * damaged.
   */
  private void readEveryEntry(SimNode node, long partitionId) {
    var scan =
        new Object() {
          long next;
          boolean reading;
        };
    demand(
        CONVERGENCE,
        CONVERGE_WITHIN_NANOS,
        () -> {
          WatchedLog log = node.log(partitionId);
          scan.next = Math.max(scan.next, log == null ? 0 : log.baseIndex() + 1);
          if (log == null || scan.next > log.commitIndex()) {
            return null;
          }
          if (!scan.reading) {
            scan.reading = true;
            node.<StoredLog.Read>requestOnShard(
                partitionId,
                reply -> log.readFromIndex(scan.next, 1 << 20, StoredLog.Priority.URGENT, reply),
                new StoredLog.Read.Gone(),
                read -> {
                  scan.reading = false;
                  if (read instanceof StoredLog.Read.Entries(_, var entries)) {
                    scan.next = entries.getLast().index() + 1;
                  }
                });
          }
          return "%s cannot read entry %d of s%d".formatted(node, scan.next, partitionId);
        },
        millis(2));
  }

  private void readRetainedData(SimNode node, long partitionId) {
    var scan =
        new Object() {
          long offset;
          boolean reading;
        };
    demand(
        CONVERGENCE,
        CONVERGE_WITHIN_NANOS,
        () -> {
          WatchedLog log = node.log(partitionId);
          scan.offset = Math.max(scan.offset, log == null ? 0 : log.startOffset());
          if (log == null || scan.offset >= log.base().offset()) {
            return null;
          }
          if (!scan.reading) {
            scan.reading = true;
            node.<StoredLog.Read>requestOnShard(
                partitionId,
                reply -> log.readFromOffset(scan.offset, 1 << 20, StoredLog.Priority.URGENT, reply),
                new StoredLog.Read.Gone(),
                read -> {
                  scan.reading = false;
                  if (read instanceof StoredLog.Read.Entries(long first, var entries)) {
                    scan.offset = first + entries.stream().mapToLong(Entry::records).sum();
                  }
                });
          }
          return "%s cannot read offset %d of s%d".formatted(node, scan.offset, partitionId);
        },
        millis(2));
  }

  private void demand(Invariant invariant, long withinNanos, Supplier<@Nullable String> problem) {
    demand(invariant, withinNanos, problem, POLL_NANOS);
  }

  /** Runs until there is no problem. */
  private void demand(
      Invariant invariant, long withinNanos, Supplier<@Nullable String> problem, long pollNanos) {
    long deadlineNanos = simulation.nanos() + withinNanos;
    for (String found = problem.get(); found != null; found = problem.get()) {
      if (simulation.nanos() >= deadlineNanos) {
        NodeDump.trace(simulation);
        throw invariant.broken(found);
      }
      simulation.runFor(pollNanos);
    }
  }
}
