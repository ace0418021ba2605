package dev.keelson.cluster.controller;

import dev.keelson.cluster.Cluster;
import dev.keelson.cluster.balance.ReplicaSizes;
import dev.keelson.cluster.gossip.LeaderGossip;
import dev.keelson.cluster.gossip.NodeHealth;
import dev.keelson.cluster.metadata.Change;
import dev.keelson.cluster.metadata.LeaderAndEpoch;
import dev.keelson.cluster.metadata.Metadata;
import dev.keelson.cluster.metadata.MetadataDelta;
import dev.keelson.cluster.metadata.Node;
import dev.keelson.cluster.metadata.Placement;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.Assignment.Spare;
import dev.keelson.partition.Roster;
import dev.keelson.peer.health.DiskReport.Fitness;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives a spare to each partition whose bad replicas leave it no slack, and says when the spare is
 * no longer wanted. Each partition's leader decides who votes, and keeps an unwanted spare for as
 * long as it needs it. So a wrong decision here costs load, and never a message.
 */
final class SparePolicy {
  private static final Logger LOG = LoggerFactory.getLogger(SparePolicy.class);
  private static final long CHECK_GAP_NANOS = Nanos.millis(200);

  /** A leader has already waited two seconds before it says that a replica lags. */
  private static final long FAR_BEHIND_NANOS = Nanos.seconds(4);

  /** Longer, since a new spare must also open its links and join. */
  private static final long SPARE_FAR_BEHIND_NANOS = Nanos.seconds(15);

  private static final int VISITS_PER_CHECK = 4_096;

  // Each change makes a replica and several Raft commits, beside the publishes. So a round's
  // changes are spread over some seconds, apart from those of partitions whose publishes wait.
  // Where that takes more than the most at each check, the checks come closer together.
  private static final int CHECKS_PER_ROUND = 14;
  private static final int FEWEST_CHANGES_PER_CHECK = 2;
  private static final int MOST_CHANGES_PER_CHECK = 96;
  private static final long ROUND_NANOS = CHECKS_PER_ROUND * NodeHealth.CHECK_NANOS;
  private static final long SHORTEST_GAP_NANOS = Nanos.millis(25);

  /** The controller's own commits may be slow too, so partitions that wait share few of them. */
  private static final int MOST_URGENT_CHANGES_PER_CHECK = 1_024;

  private static final int FEWEST_REPLICAS = 3;

  /** Unwanted spares stay until a leader has let them go, and one with no leader must not pile. */
  private static final int MOST_SPARES = 3;

  private final Loop loop;
  private final NodeHealth health;
  private final LeaderGossip leaders;
  private final Supplier<ReplicaSizes> sizes;
  private final NodeTroubles troubles;
  private final Lags lags;
  private final Runnable askForDelta;

  /** The partitions that this round has yet to visit. */
  private Iterator<Long> round = Collections.emptyIterator();

  private int changesPerCheck;

  /** The time after a check that has made all the changes that it may. */
  private long busyGapNanos;

  private Set<Integer> laggingNodes = new TreeSet<>();
  private Set<Integer> laggingInLastRound = Set.of();
  private long checkAtNanos;
  private int knownSpares;

  SparePolicy(
      Loop loop,
      NodeHealth health,
      LeaderGossip leaders,
      Supplier<ReplicaSizes> sizes,
      Runnable askForDelta) {
    this.askForDelta = askForDelta;
    this.sizes = sizes;
    this.loop = loop;
    this.health = health;
    this.leaders = leaders;
    troubles = new NodeTroubles(loop, health);
    lags = new Lags(loop);
  }

  /** Adds the changes that are due to the delta, and returns whether any spares have changed. */
  boolean contribute(MetadataDelta delta) {
    Metadata metadata = delta.committed();
    boolean haveChanged = knownSpares != metadata.spareCount();
    knownSpares = metadata.spareCount();
    if (loop.nanos() < checkAtNanos
        || metadata.isMigrating()
        || (metadata.nodes().size() <= FEWEST_REPLICAS && !metadata.hasSpares())
        || delta.changesNodes()
        || delta.deletesTopics()) {
      return haveChanged;
    }
    checkAtNanos = loop.nanos() + CHECK_GAP_NANOS;
    if (!round.hasNext()) {
      laggingInLastRound = laggingNodes;
    }
    troubles.observe(metadata, laggingInLastRound);
    if (!round.hasNext()) {
      laggingNodes = new TreeSet<>();
      lags.beginRound();
    }
    if (!round.hasNext() || troubles.hasAnyWorsened()) {
      planRound(metadata);
    }
    return (round.hasNext() && visitSome(delta) > 0) || haveChanged;
  }

