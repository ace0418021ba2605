package dev.keelson.partition.leadership;

import static dev.keelson.partition.Assignment.ReplicaSlot.nodeOf;
import static dev.keelson.partition.replica.QuorumHealth.STUCK_NANOS;
import static dev.keelson.partition.replica.QuorumHealth.STUCK_WHILE_BUSY_NANOS;
import static dev.keelson.partition.replica.QuorumHealth.isWell;

import dev.keelson.loop.Headroom;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.Pace;
import dev.keelson.loop.ShardLoop;
import dev.keelson.partition.Assignment;
import dev.keelson.partition.Assignment.ReplicaSlot;
import dev.keelson.partition.NodeEvent;
import dev.keelson.partition.NodeEvent.Kind;
import dev.keelson.partition.ReplicaManager.Directory;
import dev.keelson.partition.replica.QuorumHealth;
import dev.keelson.partition.replica.Replica;
import dev.keelson.peer.health.DiskReport;
import dev.keelson.peer.health.DiskReport.Fitness;
import dev.keelson.peer.health.Sickness;
import dev.keelson.peer.health.Trial;
import dev.keelson.peer.node.Links;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.raft.Membership;
import dev.keelson.raft.Progress;
import dev.keelson.raft.Raft;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides who should lead each partition: which replica campaigns first when the leader is lost,
 * when a leader transfers leadership (away from an unfit node, or back to the preferred leader),
 * and when it steps down. Each shard has one.
 */
public final class LeaderBalancer {
  /** What the balancers of all a node's shards share. Any loop may use it. */
  public static final class Shared {
    private final Map<Integer, Long> unsteadyUntilNanos = new ConcurrentHashMap<>();
    private final AtomicLong nextTurnNanos = new AtomicLong(Long.MIN_VALUE);

    /** For each peer on trial, its latest step, and how many partitions it has had in that. */
    private final Map<Integer, Trial> handedOnTrial = new ConcurrentHashMap<>();

    /** The peers that keep dropping out. */
    public List<Integer> unsteadyPeers(long nowNanos) {
      unsteadyUntilNanos.values().removeIf(untilNanos -> untilNanos <= nowNanos);
      return unsteadyUntilNanos.keySet().stream().sorted().toList();
    }

    private boolean hasHandBackLeft(int peer, Trial asked) {
      return handedIn(handedOnTrial.get(peer), asked) < asked.handBacks();
    }

    /** False if another shard has just taken the last of this step. */
    private boolean takeHandBack(int peer, Trial asked) {
      return handedOnTrial
              .compute(peer, (_, last) -> new Trial(asked.step(), handedIn(last, asked) + 1))
              .handBacks()
          <= asked.handBacks();
    }

    private static int handedIn(@Nullable Trial last, Trial asked) {
      return last != null && last.step() == asked.step() ? last.handBacks() : 0;
    }

    /** True for the first shard that asks in each tick. */
    private boolean takeTurn(long nowNanos) {
      long atNanos = nextTurnNanos.get();
      return nowNanos >= atNanos
          && nextTurnNanos.compareAndSet(atNanos, nowNanos + Links.TICK_NANOS / 2);
    }
  }

  /** More than the leaders that a node of ordinary size inherits when a peer dies. */
  private static final int MAX_ELECTIONS_AT_ONCE = 256;

  private static final long PER_RANK_NANOS = Nanos.millis(60);
  private static final long UNFIT_NANOS = Nanos.millis(200);
  private static final long WAIT_FOR_FIRST_LEADER_NANOS = Nanos.seconds(1);
  private static final long RETRY_HAND_OFF_NANOS = Nanos.millis(500);
  private static final long RETRY_HAND_BACK_NANOS = Nanos.seconds(5);

  private static final long BETWEEN_YIELDS_NANOS = Nanos.seconds(5);
  private static final long HAND_OFF_WITHIN_NANOS = Nanos.millis(1_500);

  /** However late the publishes are, a slow disk's hand-offs take no longer. */
  private static final long HAND_OFF_AT_LATEST_NANOS = Nanos.seconds(5);

  private static final long STAY_FOR_SPARES_NANOS = Nanos.seconds(5);

  /** At its slowest, {@link Headroom#handOffs} then allows 80 a second. */
  private static final long BYTES_PER_HAND_OFF = 100_000;

  private static final long FEWEST_TICKS_TO_HAND_OFF = 8;

