package dev.keelson.kafka;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.Executor;

/** Sends each connection's answers once a cycle, and bounds those that clients have not read. */
final class Outflow {
  /** How long an answer may lie unread, once the memory it holds is wanted. */
  private static final long UNREAD_NANOS = Nanos.seconds(3);

  private final Loop loop;
  private final long limitBytes;
  private final Couriers couriers;
  private final Queue<Connection> due = new ArrayDeque<>();
  private final List<Couriers.Letter> letters = new ArrayList<>();
  private final Runnable flushAll = this::flushAll;

  /** Connections whose sockets are full, and since when. */
  private final SequencedMap<Connection, Long> backedUp = new LinkedHashMap<>();

  private long heldBytes;
  private boolean flushScheduled;

  Outflow(Loop loop, long limitBytes, Executor senders) {
    this.loop = loop;
    this.limitBytes = limitBytes;
    this.couriers = new Couriers(senders);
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

  /** From here on fetches wait. */
  boolean isFull() {
    return heldBytes > limitBytes;
  }

  void flushAtCycleEnd(Connection connection) {
    due.add(connection);
    if (!flushScheduled) {
      flushScheduled = true;
      loop.atCycleEnd(flushAll);
    }
  }

  void backedUp(Connection connection) {
    backedUp.putIfAbsent(connection, loop.nanos());
  }

  /** Said when a connection's socket has taken all that was written, or has closed. */
  void cleared(Connection connection) {
    backedUp.remove(connection);
  }

  private void flushAll() {
    for (Connection connection : due) {
      Couriers.Letter letter = connection.nextLetter();
      if (letter != null) {
        letters.add(letter);
      }
    }
    couriers.deliver(letters);
    letters.clear();
    for (Connection connection = due.poll(); connection != null; connection = due.poll()) {
      connection.flush();
      evictStalled();
    }
    flushScheduled = false;
  }

  /** Drops the clients that have been stuck longest, for as long as their memory is needed. */
  void evictStalled() {
    while (!backedUp.isEmpty()
        && (isFull()
            || (isHalfFull() && loop.nanos() - backedUp.firstEntry().getValue() > UNREAD_NANOS))) {
      backedUp.pollFirstEntry().getKey().drop("it left answers unread while memory was short");
    }
  }
}
