package dev.keelson.sim.checks;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.raft.Raft;
import dev.keelson.sim.SimNode;
import dev.keelson.sim.Simulation;
import dev.keelson.sim.faults.FaultsInForce;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Healthy voters of one partition that are all connected to each other, and are enough to elect a
 * leader and to commit. Such nodes need no other: every committed entry is on one of them.
 */
record HealthyMajority(Simulation simulation, Placement placement, List<SimNode> nodes) {
  /**
   * Every majority that the partition has now. While its membership is changing, that means a
   * majority of each membership that could yet be the one that counts.
   *
   * @param counts whether a node is healthy, and its disk can be relied on
   */
  static List<HealthyMajority> allOf(
      Simulation simulation, Placement placement, Predicate<SimNode> counts) {
    List<List<Long>> electorates = simulation.history.of(placement.partitionId()).votersInPlay();
    List<Long> sound =
        electorates.stream()
            .flatMap(List::stream)
            .distinct()
            .filter(voter -> counts.test(simulation.node(ReplicaSlot.nodeOf(voter))))
            .filter(voter -> MemberIds.exists(voter, placement, simulation))
            .toList();
    var found = new ArrayList<HealthyMajority>();
    for (int chosen = 1; chosen < 1 << sound.size(); chosen++) {
      List<Long> voters = subset(sound, chosen);
      if (electorates.stream().allMatch(all -> MemberIds.isMajority(all, voters::contains))) {
        List<SimNode> nodes =
            voters.stream().map(ReplicaSlot::nodeOf).map(simulation::node).toList();
        var majority = new HealthyMajority(simulation, placement, nodes);
        if (majority.isConnected() && majority.hasBeenTold()) {
          found.add(majority);
        }
      }
    }
    return found;
  }

  private static List<Long> subset(List<Long> all, int bits) {
    var chosen = new ArrayList<Long>();
    for (int i = 0; i < all.size(); i++) {
      if ((bits >> i & 1) != 0) {
        chosen.add(all.get(i));
      }
    }
    return chosen;
  }

  private boolean isConnected() {
    return nodes.stream()
        .allMatch(one -> nodes.stream().allMatch(other -> FaultsInForce.areConnected(one, other)));
  }

  /**
   * Whether any of these nodes has the partition in its metadata. A new partition may not have
   * reached them yet.
   */
  private boolean hasBeenTold() {
    return nodes.stream()
        .anyMatch(node -> node.metadata().placement(placement.partitionId()) != null);
  }

  /**
   * Whether the restart rule makes one of these nodes wait. It must have reason to, and must name,
   * as its status would, a node of the partition that it really cannot hear. A node that it has
   * reached since it had the replica it may need for its log, but no longer in order to take part.
   */
  boolean awaitsAbsentReplica(FaultsInForce faults) {
    return nodes.stream()
        .filter(faults::mayAwaitAbsentNodes)
        .anyMatch(
            node -> {
              List<Integer> awaited = node.replicas().awaitedBy(placement.partitionId());
              List<SimNode> replicas = replicasKnownTo(node).distinct().toList();
              return awaitsController(node, faults)
                  || awaitsBestLog(node, faults)
                  || (replicas.stream()
                          .anyMatch(
                              peer -> awaited.contains(peer.id()) && !faults.canHear(node, peer))
                      && !ignoresReportsOf(node, replicas, faults)
                      && !(isStream() && faults.hasWitnessesAmong(node, replicas)));
            });
  }

  /**
   * Whether the controller is away, and a replica that was out has returned while another is away
   * or has rebooted.
   */
  boolean awaitsRecordOfReturn(FaultsInForce faults) {
    return isStream() && nodes.stream().anyMatch(node -> awaitsRecordOfReturn(node, faults));
  }

