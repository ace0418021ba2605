package dev.keelson.partition.produce;

import dev.keelson.loop.Nanos;
import dev.keelson.partition.Outcome;
import dev.keelson.partition.host.ReplicaHost;
import dev.keelson.partition.replica.Replica;
import dev.keelson.peer.transport.PeerRpc;
import dev.keelson.raft.Entry;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes one partition's publishes on this node, and gets its clients' to the leader in order,
 * wherever that is. A stock client that is told to try elsewhere backs off for 100 ms, so it is not
 * told.
 *
 * <p>Order survives a change of leader, or of the path to it, because nothing is sent the new way
 * until everything sent the old way has been answered or sent back.
 */
public final class ProduceRouter {
  static final long PATIENCE_FOR_LEADER_NANOS = Nanos.millis(500);
  static final long ANSWER_WITHIN_NANOS = Nanos.seconds(25);

  private static final long LEADERLESS_FOR_NANOS = Nanos.seconds(2);
  private static final int PROMPT_ATTEMPTS = 3;

  final long partitionId;

  /** Whether it is due the next tick. */
  boolean awake;

  private final ReplicaHost node;
  private final ProduceService gateway;

  private final ArrayDeque<PendingProduce> unanswered = new ArrayDeque<>(1);
  private final ArrayDeque<PendingProduce> queue = new ArrayDeque<>(1);
  private final List<PendingProduce> sentBack = new ArrayList<>(0);
  private long arrivals;
  private long heldBytes;
  private long progressAtNanos;
  private long routableAtNanos;
  private long leaderlessUntilNanos;
  private int forwarded;
  private PeerRpc.@Nullable Path forwardedBy;
  private int forwardedTo = -1;
  private int hint = -1;

  /** The last node that sent a publish back and could name no leader. */
  private int clueless = -1;

  private boolean lagging;
  private boolean resting;
  private boolean draining;

  ProduceRouter(ReplicaHost node, ProduceService gateway, long partitionId) {
    this.node = node;
    this.gateway = gateway;
    this.partitionId = partitionId;
  }

  /** Charges a publish to the node's budget, or refuses it. */
  public @Nullable PendingProduce admit(
      Entry.Kind kind, ByteBuffer payload, Consumer<Outcome> done) {
    wake();
    long nowNanos = node.loop.nanos();
    if (unanswered.isEmpty()) {
      progressAtNanos = nowNanos;
    }
    if (gateway.isOverfull()
        || (lagging && !gateway.laggards.haveRoomFor(payload.remaining(), heldBytes))) {
      done.accept(new Outcome.Refused(Outcome.Reason.OVERLOADED));
      return null;
    }
    var publish = new PendingProduce(this, arrivals++, nowNanos, kind, payload, done);
    unanswered.addLast(publish);
    charge(publish.sizeBytes);
    return publish;
  }

  void wake() {
    if (!awake) {
      awake = true;
      gateway.tickSoon(this);
    }
  }

  private void charge(long bytes) {
    heldBytes += bytes;
    gateway.charge(bytes);
    if (lagging) {
      gateway.laggards.charge(bytes);
    }
  }

  /** Finds out whether the partition is one of the {@link StalledPartitions}. */
  private void assess(long nowNanos) {
    Replica replica = node.replica(partitionId);
    boolean stuck =
        !unanswered.isEmpty()
            && gateway.isStuckSince(progressAtNanos, nowNanos)
            && (replica == null || !node.succession.awaitsOnlyCredit(replica));
    boolean lags =
        stuck
            || nowNanos < leaderlessUntilNanos
            || (replica != null && gateway.laggards.lacksQuickMajority(replica));
    if (lags != lagging) {
      lagging = lags;
      gateway.laggards.charge(lags ? heldBytes : -heldBytes);
    }
  }

  /**
   * Gives back what was admitted before the partition was known to lag. The oldest publish stays,
   * so that a stuck partition is still known to be, unless such publishes alone hold too much.
   */
  private void shed() {
    while (lagging
        && gateway.isNearlyFull()
        && gateway.laggards.exceedShare()
        && unanswered.size() > (gateway.laggards.farExceedShare() ? 0 : 1)) {
      unanswered.removeLast().giveUp();
    }
  }

  void progressed(PendingProduce saved) {
    progressAtNanos = node.loop.nanos();
    leaderlessUntilNanos = 0;
    gateway.progressed(saved);
  }

  /**
   * Its publishes are refused before any has waited long, but their retries hold memory all the
   * same.
   */
  void foundNoLeader() {
    leaderlessUntilNanos = node.loop.nanos() + LEADERLESS_FOR_NANOS;
  }

