package dev.keelson.sim.network;

import static dev.keelson.loop.Nanos.micros;
import static dev.keelson.loop.Nanos.millis;
import static dev.keelson.loop.Nanos.seconds;

import dev.keelson.peer.Address;
import dev.keelson.peer.Network;
import dev.keelson.sim.Scheduler;
import dev.keelson.sim.SimLoop;
import dev.keelson.sim.checks.WrittenEntry;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Machines and the wires between them. Connections behave as TCP's do: see {@link SimSocket}. */
public final class SimNetwork {
  /**
   * Data that a network partition held up is sent again up to this long after the network heals.
   */
  static final long MAX_RETRANSMIT_NANOS = millis(200);

  /** What fits in one packet of an ordinary network, about. */
  public static final int MTU_BYTES = 1_400;

  final Scheduler scheduler;
  final SplittableRandom random;
  private final Map<Address, Host> hosts = new LinkedHashMap<>();
  private long latencyNanos = micros(100);
  private long jitterNanos = micros(50);
  private long fingerprint;
  private int lastFrameBytes;
  private long monotonousSinceNanos;

  public SimNetwork(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.random = scheduler.newRandom();
  }

  /** The machine at {@code address}. Until a process is started on it, it refuses connections. */
  public Host host(Address address) {
    return hosts.computeIfAbsent(address, Host::new);
  }

  /** Sets the one-way delay: {@code latencyNanos}, and a random part of {@code jitterNanos}. */
  public void setLatency(long latencyNanos, long jitterNanos) {
    this.latencyNanos = latencyNanos;
    this.jitterNanos = jitterNanos;
  }

  /** Ends every network partition, every stall and all loss of packets. */
  public void heal() {
    for (Host host : hosts.values()) {
      host.cutFrom.clear();
      host.dataBlockedTo.clear();
      host.losesLargePacketsTo.clear();
      host.isolated = false;
      host.lossShare = 0;
      host.sockets.forEach(socket -> socket.stalled = false);
    }
    hosts.values().forEach(Host::retransmit);
  }

  /** A digest of the time and content of every frame sent so far. */
  public long fingerprint() {
    return fingerprint;
  }

  /** For how long every frame has had the same length, as heartbeats do. */
  public long monotonousForNanos() {
    return scheduler.nanos() - monotonousSinceNanos;
  }

  long delayNanos(Host from, Host to) {
    return latencyNanos + random.nextLong(jitterNanos + 1) + from.lagNanos + to.lagNanos;
  }

  /** How long the tunnels at both ends, if there are any, hold these packets up. */
  long queueNanos(Host from, Host to, int packets) {
    return from.equals(to) ? 0 : Math.max(from.pass(to, packets), to.pass(from, packets));
  }

  /** One machine. It outlives the processes that run on it. */
  public final class Host {
    /** The machines at which this one's dials have met the wrong node. */
    public final Set<Host> passedOver = new HashSet<>();

    final Set<SimSocket> sockets = new LinkedHashSet<>();
    long nanosPerByte = 1;
    long readBytes;
    final Set<Host> dataBlockedTo = new HashSet<>();
    final Set<Host> losesLargePacketsTo = new HashSet<>();
    private final Address address;
    private final Set<Host> cutFrom = new HashSet<>();
    private @Nullable Endpoint process;
    private @Nullable Tunnel tunnel;
    private boolean isolated;
    private boolean powered = true;
    private long lagNanos;
    private double lossShare;

    /** Makes what a stall holds back look as if it waited in this machine's own sockets. */
    public boolean hasUnreadInput;

    private long sentFrames;
    private long sentBytes;

    private Host(Address address) {
      this.address = address;
    }

    /** Powers the machine if need be, and gives a new process its view of the network. */
    public Network start(SimLoop loop) {
      process = new Endpoint(this, loop);
      if (!powered) {
        powered = true;
        retransmitAll();
      }
      return process;
    }

    /** The process dies and the kernel closes its sockets, so its peers soon know. */
    public void killProcess() {
      process = null;
      List.copyOf(sockets).forEach(SimSocket::close);
    }

    /** The machine falls silent. Its peers learn nothing until they reach it again. */
    public void losePower() {
      process = null;
      powered = false;
      List.copyOf(sockets).forEach(SimSocket::vanish);
    }

    /** Nothing gets from here to {@code other}. The opposite direction is not affected. */
    public void cutTo(Host other) {
      cutFrom.add(other);
    }

    /**
     * Stalls what this machine sends on one of its connections, chosen at random, and if {@code
     * bothWays} what it receives there. Its other connections work, and so do new ones.
     *
     * @return what ends the stall
     */
    public Runnable stallOneConnection(boolean bothWays) {
      List<SimSocket> open = sockets.stream().filter(SimSocket::isEstablished).toList();
      return open.isEmpty() ? () -> {} : open.get(random.nextInt(open.size())).stall(bothWays);
    }

    /**
     * Stalls what this machine sends on the {@linkplain SimSocket#carriesData data connections}
     * that it now has with {@code other}. Heartbeats pass, and new connections work.
     */
    public void stallDataTo(Host other) {
      for (SimSocket socket : sockets) {
        socket.stalled |= socket.leadsTo(other) && socket.carriesData();
      }
    }

    /** As {@link #stallDataTo}, but each new connection stalls too, once it carries data. */
    public void blockDataTo(Host other) {
      dataBlockedTo.add(other);
    }

    /**
     * Loses every packet to {@code other} that is longer than {@link #MTU_BYTES}. A connection
     * works until it has such a frame to carry, and all that is sent after that frame waits.
     */
    public void loseLargePacketsTo(Host other) {
      losesLargePacketsTo.add(other);
    }

