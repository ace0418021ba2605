package dev.keelson.kafka.budget;

import dev.keelson.loop.Loop;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.loop.Nanos;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Bounds the heap that requests take from their start to their answer: the objects that they decode
 * to, and those that are made to answer them. {@code MeteredReader} weighs each request.
 *
 * <p>A request that does not fit waits, and the lightest go first. The last quarter of the budget
 * is kept for connections that hold little. If the wait goes on, connections that hold more than
 * the waiting one would are closed.
 *
 * <p>Any loop may charge it. The line of those that wait belongs to the control loop.
 */
public final class RequestHeap {
  /** A connection that holds no more than this may use the last quarter. */
  private static final int LIGHT_BYTES = 16 << 10;

  private static final long EVICT_AFTER_NANOS = Nanos.seconds(3);
  private static final long RETRY_NANOS = Nanos.millis(1);

  private final Loop control;
  private final MemoryAccount.Share share;
  private final Alarm retry;
  private final AtomicBoolean retryAsked = new AtomicBoolean();

  /** Since when each connection has waited. */
  private final Map<BudgetedConnection, Long> waiting = new LinkedHashMap<>();

  private final AtomicInteger waitingCount = new AtomicInteger();

  public RequestHeap(Loop control, MemoryAccount.Share share) {
    this.control = control;
    this.share = share;
    this.retry = new Alarm(control, this::resumeThoseThatFit);
  }

  public long heldBytes() {
    return share.usedBytes();
  }

  public int waitingConnections() {
    return waitingCount.get();
  }

  /** The most that one request may weigh. */
  public long maxRequestBytes() {
    return share.ceilingBytes() - share.ceilingBytes() / 4;
  }

  public void charge(long bytes) {
    share.charge(bytes);
    if (bytes < 0 && waitingCount.get() > 0 && !retryAsked.getAndSet(true)) {
      control.execute(() -> retry.ringBy(control.nanos() + RETRY_NANOS));
    }
  }

  public boolean hasRoomFor(BudgetedConnection connection, long bytes) {
    return shortfallBytes(connection, bytes) <= 0;
  }

  /** Whether a request of this weight may start. If not, the connection will be resumed. */
  public boolean mayStart(BudgetedConnection connection, long bytes) {
    if (bytes == 0 || hasRoomFor(connection, bytes)) {
      forget(connection);
      return true;
    }
    if (connection.wantedHeapBytes == 0) {
      connection.wantedHeapBytes = bytes;
      waitingCount.incrementAndGet();
      control.execute(() -> waiting.put(connection, control.nanos()));
    }
    return false;
  }

  /** Whether the connection's next request has been weighed, and still does not fit. */
  public boolean keepsWaiting(BudgetedConnection connection) {
    long bytes = connection.wantedHeapBytes;
    return bytes > 0 && !hasRoomFor(connection, bytes);
  }

  /** For the loop that is starting the connection's next request, or would be. */
  public void forget(BudgetedConnection connection) {
    if (connection.wantedHeapBytes > 0) {
      connection.wantedHeapBytes = 0;
      waitingCount.decrementAndGet();
      control.execute(() -> waiting.remove(connection));
    }
  }

  /** Makes room for the lightest connection that waits, at the cost of heavier ones. */
  public void evictHeaviest(Collection<? extends BudgetedConnection> connections) {
    List<BudgetedConnection> stuck = lightestFirst(true);
    if (stuck.isEmpty()) {
      return;
    }
    BudgetedConnection lightest = stuck.getFirst();
    long wantedBytes = wantedBytes(lightest);
    if (wantedBytes <= LIGHT_BYTES
        || control.nanos() - waiting.getOrDefault(lightest, 0L) > EVICT_AFTER_NANOS) {
      BudgetedConnection.dropHeaviest(
          connections.stream().filter(other -> other.decodedBytes() > wantedBytes),
          BudgetedConnection::decodedBytes,
          shortfallBytes(lightest, lightest.wantedHeapBytes),
          "its requests held the most while memory was short");
    }
  }

  private List<BudgetedConnection> lightestFirst(boolean keepWaiting) {
    return waiting.isEmpty()
        ? List.of()
        : BudgetedConnection.sorted(
            waiting.keySet().stream().filter(connection -> keepsWaiting(connection) == keepWaiting),
            this::wantedBytes,
            Long.MAX_VALUE);
  }

  private long shortfallBytes(BudgetedConnection connection, long bytes) {
    boolean light = connection.decodedBytes() + bytes <= LIGHT_BYTES;
    long limitBytes = share.limitBytes();
    return share.usedBytes() + bytes - (light ? limitBytes : limitBytes - limitBytes / 4);
  }

  /** What the connection would hold if its next request started. */
  private long wantedBytes(BudgetedConnection connection) {
    return connection.decodedBytes() + connection.wantedHeapBytes;
  }

  /**
   * Resumes the waiting connections that now fit, lightest first. It must also be called
   * periodically, because nobody is told when another budget gives back heap that it borrowed.
   */
  public void resumeThoseThatFit() {
    retryAsked.set(false);
    lightestFirst(false).forEach(BudgetedConnection::resume);
  }
}
