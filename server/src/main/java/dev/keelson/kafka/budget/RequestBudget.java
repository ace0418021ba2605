package dev.keelson.kafka.budget;

import static dev.keelson.kafka.budget.BudgetedConnection.NEVER;

import dev.keelson.loop.Loop;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.loop.Nanos;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * Bounds the bytes that all clients together have sent and the node has not yet dealt with. A
 * connection that is told to wait stops reading, and is resumed first come, first served.
 *
 * <p>Partly read requests could fill the whole budget, and then none would ever complete. So when
 * it is full, a few connections, the <i>finishers</i>, may read their request to its end.
 *
 * <p>A connection calls from its own loop. The line of those that wait belongs to the control loop.
 */
public final class RequestBudget {
  /**
   * A request this small may always be read to its end, so that large ones cannot hold up clients
   * that send single messages.
   */
  public static final int SMALL_REQUEST_BYTES = 8 << 10;

  /** Twice the largest batch, so that one too large gets an error that says so. */
  public static final int MAX_REQUEST_BYTES = 16 << 20;

  /** What Kafka takes by default. */
  private static final int MAX_SEND_BYTES = 100 << 20;

  /** Four of the batches that the Java producer sends by default. */
  private static final int MEDIUM_REQUEST_BYTES = 64 << 10;

  /** Twice what stock clients send at most, unless they are told otherwise. */
  private static final int HUGE_REQUEST_BYTES = 2 << 20;

  /** How long a large request may take to arrive, once the memory it holds is wanted. */
  private static final long ARRIVAL_NANOS = Nanos.seconds(3);

  private static final long RETRY_NANOS = Nanos.millis(1);

  private final Loop control;
  private final MemoryAccount.Share buffered;
  private final long ceilingBytes;
  private final AtomicLong keptBytes = new AtomicLong();

  // The rest is for the control loop.
  private final Alarm retry;

  /** Connections that may not read the rest of a large request yet, and that request's length. */
  private final SequencedMap<BudgetedConnection, Integer> waitingToRead = new LinkedHashMap<>();

  /**
   * The connections that may read beyond the limit, and the length of each one's request. A
   * connection stays here until that request has started.
   */
  private final Map<BudgetedConnection, Integer> finishers = new HashMap<>();

  public RequestBudget(Loop control, MemoryAccount.Share buffered) {
    this.control = control;
    this.buffered = buffered;
    ceilingBytes = buffered.ceilingBytes();
    retry = new Alarm(control, this::retry);
  }

  /**
   * The largest publish of a client with a gateway. It has in one request what other clients divide
   * among the leaders, so it may also take the quarter of the budget that its finishers have.
   */
  public static int maxSendBytes(long limitBytes) {
    return (int) Math.min(MAX_REQUEST_BYTES + limitBytes / 4, MAX_SEND_BYTES);
  }

  public long heldBytes() {
    return buffered.usedBytes() + keptBytes.get();
  }

  /** Only for the control loop. */
  public int waitingConnections() {
    return waitingToRead.size();
  }

  /** Accounts for requests that have not started. */
  public void chargeBuffered(long bytes) {
    buffered.charge(bytes);
  }

  /** Accounts for requests that have started, and are kept while they wait for something. */
  public void chargeKept(long bytes) {
    if (bytes != 0) {
      keptBytes.addAndGet(bytes);
    }
  }

  public boolean isFull() {
    return excessBytes() > 0;
  }

  /** Whether a connection may hold a larger buffer than it needs now. */
  public boolean hasRoomToSpare() {
    return heldBytes() < Math.min(ceilingBytes, buffered.limitBytes()) / 2;
  }

  /** Kept requests are on the heap, and so borrow no direct memory. */
  private long excessBytes() {
    return Math.max(heldBytes() - ceilingBytes, buffered.usedBytes() - buffered.limitBytes());
  }

  /** Whether the connection may read as much as has come. If not, it reads in small pieces. */
  public boolean hasRoomFor(BudgetedConnection connection) {
    return !isFull() || connection.finishingBytes > 0;
  }

  /** Whether more of a large request may be read. If not, the connection will be resumed. */
  public boolean mayKeepReading(BudgetedConnection connection, int requestBytes) {
    if (hasRoomFor(connection)) {
      if (connection.readingSinceNanos == NEVER) {
        connection.readingSinceNanos = control.nanos();
      }
      return true;
    }
    connection.readingSinceNanos = NEVER;
    connection.hasWaitedToRead = true;
    control.execute(
        () -> {
          if (!finishers.containsKey(connection)) {
            waitingToRead.put(connection, requestBytes);
            retry.ringBy(control.nanos() + RETRY_NANOS);
          }
        });
    return false;
  }

  /** Called when a connection has all of a request, whose wait is then not its client's fault. */
  public void hasWholeRequest(BudgetedConnection connection) {
    if (connection.readingSinceNanos != NEVER) {
      connection.readingSinceNanos = NEVER;
    }
  }

