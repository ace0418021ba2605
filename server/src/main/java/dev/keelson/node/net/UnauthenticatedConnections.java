package dev.keelson.node.net;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.socket.CloseLog;
import io.netty.channel.Channel;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Limits how many connections may be waiting to authenticate, and for how long. When it is full the
 * oldest is closed, so that many silent connections cannot lock out those that would sign in.
 */
final class UnauthenticatedConnections {
  static final int MAX_CONNECTIONS = 2_048;
  static final long TIMEOUT_NANOS = Nanos.seconds(10);

  private final Loop loop;
  private final int capacity;
  private final SequencedMap<Channel, Long> enteredAtNanos = new LinkedHashMap<>();

  UnauthenticatedConnections(Loop loop, int capacity) {
    this.loop = loop;
    this.capacity = capacity;
    loop.every(TIMEOUT_NANOS / 10, this::closeExpired);
  }

  void enter(Channel channel) {
    if (enteredAtNanos.size() == capacity) {
      closeOldest("it has not signed in, and too many newer connections wait to");
    }
    enteredAtNanos.put(channel, loop.nanos());
    channel.closeFuture().addListener(_ -> leave(channel));
  }

  /** False if it had left already. */
  boolean leave(Channel channel) {
    return enteredAtNanos.remove(channel) != null;
  }

  private void closeExpired() {
    while (!enteredAtNanos.isEmpty()
        && loop.nanos() - enteredAtNanos.firstEntry().getValue() >= TIMEOUT_NANOS) {
      closeOldest("it has not signed in within " + Nanos.toMillis(TIMEOUT_NANOS) + " ms");
    }
  }

  int size() {
    return enteredAtNanos.size();
  }

  void closeOldest(String reason) {
    if (!enteredAtNanos.isEmpty()) {
      CloseLog.abort(enteredAtNanos.pollFirstEntry().getKey(), reason);
    }
  }
}
