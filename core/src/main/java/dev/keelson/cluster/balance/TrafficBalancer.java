package dev.keelson.cluster.balance;

import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.balance.NodeLoads.Destination;
import dev.keelson.cluster.balance.NodeLoads.NodeLoad;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataDelta;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.placement.Layout;
import dev.keelson.cluster.placement.Rebalance.Move;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.ReplicaManager;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a node has carried more than its share for long enough, and relieves it. The less
 * headroom the node has, the sooner that is. Leaders move first, since that copies nothing.
 * Replicas move only from a node that stays far above its share with no leader left to give, and
 * from one whose disk is far fuller than the others. They move only from one copyset to another, so
 * racks stay separate and no node gains a peer.
 */
public final class TrafficBalancer {
  private static final Logger LOG = LoggerFactory.getLogger(TrafficBalancer.class);

  private static final long SURVEY_GAP_NANOS = Nanos.seconds(5);

  /** A node below this utilization is never relieved. */
  private static final double LIGHT = 0.05;

  /** A node above this utilization is relieved soon. */
  static final double BUSY = 0.5;

  // As multiples of a node's fair load: where moves begin, and where they end.
  private static final double LEADERS_ABOVE = 1.1;
  private static final double LEADERS_DOWN_TO = 1.04;
  private static final double REPLICAS_ABOVE = 1.2;
  private static final double REPLICAS_DOWN_TO = 1.18;

  /** For a busy node. It doubles each time that the node is relieved again. */
  private static final long SHORT_PATIENCE_NANOS = Nanos.seconds(15);

  /** For a node with headroom, whose clients would gain little from a move and might notice it. */
  private static final long LONG_PATIENCE_NANOS = Nanos.seconds(300);

  private static final long FORGET_RELIEF_NANOS = Nanos.seconds(1_800);
  private static final long REPLICA_PATIENCE_NANOS = Nanos.seconds(120);

  // How long a partition stays where it has been put.
  private static final long LEADER_STAYS_NANOS = Nanos.seconds(600);
  private static final long REPLICAS_STAY_NANOS = Nanos.seconds(3_600);

  // These pace the moves, and bound the time that one round of planning takes.
  private static final int LEADERS_PER_NODE = 32;
  private static final int LEADERS_PER_ROUND = 128;
  private static final int NODES_SEARCHED_FOR_REPLICAS = 4;
  private static final int PARTITIONS_TRIED_FOR_REPLICAS = 16;
  private static final int IDLEST_COPYSETS_TRIED = 16;

  /** Puts a {@link LoadSurvey} to a cluster of so many nodes. */
  public interface Surveyor {
    void ask(int nodes, Consumer<List<LoadReport>> done);
  }

  /** Carries out moves of replicas. */
  public interface Mover {
    /** The nodes that are not to be given a move now, such as those that have one. */
    Set<Integer> busyNodes(MetadataDelta delta);

    void add(Move move);

    /** Called after each survey. */
    default void onSizes(ReplicaSizes sizes) {}
  }

  /** One node's recent history. */
  private static final class Watch {
    /** How much of the patience with this node has been used up. At 1 it is being relieved. */
    double pressure;

    /** How long it has been far above its share with no leader to give. */
    long stuckNanos;

    long shortPatienceNanos = SHORT_PATIENCE_NANOS;
    long relievedAtNanos;
    long searchedAtNanos;
    long diskSearchedAtNanos;
    boolean hasGiven;
  }

  private final Loop loop;
  private final Supplier<Metadata> metadata;
  private final Surveyor surveyor;
  private final IntPredicate canBePreferred;
  private final Mover mover;
  private final LoadTable table;
  private final DiskBalancer disks = new DiskBalancer();
  private final Map<Integer, Watch> watches = new HashMap<>();
  private final Map<Long, Long> leaderStaysUntilNanos = new HashMap<>();
  private final Map<Long, Long> replicasStayUntilNanos = new HashMap<>();
  private long surveyAtNanos;
  private boolean surveying;
  private @Nullable NodeLoads surveyed;

  /** {@code canBePreferred} tells which nodes are well, and have been for a while. */
  public TrafficBalancer(
      Loop loop,
      Supplier<Metadata> metadata,
      Surveyor surveyor,
      IntPredicate canBePreferred,
      Mover mover) {
    this.loop = loop;
    this.metadata = metadata;
    this.surveyor = surveyor;
    this.canBePreferred = canBePreferred;
    this.mover = mover;
    table = new LoadTable(loop, metadata);
    surveyAtNanos = loop.nanos() + SURVEY_GAP_NANOS;
  }

