package dev.keelson.kafka.budget;

import dev.keelson.loop.Lane;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds what has been read or encoded for clients and has not left yet. A fetch of the usual size
 * goes ahead unless the budget is full, and then the connections that have been stuck longest are
 * dropped. A batch that is larger waits in line for a reservation, which leaves a quarter of the
 * budget to the rest.
 */
public final class ResponseBudget {
  /** How long an answer may lie unread, once the memory it holds is wanted. */
  private static final long UNREAD_NANOS = Nanos.seconds(3);

  private static final long RETRY_NANOS = Nanos.millis(1);
  private static final int SHORT_ANSWER_BYTES = 8 << 10;

  private final Loop loop;
  private final long limitBytes;

  /** Connections whose sockets are full, and since when. */
  private final SequencedMap<BudgetedConnection, Long> backedUp = new LinkedHashMap<>();

  /**
   * What to run for each reader of a large batch once its room is reserved, and how much that is.
   */
  private final SequencedMap<Runnable, Integer> waitingToReserve = new LinkedHashMap<>();

  private final SequencedSet<BudgetedConnection> waitingToStart = new LinkedHashSet<>();
  private final Alarm retry;
  private final AtomicLong heldBytes = new AtomicLong();

  public ResponseBudget(Loop loop, long limitBytes) {
    this.loop = loop;
    this.limitBytes = limitBytes;
    this.retry = new Alarm(loop, this::serveWaiting);
  }

  public long heldBytes() {
    return heldBytes.get();
  }

  public void charge(long bytes) {
    heldBytes.addAndGet(bytes);
    // Only serial code changes these two queues.
    if (bytes < 0 && !(waitingToReserve.isEmpty() && waitingToStart.isEmpty())) {
      retrySoon();
    }
  }

  private synchronized void retrySoon() {
    retry.ringBy(loop.nanos() + RETRY_NANOS);
  }

  /** Whether a large batch may be taken now, without {@link #reserve}. */
  public boolean mayTakeLarge(int bytes) {
    return waitingToReserve.isEmpty() && hasRoomForLarge(bytes);
  }

  /** Charges {@code bytes} when their turn comes, and then runs {@code granted}. */
  public void reserve(int bytes, Runnable granted) {
    Lane.requireSerial();
    waitingToReserve.put(granted, bytes);
    retry.ringBy(loop.nanos() + RETRY_NANOS);
  }

  /** Gives up a place in line, and says whether there was one. */
  public boolean cancel(Runnable granted) {
    Lane.requireSerial();
    boolean waited = !waitingToReserve.isEmpty() && waitingToReserve.remove(granted) != null;
    if (waited) {
      retry.ringBy(loop.nanos() + RETRY_NANOS);
    }
    return waited;
  }

  private boolean hasRoomForLarge(int bytes) {
    return heldBytes.get() + bytes <= limitBytes - limitBytes / 4
        || heldBytes.get() <= limitBytes / 8;
  }

  /**
   * Whether a request whose response could be of any size may start. If not, the connection will be
   * resumed.
   */
  public boolean mayStartRequest(BudgetedConnection connection) {
    if (isFull()) {
      waitingToStart.add(connection);
    }
    return !isFull();
  }

  /**
   * Whether there is room to encode a response. The check in {@link #mayStartRequest} is not
   * enough, since many requests that started while there was room may all be answered in one cycle.
   */
  public boolean mayEncode(int bytes) {
    return bytes <= SHORT_ANSWER_BYTES || heldBytes.get() <= limitBytes + limitBytes / 2;
  }

  private void serveWaiting() {
    while (!waitingToStart.isEmpty() && !isFull()) {
      waitingToStart.removeFirst().resume();
    }
    while (!waitingToReserve.isEmpty()
        && hasRoomForLarge(waitingToReserve.firstEntry().getValue())) {
      Map.Entry<Runnable, Integer> first = waitingToReserve.pollFirstEntry();
      heldBytes.addAndGet(first.getValue());
      first.getKey().run();
    }
  }

  /** Whether batches may be read before anyone has asked for them. */
  public boolean hasRoomToSpare() {
    return heldBytes.get() <= limitBytes / 4 && waitingToReserve.isEmpty();
  }

  /** From here on fetches get small answers, so that slow readers seldom have to be dropped. */
  public boolean isHalfFull() {
    return heldBytes.get() > limitBytes / 2;
  }

  /** Whether memory is short, so that no fetch may keep batches while it waits for more. */
  public boolean isWanted() {
    return isHalfFull() || !waitingToReserve.isEmpty();
  }

  /** From here on fetches wait. */
  public boolean isFull() {
    return heldBytes.get() > limitBytes;
  }

  /** Called when a connection has responses that it cannot send yet. */
  public synchronized void backedUp(BudgetedConnection connection) {
    backedUp.putIfAbsent(connection, loop.nanos());
  }

  /** Called when a connection's socket has taken all that was written, or has closed. */
  public synchronized void cleared(BudgetedConnection connection) {
    backedUp.remove(connection);
  }

  public void forget(BudgetedConnection connection) {
    cleared(connection);
    waitingToStart.remove(connection);
  }

  /** Drops stuck clients and then, if that was not enough, those with the most answers waiting. */
  public void evict(Collection<? extends BudgetedConnection> connections) {
    evictStalled();
    BudgetedConnection.dropHeaviest(
        connections,
        BudgetedConnection::unsentBytes,
        heldBytes.get() - limitBytes,
        "it had the most answers waiting while memory was short");
  }

  /** Drops the clients that have been stuck longest, for as long as their memory is needed. */
  public void evictStalled() {
    while (!backedUp.isEmpty() && needsMemoryStuckSince(backedUp.firstEntry().getValue())) {
      backedUp.pollFirstEntry().getKey().drop("it left answers unread while memory was short");
    }
  }

  private boolean needsMemoryStuckSince(long sinceNanos) {
    return isFull() || (isWanted() && loop.nanos() - sinceNanos > UNREAD_NANOS);
  }
}
