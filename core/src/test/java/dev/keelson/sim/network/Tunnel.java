package dev.keelson.sim.network;

import dev.keelson.sim.Scheduler;
import dev.keelson.sim.network.SimNetwork.Host;
import java.util.HashMap;
import java.util.Map;

/**
 * What a small machine pays for its traffic: every packet, in or out, waits its turn for one slow
 * processor. The queue has no bound, so overload shows as delay and never as loss.
 */
public final class Tunnel {
  /** Opening and closing, with their acknowledgments. */
  static final int PACKETS_PER_CONNECTION = 6;

  private static final int PACKETS_PER_NEW_PEER = 20;

  private final Scheduler scheduler;
  private final long packetNanos;
  private final long firstContactNanos;
  private final Map<Host, Long> openAtNanos = new HashMap<>();
  private long busyUntilNanos;
  private long packets;
  private long connections;

  Tunnel(Scheduler scheduler, long packetNanos, long firstContactNanos) {
    this.scheduler = scheduler;
    this.packetNanos = packetNanos;
    this.firstContactNanos = firstContactNanos;
  }

  public long packets() {
    return packets;
  }

  public long connections() {
    return connections;
  }

  public int peers() {
    return openAtNanos.size();
  }

  /** Takes packets to or from {@code peer}, and returns how long they are held up. */
  long pass(Host peer, int count) {
    long nowNanos = scheduler.nanos();
    boolean isNew = openAtNanos.putIfAbsent(peer, nowNanos + firstContactNanos) == null;
    packets += count;
    connections += count / PACKETS_PER_CONNECTION;
    long workNanos = packetNanos * (count + (isNew ? PACKETS_PER_NEW_PEER : 0));
    busyUntilNanos = Math.max(busyUntilNanos, nowNanos) + workNanos;
    return Math.max(busyUntilNanos, openAtNanos.getOrDefault(peer, 0L)) - nowNanos;
  }
}