  // How long a sick leader waits for a successor, before it withdraws instead. Unless packets are
  // lost a hand-off is only late, and disturbs the clients less.
  private static final long PATIENCE_WHILE_LOSING_NANOS = Nanos.millis(75);
  private static final long PATIENCE_WHILE_LATE_NANOS = Nanos.millis(400);

  /**
   * Each tick, one partition goes back to its preferred leader, and one more for each this many
   * that are waiting to go back.
   */
  private static final int WAITING_PER_HAND_BACK = 200;

  /**
   * The first hand-off is slow, because both nodes run its code for the first time. So the
   * partition with the shortest log, which is likely to have the fewest clients, goes first.
   */
  private static final Comparator<Replica> QUIETEST_FIRST =
      Comparator.comparingLong(replica -> replica.log().lastIndex());

  private final ShardLoop loop;
  private final LoopLinks links;
  private final Directory directory;
  private final Consumer<NodeEvent> events;
  private final Shared shared;
  private final Map<Integer, LinkHistory> linkHistories = new HashMap<>();
  private final Map<Integer, Integer> handedTo = new HashMap<>();
  private final Map<Integer, HandBackThrottle> handBacks = new HashMap<>();
  private final Map<Long, Long> yieldAgainAtNanos = new HashMap<>();

  /**
   * When each partition may next be handed off. A hand-off that has failed is not tried again at
   * once, since each try pauses the partition.
   */
  private final Map<Long, Long> handOffAfterNanos = new HashMap<>();

  private boolean couldLead;
  private long couldLeadAtNanos;
  private long withdrawAgainAtNanos;

  public LeaderBalancer(
      ShardLoop loop,
      LoopLinks links,
      Directory directory,
      Consumer<NodeEvent> events,
      Shared shared) {
    this.shared = shared;
    this.loop = loop;
    this.links = links;
    this.directory = directory;
    this.events = events;
  }

  /** This shard's slice of the node's limit. */
  public int maxElectionsAtOnce() {
    return MAX_ELECTIONS_AT_ONCE / loop.loops().shards().size();
  }

  public void onLinkUp(int peer) {
    shared.handedOnTrial.remove(peer); // A new process counts its steps afresh.
    LinkHistory history = historyOf(peer);
    history.onLinkUp(loop.nanos(), handBacks.remove(peer) != null);
    if (history.hasRelapsed()) {
      shared.unsteadyUntilNanos.merge(peer, history.steadyAtNanos(), Math::max);
    }
  }

  private LinkHistory historyOf(int peer) {
    return linkHistories.computeIfAbsent(peer, _ -> new LinkHistory());
  }

  /**
   * A partition that has just been handed to this node is not handed back at once. The heartbeat
   * that says why it came may be late.
   */
  public void onHandedHere(long partitionId) {
    if (couldLead) {
      handOffAfterNanos.put(partitionId, loop.nanos() + RETRY_HAND_OFF_NANOS);
    }
  }

  /**
   * Replicas campaign in the order of their slots, so that the elections after a node's death do
   * not end in split votes.
   */
  public long electionDelayNanos(Replica replica) {
    List<Integer> order = preferenceOrder(replica);
    boolean fit = links.health().fitness().canLead();
    long delayNanos = fit ? 0 : UNFIT_NANOS;
    for (int other : order) {
      if (other == links.self()) {
        break;
      }
      DiskReport disk = links.diskOf(other);
      if (replica.log().lastIndex() == 0 && (disk == null || disk.fitness().canLead())) {
        return WAIT_FOR_FIRST_LEADER_NANOS + PER_RANK_NANOS * order.indexOf(links.self());
      }
      delayNanos += disk != null && disk.fitness().canLead() ? PER_RANK_NANOS : 0;
    }
    return delayNanos;
  }

  /** Whether no node within reach comes before this one in the order of the slots. */
  public boolean isFirstInLine(Replica replica) {
    for (ReplicaSlot slot : slotsOf(replica)) {
      if (slot.node() == links.self() || links.isUp(slot.node())) {
        return slot.node() == links.self();
      }
    }
    return false;
  }