  /** Adds to the delta any changes of preferred leader that are due. Called often, and cheap. */
  public void contribute(MetadataDelta delta) {
    NodeLoads loads = surveyed;
    if (loads != null) {
      surveyed = null;
      new Round(loads, delta).run();
    } else if (!surveying && loop.nanos() >= surveyAtNanos) {
      surveying = true;
      surveyAtNanos = loop.nanos() + SURVEY_GAP_NANOS;
      surveyor.ask(delta.committed().nodes().size(), this::onReports);
    }
  }

  private void onReports(List<LoadReport> reports) {
    mover.onSizes(ReplicaSizes.of(reports, metadata.get()));
    table.update(reports, this::onSurveyed);
  }

  private void onSurveyed(NodeLoads loads) {
    surveying = false;
    surveyed = loads;
  }

  /** The decisions that follow one survey. */
  private final class Round {
    private final NodeLoads loads;
    private final MetadataDelta delta;
    private int leadersMoved;

    Round(NodeLoads loads, MetadataDelta delta) {
      this.loads = loads;
      this.delta = delta;
    }

    void run() {
      watches.keySet().removeIf(node -> !loads.has(node));
      leaderStaysUntilNanos.values().removeIf(untilNanos -> untilNanos <= loop.nanos());
      replicasStayUntilNanos.values().removeIf(untilNanos -> untilNanos <= loop.nanos());
      loads.nodes().forEach(this::observe);
      List<NodeLoad> due =
          loads.nodes().stream()
              .filter(node -> watch(node).pressure >= 1)
              .sorted(Comparator.comparingDouble(node -> -node.utilization()))
              .toList();
      for (NodeLoad node : due) {
        if (leadersMoved < LEADERS_PER_ROUND && !delta.isLarge()) {
          giveLeaders(node);
        }
      }
      due.stream()
          .filter(node -> watch(node).stuckNanos >= REPLICA_PATIENCE_NANOS)
          .sorted(Comparator.comparingLong(node -> watch(node).searchedAtNanos))
          .limit(NODES_SEARCHED_FOR_REPLICAS)
          .forEach(this::giveReplica);
      disks.update(loads.disks, mover.busyNodes(delta), loop.nanos());
      disks.due(loop.nanos()).stream()
          .map(id -> requireNonNull(loads.node(id)))
          .sorted(Comparator.comparingLong(node -> watch(node).diskSearchedAtNanos))
          .limit(NODES_SEARCHED_FOR_REPLICAS)
          .forEach(this::giveBytes);
    }

    /** Makes the move that evens the disks out most, of those that traffic would not undo. */
    private void giveBytes(NodeLoad node) {
      watch(node).diskSearchedAtNanos = loop.nanos();
      Set<Integer> copying = mover.busyNodes(delta);
      var openSets = new HashMap<Integer, List<List<Integer>>>();
      Choice best = null;
      double bestGain = 0;
      for (DiskUse.Held held : disks.worthMovingFrom(node.id)) {
        Placement from = delta.placement(held.partitionId());
        if (from == null || !from.replicas().contains(node.id)) {
          continue;
        }
        PartitionLoad partition = node.loadOf(from);
        if (!mayMove(partition, replicasStayUntilNanos) || !mayCopy(partition, copying)) {
          continue;
        }
        for (List<Integer> set :
            openSets.computeIfAbsent(
                from.slots().size(), size -> openCopysets(size, node, copying))) {
          double gain = (double) held.bytes() * disks.gainOf(held.bytes(), from.replicas(), set);
          if (gain > bestGain) {
            List<Integer> to = Layout.ledBy(leaderAmong(set, from), set);
            if (!loads.overloads(partition, to, LIGHT, REPLICAS_ABOVE)) {
              best = new Choice(partition, new Destination(to, true, 0));
              bestGain = gain;
            }
          }
        }
      }
      if (best != null) {
        copy(best, node, "holds far more bytes than the mean");
      }
    }

    private int leaderAmong(List<Integer> set, Placement from) {
      return set.contains(from.preferredLeader())
          ? from.preferredLeader()
          : Collections.min(set, Comparator.comparingDouble(id -> peakOf(List.of(id))));
    }

    private boolean mayCopy(PartitionLoad partition, Set<Integer> copying) {
      return partition.placement().partitionId() != ReplicaManager.CONTROLLER_PARTITION
          && partition.placement().replicas().stream()
              .allMatch(id -> isWell(id) && !copying.contains(id));
    }

    private void copy(Choice choice, NodeLoad node, String reason) {
      Move move = take(choice);
      LOG.info(
          "Node {} {}. A partition moves from nodes {} to {}",
          node.id,
          reason,
          move.from().replicas(),
          move.to());
      replicasStayUntilNanos.put(move.from().partitionId(), loop.nanos() + REPLICAS_STAY_NANOS);
      disks.onMove(move.from().replicas(), loop.nanos());
      disks.onMove(move.to(), loop.nanos());
      mover.add(move);
    }

