package dev.keelson.kafka;

import dev.keelson.loop.Loop;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.SequencedSet;

/** Sends each connection's answers once a cycle, and bounds those that clients have not read. */
final class Outflow {
  private final Loop loop;
  private final long limitBytes;
  private final Queue<Connection> due = new ArrayDeque<>();
  private final Runnable flushAll = this::flushAll;

  /** Connections whose sockets are full, the longest stuck first. */
  private final SequencedSet<Connection> backedUp = new LinkedHashSet<>();

  private long heldBytes;
  private boolean flushScheduled;

  Outflow(Loop loop, long limitBytes) {
    this.loop = loop;
    this.limitBytes = limitBytes;
  }

  long heldBytes() {
    return heldBytes;
  }

  void charge(long bytes) {
    heldBytes += bytes;
  }

  /** From here on fetches get small answers, so that slow readers seldom have to be dropped. */
  boolean isHalfFull() {
    return heldBytes > limitBytes / 2;
  }

  void flushAtCycleEnd(Connection connection) {
    due.add(connection);
    if (!flushScheduled) {
      flushScheduled = true;
      loop.atCycleEnd(flushAll);
    }
  }

  void backedUp(Connection connection) {
    backedUp.add(connection);
  }

  /** Said when a connection's socket has taken all that was written, or has closed. */
  void cleared(Connection connection) {
    backedUp.remove(connection);
  }

  private void flushAll() {
    for (Connection connection = due.poll(); connection != null; connection = due.poll()) {
      connection.flush();
      while (heldBytes > limitBytes && !backedUp.isEmpty()) {
        backedUp.removeFirst().drop("it left answers unread while memory was short");
      }
    }
    flushScheduled = false;
  }
}