  /**
   * Starts the hand-offs that are due. Each pauses one partition for a round trip, so they are
   * paced.
   */
  public void tick(List<Replica> led, int ticksPerRotation) {
    handOffAfterNanos.values().removeIf(atNanos -> atNanos <= loop.nanos());
    Fitness own = links.health().fitness();
    if (own.canLead()) {
      handedTo.clear();
      couldLeadAtNanos = loop.nanos();
    } else if (couldLead) {
      handOffAfterNanos.clear(); // A hand-back that has failed must not delay the escape.
    }
    couldLead = own.canLead();
    if (own == Fitness.SICK
        && loop.nanos() >= withdrawAgainAtNanos
        && led.stream().anyMatch(this::cannotHandOff)) {
      // Word that it has stepped down would queue behind the hand-off that did not get through. It
      // waits before the next time, because the followers may be unable to elect a leader.
      withdrawAgainAtNanos = loop.nanos() + BETWEEN_YIELDS_NANOS;
      links.withdraw();
    }
    var movable = new ArrayList<Replica>(0);
    for (Replica replica : led) {
      if (blocksHealthyMajority(replica) || yieldsToOthersOutOfReach(replica)) {
        events.accept(new NodeEvent(Kind.LOST_QUORUM, replica.partitionId(), -1));
        replica.raft().stepDownAndAbstain();
      } else if (loop.nanos() >= handOffAfterNanos.getOrDefault(replica.partitionId(), 0L)
          && (own.canLead() ? belongsElsewhere(replica) : !wouldDelaySpares(replica))) {
        movable.add(replica);
      }
    }
    movable.sort(QUIETEST_FIRST);
    long leaders = (long) led.size() * ticksPerRotation;
    long allowance =
        own.canLead()
            ? 1 + (long) movable.size() * ticksPerRotation / WAITING_PER_HAND_BACK
            : handOffsDue(leaders, movable);
    allowance = Math.min(allowance, maxElectionsAtOnce());
    long unpaced = hasTimeToHandOff() ? handOffsOverdue(leaders) : allowance;
    Pace pace = loop.loops().headroom().handOffs;
    for (int i = 0, done = 0; i < movable.size() && done < allowance; i++) {
      boolean isPaced = done >= unpaced;
      if (isPaced && pace.delayNanos(loop.nanos()) >= Links.TICK_NANOS) {
        break;
      } else if (tryTransfer(movable.get(i), own)) {
        done++;
        pace.spend(isPaced ? BYTES_PER_HAND_OFF : 0, loop.nanos());
      }
    }
  }

  /** Commits do not need a slow leader's disk, for as long as it has memory to write into. */
  public boolean hasTimeToHandOff() {
    return links.health().fitness() == Fitness.SLOW
        && links.sickness() == null
        && !links.health().isMemoryShort();
  }

  /**
   * A successor must commit an entry of its own before it ends a swap, or as the controller orders
   * any spare. While every majority has a slow disk, that is one more slow fsync to wait for.
   */
  private boolean wouldDelaySpares(Replica replica) {
    Raft raft = replica.raft();
    Membership members = raft.membership();
    boolean isMakingSpares =
        replica.isController()
            ? hasTimeToHandOff() && !new QuorumHealth(links).mayCommitSoon(replica)
            : members.swapping() && members.predecessor() != raft.self() && raft.isStalled();
    return isMakingSpares
        && links.health().fitness() == Fitness.SLOW
        && raft.stuckNanos() < STAY_FOR_SPARES_NANOS;
  }

  /** How many must go in this tick, whatever that costs the publishes. */
  private long handOffsOverdue(long leaders) {
    long leftNanos = couldLeadAtNanos + HAND_OFF_AT_LATEST_NANOS - loop.nanos();
    return leaders / Math.max(FEWEST_TICKS_TO_HAND_OFF, leftNanos / Links.TICK_NANOS);
  }

  /** False if {@link #tick} would do nothing for this leader. */
  public boolean mayAct(Replica replica) {
    return !links.health().fitness().canLead()
        || replica.raft().stuckNanos() > STUCK_NANOS / 2
        || (belongsElsewhere(replica) && !awaitsItsPreferredNode(replica))
        || !replica.raft().membership().isMajority(voter -> isKnownToBeFit(nodeOf(voter)));
  }

  /** While one disk is slow, this is so for all the partitions that its node has handed off. */
  private boolean awaitsItsPreferredNode(Replica replica) {
    DiskReport disk = links.diskOf(slotsOf(replica).getFirst().node());
    return (disk == null || !disk.fitness().canLead())
        && !Reconfiguration.awaitsOnlyLeader(replica, links);
  }

