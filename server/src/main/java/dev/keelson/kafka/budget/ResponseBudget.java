package dev.keelson.kafka.budget;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.PerLoop;
import dev.keelson.loop.Tally;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what has been read or encoded for clients and has not left yet. A fetch of the usual size
 * goes ahead unless the budget is full, and then the connections that have been stuck longest are
 * dropped. A batch that is larger waits in line for a reservation, which leaves a quarter of the
 * budget to the rest.
 *
 * <p>Any loop may charge it and ask. The lines of those that wait belong to the control loop.
 */
public final class ResponseBudget {
  /** How long an answer may lie unread, once the memory it holds is wanted. */
  private static final long UNREAD_NANOS = Nanos.seconds(3);

  private static final long RETRY_NANOS = Nanos.millis(1);
  private static final int SHORT_ANSWER_BYTES = 8 << 10;

  private final Loop control;
  private final long limitBytes;
  private final AtomicLong sharedBytes = new AtomicLong();
  private final PerLoop<Tally> tallies;
  private final AtomicInteger reservationsWanted = new AtomicInteger();
  private final AtomicBoolean evictionDue = new AtomicBoolean();

  // These are for the control loop.
  private final Collection<? extends BudgetedConnection> connections;

  /** Each user has a line, and the lines take turns. */
  private final SequencedMap<String, Queue<Reservation>> waitingToReserve = new LinkedHashMap<>();

  private final SequencedSet<BudgetedConnection> waitingToStart = new LinkedHashSet<>();
  private final Alarm retry;

  /** {@code connections} is a live view, for the control loop. */
  public ResponseBudget(
      Loop control, long limitBytes, Collection<? extends BudgetedConnection> connections) {
    this.control = control;
    this.limitBytes = limitBytes;
    this.connections = connections;
    tallies = control.loops().each(loop -> new Tally(loop, sharedBytes::addAndGet));
    retry = new Alarm(control, this::serveWaiting);
  }

  public long heldBytes() {
    return sharedBytes.get() + tallies.get().unreportedBytes();
  }

  public void charge(long bytes) {
    tallies.get().add(bytes);
  }

  /** Whether a large batch may be taken now, without {@link #reserve}. */
  public boolean mayTakeLarge(int bytes) {
    return reservationsWanted.get() == 0 && hasRoomForLarge(bytes);
  }

  /** Charges {@code bytes} when their turn comes, and then runs {@code granted} on this loop. */
  public Reservation reserve(String user, int bytes, Runnable granted) {
    var reservation = new Reservation(bytes, granted);
    reservationsWanted.incrementAndGet();
    control.execute(
        () -> {
          waitingToReserve.computeIfAbsent(user, _ -> new ArrayDeque<>()).add(reservation);
          retry.ringBy(control.nanos() + RETRY_NANOS);
        });
    return reservation;
  }

  /** A place in the line for room for a large batch. */
  public final class Reservation {
    private final Loop home = control.loops().current();
    private final int bytes;
    private volatile @Nullable Runnable granted;

    private Reservation(int bytes, Runnable granted) {
      this.bytes = bytes;
      this.granted = granted;
    }

    /** Gives up the place. Only for the loop that asked, and before it has been granted. */
    public void cancel() {
      granted = null;
    }

    private void grant() {
      Runnable task = granted;
      if (task == null) {
        charge(-bytes);
      } else {
        task.run();
      }
    }
  }

  private boolean hasRoomForLarge(int bytes) {
    return heldBytes() + bytes <= limitBytes - limitBytes / 4 || heldBytes() <= limitBytes / 8;
  }

  /**
   * Whether a request whose response could be of any size may start. If not, the connection will be
   * resumed. Only for the control loop.
   */
  public boolean mayStartRequest(BudgetedConnection connection) {
    boolean mustWait = isFull();
    if (mustWait) {
      waitingToStart.add(connection);
      retry.ringBy(control.nanos() + RETRY_NANOS);
    }
    return !mustWait;
  }

  /**
   * Whether there is room to encode a response. The check in {@link #mayStartRequest} is not
   * enough, since many requests that started while there was room may all be answered in one cycle.
   */
  public boolean mayEncode(int bytes) {
    return bytes <= SHORT_ANSWER_BYTES || heldBytes() <= limitBytes + limitBytes / 2;
  }

  private void serveWaiting() {
    while (!waitingToStart.isEmpty() && !isFull()) {
      waitingToStart.removeFirst().resume();
    }
    while (!waitingToReserve.isEmpty()) {
      var line = waitingToReserve.firstEntry();
      Reservation first = line.getValue().element();
      if (first.granted != null) {
        if (!hasRoomForLarge(first.bytes)) {
          break;
        }
        sharedBytes.addAndGet(first.bytes);
        first.home.execute(first::grant);
      }
      line.getValue().remove();
      waitingToReserve.remove(line.getKey());
      if (!line.getValue().isEmpty()) {
        waitingToReserve.putLast(line.getKey(), line.getValue());
      }
      reservationsWanted.decrementAndGet();
    }
    if (!waitingToStart.isEmpty() || !waitingToReserve.isEmpty()) {
      retry.ringBy(control.nanos() + RETRY_NANOS);
    }
  }

  /** Whether batches may be read before anyone has asked for them. */
  public boolean hasRoomToSpare() {
    return heldBytes() <= limitBytes / 4 && reservationsWanted.get() == 0;
  }

  /** From here on fetches get small answers, so that slow readers seldom have to be dropped. */
  public boolean isHalfFull() {
    return heldBytes() > limitBytes / 2;
  }

  /** Whether memory is short, so that no fetch may keep batches while it waits for more. */
  public boolean isWanted() {
    return isHalfFull() || reservationsWanted.get() > 0;
  }

  /** From here on fetches wait. */
  public boolean isFull() {
    return heldBytes() > limitBytes;
  }

  /** Called when a connection has responses that it cannot send yet. */
  public void onBackedUp() {
    if (isFull() && !evictionDue.getAndSet(true)) {
      control.execute(this::evictStalled);
    }
  }

  /** Only for the control loop. */
  public void forget(BudgetedConnection connection) {
    waitingToStart.remove(connection);
  }

  /** Drops stuck clients and then, if that was not enough, those with the most answers waiting. */
  public void evict() {
    evictStalled();
    BudgetedConnection.dropHeaviest(
        connections.stream(),
        BudgetedConnection::unsentBytes,
        heldBytes() - limitBytes,
        "it had the most answers waiting while memory was short");
  }

  /** Drops the clients that have been stuck longest, for as long as their memory is needed. */
  private void evictStalled() {
    evictionDue.set(false);
    if (isFull()) {
      dropStuckBefore(BudgetedConnection.NEVER, heldBytes() - limitBytes);
    }
    if (isWanted()) {
      long wantedBytes = reservationsWanted.get() > 0 ? heldBytes() : heldBytes() - limitBytes / 2;
      dropStuckBefore(control.nanos() - UNREAD_NANOS, wantedBytes);
    }
  }

  private void dropStuckBefore(long nanos, long wantedBytes) {
    BudgetedConnection.dropUntil(
        BudgetedConnection.sorted(
            connections.stream(), BudgetedConnection::backedUpSinceNanos, nanos),
        BudgetedConnection::unsentBytes,
        wantedBytes,
        "it left answers unread while memory was short");
  }
}