    private Watch watch(NodeLoad node) {
      return watches.computeIfAbsent(node.id, _ -> new Watch());
    }

    private void observe(NodeLoad node) {
      Watch watch = watch(node);
      if (loop.nanos() - watch.relievedAtNanos > FORGET_RELIEF_NANOS) {
        watch.shortPatienceNanos = SHORT_PATIENCE_NANOS;
      }
      if (node.utilization() < LIGHT
          || loads.excess(node) <= LEADERS_DOWN_TO
          || loads.latestExcess(node) <= 1) {
        rest(watch);
      } else if (Math.min(loads.excess(node), loads.latestExcess(node)) > LEADERS_ABOVE) {
        boolean busy = node.lastingUtilization() >= BUSY;
        long patienceNanos = busy ? watch.shortPatienceNanos : LONG_PATIENCE_NANOS;
        watch.pressure += (double) SURVEY_GAP_NANOS / patienceNanos;
      }
    }

    private void rest(Watch watch) {
      if (watch.hasGiven) {
        watch.shortPatienceNanos = Math.min(2 * watch.shortPatienceNanos, LONG_PATIENCE_NANOS);
      }
      watch.hasGiven = false;
      watch.pressure = 0;
      watch.stuckNanos = 0;
    }

    private void giveLeaders(NodeLoad node) {
      Watch watch = watch(node);
      double before = node.utilization();
      List<PartitionLoad> candidates = movableLeaders(node);
      int given = 0;
      while (loads.excess(node) > LEADERS_DOWN_TO
          && given < LEADERS_PER_NODE
          && giveLeader(node, candidates)) {
        given++;
      }
      if (given > 0) {
        LOG.info(
            "Node {} carries more than its share, at {}% of its capacity. Leaders moved: {}",
            node.id, Math.round(100 * before), given);
        watch.hasGiven = true;
        watch.relievedAtNanos = loop.nanos();
      }
      boolean movesReplicas = watch.stuckNanos >= REPLICA_PATIENCE_NANOS;
      if (loads.excess(node) <= (movesReplicas ? REPLICAS_DOWN_TO : REPLICAS_ABOVE)) {
        watch.stuckNanos = 0;
      } else if (given < LEADERS_PER_NODE) {
        watch.stuckNanos += SURVEY_GAP_NANOS;
      }
      if (given == 0 && loads.excess(node) <= LEADERS_ABOVE) {
        rest(watch);
      }
    }

    private List<PartitionLoad> movableLeaders(NodeLoad node) {
      return movable(node, leaderStaysUntilNanos)
          .filter(partition -> partition.placement().preferredLeader() == node.id)
          .limit(2 * LEADERS_PER_NODE)
          .collect(Collectors.toCollection(ArrayList::new));
    }

    private boolean giveLeader(NodeLoad node, List<PartitionLoad> candidates) {
      Choice choice =
          choose(
              candidates,
              partition -> leaderDestinations(node, partition),
              loads.excess(node) > LEADERS_ABOVE);
      if (choice == null) {
        return false;
      }
      Move move = take(choice);
      delta.add(new Change.Placed(move.stepTo(move.to(), delta.version())));
      candidates.remove(choice.partition);
      leadersMoved++;
      return true;
    }

    private List<Destination> leaderDestinations(NodeLoad node, PartitionLoad partition) {
      List<Integer> replicas = partition.placement().replicas();
      return replicas.stream()
          .filter(other -> other != node.id && isWell(other))
          .map(
              other -> loads.judge(node, partition, Layout.ledBy(other, replicas), LEADERS_DOWN_TO))
          .filter(Objects::nonNull)
          .sorted(Comparator.comparingDouble(Destination::peak))
          .toList();
    }

    /** A node takes part in one copy at a time, so the size of the partitions sets the pace. */
    private void giveReplica(NodeLoad node) {
      watch(node).searchedAtNanos = loop.nanos();
      Set<Integer> copying = mover.busyNodes(delta);
      if (copying.contains(node.id)) {
        return;
      }
      List<PartitionLoad> candidates =
          movable(node, replicasStayUntilNanos)
              .filter(partition -> mayCopy(partition, copying))
              .limit(PARTITIONS_TRIED_FOR_REPLICAS)
              .toList();
      var openSets = new HashMap<Integer, List<List<Integer>>>();
      Function<PartitionLoad, List<Destination>> destinations =
          partition ->
              replicaDestinations(
                  node,
                  partition,
                  openSets.computeIfAbsent(
                      partition.placement().slots().size(),
                      replicas -> openCopysets(replicas, node, copying)));
      Choice choice = choose(candidates, destinations, loads.excess(node) > REPLICAS_ABOVE);
      if (choice != null) {
        copy(choice, node, "still carries more than its share");
      }
    }

