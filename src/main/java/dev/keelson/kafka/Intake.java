package dev.keelson.kafka;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.stream.Streams;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;

/**
 * Bounds what all clients together have sent and the node has not yet dealt with. A connection that
 * is told to wait stops reading, and is resumed first come, first served.
 */
final class Intake {
  /** A request this small may always be completed, so large ones cannot hold up the devices. */
  static final int SMALL_REQUEST_BYTES = 8 << 10;

  /** Beyond the limit this many large requests still go on, or none might ever finish. */
  private static final int FINISHERS = 2;

  /** How long a large request may take to arrive, once the memory it holds is wanted. */
  private static final long ARRIVAL_NANOS = Nanos.seconds(3);

  private static final long RETRY_NANOS = Nanos.millis(1);

  private final Loop loop;
  private final Streams streams;
  private final long limitBytes;
  private final SequencedSet<Connection> waitingToPublish = new LinkedHashSet<>();
  private final SequencedSet<Connection> waitingToRead = new LinkedHashSet<>();

  /** Connections that are reading a large request, and since when. */
  private final SequencedMap<Connection, Long> reading = new LinkedHashMap<>();

  private long heldBytes;
  private boolean retryScheduled;

  Intake(Loop loop, Streams streams, long limitBytes) {
    this.loop = loop;
    this.streams = streams;
    this.limitBytes = limitBytes;
  }

  long heldBytes() {
    return heldBytes;
  }

  int waitingConnections() {
    return waitingToPublish.size() + waitingToRead.size();
  }

  void charge(long bytes) {
    heldBytes += bytes;
  }

  boolean isFull() {
    return heldBytes > limitBytes;
  }

  /** Whether a publish may start now. If not, the connection will be resumed in its turn. */
  boolean mayPublish(Connection connection) {
    boolean itsTurn = waitingToPublish.isEmpty() || waitingToPublish.getFirst().equals(connection);
    if (itsTurn && !streams.isCongested()) {
      return true;
    }
    waitingToPublish.add(connection);
    retrySoon();
    return false;
  }

  /** Whether more of a large request may be read. If not, the connection will be resumed. */
  boolean mayKeepReading(Connection connection) {
    if (!isFull() || isFinisher(connection)) {
      waitingToRead.remove(connection);
      reading.putIfAbsent(connection, loop.nanos());
      return true;
    }
    reading.remove(connection);
    waitingToRead.add(connection);
    retrySoon();
    return false;
  }

  /** Said when a connection's large request is whole. */
  void arrived(Connection connection) {
    reading.remove(connection);
    waitingToRead.remove(connection);
  }

  void forget(Connection connection) {
    arrived(connection);
    waitingToPublish.remove(connection);
  }

  /** Drops clients that began a large request and are sitting on memory that others need. */
  void evictStalled() {
    while (isFull()
        && !reading.isEmpty()
        && loop.nanos() - reading.firstEntry().getValue() > ARRIVAL_NANOS) {
      reading.pollFirstEntry().getKey().drop("its request stalled while memory was short");
    }
  }

  private boolean isFinisher(Connection connection) {
    return reading.size() < FINISHERS
        || reading.keySet().stream().limit(FINISHERS).anyMatch(connection::equals);
  }

  private void retrySoon() {
    if (!retryScheduled) {
      retryScheduled = true;
      loop.schedule(RETRY_NANOS, this::retry);
    }
  }

  private void retry() {
    retryScheduled = false;
    while (!waitingToPublish.isEmpty() && !streams.isCongested()) {
      Connection first = waitingToPublish.getFirst();
      first.resume();
      waitingToPublish.remove(first);
      // If it has more to publish, it now joins the back of the line.
      first.resume();
    }
    if (!isFull()) {
      var resumed = List.copyOf(waitingToRead);
      waitingToRead.clear();
      resumed.forEach(Connection::resume);
    }
    while (!waitingToRead.isEmpty() && reading.size() < FINISHERS) {
      waitingToRead.removeFirst().resume();
    }
    if (waitingConnections() > 0) {
      retrySoon();
    }
  }
}
