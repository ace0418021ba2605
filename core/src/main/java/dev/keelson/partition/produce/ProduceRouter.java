package dev.keelson.partition.produce;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.Stage;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.ReplicaManager.Directory;
import dev.keelson.partition.replica.Replica;
import dev.keelson.peer.node.Links;
import dev.keelson.peer.node.LoopLinks;
import dev.keelson.peer.transport.PeerRpc;
import dev.keelson.raft.Entry;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Takes one partition's publishes on this node, and passes those from this node's own clients to
 * the leader in order, wherever the leader is. A stock Kafka client that is told to try another
 * node backs off for 100 ms, so the publish is forwarded instead.
 *
 * <p>Order survives a change of leader, or of the path to it, because nothing is sent the new way
 * until everything sent the old way has been answered, sent back, or given up as unknown.
 */
final class ProduceRouter implements PendingProduce.Owner {
  static final long PATIENCE_FOR_LEADER_NANOS = Nanos.millis(500);
  static final long ANSWER_WITHIN_NANOS = Nanos.seconds(25);

  private static final long LEADERLESS_FOR_NANOS = Nanos.seconds(2);
  private static final int PROMPT_ATTEMPTS = 3;

  /** A partition must take writes within 2 s, however slowly a former leader's answers come. */
  private static final long OVERDUE_NANOS = Nanos.millis(1_500);

  private static final long PATIENCE_FOR_FORMER_LEADER_NANOS = Nanos.millis(150);

  private final long partitionId;
  private final Loop loop;
  private final LoopLinks links;
  private final Directory directory;
  private final ProduceBudget budget;
  private final ProduceForwarder forwarder;
  private final LongFunction<@Nullable LeaderAppender> appenders;
  private final Consumer<ProduceRouter> tickSoon;

  private final ArrayDeque<PendingProduce> queue = new ArrayDeque<>(0);
  private final List<PendingProduce> sentBack = new ArrayList<>(0);
  private @Nullable PendingProduce oldestUnanswered;
  private @Nullable PendingProduce newestUnanswered;
  private @Nullable LeaderAppender appender;
  private long arrivals;
  private long heldBytes;

  /** The part of those bytes that other nodes have forwarded here. */
  private long fromPeersBytes;

  private long progressAtNanos;
  private long routableAtNanos;
  private long leaderlessUntilNanos;
  private int forwarded;
  private PeerRpc.@Nullable Path forwardedBy;
  private int forwardedTo = -1;
  private long replacedAtNanos = Long.MAX_VALUE;
  private long forwardingInVainSinceNanos = Long.MAX_VALUE;
  private int timesGivenUp;
  private int hint = -1;

  /** The nodes that sent a publish back and could name no leader, the latest last. */
  private final List<Integer> knewNoLeader = new ArrayList<>(0);

  private boolean stalled;
  private boolean waitsForTick;
  private boolean draining;

  private boolean tickDue;

  ProduceRouter(
      long partitionId,
      Loop loop,
      LoopLinks links,
      Directory directory,
      ProduceBudget budget,
      ProduceForwarder forwarder,
      LongFunction<@Nullable LeaderAppender> appenders,
      Consumer<ProduceRouter> tickSoon) {
    this.partitionId = partitionId;
    this.loop = loop;
    this.links = links;
    this.directory = directory;
    this.budget = budget;
    this.forwarder = forwarder;
    this.appenders = appenders;
    this.tickSoon = tickSoon;
  }

  long partitionId() {
    return partitionId;
  }

  /** Charges a publish to the node's budget, or refuses it. */
  @Nullable PendingProduce admit(
      boolean nodeHasRoom,
      Entry.Kind kind,
      ByteBuffer payload,
      int epoch,
      @Nullable IntConsumer sendBack,
      Consumer<Outcome> done) {
    askForTick();
    if (!nodeHasRoom || (stalled && !budget.hasRoomForStalled(payload.remaining(), heldBytes))) {
      done.accept(new Outcome.Refused(Outcome.Reason.OVERLOADED));
      return null;
    }
    return admitAnyway(kind, payload, epoch, sendBack, done);
  }