  void answered(PendingProduce publish) {
    charge(-publish.sizeBytes);
    while (!unanswered.isEmpty() && unanswered.getFirst().isAnswered()) {
      unanswered.removeFirst();
    }
  }

  void route(PendingProduce publish) {
    if (queue.isEmpty()) {
      routableAtNanos = node.loop.nanos();
    }
    queue.addLast(publish);
    drain();
  }

  /** Takes back a publish that was not appended. It keeps its place in the order. */
  void reroute(PendingProduce publish, int leader) {
    wake();
    sentBack.add(publish);
    hint = leader;
    if (leader < 0 && forwarded > 0) {
      clueless = forwardedTo;
    } else if (leader == clueless) {
      clueless = -1;
    }
    resting |= publish.attempts >= PROMPT_ATTEMPTS;
    routableAtNanos = node.loop.nanos();
  }

  /** A forwarded publish has been answered, sent back or lost. */
  void forwardEnded() {
    forwarded--;
    drain();
  }

  void drain() {
    if (draining || resting) {
      return;
    }
    draining = true;
    if (forwarded == 0 && !sentBack.isEmpty()) {
      sentBack.sort(Comparator.comparingLong(publish -> -publish.arrival));
      sentBack.forEach(queue::addFirst);
      sentBack.clear();
    }
    while (!queue.isEmpty() && sentBack.isEmpty() && dispatchFirst()) {
      routableAtNanos = node.loop.nanos();
    }
    draining = false;
  }

  private boolean dispatchFirst() {
    if (queue.getFirst().isAnswered()) {
      queue.removeFirst();
      return true;
    }
    Replica replica = node.replica(partitionId);
    int leader = leader(replica);
    PeerRpc.Path path =
        leader < 0 || leader == node.links.self() ? null : node.links.rpc().pathTo(leader);
    if (leader < 0
        || (forwarded > 0 && (leader != forwardedTo || !Objects.equals(path, forwardedBy)))) {
      return false;
    }
    if (replica != null && leader == node.links.self()) {
      if (!replica.writer.canTake()) {
        return false;
      }
      replica.writer.take(queue.removeFirst());
    } else {
      forwarded++;
      forwardedTo = leader;
      forwardedBy = path;
      gateway.forwarding.send(leader, queue.removeFirst(), forwarded == 1, this);
    }
    return true;
  }

  /** A reachable node that seems to lead, or -1. The local replica knows best, if it knows. */
  int leader(@Nullable Replica replica) {
    if (replica != null && replica.leaderNode() >= 0) {
      int leader = replica.leaderNode();
      return leader == node.links.self() || node.links.isUp(leader) ? leader : -1;
    }
    int guess = hint >= 0 ? hint : node.directory.leaderOf(partitionId);
    if (guess >= 0 && guess == clueless && replica == null) {
      // Gossip may be cut off together with that node, so the other replicas are asked first.
      for (int other : node.directory.replicasOf(partitionId)) {
        if (other != clueless && canCall(other)) {
          return other;
        }
      }
    }
    return canCall(guess) ? guess : -1;
  }

  private boolean canCall(int other) {
    return other >= 0 && other != node.links.self() && node.links.rpc().pathTo(other) != null;
  }

  /** Whether no leader will turn up: this node is cut off, or the partition has been deleted. */
  private boolean isHopeless() {
    return gateway.isCutOff()
        || (node.replica(partitionId) == null && node.directory.leaderOf(partitionId) < 0);
  }

  /** Returns whether anything is still going on. */
  boolean tick(long nowNanos) {
    if (lagging || !unanswered.isEmpty()) {
      assess(nowNanos);
    }
    if (unanswered.isEmpty() && queue.isEmpty() && sentBack.isEmpty()) {
      hint = -1;
      clueless = lagging ? clueless : -1;
      return forwarded > 0 || lagging;
    }
    while (!unanswered.isEmpty()
        && nowNanos - unanswered.getFirst().arrivedNanos > ANSWER_WITHIN_NANOS) {
      unanswered.getFirst().giveUp();
    }
    shed();
    resting = false;
    drain();
    hint = -1;
    if (!queue.isEmpty() && leader(node.replica(partitionId)) >= 0) {
      routableAtNanos = nowNanos;
    } else if (nowNanos - routableAtNanos > PATIENCE_FOR_LEADER_NANOS || isHopeless()) {
      List<PendingProduce> stranded = List.copyOf(queue);
      queue.clear();
      stranded.forEach(publish -> publish.refuse(Outcome.Reason.NO_LEADER));
    }
    return true;
  }
}
