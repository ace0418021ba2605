package dev.keelson.peer.transport;

import dev.keelson.loop.Nanos;
import dev.keelson.peer.identity.RollbackDetector;
import dev.keelson.peer.node.Links;
import dev.keelson.peer.node.Peers;
import java.nio.ByteBuffer;

/**
 * An open link: a data connection, and a control connection that carries only heartbeats, so that
 * no bulk transfer can delay one. The two stand or fall together: each heartbeat says how much data
 * has been sent, so the receiver can tell when the data connection has stalled.
 *
 * <p>Credit is a limit on the bytes sent in all. The receiver keeps it a little ahead of what has
 * arrived, by as much as it can hold without its disk. Only entries wait for credit.
 */
public final class Link implements FrameBuilder.Reader, PeerRpc.Path {
  private static final long SILENCE_NANOS = Nanos.millis(350);

  /** TCP sends a lost packet again after 200 ms, so this is more than one unlucky packet. */
  private static final long STALL_NANOS = Nanos.millis(500);

  /** Tells this link from every other that its node has had, in this run or an earlier one. */
  final long number;

  public final HandshakeMessage.Hello hello;
  public final int incarnation;
  private final Links links;
  private final Peer peer;
  private final FrameChannel control;
  private final FrameChannel data;
  private final RollbackDetector.Mark mark;
  private Heartbeat latest;
  private long heardAtNanos;
  private long sentBytes;
  private long sendLimit;
  private long receivedBytes;
  private long receivedWhenGranted;
  private long arrivedBytesAtTick;
  private long dataMovedAtNanos;
  private long heartbeatAtNanos;

  public Link(
      Links links,
      Peer peer,
      HandshakeMessage.Hello hello,
      FrameChannel control,
      FrameChannel data,
      Heartbeat first) {
    this.links = links;
    this.peer = peer;
    this.control = control;
    this.data = data;
    this.hello = hello;
    this.incarnation = hello.incarnation();
    this.mark = links.rollbackDetector.open(hello.node(), hello.incarnation(), hello.boot());
    this.number = hello.session();
    this.dataMovedAtNanos = links.loop.nanos();
    this.latest = first;
    onHeartbeat(first);
    control.readWith(Heartbeat::decode, this::onHeartbeat, () -> links.drop(peer));
    data.readWith(FrameBuilder::check, this::onData, () -> links.drop(peer));
  }

  public Heartbeat latest() {
    return latest;
  }

  long creditBytes() {
    return sendLimit - sentBytes - peer.batch.sizeBytes();
  }

  public void beat(boolean wanted) {
    Heartbeat heartbeat = links.heartbeat(sentBytes, receivedBytes, wanted);
    control.send(heartbeat.encode(ByteBuffer.allocate(Heartbeat.BYTES)).flip());
  }

  /** The durable position goes in every frame, so no acknowledgment arrives ahead of its mark. */
  void send(FrameBuilder batch, long durablePosition) {
    sentBytes += batch.sizeBytes();
    receivedWhenGranted = receivedBytes;
    data.send(batch.seal(durablePosition, receivedBytes + links.creditShareBytes()));
    batch.clear();
  }

  /** Whether the other end may run out of credit before anything else would renew it. */
  boolean owesCredit() {
    long shareBytes = links.creditShareBytes();
    return shareBytes > 0 && receivedBytes - receivedWhenGranted > shareBytes / 2;
  }

  /** Whether the other end has gone silent, or has stopped reading. */
  public boolean hasFailed(long nowNanos) {
    return nowNanos - heardAtNanos > SILENCE_NANOS || queuedBytes() > Peers.MAX_QUEUED_BYTES;
  }

  /**
   * Whether one of the two connections has stopped while the other goes on. Called each tick. Part
   * of a frame counts as progress, so a large one on a narrow network is no stall.
   */
  public boolean hasStalled(long nowNanos) {
    if (receivedBytes >= latest.sentBytes() || data.arrivedBytes() != arrivedBytesAtTick) {
      dataMovedAtNanos = nowNanos;
    }
    arrivedBytesAtTick = data.arrivedBytes();
    return nowNanos - Math.min(dataMovedAtNanos, heartbeatAtNanos) > STALL_NANOS;
  }

  public long queuedBytes() {
    return data.queuedBytes();
  }

  /** This node was not listening for a while, and that is not the other's fault. */
  public void excuse(long nanos) {
    // What was read on waking has been timed already, and must not be put into the future.
    long nowNanos = links.loop.nanos();
    heardAtNanos = Math.min(heardAtNanos + nanos, nowNanos);
    dataMovedAtNanos = Math.min(dataMovedAtNanos + nanos, nowNanos);
    heartbeatAtNanos = Math.min(heartbeatAtNanos + nanos, nowNanos);
  }

  public void close() {
    control.close();
    data.close();
  }

  private void onHeartbeat(Heartbeat heartbeat) {
    latest = heartbeat;
    heartbeatAtNanos = links.loop.nanos();
    header(heartbeat.durablePosition(), heartbeat.creditLimit());
    links.ceiling().sawTerm(heartbeat.highestTerm());
  }

  private void onData(ByteBuffer frame) {
    receivedBytes += frame.remaining() - FrameBuilder.FRAME_HEADER_BYTES;
    FrameBuilder.read(frame, this);
    if (owesCredit()) {
      links.rpc().flushSoon(peer);
    }
  }

  @Override
  public void header(long durablePosition, long creditLimit) {
    heardAtNanos = links.loop.nanos();
    sendLimit = creditLimit;
    links.rollbackDetector.heard(mark, durablePosition);
  }

  @Override
  public boolean message(FrameBuilder.Kind kind, Service service, int call, ByteBuffer bytes) {
    links.rpc().deliver(peer, kind, service, call, bytes);
    return data.isOpen();
  }
}