  /** The caller has asked for a tick. */
  PendingProduce admitAnyway(
      Entry.Kind kind,
      ByteBuffer payload,
      int epoch,
      @Nullable IntConsumer sendBack,
      Consumer<Outcome> done) {
    long nowNanos = loop.nanos();
    if (oldestUnanswered == null) {
      progressAtNanos = nowNanos;
    }
    var publish =
        new PendingProduce(this, arrivals++, nowNanos, kind, payload, epoch, sendBack, done);
    publish.olderUnanswered = newestUnanswered;
    if (newestUnanswered == null) {
      oldestUnanswered = publish;
    } else {
      newestUnanswered.newerUnanswered = publish;
    }
    newestUnanswered = publish;
    charge(publish, publish.sizeBytes);
    return publish;
  }

  void askForTick() {
    if (!tickDue) {
      tickDue = true;
      tickSoon.accept(this);
    }
  }

  private void charge(PendingProduce publish, long bytes) {
    heldBytes += bytes;
    fromPeersBytes += publish.cameFromPeer() ? bytes : 0;
    budget.charge(bytes);
    if (stalled) {
      budget.chargeAsStalled(bytes);
    } else if (publish.cameFromPeer()) {
      budget.chargeAsForwarded(bytes);
    }
  }

  /** Finds out whether the partition is stalled: see {@link ProduceBudget}. */
  private void assess(long nowNanos) {
    Replica replica = replica();
    boolean stuck = oldestUnanswered != null && budget.isStuck(replica, progressAtNanos, nowNanos);
    boolean stalls =
        stuck
            || nowNanos < leaderlessUntilNanos
            || (replica != null && budget.lacksQuickMajority(replica));
    if (stalls != stalled) {
      stalled = stalls;
      budget.chargeAsStalled(stalls ? heldBytes : -heldBytes);
      budget.chargeAsForwarded(stalls ? -fromPeersBytes : fromPeersBytes);
    }
  }

  /**
   * Gives up on publishes that were admitted before the partition was known to be stalled. The
   * oldest publish stays, so that a stuck partition is still known to be, unless such publishes
   * alone hold too much.
   */
  private void shed() {
    while (stalled
        && budget.mustShed()
        && newestUnanswered != null
        && (newestUnanswered.olderUnanswered != null || budget.mustShedAll())) {
      newestUnanswered.giveUp();
    }
  }

  @Override
  public void onSaved(PendingProduce saved) {
    progressAtNanos = loop.nanos();
    leaderlessUntilNanos = 0;
    if (!saved.cameFromPeer()) {
      forwardingInVainSinceNanos = Long.MAX_VALUE;
    }
    budget.onSaved(saved, progressAtNanos);
    if (Stage.isSampled(saved.arrival)) {
      loop.waitedSince(saved.arrivedNanos, saved.attempts() > 0 ? Stage.FORWARD : Stage.COMMIT);
    }
  }

  /**
   * Marks the partition as stalled for a while. Without a leader, publishes are refused before any
   * has waited long, but their retries hold memory all the same.
   */
  @Override
  public void onNoLeader() {
    leaderlessUntilNanos = loop.nanos() + LEADERLESS_FOR_NANOS;
  }

  @Override
  public void onEnded(PendingProduce publish) {
    charge(publish, -publish.sizeBytes);
    PendingProduce older = publish.olderUnanswered;
    PendingProduce newer = publish.newerUnanswered;
    publish.olderUnanswered = null;
    publish.newerUnanswered = null;
    if (older == null) {
      oldestUnanswered = newer;
    } else {
      older.newerUnanswered = newer;
    }
    if (newer == null) {
      newestUnanswered = older;
    } else {
      newer.olderUnanswered = older;
    }
  }

