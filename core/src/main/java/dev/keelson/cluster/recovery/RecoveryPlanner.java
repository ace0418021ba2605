package dev.keelson.cluster.recovery;

import static dev.keelson.cluster.Cluster.CONTROLLER_PARTITION;
import static dev.keelson.partition.LogSummary.UP_TO_DATE;
import static java.util.Objects.requireNonNull;

import dev.keelson.cluster.Recoveries;
import dev.keelson.cluster.RecoveryOrder;
import dev.keelson.cluster.RecoveryPlan;
import dev.keelson.cluster.RecoveryPlan.Loss;
import dev.keelson.cluster.RecoveryPlan.Obstacle;
import dev.keelson.cluster.metadata.Hash;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.cluster.metadata.Topic;
import dev.keelson.cluster.placement.ControllerReplicas;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.LogJoin;
import dev.keelson.partition.LogSummary;
import dev.keelson.partition.RecoveryPoint;
import dev.keelson.raft.Membership;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.LongToIntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** Works out from the nodes' answers which partitions need a recovery, and what each keeps. */
final class RecoveryPlanner {

  /**
   * The orders are those of the plan's partitions, in the same order. {@code start} counts only if
   * the controller is among them. After the {@code joins} a new plan may keep more.
   */
  record Planned(
      RecoveryPlan plan,
      List<RecoveryOrder> orders,
      ControllerRecovery.Start start,
      List<LogJoin> joins) {}

  private final Metadata metadata;
  private final LongToIntFunction announcedEpoch;
  private final IntPredicate isFull;
  private final Map<Integer, NodeLogs> answers = new TreeMap<>();
  private final LongHashSet led;
  private final Long2ObjectHashMap<List<LogSummary>> logsByPartition = new Long2ObjectHashMap<>();
  private final Int2IntCounterMap addedReplicas = new Int2IntCounterMap(0);
  private final List<RecoveryPlan.Partition> partitions = new ArrayList<>();
  private final List<RecoveryPlan.Skipped> skipped = new ArrayList<>();
  private final List<RecoveryOrder> orders = new ArrayList<>();
  private final List<LogJoin> joins = new ArrayList<>();
  private final RandomGenerator random;
  private long certainOffset;
  private long highestTerm;
  private long digest;

  /**
   * {@code announcedEpoch} gives the highest leader epoch of a partition that gossip has told of.
   * {@code isFull} is for a node's disk.
   */
  RecoveryPlanner(
      Metadata metadata,
      List<NodeLogs> heard,
      LongToIntFunction announcedEpoch,
      IntPredicate isFull,
      RandomGenerator random) {
    this.isFull = isFull;
    this.random = random;
    this.metadata = metadata;
    this.announcedEpoch = announcedEpoch;
    led = new LongHashSet(2 * metadata.partitionCount());
    for (NodeLogs answer : heard) {
      answers.put(answer.node(), answer);
      led.addAll(answer.led());
      highestTerm = Math.max(highestTerm, answer.highestTerm());
      for (LogSummary log : answer.leaderless()) {
        logsByPartition.computeIfAbsent(log.partitionId(), _ -> new ArrayList<>(3)).add(log);
      }
    }
  }

