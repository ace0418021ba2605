package dev.keelson.peer.transport;

import dev.keelson.loop.Lane;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.peer.Network;
import dev.keelson.peer.health.SilenceTimeout;
import dev.keelson.peer.transport.HandshakeMessage.Hello;
import java.nio.ByteBuffer;

/**
 * An open link: a data connection, and a control connection that carries only heartbeats, so that
 * no bulk transfer can delay one. If either fails, the link is closed. Each heartbeat says how much
 * data has been sent, so the receiver can tell when the data connection has stalled.
 *
 * <p>Flow control is by credit: a limit on the total bytes that may be sent on the link. The
 * receiver keeps the limit ahead of what has arrived, by as much as it can hold in memory if its
 * disk stops. Only log entries wait for credit.
 *
 * <p>The data connection is read and written in the peer's lane. Everything else is serial.
 */
final class Link implements FrameBuilder.Reader {
  /** What a link needs from the node that it belongs to, and reports to it. */
  interface Owner {
    long durablePosition();

    /** How many bytes the other end may send beyond those that have arrived. */
    long creditShareBytes();

    void onMessage(FrameBuilder.Kind kind, Service service, int call, ByteBuffer bytes);

    /** The other end needs a frame soon, to renew its credit. */
    void onCreditOwed();

    /** A frame has been sent or received that holds up everything behind it. */
    void onLargeFrame();

    /** Two heartbeats have measured a round trip. */
    void onRoundTrip(long nanos);

    /** The other end has closed a connection, or has sent something malformed. */
    void onBroken();
  }

  /** The longest between two heartbeats. */
  static final long HEARTBEAT_NANOS = Nanos.millis(75);

  /** A frame of this size takes milliseconds to send, and holds up the pings behind it. */
  private static final int LARGE_FRAME_BYTES = 1 << 20;

  /** A peer that is this much overdue may have failed, though it is too soon to act on that. */
  static final long SUSPICIOUS_NANOS = Nanos.millis(50);

  /** TCP sends a lost packet again after 200 ms, so this is more than one unlucky packet. */
  private static final long STALL_NANOS = Nanos.millis(500);

  private final Loop loop;
  private final Hello hello;
  private final FrameChannel control;
  private final FrameChannel data;
  private final Owner owner;
  private final PeerProgress progress;
  private Heartbeat latest;
  private boolean saidWanted = true;
  private long echoOffsetNanos;
  private final SilenceTimeout silenceTimeout;
  private long promisedGapNanos = HEARTBEAT_NANOS;
  private long heardAtNanos;
  private long longestSilenceNanos;
  private volatile long sentBytes;
  private volatile long sendLimit;
  private long durablePosition;
  private boolean positionReportDue;
  private long receivedBytes;
  private long receivedWhenGranted;
  private long arrivedBytesAtTick;
  private long dataMovedAtNanos;
  private long heartbeatAtNanos;