  private boolean belongsElsewhere(Replica replica) {
    return replica.raft().isEstablished()
        && !slotsOf(replica).isEmpty()
        && slotsOf(replica).getFirst().node() != links.self();
  }

  private static List<ReplicaSlot> slotsOf(Replica replica) {
    Assignment assignment = replica.assignment();
    return assignment == null ? List.of() : assignment.slots();
  }

  /**
   * While a slow disk leaves time, shards with less than one hand-off for each tick take turns. If
   * each rounded its share up, a node would hand off as many at once as it has shards.
   */
  private long handOffsDue(long led, List<Replica> movable) {
    long ticksLeft = ticksLeftToHandOff();
    if (links.health().fitness() != Fitness.SLOW
        || ticksLeft <= Math.max(led, FEWEST_TICKS_TO_HAND_OFF)) {
      return Math.ceilDiv(led, ticksLeft);
    }
    boolean canHandOff =
        movable.stream().anyMatch(replica -> bestSuccessor(replica, Fitness.SLOW) != null);
    return canHandOff && shared.takeTurn(loop.nanos()) ? 1 : 0;
  }

  /**
   * The ticks over which an unfit node spreads its remaining hand-offs. Commits do not need its
   * disk, so there is no hurry while it has memory to write into. But they all wait for a sick
   * node, and publishes wait for a disk that has no room left for them.
   */
  private long ticksLeftToHandOff() {
    if (!links.health().hasRoomForMessages()) {
      return 1;
    }
    long unfitNanos = loop.nanos() - couldLeadAtNanos;
    if (links.sickness() != null) {
      return Math.max(1, FEWEST_TICKS_TO_HAND_OFF - unfitNanos / Links.TICK_NANOS);
    }
    long leftNanos = links.health().isMemoryShort() ? 0 : HAND_OFF_WITHIN_NANOS - unfitNanos;
    return Math.max(FEWEST_TICKS_TO_HAND_OFF, leftNanos / Links.TICK_NANOS);
  }

  /**
   * Whether this leader is making no progress, while the other voters may be a healthy majority
   * that only its heartbeats keep from electing. One of them may need entries that are on a frozen
   * disk here, or a term above this node's ceiling, or may be out of this node's reach alone.
   */
  private boolean blocksHealthyMajority(Replica replica) {
    long stuckNanos = replica.raft().stuckNanos();
    return stuckNanos > STUCK_NANOS / 2
        && (stuckNanos > STUCK_NANOS || hasSlowDisk(replica))
        && (stuckNanos > STUCK_WHILE_BUSY_NANOS || !seemsOnlyBusy(replica))
        && new QuorumHealth(links).mayBeWellWithout(replica);
  }

  /**
   * Whether a sick leader's hand-off does not get through, and the followers can elect a leader
   * without it.
   */
  private boolean cannotHandOff(Replica replica) {
    Raft raft = replica.raft();
    Long retryAtNanos = handOffAfterNanos.get(replica.partitionId());
    long sinceNanos = retryAtNanos == null ? couldLeadAtNanos : retryAtNanos - RETRY_HAND_OFF_NANOS;
    boolean isLosing = links.sickness() == Sickness.LOSING_PACKETS;
    return loop.nanos() - sinceNanos
            >= (isLosing ? PATIENCE_WHILE_LOSING_NANOS : PATIENCE_WHILE_LATE_NANOS)
        && raft.followers().stream().noneMatch(this::isNoBetter)
        && (retryAtNanos != null || bestSuccessor(replica, Fitness.SICK) == null)
        && raft.followers().stream()
            .anyMatch(f -> f.isVoter() && mayRelieveSickNode(nodeOf(f.member())))
        && raft.membership().isMajority(m -> m != raft.self() && mayElectSuccessor(nodeOf(m)));
  }

  /** A vote needs no disk, and the sick node is back as a follower after half a second. */
  private boolean mayElectSuccessor(int node) {
    DiskReport disk = links.diskOf(node);
    return mayRelieveSickNode(node)
        || (disk != null && disk.fitness() == Fitness.SLOW && isWell(disk));
  }

  /** If leading is what makes nodes sick, the partition must not go round and round among them. */
  private boolean mayRelieveSickNode(int node) {
    DiskReport disk = links.diskOf(node);
    if (disk == null) {
      return directory.isUp(node);
    }
    return links.hasRelapsed()
        ? disk.fitness() == Fitness.FIT || disk.trial() != null
        : disk.fitness().canLead();
  }