  /** The controller is always considered, because every other recovery is one of its decisions. */
  Planned plan(Recoveries.Scope scope, Map<Integer, List<Long>> rivals) {
    List<Long> overruled =
        scope.overrules()
            ? rivals.values().stream().flatMap(List::stream).distinct().toList()
            : List.of();
    if (!overruled.isEmpty() && led.contains(CONTROLLER_PARTITION)) {
      // Only a new history can succeed both. The metadata has what the working controller decided.
      Placement controller = requireNonNull(metadata.placement(CONTROLLER_PARTITION));
      List<LogSummary> logs =
          controller.allSlots().stream()
              .map(slot -> answers.get(slot.node()))
              .filter(Objects::nonNull)
              .map(RecoveryPlanner::emptyControllerLog)
              .toList();
      if (!logs.isEmpty()) {
        include(controller, logs, null, 0);
      }
    }
    consider(CONTROLLER_PARTITION, null, 0, true);
    for (Topic topic : metadata.allTopics()) {
      for (int partition = 0; partition < topic.partitions(); partition++) {
        if (scope.includes(topic.name(), partition)) {
          consider(
              topic.partitionId(partition), topic.label(), partition, scope.partition() != null);
        }
      }
    }
    List<Integer> unreachable =
        metadata.nodes().stream().map(Node::id).filter(id -> !answers.containsKey(id)).toList();
    var absent = new TreeSet<Integer>();
    for (RecoveryPlan.Partition each : partitions) {
      absent.addAll(each.unreachable());
      if (each.stream() == null) {
        absent.addAll(unreachable); // Any node may have newer metadata, and replicas that need it.
      }
    }
    String id = HexFormat.of().toHexDigits(overruled.stream().reduce(digest, Hash::of));
    var plan =
        new RecoveryPlan(
            id,
            unreachable,
            List.copyOf(absent),
            metadata.nodes().stream()
                .filter(node -> absent.contains(node.id()))
                .collect(Collectors.toMap(Node::id, node -> node.http().toString())),
            List.copyOf(rivals.keySet()),
            partitions,
            skipped);
    return new Planned(
        plan,
        orders,
        new ControllerRecovery.Start(
            metadata.version(),
            certainOffset,
            List.copyOf(answers.keySet()),
            overruled,
            Stream.concat(
                    overruled.stream(), answers.values().stream().map(NodeLogs::recoveryVersion))
                .reduce(0L, Math::max),
            answers.values().stream()
                .flatMap(answer -> answer.unknownLogs().stream())
                .distinct()
                .toList(),
            plan.pausesCleanup()),
        joins);
  }

  /** {@code isNamed} says that the operator has asked for this very partition. */
  private void consider(long partitionId, @Nullable String topic, int partition, boolean isNamed) {
    if (led.contains(partitionId)) {
      return;
    }
    Placement placement = requireNonNull(metadata.placement(partitionId));
    List<LogSummary> logs = logsInSlots(placement);
    Obstacle obstacle = obstacleTo(placement, logs);
    if (obstacle == null && !isNamed && isDownloading(placement, logs)) {
      obstacle = Obstacle.DOWNLOADING;
    } else if (obstacle == null && !isNamed && joinOf(logs).filter(this::lacksRoom).isPresent()) {
      obstacle = Obstacle.DISK_FULL;
    }
    if (obstacle == Obstacle.NO_REPLICA && partitionId == CONTROLLER_PARTITION) {
      // Every node has a copy of the metadata, which is all that the controller needs.
      logs =
          answers.values().stream()
              .filter(answer -> metadata.node(answer.node()) != null)
              .limit(1)
              .map(RecoveryPlanner::emptyControllerLog)
              .toList();
      obstacle = logs.isEmpty() ? obstacle : null;
    }
    if (obstacle != null) {
      skipped.add(new RecoveryPlan.Skipped(topic, partition, obstacle));
    } else {
      include(placement, logs, topic, partition);
    }
  }