  Link(
      Loop loop,
      Lane lane,
      SilenceTimeout silenceTimeout,
      Hello hello,
      FrameChannel control,
      FrameChannel data,
      Heartbeat first,
      Owner owner,
      PeerProgress progress) {
    this.loop = loop;
    this.hello = hello;
    this.control = control;
    this.data = data;
    this.owner = owner;
    this.progress = progress;
    this.dataMovedAtNanos = loop.nanos();
    this.latest = first;
    this.silenceTimeout = silenceTimeout;
    this.heardAtNanos = loop.nanos();
    silenceTimeout.onLinkUp(heardAtNanos);
    onHeartbeat(first);
    control.readWith(Heartbeat::decode, this::onHeartbeat, owner::onBroken);
    data.readWith(FrameBuilder::check, this::onData, owner::onBroken);
    data.moveTo(lane);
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

  long sentBytes() {
    return sentBytes;
  }

  /**
   * The bytes that have been received and no longer wait in a lane. Credit is counted from here.
   */
  long finishedBytes() {
    return receivedBytes - data.lentBytes();
  }

  /** Closes the link for a message that turned out to be malformed. Any lane may call this. */
  void closeFor(MalformedException e) {
    data.closeFor(e);
  }

  long creditBytes() {
    return sendLimit - sentBytes;
  }

  /** Whether both ends have said that they do not want the link, so that its end alarms neither. */
  boolean mayClose() {
    return !saidWanted && !latest.wanted();
  }

  void send(Heartbeat heartbeat) {
    saidWanted = heartbeat.wanted();
    control.send(heartbeat.encode());
  }

  /**
   * Every frame carries this node's durable position. So whoever receives an acknowledgment has
   * also learned how far the log was durable, and can later prove that the disk was rolled back.
   */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the peer's lane sends. Others only read.
  void send(FrameBuilder frame) {
    if (frame.sizeBytes() >= LARGE_FRAME_BYTES) {
      owner.onLargeFrame();
    }
    sentBytes += frame.sizeBytes();
    receivedWhenGranted = finishedBytes();
    data.send(frame.seal(owner.durablePosition(), finishedBytes() + owner.creditShareBytes()));
    frame.clear();
  }

  /** Whether the other end may run out of credit before anything else would renew it. */
  private boolean owesCredit() {
    long shareBytes = owner.creditShareBytes();
    return shareBytes > 0 && finishedBytes() - receivedWhenGranted > shareBytes / 2;
  }

  /** Whether the other end has gone silent, or has stopped reading. */
  boolean hasFailed(long nowNanos) {
    return nowNanos - heardAtNanos > silenceTimeout.nanos(promisedGapNanos)
        || queuedBytes() > Network.MAX_QUEUED_BYTES;
  }

  /**
   * Whether one of the two connections has stopped while the other goes on. Called each tick. Part
   * of a frame counts as progress, so a large frame on a slow network is not taken for a stall.
   */
  boolean hasStalled(long nowNanos) {
    if (receivedBytes >= latest.sentBytes() || data.arrivedBytes() != arrivedBytesAtTick) {
      dataMovedAtNanos = nowNanos;
    }
    arrivedBytesAtTick = data.arrivedBytes();
    return nowNanos - Math.min(dataMovedAtNanos, heartbeatAtNanos) > STALL_NANOS;
  }

  /**
   * See {@link Heartbeat#echoNanos}. The first heartbeat may have waited for the handshake to end.
   */
  long echoNanos() {
    return latest.sentAtNanos() < 0 ? -1 : loop.nanos() + echoOffsetNanos;
  }

  boolean isBusyButUnheardSince(long sinceNanos) {
    return promisedGapNanos < HEARTBEAT_NANOS && heardAtNanos <= sinceNanos;
  }

  /** The longest that the other end has been silent since the last call, or is now. */
  long takeLongestSilenceNanos() {
    long nanos = Math.max(longestSilenceNanos, loop.nanos() - heardAtNanos);
    longestSilenceNanos = 0;
    return nanos;
  }

  boolean isOverdue(long nowNanos) {
    return nowNanos - heardAtNanos > promisedGapNanos + SUSPICIOUS_NANOS;
  }

  /** The other end will be heard from again within this time. */
  void expectWithin(long gapNanos) {
    promisedGapNanos = Math.min(gapNanos, HEARTBEAT_NANOS);
  }

  /** All that has gone either way on the data connection. */
  long carriedBytes() {
    return sentBytes + receivedBytes;
  }

  long queuedBytes() {
    return data.queuedBytes();
  }

  /**
   * Discounts time in which this node was paused, so that it is not taken for the peer's silence.
   */
  void discountPause(long nanos) {
    // Frames read since the pause carry the present time already, and must not move beyond it.
    long nowNanos = loop.nanos();
    heardAtNanos = Math.min(heardAtNanos + nanos, nowNanos);
    dataMovedAtNanos = Math.min(dataMovedAtNanos + nanos, nowNanos);
    heartbeatAtNanos = Math.min(heartbeatAtNanos + nanos, nowNanos);
  }

  void close() {
    control.close();
    data.close();
  }

  private void onHeartbeat(Heartbeat heartbeat) {
    latest = heartbeat;
    echoOffsetNanos = heartbeat.sentAtNanos() - loop.nanos();
    if (heartbeat.echoNanos() >= 0) {
      owner.onRoundTrip(Math.max(0, loop.nanos() - heartbeat.echoNanos()));
    }
    heartbeatAtNanos = loop.nanos();
    header(heartbeat.durablePosition(), heartbeat.creditLimit());
    progress.onHighestTerm(heartbeat.highestTerm());
    if (heartbeat.echoNanos() >= 0) {
      progress.onRecoveryVersion(heartbeat.lastRecoveryVersion(), heartbeat.echoNanos());
    }
  }

  private void onData(ByteBuffer frame) {
    if (frame.remaining() >= LARGE_FRAME_BYTES) {
      owner.onLargeFrame();
    }
    receivedBytes += frame.remaining() - FrameBuilder.FRAME_HEADER_BYTES;
    FrameBuilder.read(frame, this);
    if (owesCredit()) {
      owner.onCreditOwed();
    }
  }

  @Override
  public void header(long durablePosition, long creditLimit) {
    long nowNanos = loop.nanos();
    longestSilenceNanos = Math.max(longestSilenceNanos, nowNanos - heardAtNanos);
    silenceTimeout.onHeard(nowNanos - heardAtNanos - promisedGapNanos, nowNanos);
    heardAtNanos = nowNanos;
    sendLimit = creditLimit;
    this.durablePosition = Math.max(this.durablePosition, durablePosition);
    if (!positionReportDue) {
      positionReportDue = true;
      Lane.atNextPause(this::reportPosition);
    }
  }

  private void reportPosition() {
    positionReportDue = false;
    progress.onDurablePosition(durablePosition);
  }

  @Override
  public boolean message(FrameBuilder.Kind kind, Service service, int call, ByteBuffer bytes) {
    owner.onMessage(kind, service, call, bytes);
    return data.isOpen();
  }
}
