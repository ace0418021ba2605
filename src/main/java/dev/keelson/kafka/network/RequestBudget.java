package dev.keelson.kafka.network;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.partition.Partitions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.IntPredicate;

/**
 * Bounds what all clients together have sent and the node has not yet dealt with. A connection that
 * is told to wait stops reading, and is resumed first come, first served.
 */
public final class RequestBudget {
  /** A request this small may always be completed, so large ones cannot hold up the devices. */
  static final int SMALL_REQUEST_BYTES = 8 << 10;

  /** Four of the batches that the Java producer sends by default. */
  private static final int MODEST_REQUEST_BYTES = 64 << 10;

  /** Twice what stock clients send at most, unless they are told otherwise. */
  private static final int HUGE_REQUEST_BYTES = 2 << 20;

  /** How long a large request may take to arrive, once the memory it holds is wanted. */
  private static final long ARRIVAL_NANOS = Nanos.seconds(3);

  private static final long RETRY_NANOS = Nanos.millis(1);

  private final Loop loop;
  private final Partitions partitions;
  private final long limitBytes;
  private final SequencedSet<KafkaConnection> waitingToPublish = new LinkedHashSet<>();

  /** Connections that may not read the rest of a large request yet, and that request's length. */
  private final Map<KafkaConnection, Integer> waitingToRead = new LinkedHashMap<>();

  /** Connections that are reading a large request, and since when. */
  private final SequencedMap<KafkaConnection, Long> reading = new LinkedHashMap<>();

  /**
   * Those that read on beyond the limit, since parts of requests alone may have filled it, and the
   * lengths reserved for them. Each keeps its place until its request has started.
   */
  private final Map<KafkaConnection, Integer> finishers = new HashMap<>();

  private long inboxBytes;
  private long keptBytes;
  private boolean retryScheduled;

  public RequestBudget(Loop loop, Partitions partitions, long limitBytes) {
    this.loop = loop;
    this.partitions = partitions;
    this.limitBytes = limitBytes;
  }

  public long heldBytes() {
    return inboxBytes + keptBytes;
  }

  public int waitingConnections() {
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

  boolean isFinisher(KafkaConnection connection) {
    return finishers.containsKey(connection);
  }

  /** Whether a publish may start now. If not, the connection will be resumed in its turn. */
  boolean mayPublish(KafkaConnection connection) {
    boolean itsTurn = waitingToPublish.isEmpty() || waitingToPublish.getFirst().equals(connection);
    if (itsTurn && !partitions.isCongested()) {
      return true;
    }
    waitingToPublish.add(connection);
    // The request is whole, and the wait is not its client's fault.
    reading.remove(connection);
    waitingToRead.remove(connection);
    retrySoon();
    return false;
  }

  /** Whether more of a large request may be read. If not, the connection will be resumed. */
  boolean mayKeepReading(KafkaConnection connection, int requestBytes) {
    if (!isFull() || isFinisher(connection)) {
      waitingToRead.remove(connection);
      reading.putIfAbsent(connection, loop.nanos());
      return true;
    }
    reading.remove(connection);
    waitingToRead.put(connection, requestBytes);
    retrySoon();
    return false;
  }

  /** Said when a connection's large request has started, or has to wait for its own reasons. */
  void stoppedReading(KafkaConnection connection) {
    reading.remove(connection);
    finishers.remove(connection);
    waitingToRead.remove(connection);
  }

  void forget(KafkaConnection connection) {
    stoppedReading(connection);
    waitingToPublish.remove(connection);
  }

  /**
   * Drops clients that began a large request and are sitting on memory that others need. Small
   * requests are read however full it is, so a crowd of those has a ceiling of its own.
   */
  public void evictStalled(Collection<KafkaConnection> connections) {
    while (isFull()
        && !reading.isEmpty()
        && loop.nanos() - reading.firstEntry().getValue() > ARRIVAL_NANOS) {
      reading.pollFirstEntry().getKey().drop("its request stalled while memory was short");
    }
    if (excessBytes() > 0) {
      KafkaConnection.dropHeaviest(
          connections.stream().filter(connection -> !isFinisher(connection)).toList(),
          KafkaConnection::inboxBytes,
          excessBytes(),
          "it had sent the most that could not start while memory was short");
    }
  }

  /**
   * Whether a connection that is being read against the node's will must go at once. A crowd that
   * hangs up hands over all that its sockets hold in one cycle, before any patrol.
   */
  boolean mustDrop(KafkaConnection connection) {
    return connection.inboxBytes() > SMALL_REQUEST_BYTES
        && excessBytes() > 0
        && !isFinisher(connection);
  }

  /** How far requests that have not started are above their ceiling, leaving out the finishers. */
  private long excessBytes() {
    long overBytes = inboxBytes - limitBytes - limitBytes / 2;
    return overBytes <= 0
        ? 0
        : overBytes - finishers.keySet().stream().mapToLong(KafkaConnection::inboxBytes).sum();
  }

  private void retrySoon() {
    if (!retryScheduled) {
      retryScheduled = true;
      loop.schedule(RETRY_NANOS, this::retry);
    }
  }

  private void retry() {
    retryScheduled = false;
    while (!waitingToPublish.isEmpty() && !partitions.isCongested()) {
      KafkaConnection first = waitingToPublish.getFirst();
      first.resume();
      waitingToPublish.remove(first);
      // If it has more to publish, it now joins the back of the line.
      first.resume();
    }
    if (!isFull()) {
      List.copyOf(waitingToRead.keySet()).forEach(KafkaConnection::resume);
    }
    if (keptBytes <= limitBytes) {
      chooseFinishers(length -> length < MODEST_REQUEST_BYTES);
    }
    if (keptBytes <= limitBytes / 4) {
      chooseFinishers(length -> length >= MODEST_REQUEST_BYTES && length < HUGE_REQUEST_BYTES);
      chooseFinishers(length -> length >= HUGE_REQUEST_BYTES);
    }
    if (waitingConnections() > 0) {
      retrySoon();
    }
  }

  /**
   * The finishers of each size have a quarter of the limit, or else are one at a time. So a request
   * never waits in line behind much larger ones.
   */
  private void chooseFinishers(IntPredicate ofThisSize) {
    long reservedBytes =
        finishers.values().stream().filter(ofThisSize::test).mapToLong(length -> length).sum();
    List<KafkaConnection> chosen = new ArrayList<>();
    for (Map.Entry<KafkaConnection, Integer> waiter : waitingToRead.entrySet()) {
      int length = waiter.getValue();
      if (ofThisSize.test(length)) {
        if (reservedBytes > 0 && reservedBytes + length > limitBytes / 4) {
          break;
        }
        reservedBytes += length;
        finishers.put(waiter.getKey(), length);
        chosen.add(waiter.getKey());
      }
    }
    chosen.forEach(waitingToRead::remove);
    chosen.forEach(KafkaConnection::resume);
  }
}
