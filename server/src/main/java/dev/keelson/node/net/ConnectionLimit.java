package dev.keelson.node.net;

import dev.keelson.loop.HeapAccount;
import io.netty.channel.Channel;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeSet;

/**
 * Bounds the number and the fixed cost of the clients that a node serves. When the node is full,
 * the address with the most connections gives up its newest for a newcomer from an address with
 * fewer. So one host that opens connections without end locks out only itself.
 */
public final class ConnectionLimit {
  /** The connections from one address. */
  private record Source(long arrival, SequencedSet<Channel> channels) {
    int size() {
      return channels.size();
    }
  }

  private record Admission(Object address, Source source, long bytes) {}

  private final long maxConnections;
  private final HeapAccount.Share share;
  private final Map<Channel, Admission> admitted = new HashMap<>();
  private final Map<Object, Source> sources = new HashMap<>();
  private final TreeSet<Source> bySize =
      new TreeSet<>(Comparator.comparingInt(Source::size).thenComparingLong(Source::arrival));
  private long arrivals;

  ConnectionLimit(long maxConnections, HeapAccount.Share share) {
    this.maxConnections = maxConnections;
    this.share = share;
  }

  /** False if there is no room, and none is to be made for this address. */
  boolean admit(Channel channel, Object address, long bytes) {
    // Another budget may briefly borrow too much, which lowers this one's limit below its use. That
    // must not make one newcomer displace many connections.
    long limitBytes = Math.max(share.limitBytes(), share.usedBytes());
    while (admitted.size() >= maxConnections || share.usedBytes() + bytes > limitBytes) {
      Source own = sources.get(address);
      if (bySize.isEmpty() || bySize.last().size() <= (own == null ? 0 : own.size()) + 1) {
        return false;
      }
      displaceOne();
    }
    Source source =
        sources.computeIfAbsent(
            address, _ -> new Source(arrivals++, LinkedHashSet.newLinkedHashSet(1)));
    bySize.remove(source);
    source.channels().add(channel);
    bySize.add(source);
    admitted.put(channel, new Admission(address, source, bytes));
    share.charge(bytes);
    channel.closeFuture().addListener(_ -> remove(channel));
    return true;
  }

  /** Closes the newest connection of the address with the most, if there is any. */
  void displaceOne() {
    if (!bySize.isEmpty()) {
      Channel displaced = bySize.last().channels().getLast();
      remove(displaced);
      Wire.abort(displaced);
    }
  }

  public long usedBytes() {
    return share.usedBytes();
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
