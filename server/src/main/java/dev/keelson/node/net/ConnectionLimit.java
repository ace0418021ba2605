package dev.keelson.node.net;

import dev.keelson.loop.MemoryAccount;
import dev.keelson.loop.Nanos;
import dev.keelson.socket.CloseLog;
import io.netty.channel.Channel;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.function.ToLongFunction;

/**
 * Bounds the number and the fixed cost of the clients that a node serves. When the node is full,
 * the address with the most connections gives up its newest for a newcomer from an address with
 * fewer. So one host that opens connections without end locks out only itself. Failing that, an
 * idle connection gives way: Kafka's clients keep spare ones, and need new ones when leaders move.
 */
public final class ConnectionLimit {
  /** Longer than a consumer leaves between two heartbeats. */
  private static final long IDLE_NANOS = Nanos.seconds(6);

  private static final int MAX_TRIED_FOR_NEWCOMER = 256;

  private static final int MAX_CLOSING = 256;

  /** The connections from one address. */
  private record Source(long arrival, SequencedSet<Channel> channels) {
    int size() {
      return channels.size();
    }
  }

  private record Admission(Object address, Source source, long bytes) {}

  private final long maxConnections;
  private final MemoryAccount.Share share;
  private final ToLongFunction<Channel> idleNanos;

  /** In the order in which they are next tried for idleness. */
  private final SequencedMap<Channel, Admission> admitted = new LinkedHashMap<>();

  private final Map<Object, Source> sources = new HashMap<>();
  private final TreeSet<Source> bySize =
      new TreeSet<>(Comparator.comparingInt(Source::size).thenComparingLong(Source::arrival));
  private long arrivals;

  /**
   * Includes those that have been displaced, which stay open for as long as their shard is stuck.
   */
  private long open;

  ConnectionLimit(
      long maxConnections, MemoryAccount.Share share, ToLongFunction<Channel> idleNanos) {
    this.idleNanos = idleNanos;
    this.maxConnections = maxConnections;
    this.share = share;
  }

  /** False if there is no room, and none is to be made for this address. */
  boolean admit(Channel channel, Object address, long bytes) {
    if (open - maxConnections >= Math.clamp(maxConnections / 8, 1, MAX_CLOSING)) {
      return false;
    }
    // Another budget may briefly borrow too much, which lowers this one's limit below its use. That
    // must not make one newcomer displace many connections.
    long limitBytes = Math.max(share.limitBytes(), share.usedBytes());
    while (admitted.size() >= maxConnections || share.usedBytes() + bytes > limitBytes) {
      Source own = sources.get(address);
      int owned = own == null ? 0 : own.size();
      if (!bySize.isEmpty() && bySize.last().size() > owned + 1) {
        displaceOne();
      } else if (!displaceIdle(owned)) {
        return false;
      }
    }
    Source source =
        sources.computeIfAbsent(
            address, _ -> new Source(arrivals++, LinkedHashSet.newLinkedHashSet(1)));
    bySize.remove(source);
    source.channels().add(channel);
    bySize.add(source);
    admitted.put(channel, new Admission(address, source, bytes));
    share.charge(bytes);
    open++;
    channel
        .closeFuture()
        .addListener(
            _ -> {
              open--;
              remove(channel);
            });
    return true;
  }

  /** Closes the newest connection of the address with the most, if there is any. */
  void displaceOne() {
    if (!bySize.isEmpty()) {
      displace(
          bySize.last().channels().getLast(),
          "this node is full, and its address has the most connections");
    }
  }

  /** An address that has fewer connections than the newcomer's keeps even its idle ones. */
  private boolean displaceIdle(int newcomersConnections) {
    for (int i = Math.min(admitted.size(), MAX_TRIED_FOR_NEWCOMER); i > 0; i--) {
      Map.Entry<Channel, Admission> next = admitted.firstEntry();
      admitted.putLast(next.getKey(), next.getValue());
      if (next.getValue().source().size() >= newcomersConnections
          && idleNanos.applyAsLong(next.getKey()) > IDLE_NANOS) {
        displace(next.getKey(), "this node is full, and the connection is idle");
        return true;
      }
    }
    return false;
  }

  private void displace(Channel channel, String reason) {
    remove(channel);
    CloseLog.abort(channel, reason);
  }

  public long usedBytes() {
    return share.usedBytes();
  }

  /** Of the memory or of the open files, whichever is shorter. */
  public double usedRatio() {
    return Math.max(
        (double) admitted.size() / maxConnections,
        (double) share.usedBytes() / Math.max(1, share.limitBytes()));
  }

  public long capacityBytes() {
    return share.ceilingBytes();
  }

  int connections() {
    return admitted.size();
  }

  private void remove(Channel channel) {
    Admission admission = admitted.remove(channel);
    if (admission == null) {
      return;
    }
    share.charge(-admission.bytes());
    Source source = admission.source();
    bySize.remove(source);
    source.channels().remove(channel);
    if (source.size() == 0) {
      sources.remove(admission.address());
    } else {
      bySize.add(source);
    }
  }
}
