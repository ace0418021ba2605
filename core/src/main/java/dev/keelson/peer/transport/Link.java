package dev.keelson.peer.transport;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.LinkRounds;
import dev.keelson.peer.Network;
import dev.keelson.peer.PeerProgress;
import dev.keelson.peer.health.HeartbeatPace;
import dev.keelson.peer.health.MajorityClock;
import dev.keelson.peer.health.Packets;
import dev.keelson.peer.transport.HandshakeMessage.Hello;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * An open link: a {@link DataConnection}, and a control connection that carries only heartbeats, so
 * that no bulk transfer can delay one. If either fails, the link is closed. Each heartbeat says how
 * much data has been sent, so the receiver can tell when the data connection has stalled.
 *
 * <p>It belongs to the control loop. The shards use its data connection, and read what the other
 * end has said of itself.
 */
final class Link {
  /** The longest between two heartbeats. */
  static final long HEARTBEAT_NANOS = Nanos.millis(75);

  /** A peer that is this much overdue may have failed, though it is too soon to act on that. */
  static final long SUSPICIOUS_NANOS = Nanos.millis(50);

  /** TCP sends a lost packet again after 200 ms, so this is more than one unlucky packet. */
  private static final long STALL_NANOS = Nanos.millis(500);

  private static final long LONGEST_UNREAD_NANOS = Nanos.seconds(5);

  /** Data is looked at once a tick, so data that moves can seem to have stood still this long. */
  private static final long TICK_SLACK_NANOS = Nanos.millis(25);

  /** 10 MB/s. */
  private static final long SLOWEST_NANOS_PER_BYTE = 100;

  private final Loop loop;
  private final Peer peer;
  private final Hello hello;
  private final FrameChannel control;
  private final DataConnection data;
  private final PeerProgress progress;
  private final MajorityClock clock;
  private final HeartbeatPace pace = new HeartbeatPace(HEARTBEAT_NANOS);
  private final LinkRounds rounds;

  private volatile Heartbeat latest;
  private volatile long promisedGapNanos = HEARTBEAT_NANOS;
  private volatile long usedAtNanos;
  private volatile long answerMissedAtNanos = Long.MIN_VALUE;
  private boolean saidWanted = true;
  private int saidBusyLinks;
  private long takenCarriedBytes;
  private Packets takenPackets = Packets.NONE;
  private long echoOffsetNanos;
  private long roundTripNanos;
  private long arrivedBytesAtTick;
  private long dataMovedAtNanos;
  private long heartbeatAtNanos;

  // A recent heartbeat's count of the data sent, and when that heartbeat came.
  private long announcedBytes;
  private long announcedAtNanos;

  /** The time that the data which has come since then may take. */
  private long allowedNanos;

  private long arrivedBytesAtHeartbeat;

  // A frame counts as hearing from the other end too, so the shard that reads them updates these.
  private final AtomicLong heardAtNanos = new AtomicLong();
  private final AtomicLong longestOverrunNanos = new AtomicLong();
  private final Queue<Long> unansweredPingsAtNanos = new ConcurrentLinkedQueue<>();

  Link(
      Loop loop,
      Peer peer,
      Hello hello,
      FrameChannel control,
      DataConnection data,
      Heartbeat first,
      long roundTripNanos,
      PeerProgress progress,
      MajorityClock clock,
      LinkRounds rounds) {
    this.loop = loop;
    this.peer = peer;
    this.hello = hello;
    this.control = control;
    this.data = data;
    this.progress = progress;
    this.clock = clock;
    this.rounds = rounds;
    this.roundTripNanos = roundTripNanos;
    latest = first;
    dataMovedAtNanos = loop.nanos();
    heardAtNanos.set(loop.nanos());
    peer.silenceTimeout().onLinkUp(loop.nanos());
  }

  /** Every loop must have been sent word of the link first. */
  void startReading(Runnable whenBroken) {
    onHeartbeat(latest);
    control.readWith(Heartbeat::decode, this::onHeartbeat, whenBroken);
    data.startReading(whenBroken);
  }

  /** A random number that tells this link from all others, including those of earlier runs. */
  long session() {
    return hello.session();
  }

  /** How the other end introduced itself. */
  Hello hello() {
    return hello;
  }

  Heartbeat lastHeartbeat() {
    return latest;
  }

  LinkRounds rounds() {
    return rounds;
  }

  DataConnection data() {
    return data;
  }