  private boolean awaitsRecordOfReturn(SimNode node, FaultsInForce faults) {
    List<SimNode> replicas = replicasKnownTo(node).distinct().toList();
    for (SimNode out : replicas) {
      for (SimNode third : replicas) {
        boolean hasNoSay = !third.equals(out) && faults.mayAwaitAbsentNodes(third);
        boolean holdsUp =
            nodes.contains(out)
                ? hasNoSay || !faults.canHear(node, third)
                : hasNoSay && nodes.contains(third) && faults.canHear(third, out);
        if (holdsUp && faults.mayShutOut(node, out)) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Whether one of these nodes has rebooted with no witness and is out of the controller's reach,
   * while another still shuts out a third replica. That other's report counts only once the
   * controller has recorded the start. The node must also say that it waits, and name a node of the
   * controller that it really cannot hear.
   */
  boolean awaitsRecordOfStart(FaultsInForce faults) {
    return isStream()
        && nodes.stream()
            .filter(node -> faults.hasRebootedUnwitnessed(node) && !faults.reachesController(node))
            .filter(node -> hasPeerThatShutsOutAThird(node, faults))
            .filter(node -> node.core().isWaitingAfterRestart(placement.partitionId()))
            .anyMatch(node -> namesAbsentControllerNode(node, faults));
  }

  private boolean hasPeerThatShutsOutAThird(SimNode node, FaultsInForce faults) {
    List<SimNode> others = replicasKnownTo(node).filter(any -> !any.equals(node)).toList();
    return others.stream()
        .filter(nodes::contains)
        .anyMatch(peer -> others.stream().anyMatch(out -> faults.mayShutOut(peer, out)));
  }

  private boolean namesAbsentControllerNode(SimNode node, FaultsInForce faults) {
    List<Integer> awaited = node.replicas().awaitedBy(placement.partitionId());
    return simulation.votersOf(Cluster.CONTROLLER_PARTITION).stream()
        .flatMap(List::stream)
        .anyMatch(id -> awaited.contains(id) && !faults.canHear(node, simulation.node(id)));
  }

  private boolean isStream() {
    return placement.partitionId() != Cluster.CONTROLLER_PARTITION;
  }

  /** Whether the replica takes no part, though it has had time to compare logs with all. */
  private boolean ignoresReportsOf(SimNode node, List<SimNode> replicas, FaultsInForce faults) {
    WatchedLog log = node.log(placement.partitionId());
    return log != null
        && node.core().isWaitingAfterRestart(placement.partitionId())
        && faults.hasReached(node, replicas, log.openedAtNanos);
  }

  /** An only voter must hear from the controller that it still is one. */
  private boolean awaitsController(SimNode node, FaultsInForce faults) {
    SimNode controller = simulation.currentLeaderOf(Cluster.CONTROLLER_PARTITION);
    Raft raft = node.core().raftOf(placement.partitionId());
    return raft != null
        && raft.membership().voters().size() == 1
        && node.core().isWaitingAfterRestart(placement.partitionId())
        && (!node.core().cluster().isSyncedWithController()
            || controller == null
            || !faults.canHear(node, controller));
  }

  /**
   * A replica in doubt votes for no log below the best that is on a voter's disk. If none of these
   * nodes has that, they need the node that has. If that one waits itself, the majorities that
   * include it are judged by whether it may.
   */
  private boolean awaitsBestLog(SimNode node, FaultsInForce faults) {
    long id = placement.partitionId();
    return node.replicas().isInDoubt(id)
        && replicasKnownTo(node)
            .filter(SimNode::isRunning)
            .filter(peer -> !faults.canHear(node, peer) || peer.core().isWaitingAfterRestart(id))
            .map(peer -> peer.log(id))
            .filter(Objects::nonNull)
            .anyMatch(best -> nodes.stream().allMatch(any -> isBehind(any.log(id), best)));
  }

  private static boolean isBehind(@Nullable WatchedLog log, WatchedLog best) {
    long index =
        Math.clamp(
            Math.max(best.durableIndex(), best.commitIndex()), best.baseIndex(), best.lastIndex());
    if (log == null) {
      return true;
    }
    long term = log.termAt(log.lastIndex());
    return term == best.termAt(index) ? log.lastIndex() < index : term < best.termAt(index);
  }

  /**
   * The nodes that are voters, or were voters according to this node's log. Any node that has been
   * assigned a replica counts too: a disk that was rolled back would not know of its promotion.
   */
  private Stream<SimNode> replicasKnownTo(SimNode node) {
    PartitionHistory history = simulation.history.of(placement.partitionId());
    WatchedLog log = node.log(placement.partitionId());
    var electorates = new ArrayList<>(history.votersInPlay());
    electorates.add(log == null ? placement.initialVoters() : history.votersAt(log.last()));
    Stream<ReplicaSlot> assigned =
        Stream.of(placement, node.metadata().placement(placement.partitionId()))
            .filter(Objects::nonNull)
            .flatMap(known -> known.allSlots().stream());
    return Stream.concat(
            electorates.stream().flatMap(List::stream).map(ReplicaSlot::nodeOf),
            assigned.map(ReplicaSlot::node))
        .map(simulation::node);
  }

  /** The most bytes that any of these nodes has yet to be sent, counting all its partitions. */
  long bytesBehind() {
    return nodes.stream().mapToLong(this::bytesBehind).max().orElse(0);
  }

  private long bytesBehind(SimNode node) {
    long bytes = 0;
    for (PartitionHistory history : simulation.history.partitions()) {
      WatchedLog log = node.log(history.partitionId);
      if (log != null) {
        WrittenEntry agreed = log.last();
        while (!agreed.isCommitted()) {
          agreed = agreed.previous();
        }
        bytes += history.lastCommitted().endBytes - agreed.endBytes;
      }
    }
    return bytes;
  }

  @Override
  public String toString() {
    return nodes.toString();
  }
}
