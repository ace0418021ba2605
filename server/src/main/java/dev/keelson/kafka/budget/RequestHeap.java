package dev.keelson.kafka.budget;

import dev.keelson.loop.HeapAccount;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that requests take from their start to their answer: the objects that they decode
 * to, and those that are made to answer them. {@code MeteredReader} weighs each request.
 *
 * <p>A request that does not fit waits, and the lightest go first. The last quarter of the budget
 * is kept for connections that hold little. If the wait goes on, connections that hold more than
 * the waiting one would are closed.
 */
public final class RequestHeap {
  /** A connection that holds no more than this may use the last quarter. */
  private static final int LIGHT_BYTES = 16 << 10;

  private static final long EVICT_AFTER_NANOS = Nanos.seconds(3);
  private static final long RETRY_NANOS = Nanos.millis(1);

  private record Wait(long bytes, long sinceNanos) {}

  private final Loop loop;
  private final HeapAccount.Share share;
  private final Alarm retry;
  private final Map<BudgetedConnection, Wait> waiting = new LinkedHashMap<>();

  /** The size of {@link #waiting}, so that lanes need the lock only when some connection waits. */
  private volatile int waitingCount;

  public RequestHeap(Loop loop, HeapAccount.Share share) {
    this.loop = loop;
    this.share = share;
    this.retry = new Alarm(loop, this::resumeThoseThatFit);
  }

  public long heldBytes() {
    return share.usedBytes();
  }

  public int waitingConnections() {
    return waiting.size();
  }

  /** The most that one request may weigh. */
  public long maxRequestBytes() {
    return share.ceilingBytes() - share.ceilingBytes() / 4;
  }

  public void charge(long bytes) {
    share.charge(bytes);
    if (bytes < 0 && waitingCount > 0) {
      retrySoon();
    }
  }

  private synchronized void retrySoon() {
    retry.ringBy(loop.nanos() + RETRY_NANOS);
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
    synchronized (this) {
      waiting.putIfAbsent(connection, new Wait(bytes, loop.nanos()));
      waitingCount = waiting.size();
    }
    return false;
  }

  /** Whether the connection's next request has been weighed, and still does not fit. */
  public boolean keepsWaiting(BudgetedConnection connection) {
    Wait wait = waitingCount == 0 ? null : waitOf(connection);
    return wait != null && !hasRoomFor(connection, wait.bytes());
  }

  public void forget(BudgetedConnection connection) {
    if (waitingCount > 0) {
      synchronized (this) {
        waiting.remove(connection);
        waitingCount = waiting.size();
      }
    }
  }

  private synchronized @Nullable Wait waitOf(BudgetedConnection connection) {
    return waiting.get(connection);
  }

  /** Makes room for the lightest connection that waits, at the cost of heavier ones. */
  public void evictHeaviest(Collection<? extends BudgetedConnection> connections) {
    BudgetedConnection lightest =
        waiting.keySet().stream()
            .filter(this::keepsWaiting)
            .min(Comparator.comparingLong(this::wantedBytes))
            .orElse(null);
    Wait wait = lightest == null ? null : waiting.get(lightest);
    if (lightest == null || wait == null) {
      return;
    }
    long wantedBytes = wantedBytes(lightest);
    if (wantedBytes <= LIGHT_BYTES || loop.nanos() - wait.sinceNanos() > EVICT_AFTER_NANOS) {
      BudgetedConnection.dropHeaviest(
          connections.stream().filter(other -> other.decodedBytes() > wantedBytes).toList(),
          BudgetedConnection::decodedBytes,
          shortfallBytes(lightest, wait.bytes()),
          "its requests held the most while memory was short");
    }
  }

  private long shortfallBytes(BudgetedConnection connection, long bytes) {
    boolean light = connection.decodedBytes() + bytes <= LIGHT_BYTES;
    long limitBytes = share.limitBytes();
    return share.usedBytes() + bytes - (light ? limitBytes : limitBytes - limitBytes / 4);
  }

  /** What the connection would hold if its next request started. */
  private long wantedBytes(BudgetedConnection connection) {
    Wait wait = waiting.get(connection);
    return connection.decodedBytes() + (wait == null ? 0 : wait.bytes());
  }

  /**
   * Resumes the waiting connections that now fit, lightest first. It must also be called
   * periodically, because nobody is told when another budget gives back heap that it borrowed.
   */
  public void resumeThoseThatFit() {
    waiting.keySet().stream()
        .filter(connection -> !keepsWaiting(connection))
        .sorted(Comparator.comparingLong(this::wantedBytes))
        .toList()
        .forEach(BudgetedConnection::resume);
  }
}