  /**
   * A frozen disk is not declared slow while fewer than two quick peers are within reach, so it is
   * also compared with this partition's followers.
   */
  private boolean hasSlowDisk(Replica replica) {
    DiskReport own = links.health().report();
    return own.fitness() == Fitness.SLOW
        || replica.raft().followers().stream()
            .map(follower -> links.diskOf(nodeOf(follower.member())))
            .anyMatch(theirs -> theirs != null && own.isFarBehind(theirs.latencyNanos()));
  }

  /**
   * Whether to step down in favour of voters that are up, but that this leader cannot reach. A
   * leader whose only majority includes a full or a slow disk refuses publishes or commits slowly,
   * and so never looks stuck, while those voters may form a better majority. It steps down only
   * every few seconds, because they may be unable to elect a leader.
   */
  private boolean yieldsToOthersOutOfReach(Replica replica) {
    Membership membership = replica.raft().membership();
    if (loop.nanos() < yieldAgainAtNanos.getOrDefault(replica.partitionId(), 0L)
        || membership.isMajority(voter -> isKnownToBeFit(nodeOf(voter)))
        || !membership.isMajority(
            voter -> voter != replica.raft().self() && mayBeFit(nodeOf(voter)))) {
      return false;
    }
    yieldAgainAtNanos.values().removeIf(atNanos -> atNanos <= loop.nanos());
    yieldAgainAtNanos.put(replica.partitionId(), loop.nanos() + BETWEEN_YIELDS_NANOS);
    return true;
  }

  private boolean isKnownToBeFit(int voter) {
    DiskReport disk = links.diskOf(voter);
    return disk != null && (disk.fitness().canLead() || isWell(disk));
  }

  private boolean mayBeFit(int voter) {
    return links.diskOf(voter) == null ? directory.isUp(voter) : isKnownToBeFit(voter);
  }

  /**
   * Followers that are short of credit would be no quicker under another leader. This node's disk
   * matters only to a follower that must be sent committed entries, since the rest are in memory.
   * Even then it is to blame only if it is full, or far slower than a follower's.
   */
  private boolean seemsOnlyBusy(Replica replica) {
    DiskReport own = links.health().report();
    boolean isDiskWell = isWell(own) || (own.fitness() != Fitness.FULL && !hasSlowDisk(replica));
    return replica.raft().followers().stream()
        .allMatch(
            follower ->
                follower.isStreaming()
                    && (isDiskWell || follower.nextIndex() > replica.log().commitIndex()));
  }

  private boolean tryTransfer(Replica replica, Fitness own) {
    if (!own.canLead()) {
      Kind why = own == Fitness.LEAVING ? Kind.HANDED_OVER : Kind.HANDED_OFF;
      return handOff(replica, bestSuccessor(replica, own), why, RETRY_HAND_OFF_NANOS);
    }
    Progress preferred = preferred(replica, slotsOf(replica));
    if (preferred != null) {
      HandBackThrottle throttle =
          handBacks.computeIfAbsent(
              nodeOf(preferred.member()),
              _ -> new HandBackThrottle(loop.index(), loop.loops().shards().size(), loop.nanos()));
      Trial trial = trialOf(nodeOf(preferred.member()));
      return throttle.tryStep(loop.nanos())
          && (trial == null || shared.takeHandBack(nodeOf(preferred.member()), trial))
          && handOff(replica, preferred, Kind.HANDED_BACK, RETRY_HAND_BACK_NANOS);
    }
    return Reconfiguration.awaitsOnlyLeader(replica, links)
        && handOff(replica, bestSuccessor(replica, own), Kind.REASSIGNED, RETRY_HAND_OFF_NANOS);
  }

  private boolean handOff(Replica replica, @Nullable Progress to, Kind why, long retryNanos) {
    if (to == null) {
      return false;
    }
    handOffAfterNanos.put(replica.partitionId(), loop.nanos() + retryNanos);
    handedTo.merge(nodeOf(to.member()), 1, Integer::sum);
    events.accept(new NodeEvent(why, replica.partitionId(), nodeOf(to.member())));
    replica.raft().transferTo(to);
    return true;
  }

  private @Nullable Trial trialOf(int node) {
    DiskReport disk = links.diskOf(node);
    return disk == null ? null : disk.trial();
  }