  /** Keeps a link open that no service keeps. Any loop may call. */
  void used(long nowNanos) {
    if (nowNanos - usedAtNanos > HEARTBEAT_NANOS) {
      usedAtNanos = nowNanos;
    }
  }

  /** Whether both ends have said that they do not want the link, so that its end alarms neither. */
  boolean mayClose() {
    return !saidWanted && !latest.wanted();
  }

  /** A call on this link has waited for a whole tick. Any loop may call. */
  void onAnswerMissed() {
    answerMissedAtNanos = loop.nanos();
  }

  boolean needsSignOfLife() {
    return answerMissedAtNanos > heardAtNanos.get();
  }

  HeartbeatPace pace() {
    return pace;
  }

  void send(Heartbeat heartbeat) {
    if (pace.isSparse() && heartbeat.offer() == 0) {
      heartbeatAtNanos = loop.nanos();
    }
    pace.onSent(heartbeat.offer(), loop.nanos(), loop.nanos() - heardAtNanos.get());
    saidWanted = heartbeat.wanted();
    saidBusyLinks = heartbeat.busyLinks();
    control.send(heartbeat.encode());
  }

  /** Takes in what the other loops have noted since the last tick. */
  void tick() {
    noteDurablePosition();
    peer.silenceTimeout().onHeard(longestOverrunNanos.getAndSet(0), loop.nanos());
    if (usedAtNanos > 0) {
      peer.used(usedAtNanos);
    }
  }

  void noteDurablePosition() {
    progress.onDurablePosition(data.durablePosition());
  }

  void onPingSent() {
    unansweredPingsAtNanos.add(loop.nanos());
  }

  /** Called on the shard that reads. */
  void onPingAnswered() {
    unansweredPingsAtNanos.poll();
  }

  boolean hasUnansweredPingSince(long nanos) {
    Long oldestNanos = unansweredPingsAtNanos.peek();
    return oldestNanos != null && oldestNanos < nanos;
  }

  /** Until a second heartbeat comes, the other end may lack the handshake's last frame. */
  boolean mayBeUpAtThisEndOnly() {
    return latest.sentAtNanos() < 0;
  }

  /** By the last heartbeat, or else by the handshake. */
  long roundTripNanos() {
    return roundTripNanos;
  }

  /** The other end cannot be heard from until a round trip after the handshake's last frame. */
  private long extraSilenceNanos() {
    return pace.extraSilenceNanos() + (mayBeUpAtThisEndOnly() ? roundTripNanos : 0);
  }

  /** Whether the other end has gone silent, or has stopped reading. */
  boolean hasFailed(long nowNanos) {
    return nowNanos - heardAtNanos.get() - extraSilenceNanos()
            > peer.silenceTimeout().nanos(promisedGapNanos)
        || queuedBytes() > Network.MAX_QUEUED_BYTES;
  }

  /**
   * Whether one of the two connections has stopped while the other goes on. Called each tick. Part
   * of a frame counts as progress, so a large frame on a slow network is not taken for a stall.
   */
  boolean hasStalled(long nowNanos) {
    long arrivedBytes = data.channel().arrivedBytes();
    if (data.receivedBytes() >= latest.sentBytes() || arrivedBytes != arrivedBytesAtTick) {
      dataMovedAtNanos = loop.nanos();
    }
    arrivedBytesAtTick = arrivedBytes;
    return isStall(data.channel(), nowNanos - dataMovedAtNanos)
        || isStall(control, nowNanos - heartbeatAtNanos - extraSilenceNanos());
  }

  /** Input that waits in this machine shows that the node is behind, and the network sound. */
  private static boolean isStall(FrameChannel channel, long stillNanos) {
    return stillNanos > STALL_NANOS
        && (stillNanos > LONGEST_UNREAD_NANOS || !channel.hasUnreadInput());
  }

  /**
   * See {@link Heartbeat#echoNanos}. The first heartbeat may have waited for the handshake to end.
   */
  long echoNanos() {
    return latest.sentAtNanos() < 0 ? -1 : loop.nanos() + echoOffsetNanos;
  }

  boolean isBusyButUnheardSince(long sinceNanos) {
    return promisedGapNanos < HEARTBEAT_NANOS && heardAtNanos.get() <= sinceNanos;
  }

  boolean isOverdue(long nowNanos) {
    return nowNanos - heardAtNanos.get() > promisedGapNanos + SUSPICIOUS_NANOS;
  }

