package dev.keelson.kafka;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.stream.Streams;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Bounds what all clients together have sent and the node has not yet dealt with. A connection that
 * is told to wait stops reading, and is resumed first come, first served.
 */
final class Inflow {
  /** A request this small may always be completed, so large ones cannot hold up the devices. */
  static final int SMALL_REQUEST_BYTES = 8 << 10;

  private static final int MAX_FINISHERS = 2;

  /** How long a large request may take to arrive, once the memory it holds is wanted. */
  private static final long ARRIVAL_NANOS = Nanos.seconds(3);

  private static final long RETRY_NANOS = Nanos.millis(1);

  private final Loop loop;
  private final Streams streams;
  private final long limitBytes;
  private final SequencedSet<Connection> waitingToPublish = new LinkedHashSet<>();
  private final Set<Connection> waitingWithLargeRequest = new HashSet<>();
  private final SequencedSet<Connection> waitingToRead = new LinkedHashSet<>();

  /** Connections that are reading a large request, and since when. */
  private final SequencedMap<Connection, Long> reading = new LinkedHashMap<>();

  /** Those that read on beyond the limit, since parts of requests alone may have filled it. */
  private final Set<Connection> finishers = new HashSet<>();

  private long inboxBytes;
  private long keptBytes;
  private boolean retryScheduled;

  Inflow(Loop loop, Streams streams, long limitBytes) {
    this.loop = loop;
    this.streams = streams;
    this.limitBytes = limitBytes;
  }

  long heldBytes() {
    return inboxBytes + keptBytes;
  }

  int waitingConnections() {
    return waitingToPublish.size() + waitingToRead.size();
  }

  /** Accounts for requests that have not started. */
  void chargeInbox(long bytes) {
    inboxBytes += bytes;
  }

  /** Accounts for requests that have started, and are kept while they wait for something. */
  void chargeKept(long bytes) {
    keptBytes += bytes;
  }

  boolean isFull() {
    return heldBytes() > limitBytes;
  }

  boolean isFinisher(Connection connection) {
    return finishers.contains(connection);
  }

  /** Whether a publish may start now. If not, the connection will be resumed in its turn. */
  boolean mayPublish(Connection connection, int requestBytes) {
    boolean itsTurn = waitingToPublish.isEmpty() || waitingToPublish.getFirst().equals(connection);
    if (itsTurn && !streams.isCongested()) {
      return true;
    }
    waitingToPublish.add(connection);
    if (requestBytes > SMALL_REQUEST_BYTES) {
      waitingWithLargeRequest.add(connection);
    }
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

  /** Said when a connection's large request is whole, or has to wait for its own reasons. */
  void stoppedReading(Connection connection) {
    reading.remove(connection);
    finishers.remove(connection);
    waitingToRead.remove(connection);
  }

  void forget(Connection connection) {
    stoppedReading(connection);
    leaveLine(connection);
  }

  /** Drops clients that began a large request and are sitting on memory that others need. */
  void evictStalled() {
    while (isFull()
        && !reading.isEmpty()
        && loop.nanos() - reading.firstEntry().getValue() > ARRIVAL_NANOS) {
      reading.pollFirstEntry().getKey().drop("its request stalled while memory was short");
    }
  }

  private void leaveLine(Connection connection) {
    waitingToPublish.remove(connection);
    waitingWithLargeRequest.remove(connection);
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
      leaveLine(first);
      // If it has more to publish, it now joins the back of the line.
      first.resume();
    }
    if (!isFull()) {
      List.copyOf(waitingToRead).forEach(Connection::resume);
    }
    while (!waitingToRead.isEmpty() && needsFinisher()) {
      Connection first = waitingToRead.removeFirst();
      finishers.add(first);
      first.resume();
    }
    if (waitingConnections() > 0) {
      retrySoon();
    }
  }

  /** While whole requests are waiting, memory will be freed without reading any more. */
  private boolean needsFinisher() {
    return finishers.size() < MAX_FINISHERS
        && waitingWithLargeRequest.isEmpty()
        && keptBytes <= limitBytes / 4;
  }
}