  void route(PendingProduce publish) {
    if (queue.isEmpty()) {
      routableAtNanos = loop.nanos();
    }
    if (draining || waitsForTick || !queue.isEmpty() || !sentBack.isEmpty()) {
      queue.addLast(publish);
    } else {
      draining = true;
      if (!dispatch(publish)) {
        queue.addFirst(publish);
      }
      draining = false;
    }
    drain();
  }

  /** Takes back a publish that was not appended. It keeps its place in the order. */
  @Override
  public void reroute(PendingProduce publish, int leader) {
    askForTick();
    sentBack.add(publish);
    hint = leader;
    if (leader < 0 && forwarded > 0) {
      knewNoLeader.removeIf(node -> node == forwardedTo);
      knewNoLeader.add(forwardedTo);
    } else {
      knewNoLeader.removeIf(node -> node == leader);
    }
    waitsForTick |= publish.attempts() >= PROMPT_ATTEMPTS;
    routableAtNanos = loop.nanos();
  }

  private void forward(int leader, PendingProduce publish) {
    publish.onForwarded();
    forwarder.send(
        leader,
        partitionId,
        publish.payload(),
        publish.fence,
        forwarded == 1,
        new Forwarded(publish));
  }

  private final class Forwarded implements ProduceForwarder.Callback {
    private final PendingProduce publish;
    private final int givenUpBefore = timesGivenUp;

    Forwarded(PendingProduce publish) {
      this.publish = publish;
    }

    @Override
    public void accept(@Nullable Outcome outcome, int nextLeader) {
      if (givenUpBefore == timesGivenUp) {
        publish.onForwardEnded(outcome, nextLeader);
        forwarded--;
        drain();
      }
    }
  }

  /** Ends overdue calls to a node that no longer leads, as the end of its link would. */
  private void giveUpOnFormerLeader(long nowNanos) {
    if (forwarded > 0) {
      forwardingInVainSinceNanos = Math.min(forwardingInVainSinceNanos, nowNanos);
    }
    int leader = forwarded > 0 ? leader(replica()) : -1;
    replacedAtNanos =
        leader < 0 || leader == forwardedTo ? Long.MAX_VALUE : Math.min(replacedAtNanos, nowNanos);
    if (replacedAtNanos > nowNanos - PATIENCE_FOR_FORMER_LEADER_NANOS
        || forwardingInVainSinceNanos > nowNanos - OVERDUE_NANOS) {
      return;
    }
    var overdue = new ArrayList<PendingProduce>();
    for (PendingProduce each = oldestUnanswered; each != null; each = each.newerUnanswered) {
      if (each.isForwarded()) {
        overdue.add(each);
      }
    }
    timesGivenUp++;
    waitsForTick = true; // An answer may bring the next publish, which must not leave yet.
    overdue.forEach(each -> each.onForwardEnded(new Outcome.Unknown(), leader));
    forwarded = 0;
    replacedAtNanos = Long.MAX_VALUE;
  }

  private @Nullable Replica replica() {
    if (appender == null || appender.replica().isDeleted()) {
      appender = appenders.apply(partitionId);
    }
    return appender == null ? null : appender.replica();
  }

  void drain() {
    if (draining || waitsForTick) {
      return;
    }
    draining = true;
    if (forwarded == 0 && !sentBack.isEmpty()) {
      requeueSentBack();
    }
    while (!queue.isEmpty() && sentBack.isEmpty() && dispatchFirst()) {
      routableAtNanos = loop.nanos();
    }
    draining = false;
  }

  private void requeueSentBack() {
    sentBack.sort(Comparator.comparingLong(publish -> -publish.arrival));
    sentBack.forEach(queue::addFirst);
    sentBack.clear();
  }

  private boolean dispatchFirst() {
    PendingProduce first = queue.removeFirst();
    boolean hasLeft = first.isAnswered() || dispatch(first);
    if (!hasLeft) {
      queue.addFirst(first);
    }
    return hasLeft;
  }