  /** The other end will be heard from again within this time. */
  void expectWithin(long gapNanos) {
    promisedGapNanos = Math.min(gapNanos, HEARTBEAT_NANOS);
  }

  /** All that has gone either way on the data connection. */
  long carriedBytes() {
    return data.sentBytes() + data.receivedBytes();
  }

  /** What has been carried since the last call. */
  long takeCarriedBytes() {
    long before = takenCarriedBytes;
    takenCarriedBytes = carriedBytes();
    return takenCarriedBytes - before;
  }

  /** What both connections have sent since the last call. */
  Packets takePackets() {
    Packets before = takenPackets;
    takenPackets = control.packets().plus(data.channel().packets());
    return takenPackets.since(before);
  }

  long queuedBytes() {
    return data.channel().queuedBytes();
  }

  /**
   * Discounts time in which this node was paused, so that it is not taken for the peer's silence.
   */
  void discountPause(long nanos) {
    // Frames read since the pause carry the present time already, and must not move beyond it.
    long nowNanos = loop.nanos();
    heardAtNanos.updateAndGet(atNanos -> Math.max(atNanos, Math.min(atNanos + nanos, nowNanos)));
    dataMovedAtNanos = Math.min(dataMovedAtNanos + nanos, nowNanos);
    heartbeatAtNanos = Math.min(heartbeatAtNanos + nanos, nowNanos);
    announcedAtNanos = Math.min(announcedAtNanos + nanos, nowNanos);
  }

  void close() {
    control.close();
    data.close();
    noteDurablePosition();
  }

  private void onHeartbeat(Heartbeat heartbeat) {
    latest = heartbeat;
    echoOffsetNanos = heartbeat.sentAtNanos() - loop.nanos();
    if (heartbeat.echoNanos() >= 0) {
      roundTripNanos = loop.nanos() - heartbeat.echoNanos();
      long stillNanos = loop.nanos() - dataMovedAtNanos - TICK_SLACK_NANOS;
      long dataNanos = Math.max(stillNanos, backlogNanos(heartbeat));
      peer.watch().onHeartbeat(Math.max(roundTripNanos, dataNanos), heartbeat.lateness());
    }
    heartbeatAtNanos = loop.nanos();
    onHeard();
    pace.onReceived(heartbeat.offer(), loop.nanos());
    data.onCredit(heartbeat.creditLimit());
    progress.onDurablePosition(heartbeat.durablePosition());
    progress.onHighestTerm(heartbeat.highestTerm());
    if (heartbeat.echoNanos() >= 0) {
      progress.onRecoveryVersion(
          heartbeat.lastRecoveryVersion(), heartbeat.heard(), heartbeat.echoNanos());
      if (heartbeat.wallMillis() != 0) {
        clock.onReading(
            peer.node(),
            Math.abs(heartbeat.wallMillis()),
            heartbeat.wallMillis() < 0,
            roundTripNanos);
      }
    }
  }

  /**
   * How long data that an earlier heartbeat announced has been awaited, beyond the time that any
   * sound network needs for what has come meanwhile. So a narrow link is late, and a busy one is
   * not. One that shares a busy node's network with other links need carry only a quarter of its
   * share of what makes that node busy.
   */
  private long backlogNanos(Heartbeat heartbeat) {
    long arrivedBytes = data.channel().arrivedBytes();
    int slowdown = Math.max(1, 2 * Math.max(saidBusyLinks, heartbeat.busyLinks()));
    allowedNanos += (arrivedBytes - arrivedBytesAtHeartbeat) * SLOWEST_NANOS_PER_BYTE * slowdown;
    arrivedBytesAtHeartbeat = arrivedBytes;
    if (data.receivedBytes() >= announcedBytes) {
      announcedBytes = heartbeat.sentBytes();
      announcedAtNanos = loop.nanos();
      allowedNanos = 0;
    }
    return loop.nanos() - announcedAtNanos - allowedNanos - TICK_SLACK_NANOS;
  }

  /** A heartbeat or a frame has come. Any loop may call. */
  void onHeard() {
    long nowNanos = loop.nanos();
    long silenceNanos = nowNanos - heardAtNanos.get();
    if (silenceNanos > 0) {
      raise(heardAtNanos, nowNanos);
      raise(longestOverrunNanos, silenceNanos - promisedGapNanos - pace.extraSilenceNanos());
    }
  }

  private static void raise(AtomicLong highest, long value) {
    if (value > highest.get()) {
      highest.accumulateAndGet(value, Math::max);
    }
  }
}