  private @Nullable Progress preferred(Replica replica, List<ReplicaSlot> slots) {
    int first = slots.getFirst().node();
    DiskReport disk = links.diskOf(first);
    Trial trial = trialOf(first);
    if (disk == null
        || (trial != null && replica.isController()) // A trial must risk little.
        || (trial == null ? disk.fitness() != Fitness.FIT : !shared.hasHandBackLeft(first, trial))
        || links.health().isFarBehindPeers(disk.pendingNanos())
        || !historyOf(first).isSteady(loop.nanos())) {
      return null;
    }
    for (Progress follower : replica.raft().followers()) {
      if (nodeOf(follower.member()) == first && replica.raft().canTransferTo(follower)) {
        return follower;
      }
    }
    return null;
  }

  /**
   * The fittest follower that is caught up. Among equals, the preferred leader, then the calmest,
   * and then the node that has been handed the fewest partitions. A follower that has failed to
   * take over goes last, since it may be unable to reach a majority.
   */
  private @Nullable Progress bestSuccessor(Replica replica, Fitness own) {
    List<Integer> assigned = preferenceOrder(replica);
    return replica.raft().followers().stream()
        .filter(replica.raft()::canTransferTo)
        .filter(f -> isFitterThan(own, f))
        .filter(f -> !own.canLead() || assigned.contains(nodeOf(f.member())))
        .min(
            Comparator.comparingInt(Progress::failedTransfers)
                .thenComparing(this::fitnessOf)
                .thenComparing(this::isTurningSlow)
                .thenComparing(f -> !assigned.contains(nodeOf(f.member())))
                .thenComparing(f -> assigned.indexOf(nodeOf(f.member())) != 0)
                .thenComparingInt(this::latePercentOf)
                .thenComparing(f -> handedTo.getOrDefault(nodeOf(f.member()), 0)))
        .orElse(null);
  }

  /**
   * A disk counts as slow for some seconds after it has recovered. It is still the better choice
   * when this node's disk is full, or when this node is running out of memory to write into. Any
   * slow disk is better than one that has no room left for messages.
   */
  private boolean isFitterThan(Fitness own, Progress follower) {
    Fitness theirs = fitnessOf(follower);
    DiskReport disk = links.diskOf(nodeOf(follower.member()));
    if (isNoBetter(follower)) {
      return false;
    }
    if (own == Fitness.SICK) {
      return disk != null && mayRelieveSickNode(nodeOf(follower.member()));
    }
    return theirs.canLead()
        || (theirs == Fitness.SICK && (own == Fitness.FULL || links.health().isMemoryShort()))
        || (own == Fitness.LEAVING && theirs != own)
        || (own == Fitness.FULL && theirs == Fitness.SLOW && disk != null && isWell(disk))
        || (theirs == Fitness.SLOW && !links.health().hasRoomForMessages())
        || (theirs == Fitness.SLOW
            && disk != null
            && links.health().isMemoryShort()
            && links.health().report().isFarBehind(disk.latencyNanos()));
  }

  /** Disks that turn slow together are not declared slow in the same instant. */
  private boolean isTurningSlow(Progress follower) {
    DiskReport disk = links.diskOf(nodeOf(follower.member()));
    return disk != null && links.health().isFarBehindPeers(disk.latencyNanos());
  }

  /** One starved node gains nothing by handing a partition to another. */
  private boolean isNoBetter(Progress follower) {
    DiskReport disk = links.diskOf(nodeOf(follower.member()));
    return disk != null && disk.standsBy() && links.health().hasMildFault();
  }

  /**
   * A node whose fsyncs are often late is likely to be the next that is starved. A heavy load must
   * be shared evenly all the same.
   */
  private int latePercentOf(Progress follower) {
    DiskReport disk = links.diskOf(nodeOf(follower.member()));
    return disk == null || links.health().report().isLoaded() ? 0 : disk.latePerMille() / 10;
  }

  private Fitness fitnessOf(Progress follower) {
    DiskReport disk = links.diskOf(nodeOf(follower.member()));
    return disk == null ? Fitness.LEAVING : disk.fitness();
  }

  private static List<Integer> preferenceOrder(Replica replica) {
    return replica.assignment() != null
        ? slotsOf(replica).stream().map(ReplicaSlot::node).toList()
        : replica.raft().membership().voters().stream().map(ReplicaSlot::nodeOf).toList();
  }
}