  private void planRound(Metadata metadata) {
    var partitionIds = new LinkedHashSet<Long>();
    int uncovered = 0;
    if (troubles.isAnyBad() || metadata.hasSpares()) {
      partitionIds.addAll(metadata.partitionsShaped(this::isUrgent));
      partitionIds.addAll(
          metadata.partitionsShaped(shape -> badSlotsOf(shape) > 0 && shape.spares().isEmpty()));
      uncovered = partitionIds.size();
      partitionIds.addAll(metadata.partitionsShaped(shape -> !shape.spares().isEmpty()));
    }
    partitionIds.addAll(leaders.partitionsWithReplicasBehind());
    round = partitionIds.iterator();
    changesPerCheck =
        Math.clamp(
            Math.ceilDiv(partitionIds.size(), CHECKS_PER_ROUND),
            FEWEST_CHANGES_PER_CHECK,
            MOST_CHANGES_PER_CHECK);
    busyGapNanos = ROUND_NANOS * changesPerCheck / Math.max(1, uncovered);
  }

  /** Whether every majority has a bad replica. */
  private boolean isUrgent(Placement placement) {
    return 2 * badSlotsOf(placement) >= placement.slots().size() && placement.spares().isEmpty();
  }

  private long badSlotsOf(Placement placement) {
    return placement.allSlots().stream().filter(slot -> troubles.isBad(slot.node())).count();
  }

  private int visitSome(MetadataDelta delta) {
    var placer = new SparePlacer(delta, troubles, sizes.get());
    int changes = 0;
    int unhurried = 0;
    for (int i = 0;
        i < VISITS_PER_CHECK
            && changes < MOST_URGENT_CHANGES_PER_CHECK
            && unhurried < changesPerCheck
            && round.hasNext();
        i++) {
      Placement placement = delta.placement(round.next());
      if (placement != null && placement.partitionId() != Cluster.CONTROLLER_PARTITION) {
        List<Spare> spares = new Visit(placement, delta, placer).spares();
        if (!spares.equals(placement.spares())) {
          delta.add(new Change.Placed(placement.withSpares(spares, delta.version())));
          changes++;
          unhurried += isUrgent(placement) ? 0 : 1;
        }
      }
    }
    if (changes == MOST_URGENT_CHANGES_PER_CHECK) {
      checkAgainAfter(SHORTEST_GAP_NANOS);
    } else if (unhurried == MOST_CHANGES_PER_CHECK && busyGapNanos < NodeHealth.CHECK_NANOS) {
      checkAgainAfter(Math.max(SHORTEST_GAP_NANOS, busyGapNanos));
    }
    return changes;
  }

  private void checkAgainAfter(long nanos) {
    checkAtNanos = loop.nanos() + nanos;
    loop.schedule(nanos, askForDelta);
  }

  /** The decision for one partition. */
  private final class Visit {
    private final Placement placement;
    private final long partitionId;
    private final MetadataDelta delta;
    private final SparePlacer placer;
    private final List<Integer> slots;

    /** The whole replicas that vote when all is well. A move's new replicas do not count yet. */
    private final List<Integer> voters;

    private final Roster roster;

    Visit(Placement placement, MetadataDelta delta, SparePlacer placer) {
      this.placement = placement;
      this.delta = delta;
      this.placer = placer;
      partitionId = placement.partitionId();
      slots = placement.replicas();
      voters = placement.isMoving() ? placement.replicasBeforeMove() : slots;
      roster = leaders.rosterOf(partitionId);
    }

    /** What the partition's spares should be. At most one is wanted. */
    List<Spare> spares() {
      Optional<Spare> wanted = mayHaveSpare() ? wantedSpare() : Optional.empty();
      var spares = new ArrayList<Spare>();
      for (Spare spare : placement.spares()) {
        spares.add(
            wanted
                .filter(one -> one.slot().equals(spare.slot()))
                .orElse(new Spare(spare.slot(), spare.forNode(), false)));
      }
      wanted.filter(one -> !spares.contains(one)).ifPresent(spares::add);
      return spares;
    }

    /** Nothing is published to a hidden partition, and a recovered one first needs its voters. */
    private boolean mayHaveSpare() {
      return Math.min(slots.size(), voters.size()) >= FEWEST_REPLICAS
          && !delta.committed().isHidden(partitionId)
          && !(placement.isMoving() && placement.movedAt() == placement.recovery().version());
    }

    private Optional<Spare> wantedSpare() {
      noteLags();
      List<Integer> needy = votersToCover();
      return needy.stream()
          .flatMap(node -> presentSpareFor(node).stream())
          .min(Comparator.comparing(spare -> !placement.spares().contains(spare)))
          .or(() -> newSpareFor(needy))
          .or(() -> placement.spares().stream().filter(this::isStillWanted).findFirst());
    }