  private void include(
      Placement placement, List<LogSummary> logs, @Nullable String topic, int partition) {
    LogSummary survivor = bestWholeOf(logs).orElse(emptied(logs.getFirst()));
    joinOf(logs).filter(join -> !lacksRoom(join)).ifPresent(joins::add);
    RecoveryOrder order = orderFor(placement, logs, survivor);
    // A log that was kept through the last recovery may still name the voters from before it.
    Membership membership =
        survivor.membership().version() < placement.recovery().version()
            ? Membership.initial(placement.initialVoters())
            : survivor.membership();
    List<Integer> voters = membership.voters().stream().map(ReplicaSlot::nodeOf).toList();
    if (topic == null) {
      // Whatever is in the log of an only voter has committed.
      certainOffset =
          holdsAllThatWasSaved(survivor, membership, logs)
                  || membership.voters().equals(List.of(survivor.member()))
              ? survivor.endOffset()
              : survivor.savedOffset();
    }
    var described =
        new RecoveryPlan.Partition(
            topic,
            partition,
            survivor.node(),
            survivor.savedOffset(),
            survivor.endOffset(),
            lossOf(survivor, membership, logs),
            Stream.of(placement.replicas(), voters, placement.spareNodes())
                .flatMap(List::stream)
                .filter(node -> !answers.containsKey(node))
                .distinct()
                .sorted()
                .toList(),
            membership.voters().stream()
                .filter(
                    voter -> !hasItsLog(voter, logs) && !isSpareWithItsLog(voter, placement, logs))
                .map(ReplicaSlot::nodeOf)
                .filter(answers::containsKey)
                .distinct()
                .sorted()
                .toList(),
            order.nodes(),
            order.point().minVoters());
    orders.add(order);
    partitions.add(described);
    for (long part :
        new long[] {
          placement.partitionId(),
          survivor.member(),
          survivor.lastIndex(),
          survivor.lastTerm(),
          described.minCopies(),
          described.unreachable().hashCode(),
          Hash.of(described.loss().name())
        }) {
      digest = Hash.of(digest, part);
    }
  }

  /** Of equal logs it is the first, so that leaders stay spread as the placements have them. */
  private static Optional<LogSummary> bestWholeOf(List<LogSummary> logs) {
    return logs.stream().filter(LogSummary::complete).max(UP_TO_DATE);
  }

  private static Optional<LogJoin> joinOf(List<LogSummary> logs) {
    return bestWholeOf(logs)
        .map(
            best ->
                new LogJoin(
                    best.partitionId(),
                    best.member(),
                    logs.stream()
                        .filter(log -> UP_TO_DATE.compare(log, best) > 0)
                        .sorted(UP_TO_DATE)
                        .map(LogSummary::member)
                        .toList()))
        .filter(join -> !join.donors().isEmpty());
  }

  private boolean lacksRoom(LogJoin join) {
    return isFull.test(ReplicaSlot.nodeOf(join.receiver()));
  }

  /**
   * In the order of the slots. A log of a slot that has been taken away is about to be deleted. A
   * spare that never got a log is no replica.
   */
  private List<LogSummary> logsInSlots(Placement placement) {
    var found = new ArrayList<LogSummary>(3);
    for (ReplicaSlot slot : placement.allSlots()) {
      for (LogSummary log : logsByPartition.getOrDefault(placement.partitionId(), List.of())) {
        if (log.node() == slot.node()
            && log.generation() == slot.generation()
            && (log.lastIndex() > 0 || !placement.hasSpareOn(slot.node()))) {
          found.add(log);
        }
      }
    }
    return found;
  }

  /**
   * Whether no replica of a restored partition has all of its seed yet. Empty logs may also be
   * those of new disks, long after the restore, but then the partition has had a leader.
   */
  private boolean isDownloading(Placement placement, List<LogSummary> logs) {
    long seedTerm = placement.recovery().seedTerm();
    return seedTerm > 0
        && logs.stream().noneMatch(log -> log.complete() && log.lastIndex() > 0)
        && (logs.stream().anyMatch(log -> log.lastTerm() == seedTerm)
            || announcedEpoch.applyAsInt(placement.partitionId()) < placement.recovery().epoch());
  }

