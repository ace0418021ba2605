package dev.keelson.sim.network;

import static dev.keelson.loop.Nanos.seconds;

import dev.keelson.loop.Loop;
import dev.keelson.loop.ShardLoop;
import dev.keelson.peer.Network;
import dev.keelson.peer.fault.Retransmissions;
import dev.keelson.peer.fault.Retransmissions.Hold;
import dev.keelson.peer.health.Packets;
import dev.keelson.sim.network.SimNetwork.Endpoint;
import dev.keelson.sim.network.SimNetwork.Host;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One end of a TCP connection. What it sends arrives in order or not at all: a network partition
 * stalls it, and an abort loses some suffix.
 */
final class SimSocket implements Network.Connection {
  private static final long CONNECT_TIMEOUT_NANOS = seconds(3);
  private static final int KERNEL_BUFFER_BYTES = 1 << 20;

  /** A frame on its way, or with no bytes the news that this end has closed. */
  private record Packet(
      long usualArrivalNanos, Hold hold, long delayNanos, byte @Nullable [] frame) {
    long arrivalNanos() {
      return Math.max(usualArrivalNanos, hold.untilNanos() + delayNanos);
    }
  }

  /** While this is set nothing that this end sends arrives, not even the news of a close. */
  boolean stalled;

  private final SimNetwork network;
  private final Endpoint process;
  private final Host remote;
  private final ArrayDeque<Packet> outbound = new ArrayDeque<>(2);
  private final Retransmissions retransmissions;
  private final Runnable pump = this::pump;
  private Network.@Nullable Handler handler;
  private @Nullable SimSocket other;
  private Loop reader;
  private final ArrayDeque<Runnable> unread = new ArrayDeque<>(2);
  private boolean open = true;
  private boolean pumping;
  private Loop.@Nullable Timer pumpTimer;
  private long unreadBytes;
  private long readBytes;
  private long sentFrames;
  private int lastFrameBytes;
  private boolean sentUnequalFrames;

  private SimSocket(SimNetwork network, Endpoint process, Host remote) {
    this.network = network;
    this.process = process;
    this.remote = remote;
    this.reader = process.loop;
    this.retransmissions = new Retransmissions(network.random);
    process.host.sockets.add(this);
  }

  static SimSocket dial(SimNetwork network, Endpoint from, Host to, Network.Handler handler) {
    var socket = new SimSocket(network, from, to);
    socket.handler = handler;
    long giveUpNanos = network.scheduler.nanos() + CONNECT_TIMEOUT_NANOS;
    long queueNanos = network.queueNanos(from.host, to, Tunnel.PACKETS_PER_CONNECTION);
    network.scheduler.after(
        queueNanos + 2 * network.delayNanos(from.host, to), () -> socket.connect(giveUpNanos));
    return socket;
  }

  @Override
  public void send(ByteBuffer frame) {
    if (!open || process.loop.isDead()) {
      return;
    }
    if (frame.remaining() > Network.MAX_FRAME_BYTES) {
      throw new AssertionError("a frame of " + frame.remaining() + " bytes is too long to send");
    }
    byte[] bytes = new byte[frame.remaining()];
    frame.get(frame.position(), bytes);
    process.host.countSent(bytes);
    unreadBytes += bytes.length;
    sentUnequalFrames |= ++sentFrames > 2 && bytes.length != lastFrameBytes;
    lastFrameBytes = bytes.length;
    enqueue(bytes, bytes.length);
  }

  @Override
  public long queuedBytes() {
    return Math.max(0, unreadBytes - KERNEL_BUFFER_BYTES);
  }

  @Override
  public Packets packets() {
    return retransmissions.packets();
  }

  @Override
  public boolean hasUnreadInput() {
    return process.host.hasUnreadInput;
  }

  @Override
  public long arrivedBytes() {
    return readBytes + (other == null ? 0 : other.partlyDeliveredBytes());
  }

  /** How much of the next frame has crossed the wire, where that is narrow. */
  private long partlyDeliveredBytes() {
    Packet next = outbound.peek();
    if (next == null || next.frame == null || !getsThrough(next)) {
      return 0;
    }
    long leftNanos = Math.max(0, next.arrivalNanos() - network.scheduler.nanos());
    long nanosPerByte = Math.max(1, Math.max(process.host.nanosPerByte, remote.nanosPerByte));
    return Math.max(0, next.frame.length - leftNanos / nanosPerByte);
  }

  @Override
  public void close() {
    handler = null;
    abort();
  }

  /** Breaks the connection from outside. This end hears at once, the other when the news comes. */
  void reset() {
    abort();
    tellClosed();
  }

  /** Forgets the connection without a word, as a machine that loses power does. */
  void vanish() {
    handler = null;
    open = false;
    outbound.clear();
    process.host.sockets.remove(this);
  }

  boolean isEstablished() {
    return open && other != null;
  }

  boolean leadsTo(Host host) {
    return remote.equals(host);
  }

  /**
   * Tells a data connection from a control connection without reading the frames: after the
   * handshake, a control connection carries only heartbeats, which all have one length.
   */
  boolean carriesData() {
    return sentUnequalFrames || (other != null && other.sentUnequalFrames);
  }

  /** Stalls this end, or both, and returns what ends the stall. */
  Runnable stall(boolean bothWays) {
    List<SimSocket> ends = bothWays && other != null ? List.of(this, other) : List.of(this);
    ends.forEach(end -> end.stalled = true);
    return () -> {
      for (SimSocket end : ends) {
        end.stalled = false;
        end.retransmitWithin(SimNetwork.MAX_RETRANSMIT_NANOS);
      }
    };
  }