  /** Passes on the publish that is next in order. False if it must wait. */
  private boolean dispatch(PendingProduce publish) {
    int leader = leader(replica());
    PeerRpc.Path path = leader < 0 || leader == links.self() ? null : links.rpc().pathTo(leader);
    if (leader < 0
        || (forwarded > 0 && (leader != forwardedTo || !Objects.equals(path, forwardedBy)))) {
      return false;
    }
    if (appender != null && leader == links.self()) {
      if (!appender.canTake()) {
        appender.keepTurnFor(publish);
        return false;
      }
      appender.take(publish);
    } else if (!forwarder.windowTo(leader).admits(this)) {
      return false;
    } else {
      forwarded++;
      forwardedTo = leader;
      forwardedBy = path;
      forward(leader, publish);
    }
    return true;
  }

  /**
   * A reachable node that seems to lead, or -1. The local replica's view comes first, and then
   * hints and gossip.
   */
  private int leader(@Nullable Replica replica) {
    if (replica != null && replica.leaderNode() >= 0) {
      int leader = replica.leaderNode();
      return leader == links.self() || links.isUp(leader) ? leader : -1;
    }
    int guess = hint >= 0 ? hint : directory.leaderOf(partitionId);
    if (knewNoLeader.contains(guess)) {
      // Gossip may be cut off together with that node, so all the replicas are asked in turn.
      var others = new ArrayList<>(directory.replicasOf(partitionId));
      others.sort(Comparator.comparingInt(knewNoLeader::indexOf));
      for (int other : others) {
        if (canCall(other)) {
          return other;
        }
      }
    }
    return canCall(guess) ? guess : -1;
  }

  private boolean canCall(int other) {
    return other >= 0 && other != links.self() && links.rpc().pathTo(other) != null;
  }

  private boolean isDeleted() {
    return replica() == null && directory.leaderOf(partitionId) < 0;
  }

  /** Returns whether the router is due another tick. */
  boolean tick(boolean isCutOff) {
    tickDue = false;
    if (runTimers(loop.nanos(), isCutOff)) {
      askForTick();
    }
    return tickDue;
  }

  /** A busy partition nearly always has some publish on its way, which says nothing. */
  private boolean mayHaveStalled(long nowNanos) {
    return oldestUnanswered != null
        && (nowNanos < leaderlessUntilNanos
            || nowNanos - Math.min(progressAtNanos, oldestUnanswered.arrivedNanos)
                > Links.TICK_NANOS / 2);
  }

  /** Returns whether anything is still going on. */
  private boolean runTimers(long nowNanos, boolean isCutOff) {
    if (stalled || mayHaveStalled(nowNanos)) {
      assess(nowNanos);
    }
    if (oldestUnanswered == null && queue.isEmpty() && sentBack.isEmpty()) {
      hint = -1;
      replacedAtNanos = Long.MAX_VALUE;
      if (!stalled) {
        knewNoLeader.clear();
      }
      return forwarded > 0 || stalled;
    }
    while (oldestUnanswered != null
        && nowNanos - oldestUnanswered.arrivedNanos > ANSWER_WITHIN_NANOS) {
      oldestUnanswered.giveUp();
    }
    shed();
    giveUpOnFormerLeader(nowNanos);
    waitsForTick = false;
    drain();
    hint = -1;
    if (!queue.isEmpty() && leader(replica()) >= 0) {
      routableAtNanos = nowNanos;
    } else if (nowNanos - routableAtNanos > PATIENCE_FOR_LEADER_NANOS || isCutOff || isDeleted()) {
      List<PendingProduce> stranded = List.copyOf(queue);
      queue.clear();
      for (PendingProduce publish : stranded) {
        publish.refuse(Outcome.Reason.NO_LEADER);
      }
    }
    return true;
  }
}