  private @Nullable Obstacle obstacleTo(Placement placement, List<LogSummary> logs) {
    boolean lacksALog =
        placement.allSlots().stream()
            .map(ReplicaSlot::node)
            .filter(node -> answers.containsKey(node) && !placement.hasSpareOn(node))
            .anyMatch(node -> logs.stream().noneMatch(log -> log.node() == node));
    // A replica that waits for a node which is absent here too will never vote.
    List<LogSummary> voting =
        logs.stream().filter(log -> answers.keySet().containsAll(log.awaited())).toList();
    if (voting.stream()
        .anyMatch(
            log ->
                (log.complete() || placement.hasSpareOn(log.node()))
                    && couldBeElected(log, voting))) {
      return Obstacle.HAS_MAJORITY;
    } else if (lacksALog) {
      return Obstacle.CHANGING;
    }
    return logs.isEmpty() ? Obstacle.NO_REPLICA : null;
  }

  /**
   * Applies Raft's election rule to the logs. A replica campaigns if its own membership, or another
   * replica's, lists it as a voter.
   */
  private static boolean couldBeElected(LogSummary candidate, List<LogSummary> logs) {
    return logs.stream().anyMatch(log -> log.membership().voters().contains(candidate.member()))
        && candidate
            .membership()
            .isMajority(
                voter ->
                    logs.stream()
                        .anyMatch(
                            log ->
                                log.member() == voter && UP_TO_DATE.compare(log, candidate) <= 0));
  }

  /**
   * Treats an incomplete log as empty. A replica that was still copying its log lacks entries that
   * its state reflects, so it cannot be the source for others.
   */
  private static LogSummary emptied(LogSummary log) {
    return new LogSummary(
        log.partitionId(),
        log.generation(),
        log.member(),
        false,
        true,
        0,
        0,
        0,
        0,
        0,
        log.epoch(),
        log.membership(),
        log.awaited());
  }

  private static LogSummary emptyControllerLog(NodeLogs answer) {
    long member = new ReplicaSlot(answer.node(), 0).member(answer.incarnation());
    return new LogSummary(
        CONTROLLER_PARTITION, 0, member, false, true, 0, 0, 0, 0, 0, 0, Membership.NONE, List.of());
  }

  private Loss lossOf(LogSummary survivor, Membership membership, List<LogSummary> logs) {
    if (logs.stream().anyMatch(log -> log.savedOffset() > survivor.endOffset())) {
      return Loss.CERTAIN;
    }
    // A replica that waits may have gone back. Its log is kept whole, but proves nothing.
    boolean anyWaits = logs.stream().anyMatch(log -> !log.awaited().isEmpty());
    return !anyWaits && holdsAllThatWasSaved(survivor, membership, logs)
        ? Loss.NONE_KNOWN
        : Loss.UNKNOWN;
  }

  /** Half of the voters are not enough: the other half may be a majority of the next membership. */
  private boolean holdsAllThatWasSaved(
      LogSummary survivor, Membership membership, List<LogSummary> logs) {
    return survivor.lastIndex() > 0 && membership.isMajority(voter -> hasItsLog(voter, logs));
  }

  /**
   * Whether the log with which the voter voted has answered, or a copy of it. Any other log on its
   * node has been cut by damage or is being refilled, and says nothing of what the voter saved.
   */
  private boolean hasItsLog(long voter, List<LogSummary> logs) {
    return logs.stream()
        .filter(log -> log.complete() && log.lastIndex() > 0)
        .anyMatch(
            log ->
                log.member() == voter
                    || requireNonNull(answers.get(log.node())).copiedFrom().stream()
                        .anyMatch(
                            original ->
                                new ReplicaSlot(log.node(), log.generation()).member(original)
                                    == voter));
  }

  private static boolean isSpareWithItsLog(long voter, Placement placement, List<LogSummary> logs) {
    return logs.stream().anyMatch(log -> log.member() == voter && placement.hasSpareOn(log.node()));
  }