  void retransmitWithin(long nanos) {
    if (!pumping && other != null && !outbound.isEmpty()) {
      pumpAfter(network.random.nextLong(nanos));
    }
  }

  private void connect(long giveUpNanos) {
    if (!open) {
      return;
    }
    if (!process.host.reaches(remote)
        || !remote.reaches(process.host)
        || process.host.losesPacketTo(remote)
        || remote.losesPacketTo(process.host)) {
      if (network.scheduler.nanos() >= giveUpNanos) {
        reset();
      } else {
        network.scheduler.after(seconds(1), () -> connect(giveUpNanos));
      }
      return;
    }
    Endpoint server = remote.process();
    var acceptor = server == null ? null : server.acceptor;

    if (server == null || acceptor == null) {
      reset();
      return;
    }
    var accepted = new SimSocket(network, server, process.host);
    accepted.other = this;
    other = accepted;
    server.loop.execute(() -> accepted.handler = acceptor.apply(accepted));
    if (!outbound.isEmpty()) {
      pumpAfter(network.delayNanos(process.host, remote));
    }
  }

  private void abort() {
    if (!open) {
      return;
    }
    if (other == null) {
      open = false;
      outbound.clear();
      process.host.sockets.remove(this);
      return;
    }
    open = false;
    while (!outbound.isEmpty() && network.random.nextBoolean()) {
      outbound.removeLast();
    }
    // A reset is a small packet, and does not wait for a large one that is being lost.
    while (outbound.stream().anyMatch(this::isTooLarge)) {
      outbound.removeLast();
    }
    enqueue(null, 0);
  }

  private void enqueue(byte @Nullable [] frame, int bytes) {
    long nowNanos = network.scheduler.nanos();
    long delayNanos = network.delayNanos(process.host, remote);
    long arrivalNanos = nowNanos + delayNanos + network.queueNanos(process.host, remote, 1);
    if (!outbound.isEmpty()) {
      arrivalNanos = Math.max(arrivalNanos, outbound.getLast().usualArrivalNanos);
    }
    arrivalNanos += bytes * Math.max(process.host.nanosPerByte, remote.nanosPerByte);
    Hold hold =
        retransmissions.send(nowNanos, bytes, process.host.lossShareTo(remote), 2 * delayNanos);
    outbound.add(new Packet(arrivalNanos, hold, delayNanos, frame));
    Packet first = outbound.getFirst();
    if (outbound.size() == 1 && other != null && !pumping) {
      pumpAfter(first.arrivalNanos() - nowNanos);
    } else if (pumping && pumpTimer != null && !first.hold.equals(Hold.NONE)) {
      // This packet may have revealed the loss, so that the first frame comes sooner.
      pumpTimer.cancel();
      pumpAfter(first.arrivalNanos() - nowNanos);
    }
  }

  private void pumpAfter(long delayNanos) {
    pumping = true;
    pumpTimer = network.scheduler.after(delayNanos, pump);
  }

  /** Hands over what has arrived. If the way is cut it stops, until the network restarts it. */
  private void pump() {
    pumpTimer = null;
    while (other != null && !outbound.isEmpty() && getsThrough(outbound.getFirst())) {
      long waitNanos = outbound.getFirst().arrivalNanos() - network.scheduler.nanos();
      if (waitNanos > 0) {
        pumpAfter(waitNanos);
        return;
      }
      byte[] frame = outbound.remove().frame;
      if (frame == null) {
        process.host.sockets.remove(this);
        other.closedByPeer();
      } else if (other.open) {
        other.arrive(frame, this);
      } else if (!remote.sockets.contains(other) && remote.reaches(process.host)) {
        // The machine has restarted, and answers that it knows of no such connection.
        closedByPeer();
      }
    }
    pumping = false;
  }

  private boolean getsThrough(Packet packet) {
    return process.host.reaches(remote)
        && !stalled
        && !(carriesData() && process.host.dataBlockedTo.contains(remote))
        && !isTooLarge(packet);
  }

  private boolean isTooLarge(Packet packet) {
    return packet.frame != null
        && packet.frame.length > SimNetwork.MTU_BYTES
        && process.host.losesLargePacketsTo.contains(remote);
  }

  private void arrive(byte[] frame, SimSocket sender) {
    unread.add(
        () -> {
          sender.unreadBytes -= frame.length;
          readBytes += frame.length;
          process.host.readBytes += frame.length;
          if (handler != null) {
            handler.received(ByteBuffer.wrap(frame));
          }
          // The buffer was only lent: spoil it, so that a handler that kept it is found out.
          Arrays.fill(frame, (byte) 0xDB);
        });
    process.loop.deliver(reader, this::readNext);
  }

  private void readNext() {
    if (reader.equals(reader.loops().current())) {
      unread.remove().run();
    } else {
      reader.execute(this::readNext);
    }
  }

  @Override
  public void moveTo(ShardLoop shard) {
    reader = shard;
  }

  private void closedByPeer() {
    open = false;
    outbound.clear();
    process.host.sockets.remove(this);
    tellClosed();
  }

  private void tellClosed() {
    Runnable tell =
        () -> {
          Network.Handler told = handler;
          handler = null;
          if (told != null) {
            told.closed();
          }
        };
    unread.add(() -> process.loop.execute(tell));
    reader.execute(this::readNext);
  }
}
