package dev.keelson.kafka.budget;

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
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;

/**
 * Bounds the bytes that all clients together have sent and the node has not yet dealt with. A
 * connection that is told to wait stops reading, and is resumed first come, first served.
 *
 * <p>Partly read requests could fill the whole budget, and then none would ever complete. So when
 * it is full, a few connections, the <i>finishers</i>, may read their request to its end.
 *
 * <p>Lanes call the synchronized methods side by side. Resuming and dropping connections is serial.
 */
public final class RequestBudget {
  /**
   * A request this small may always be read to its end, so that large ones cannot hold up clients
   * that send single messages.
   */
  public static final int SMALL_REQUEST_BYTES = 8 << 10;

  /** Four of the batches that the Java producer sends by default. */
  private static final int MEDIUM_REQUEST_BYTES = 64 << 10;

  /** Twice what stock clients send at most, unless they are told otherwise. */
  private static final int HUGE_REQUEST_BYTES = 2 << 20;

  /** How long a large request may take to arrive, once the memory it holds is wanted. */
  private static final long ARRIVAL_NANOS = Nanos.seconds(3);

  private static final long RETRY_NANOS = Nanos.millis(1);

  /**
   * Lanes start these later, so only the next retry can see whether they have filled the budget.
   */
  private static final int TURNS_PER_RETRY = 512;

  private final Loop loop;
  private final Partitions partitions;
  private final long limitBytes;
  private final SequencedSet<BudgetedConnection> waitingToPublish = new LinkedHashSet<>();

  /** Connections that may not read the rest of a large request yet, and that request's length. */
  private final Map<BudgetedConnection, Integer> waitingToRead = new LinkedHashMap<>();

  /** Connections that are reading a large request, and since when. */
  private final SequencedMap<BudgetedConnection, Long> reading = new LinkedHashMap<>();

  /**
   * The connections that may read beyond the limit, and the length of each one's request. A
   * connection stays here until that request has started.
   */
  private final Map<BudgetedConnection, Integer> finishers = new HashMap<>();

  private final AtomicLong bufferedBytes = new AtomicLong();
  private final AtomicLong keptBytes = new AtomicLong();
  private boolean retryScheduled;

  /** Lets the usual publish start without taking the lock. It may stay set a little too long. */
  private volatile boolean anyWaitsToPublish;

  public RequestBudget(Loop loop, Partitions partitions, long limitBytes) {
    this.loop = loop;
    this.partitions = partitions;
    this.limitBytes = limitBytes;
  }

  public long heldBytes() {
    return bufferedBytes.get() + keptBytes.get();
  }

  public int waitingConnections() {
    return waitingToPublish.size() + waitingToRead.size();
  }

  /** Accounts for requests that have not started. */
  public void chargeBuffered(long bytes) {
    if (bytes != 0) {
      bufferedBytes.addAndGet(bytes);
    }
  }

  /** Accounts for requests that have started, and are kept while they wait for something. */
  public void chargeKept(long bytes) {
    keptBytes.addAndGet(bytes);
  }

  public boolean isFull() {
    return heldBytes() > limitBytes;
  }

  public synchronized boolean isFinisher(BudgetedConnection connection) {
    return finishers.containsKey(connection);
  }

  /** Whether a publish may start now. If not, the connection will be resumed in its turn. */
  public boolean mayPublish(BudgetedConnection connection) {
    return (!anyWaitsToPublish && !partitions.isCongested()) || mayPublishInTurn(connection);
  }

  /** As {@link #mayPublish}, for a connection that has been given its turn. */
  public boolean mayPublishAhead(BudgetedConnection connection) {
    return !partitions.isCongested() || mayPublishInTurn(connection);
  }

  private synchronized boolean mayPublishInTurn(BudgetedConnection connection) {
    boolean itsTurn = waitingToPublish.isEmpty() || waitingToPublish.getFirst().equals(connection);
    if (itsTurn && !partitions.isCongested()) {
      return true;
    }
    waitingToPublish.add(connection);
    anyWaitsToPublish = true;
    // The request is whole, and the wait is not its client's fault.
    reading.remove(connection);
    waitingToRead.remove(connection);
    retrySoon();
    return false;
  }

