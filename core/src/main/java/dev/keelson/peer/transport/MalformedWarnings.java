package dev.keelson.peer.transport;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs malformed messages, but seldom: anyone who can reach the peer port could flood the log. */
final class MalformedWarnings {
  private static final Logger LOG = LoggerFactory.getLogger(MalformedWarnings.class);
  private static final long BETWEEN_LINES_NANOS = Nanos.seconds(10);

  private final Loop loop;
  private long nextLineNanos;
  private long closedConnections;

  MalformedWarnings(Loop loop) {
    this.loop = loop;
    nextLineNanos = loop.nanos();
  }

  void onClosing(MalformedException cause) {
    closedConnections++;
    if (loop.nanos() >= nextLineNanos) {
      nextLineNanos = loop.nanos() + BETWEEN_LINES_NANOS;
      LOG.warn(
          "closing a peer connection over a malformed message ({} so far): {}",
          closedConnections,
          cause.getMessage());
    }
  }

  Loop loop() {
    return loop;
  }
}