  /** Called when a connection's request has started, or has to wait for its own reasons. */
  public void stoppedReading(BudgetedConnection connection) {
    hasWholeRequest(connection);
    if (connection.hasWaitedToRead) {
      connection.hasWaitedToRead = false;
      connection.finishingBytes = 0;
      control.execute(() -> forget(connection));
    }
  }

  private void forget(BudgetedConnection connection) {
    connection.finishingBytes = 0;
    finishers.remove(connection);
    waitingToRead.remove(connection);
  }

  /**
   * Drops clients that began a large request and have stalled, holding memory that others need.
   * Small requests are read even when the budget is full, so they have a ceiling of their own, at
   * one and a half times the limit. Beyond that, the connections that hold the most are dropped.
   * Only for the control loop.
   */
  public void evictStalled(Collection<? extends BudgetedConnection> connections) {
    if (isFull()) {
      BudgetedConnection.dropUntil(
          BudgetedConnection.sorted(
              connections.stream(),
              each -> each.readingSinceNanos,
              control.nanos() - ARRIVAL_NANOS),
          BudgetedConnection::bufferedBytes,
          excessBytes(),
          "its request stalled while memory was short");
    }
    if (bytesOverCeiling() > 0) {
      BudgetedConnection.dropHeaviest(
          connections.stream().filter(connection -> !finishers.containsKey(connection)),
          BudgetedConnection::bufferedBytes,
          bytesOverCeiling()
              - finishers.keySet().stream().mapToLong(BudgetedConnection::bufferedBytes).sum(),
          "it had sent the most that could not start while memory was short");
    }
  }

  /**
   * Whether a connection whose client has hung up must be dropped at once. All that its socket
   * holds is then read, even if reading was paused. When many clients hang up together that happens
   * before {@link #evictStalled} can run.
   */
  public boolean mustDrop(BudgetedConnection connection) {
    return connection.bufferedBytes() > SMALL_REQUEST_BYTES
        && bytesOverCeiling() > 0
        && connection.finishingBytes == 0;
  }

  private long bytesOverCeiling() {
    return buffered.usedBytes() - ceilingBytes - ceilingBytes / 2;
  }

  private void retry() {
    if (!isFull()) {
      List<BudgetedConnection> due = List.copyOf(waitingToRead.keySet());
      waitingToRead.clear();
      due.forEach(BudgetedConnection::resume);
    }
    if (keptBytes.get() <= ceilingBytes) {
      chooseFinishers(length -> length < MEDIUM_REQUEST_BYTES);
    }
    if (keptBytes.get() <= ceilingBytes / 4) {
      chooseFinishers(length -> length >= MEDIUM_REQUEST_BYTES && length < HUGE_REQUEST_BYTES);
      chooseFinishers(length -> length >= HUGE_REQUEST_BYTES);
    }
    if (!waitingToRead.isEmpty()) {
      retry.ringBy(control.nanos() + RETRY_NANOS);
    }
  }

  /**
   * Picks finishers among the waiting requests of one class of size. Each class may reserve a
   * quarter of the limit, or one request if that is larger. So a request never waits in line behind
   * much larger ones. Nor does it wait behind another user's stalled ones: a user who has signed in
   * gets half of that quarter, and once served goes to the end of the line.
   */
  private void chooseFinishers(IntPredicate ofThisSize) {
    Map<String, Long> bytesByUser = new HashMap<>();
    finishers.forEach(
        (finisher, length) ->
            bytesByUser.merge(finisher.user(), ofThisSize.test(length) ? length : 0L, Long::sum));
    long reservedBytes = bytesByUser.values().stream().mapToLong(bytes -> bytes).sum();
    List<BudgetedConnection> chosen = new ArrayList<>();
    for (Map.Entry<BudgetedConnection, Integer> waiter : waitingToRead.entrySet()) {
      int length = waiter.getValue();
      String user = waiter.getKey().user();
      long ownBytes = user.isEmpty() ? 0 : bytesByUser.getOrDefault(user, 0L);
      if (ofThisSize.test(length) && (ownBytes == 0 || ownBytes + length <= ceilingBytes / 8)) {
        if (reservedBytes > 0 && reservedBytes + length > ceilingBytes / 4) {
          break;
        }
        reservedBytes += length;
        bytesByUser.merge(user, (long) length, Long::sum);
        finishers.put(waiter.getKey(), length);
        waiter.getKey().finishingBytes = length;
        chosen.add(waiter.getKey());
      }
    }
    chosen.forEach(waitingToRead::remove);
    if (!chosen.isEmpty()) {
      Set<String> served =
          chosen.stream().map(BudgetedConnection::user).collect(Collectors.toSet());
      for (BudgetedConnection waiter : List.copyOf(waitingToRead.keySet())) {
        if (served.contains(waiter.user())) {
          waitingToRead.putLast(waiter, waitingToRead.get(waiter));
        }
      }
    }
    chosen.forEach(BudgetedConnection::resume);
  }
}