    /** New data connections work again. Those that have stalled stay so. */
    public void unblockNewConnections() {
      sockets.forEach(
          socket ->
              socket.stalled |=
                  dataBlockedTo.stream().anyMatch(socket::leadsTo) && socket.carriesData());
      dataBlockedTo.clear();
    }

    /** Ends every cut, stall and loss of packets on the way from here to {@code other}. */
    public void mendTo(Host other) {
      cutFrom.remove(other);
      dataBlockedTo.remove(other);
      losesLargePacketsTo.remove(other);
      for (SimSocket socket : sockets) {
        socket.stalled &= !socket.leadsTo(other);
      }
      retransmit();
    }

    /** Nothing gets in or out. */
    public void isolate() {
      isolated = true;
    }

    /** Undoes {@link #isolate}. */
    public void rejoin() {
      isolated = false;
      retransmitAll();
    }

    /** Adds a delay to all that this machine sends and receives. */
    public void setLagNanos(long nanos) {
      lagNanos = nanos;
    }

    /**
     * Loses this share, below 1, of the packets that this machine sends to others. Its connections
     * stall and recover as TCP's do: see {@link dev.keelson.peer.fault.Retransmissions}.
     */
    public void setLossShare(double share) {
      lossShare = share;
    }

    public double lossShare() {
      return lossShare;
    }

    double lossShareTo(Host other) {
      return other.equals(this) ? 0 : lossShare;
    }

    boolean losesPacketTo(Host other) {
      return lossShareTo(other) > 0 && random.nextDouble() < lossShare;
    }

    public boolean isPowered() {
      return powered;
    }

    /** Makes each packet cost this machine time, and the first with each peer take a while. */
    public Tunnel putBehindTunnel(long packetNanos, long firstContactNanos) {
      tunnel = new Tunnel(scheduler, packetNanos, firstContactNanos);
      return tunnel;
    }

    private long pass(Host peer, int packets) {
      return tunnel == null ? 0 : tunnel.pass(peer, packets);
    }

    /** Limits each of this machine's connections, in each direction. */
    public void setBytesPerSecond(long bytesPerSecond) {
      nanosPerByte = seconds(1) / bytesPerSecond;
    }

    /** Breaks every connection, as a firewall that forgets them would. */
    public void resetConnections() {
      List.copyOf(sockets).forEach(SimSocket::reset);
    }

    /** Breaks one connection, chosen at random. */
    public void resetOneConnection() {
      if (!sockets.isEmpty()) {
        new ArrayList<>(sockets).get(random.nextInt(sockets.size())).reset();
      }
    }

    public long sentFrames() {
      return sentFrames;
    }

    public long sentBytes() {
      return sentBytes;
    }

    /** The bytes that this machine's processes have taken from their sockets. */
    public long readBytes() {
      return readBytes;
    }

    /** True if a packet sent now would arrive. */
    public boolean reaches(Host other) {
      return other.equals(this)
          || (powered
              && other.powered
              && !isolated
              && !other.isolated
              && (cutFrom.isEmpty() || !cutFrom.contains(other)));
    }

    /** True if a new connection would carry all that is sent on it from here to {@code other}. */
    public boolean carriesAllTo(Host other) {
      return other.equals(this)
          || (reaches(other)
              && !dataBlockedTo.contains(other)
              && !losesLargePacketsTo.contains(other));
    }

    public long lagNanos() {
      return lagNanos;
    }

    /** What is wrong with what this machine sends, in words. */
    public List<String> describeFaults() {
      var faults = new ArrayList<String>();
      if (isolated || lagNanos > 0) {
        faults.add(isolated ? "isolated" : "lag of " + lagNanos / millis(1) + " ms");
      }
      if (lossShare > 0) {
        faults.add("loses %.1f%% of its packets".formatted(100 * lossShare));
      }
      for (Host other : hosts.values()) {
        String name = other.address.host();
        if (other.equals(this)) {
          continue;
        }
        if (cutFrom.contains(other)) {
          faults.add("cut to " + name);
        } else if (dataBlockedTo.contains(other)) {
          faults.add("no data to " + name);
        } else if (losesLargePacketsTo.contains(other)) {
          faults.add("no large packets to " + name);
        } else if (sockets.stream().anyMatch(socket -> socket.stalled && socket.leadsTo(other))) {
          faults.add("stalled to " + name);
        }
      }
      return faults;
    }

    @Nullable Endpoint process() {
      return process;
    }

    void countSent(byte[] frame) {
      if (frame.length != lastFrameBytes) {
        lastFrameBytes = frame.length;
        monotonousSinceNanos = scheduler.nanos();
      }
      sentFrames++;
      sentBytes += frame.length;
      fingerprint =
          31 * (31 * fingerprint + scheduler.nanos())
              + WrittenEntry.checksum(ByteBuffer.wrap(frame));
    }

    private void retransmit() {
      for (SimSocket socket : sockets) {
        socket.retransmitWithin(MAX_RETRANSMIT_NANOS);
      }
    }

    private void retransmitAll() {
      hosts.values().forEach(Host::retransmit);
    }

    @Override
    public String toString() {
      return address.toString();
    }
  }

  /** The network as one process sees it. */
  final class Endpoint implements Network {
    final Host host;
    final SimLoop loop;
    @Nullable Function<Connection, Handler> acceptor;

    private Endpoint(Host host, SimLoop loop) {
      this.host = host;
      this.loop = loop;
    }

    @Override
    public void listen(Function<Connection, Handler> acceptor) {
      this.acceptor = acceptor;
    }

    @Override
    public Connection dial(Address address, Handler handler) {
      return SimSocket.dial(SimNetwork.this, this, host(address), handler);
    }

    @Override
    public void passOver(Address address) {
      host.passedOver.add(host(address));
    }
  }
}