    /** Only a leader that is up keeps its roster true. */
    private void noteLags() {
      LeaderAndEpoch leader = leaders.announced(partitionId);
      if (leader == null || !health.isUp(leader.node())) {
        return;
      }
      List<Integer> lagging =
          voters.stream().filter(id -> roster.slotLags(id) && !troubles.isFaulty(id)).toList();
      laggingNodes.addAll(lagging);
      lags.note(partitionId, lagging);
      lagging.stream().filter(this::isFarBehind).forEach(troubles::noteFarBehind);
      // A spare can do nothing while the partition waits for two bad voters.
      if (voters.stream().filter(troubles::isFaulty).count() <= tolerated()) {
        lags.note(
            partitionId,
            placement.spareNodes().stream()
                .filter(id -> id != leader.node() && !slots.contains(id) && roster.spareLags(id))
                .toList());
      }
    }

    private boolean isFarBehind(int voter) {
      return lags.hasLasted(partitionId, voter, FAR_BEHIND_NANOS);
    }

    /** How many voters the partition can do without. */
    private int tolerated() {
      return (Math.min(slots.size(), voters.size()) - 1) / 2;
    }

    /** The bad voters that may be covered, the worst first. None while there is slack. */
    private List<Integer> votersToCover() {
      List<Integer> bad =
          voters.stream()
              .filter(id -> isNeeded(id) && (troubles.isBad(id) || isFarBehind(id)))
              .toList();
      long becomingWhole =
          slots.stream().filter(id -> placement.hasSpareOn(id) && !troubles.isBad(id)).count();
      return bad.size() - becomingWhole < tolerated()
          ? List.of()
          : troubles.worstFirst(bad.stream().filter(troubles::mayBeCovered).toList());
    }

    /** A leaving replica is needed until the new ones have caught up. */
    private boolean isNeeded(int node) {
      return slots.contains(node)
          || (voters.contains(node) && slots.stream().anyMatch(roster::slotLags));
    }

    private Optional<Spare> presentSpareFor(int node) {
      return placement.spares().stream()
          .filter(spare -> isSound(spare) && placer.mayStandIn(spare.slot().node(), node, voters))
          .max(Comparator.comparing(Spare::isWanted))
          .map(spare -> isStillWanted(spare) ? spare : cover(node, spare.slot()));
    }

    private Optional<Spare> newSpareFor(List<Integer> needy) {
      boolean isDue =
          isUrgent(placement) || !needy.stream().allMatch(troubles::isBadOnlyForWaiting);
      if (!needy.isEmpty() && isDue && placement.spares().size() < MOST_SPARES && mayCommit()) {
        for (int node : needy) {
          Optional<Integer> chosen = placer.choose(placement, node, voters);
          if (chosen.isPresent()) {
            return Optional.of(cover(node, new ReplicaSlot(chosen.get(), delta.version())));
          }
        }
      }
      return Optional.empty();
    }

    /** Without a majority no spare could join. A slow disk lags too, but does commit. */
    private boolean mayCommit() {
      return leaders.announced(partitionId) != null
          && placement.hasMajority(roster, id -> health.isUp(id) && !isFarBehind(id));
    }

    private Spare cover(int node, ReplicaSlot slot) {
      if (troubles.cover(node)) {
        LOG.warn("Node {} is {}. Its partitions get spares.", node, troubles.describe(node));
      }
      return new Spare(slot, node, true);
    }

    /** A bad spare for which there is no other is kept, in case it recovers first. */
    private boolean isStillWanted(Spare spare) {
      int node = spare.forNode();
      return spare.isWanted()
          && mayStay(spare)
          && isNeeded(node)
          && !troubles.isDisplaced(node)
          && (troubles.isBad(node)
              || roster.slotLags(node)
              || (!troubles.isTrusted(node) && isSound(spare)));
    }

    private boolean isSound(Spare spare) {
      int node = spare.slot().node();
      return mayStay(spare)
          && !troubles.isBad(node)
          && !lags.hasLasted(partitionId, node, SPARE_FAR_BEHIND_NANOS);
    }

    /**
     * Not on a node that is full or to be emptied, nor in a slot in which it is to become whole.
     */
    private boolean mayStay(Spare spare) {
      Node node = delta.node(spare.slot().node());
      return node != null
          && node.state() == Node.State.ACTIVE
          && health.fitnessOf(node.id()) != Fitness.FULL
          && !slots.contains(node.id());
    }
  }
}