  /** Whether more of a large request may be read. If not, the connection will be resumed. */
  public synchronized boolean mayKeepReading(BudgetedConnection connection, int requestBytes) {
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

  /** Called when a connection's large request has started, or has to wait for its own reasons. */
  public synchronized void stoppedReading(BudgetedConnection connection) {
    reading.remove(connection);
    finishers.remove(connection);
    waitingToRead.remove(connection);
  }

  public synchronized void forget(BudgetedConnection connection) {
    stoppedReading(connection);
    waitingToPublish.remove(connection);
  }

  /**
   * Drops clients that began a large request and have stalled, holding memory that others need.
   * Small requests are read even when the budget is full, so they have a ceiling of their own, at
   * one and a half times the limit. Beyond that, the connections that hold the most are dropped.
   */
  public void evictStalled(Collection<? extends BudgetedConnection> connections) {
    while (isFull()
        && !reading.isEmpty()
        && loop.nanos() - reading.firstEntry().getValue() > ARRIVAL_NANOS) {
      reading.pollFirstEntry().getKey().drop("its request stalled while memory was short");
    }
    if (excessBytes() > 0) {
      BudgetedConnection.dropHeaviest(
          connections.stream().filter(connection -> !isFinisher(connection)).toList(),
          BudgetedConnection::bufferedBytes,
          excessBytes(),
          "it had sent the most that could not start while memory was short");
    }
  }

  /**
   * Whether a connection whose client has hung up must be dropped at once. Netty then reads all
   * that the socket holds, even if reading was paused. When many clients hang up together that
   * happens in one cycle, before {@link #evictStalled} can run.
   */
  public boolean mustDrop(BudgetedConnection connection) {
    return connection.bufferedBytes() > SMALL_REQUEST_BYTES
        && excessBytes() > 0
        && !isFinisher(connection);
  }

  /** How far requests that have not started are above their ceiling, leaving out the finishers. */
  private long excessBytes() {
    long overBytes = bufferedBytes.get() - limitBytes - limitBytes / 2;
    return overBytes <= 0
        ? 0
        : overBytes
            - finishers.keySet().stream().mapToLong(BudgetedConnection::bufferedBytes).sum();
  }

  private void retrySoon() {
    if (!retryScheduled) {
      retryScheduled = true;
      loop.schedule(RETRY_NANOS, this::retry);
    }
  }

  private void retry() {
    retryScheduled = false;
    for (int inLanes = 0;
        inLanes < TURNS_PER_RETRY && !waitingToPublish.isEmpty() && !partitions.isCongested(); ) {
      BudgetedConnection first = waitingToPublish.getFirst();
      if (first.takeTurnInLane()) {
        waitingToPublish.remove(first);
        inLanes++;
        continue;
      }
      first.resume();
      waitingToPublish.remove(first);
      // If it has more to publish, it now joins the back of the line.
      first.resume();
    }
    anyWaitsToPublish = !waitingToPublish.isEmpty();
    if (!isFull()) {
      List.copyOf(waitingToRead.keySet()).forEach(BudgetedConnection::resume);
    }
    if (keptBytes.get() <= limitBytes) {
      chooseFinishers(length -> length < MEDIUM_REQUEST_BYTES);
    }
    if (keptBytes.get() <= limitBytes / 4) {
      chooseFinishers(length -> length >= MEDIUM_REQUEST_BYTES && length < HUGE_REQUEST_BYTES);
      chooseFinishers(length -> length >= HUGE_REQUEST_BYTES);
    }
    if (waitingConnections() > 0) {
      retrySoon();
    }
  }

  /**
   * Picks finishers among the waiting requests of one class of size. Each class may reserve a
   * quarter of the limit, or one request if that is larger. So a request never waits in line behind
   * much larger ones.
   */
  private void chooseFinishers(IntPredicate ofThisSize) {
    long reservedBytes =
        finishers.values().stream().filter(ofThisSize::test).mapToLong(length -> length).sum();
    List<BudgetedConnection> chosen = new ArrayList<>();
    for (Map.Entry<BudgetedConnection, Integer> waiter : waitingToRead.entrySet()) {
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
    chosen.forEach(BudgetedConnection::resume);
  }
}
