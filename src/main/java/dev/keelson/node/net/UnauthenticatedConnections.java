package dev.keelson.node.net;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import io.netty.channel.Channel;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Limits the number and the stay of connections that have not yet shown who they are. When it is
 * full the oldest goes, so that a crowd of silent ones cannot lock out those that would sign in.
 */
final class UnauthenticatedConnections {
  static final int MAX_STRANGERS = 2_048;
  static final long MAX_STAY_NANOS = Nanos.seconds(10);

  private final Loop loop;
  private final int capacity;
  private final SequencedMap<Channel, Long> enteredAtNanos = new LinkedHashMap<>();

  UnauthenticatedConnections(Loop loop, int capacity) {
    this.loop = loop;
    this.capacity = capacity;
    loop.every(MAX_STAY_NANOS / 10, this::expelOverstayers);
  }

  void enter(Channel channel) {
    if (enteredAtNanos.size() == capacity) {
      expelOldest();
    }
    enteredAtNanos.put(channel, loop.nanos());
    channel.closeFuture().addListener(_ -> leave(channel));
  }

  /** False if it had left already. */
  boolean leave(Channel channel) {
    return enteredAtNanos.remove(channel) != null;
  }

  private void expelOverstayers() {
    while (!enteredAtNanos.isEmpty()
        && loop.nanos() - enteredAtNanos.firstEntry().getValue() >= MAX_STAY_NANOS) {
      expelOldest();
    }
  }

  int size() {
    return enteredAtNanos.size();
  }

  void expelOldest() {
    if (!enteredAtNanos.isEmpty()) {
      Wire.abort(enteredAtNanos.pollFirstEntry().getKey());
    }
  }
}