  private RecoveryOrder orderFor(Placement placement, List<LogSummary> logs, LogSummary survivor) {
    List<Integer> nodes = chooseNodes(placement, logs, survivor.node());
    List<Integer> present = nodes.stream().filter(answers::containsKey).toList();
    long term = RecoveryPoint.termJump(random) + Math.max(highestTerm, placement.recovery().term());
    int epoch =
        RecoveryPoint.EPOCH_GAP
            + logs.stream()
                .mapToInt(LogSummary::epoch)
                .reduce(
                    Math.max(
                        placement.recovery().epoch(),
                        announcedEpoch.applyAsInt(placement.partitionId())),
                    Math::max);
    boolean isController = placement.partitionId() == CONTROLLER_PARTITION;
    int minVoters = isController ? nodes.size() / 2 + 1 : RecoveryPoint.minVotersOf(nodes.size());
    long resumeOffset = isController ? 0 : resumeOffsetOf(placement, logs);
    var cuts = new ArrayList<>(placement.recovery().knownCuts());
    cuts.add(new RecoveryPoint.Cut(epoch, survivor.savedOffset(), resumeOffset));

    // The controller starts again on empty logs, so all its nodes can vote from the start.
    List<Integer> founders = isController ? present : List.of(survivor.node());
    return new RecoveryOrder(
        placement.partitionId(),
        placement.allSlots(),
        nodes,
        founders.stream()
            .map(
                node ->
                    new ReplicaSlot(node, 0)
                        .member(requireNonNull(answers.get(node)).incarnation()))
            .toList(),
        isController
            ? new RecoveryPoint(
                0, 0, 0, 0, 0, term, epoch, minVoters, 0, List.of(), 0, List.of(), 0)
            : new RecoveryPoint(
                0,
                0,
                survivor.commitIndex(),
                survivor.lastIndex(),
                survivor.lastTerm(),
                term,
                epoch,
                minVoters,
                resumeOffset,
                List.of(),
                survivor.savedOffset(),
                List.copyOf(cuts),
                placement.recovery().firstOffset()));
  }

  /** Keelson's own topics have no readers that keep an offset through a recovery. */
  private long resumeOffsetOf(Placement placement, List<LogSummary> logs) {
    Topic topic = requireNonNull(metadata.ownerOf(placement.partitionId()));
    if (topic.settings().internal()) {
      return 0;
    }
    long highest =
        logs.stream()
            .mapToLong(LogSummary::endOffset)
            .reduce(placement.recovery().resumeOffset(), Math::max);
    return RecoveryPoint.resumeOffsetAfter(highest, random);
  }

  /**
   * Nodes that answered keep their slots, and free nodes take those of the others. With too few
   * free nodes a slot stays where it was, for the node's return or its replacement.
   */
  private List<Integer> chooseNodes(Placement placement, List<LogSummary> logs, int survivor) {
    List<Integer> before = placement.replicas();
    var chosen = new LinkedHashSet<>(List.of(survivor));
    logs.forEach(log -> chosen.add(log.node()));
    // Two nodes are enough to run a controller of three. It grows again when there are more.
    int fewest = ControllerReplicas.fewestFor(placement, metadata);
    int count = chosen.size() <= fewest ? fewest : before.size();
    while (chosen.size() < count) {
      List<String> racks =
          chosen.stream().map(metadata::node).map(node -> node == null ? "" : node.rack()).toList();
      Node free =
          metadata.nodes().stream()
              .filter(node -> node.state() == Node.State.ACTIVE && answers.containsKey(node.id()))
              .filter(node -> !chosen.contains(node.id()))
              .min(
                  Comparator.<Node, Boolean>comparing(node -> racks.contains(node.rack()))
                      .thenComparingInt(
                          node -> metadata.partitionsOn(node.id()) + addedReplicas.get(node.id())))
              .orElse(null);
      if (free == null) {
        break;
      }
      chosen.add(free.id());
      addedReplicas.incrementAndGet(free.id());
    }
    chosen.addAll(before);
    List<Integer> nodes = List.copyOf(chosen).subList(0, count);
    return count == before.size() && before.containsAll(nodes) ? before : nodes;
  }
}