    /** The copysets that can take a partition from the node, the idlest first. */
    private List<List<Integer>> openCopysets(int replicas, NodeLoad from, Set<Integer> copying) {
      IntPredicate isOpen =
          id ->
              id != from.id
                  && isWell(id)
                  && !copying.contains(id)
                  && delta.partitionsOn(id) < requireNonNull(delta.node(id)).maxReplicas();
      record Ranked(List<Integer> set, double peak) {}
      return copysets(replicas).stream()
          .filter(set -> set.stream().allMatch(isOpen::test))
          .map(set -> new Ranked(set, peakOf(set)))
          .sorted(Comparator.comparingDouble(Ranked::peak))
          .map(Ranked::set)
          .toList();
    }

    private double peakOf(List<Integer> set) {
      double peak = 0;
      for (int id : set) {
        peak = Math.max(peak, requireNonNull(loads.node(id)).utilization());
      }
      return peak;
    }

    /** Those that need the fewest copies come first. */
    private List<Destination> replicaDestinations(
        NodeLoad node, PartitionLoad partition, List<List<Integer>> sets) {
      List<Integer> now = partition.placement().replicas();
      var found = new ArrayList<Destination>();
      for (int i = 0; i < sets.size(); i++) {
        List<Integer> set = sets.get(i);
        if (i < IDLEST_COPYSETS_TRIED || !Collections.disjoint(set, now)) {
          set.stream()
              .map(first -> loads.judge(node, partition, Layout.ledBy(first, set), LEADERS_ABOVE))
              .filter(Objects::nonNull)
              .forEach(found::add);
        }
      }
      found.sort(
          Comparator.comparingLong(
                  (Destination to) -> to.replicas().stream().filter(n -> !now.contains(n)).count())
              .thenComparingDouble(Destination::peak));
      return found;
    }

    private record Choice(PartitionLoad partition, Destination to) {}

    /**
     * The first candidate that fits somewhere. If none does and {@code mayOverfill}, the first that
     * can move at all, whose new nodes will have to pass some of their own load on.
     */
    private static @Nullable Choice choose(
        List<PartitionLoad> candidates,
        Function<PartitionLoad, List<Destination>> destinations,
        boolean mayOverfill) {
      Choice fallback = null;
      for (PartitionLoad partition : candidates) {
        for (Destination to : destinations.apply(partition)) {
          if (to.fits()) {
            return new Choice(partition, to);
          } else if (mayOverfill
              && (fallback == null
                  || (fallback.partition.equals(partition) && to.peak() < fallback.to.peak()))) {
            fallback = new Choice(partition, to);
          }
        }
      }
      return fallback;
    }

    private Move take(Choice choice) {
      Placement from = choice.partition.placement();
      List<Integer> to = choice.to.replicas();
      loads.move(choice.partition, to);
      leaderStaysUntilNanos.put(from.partitionId(), loop.nanos() + LEADER_STAYS_NANOS);
      for (int id : to) {
        NodeLoad node = loads.node(id);
        if (node != null && !choice.to.fits() && loads.excess(node) > LEADERS_ABOVE) {
          watch(node).pressure = Math.max(1, watch(node).pressure);
        }
      }
      List<List<Integer>> sets = copysets(from.slots().size());
      return new Move(
          from,
          to,
          from.countedAt(
              nodes -> sets.stream().anyMatch(set -> new HashSet<>(set).containsAll(nodes))));
    }

    /** The largest load first. */
    private Stream<PartitionLoad> movable(NodeLoad node, Map<Long, Long> staysUntilNanos) {
      return node.partitions().stream()
          .filter(
              partition ->
                  loads.isWorthMoving(node, partition) && mayMove(partition, staysUntilNanos));
    }

    private boolean mayMove(PartitionLoad partition, Map<Long, Long> staysUntilNanos) {
      Placement placement = partition.placement();
      return !placement.pinned()
          && !placement.isMoving()
          && placement.spares().isEmpty()
          && !staysUntilNanos.containsKey(placement.partitionId())
          && placement.equals(delta.placement(placement.partitionId()));
    }

    private boolean isWell(int id) {
      NodeLoad node = loads.node(id);
      return node != null && node.hasAnswered && canBePreferred.test(id);
    }

    private List<List<Integer>> copysets(int replicas) {
      Change.Copysets table = delta.copysets(replicas);
      return table == null ? List.of() : table.sets();
    }
  }
}
