package dev.keelson.door;

import dev.keelson.loop.Loop;
import dev.keelson.loop.MemoryAccount;
import dev.keelson.loop.Nanos;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.agrona.collections.MutableBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Memory that is reserved before it is allocated. When there is no room requests wait, and their
 * users take turns.
 *
 * <p>Any loop may reserve, and a reservation belongs to its holder's loop. The control loop is
 * involved only when there is no room: it then serves those that wait, and picks whom to evict.
 */
public final class ReservationPool {
  /** How long a holder that makes no progress may keep memory from others. */
  public static final long GRACE_NANOS = Nanos.seconds(2);

  /** A client that sends or reads this fast is never evicted. GPRS is faster. */
  private static final long LEAST_BYTES_PER_SECOND = 1_000;

  /** A transfer may pause for as long as it has lasted, up to this, beyond the grace. */
  private static final long MAX_CREDIT_NANOS = Nanos.seconds(8);

  private static final long SAMPLE_NANOS = Nanos.millis(250);
  private static final int GRANTS_PER_CYCLE = 32;

  /** Nobody tells a pool when other memory of its accounts comes back. */
  private static final long RECHECK_NANOS = Nanos.millis(1);

  private static final Waiter BEFORE_ALL = new Waiter("", -1, 0);
  private static final Comparator<Mark> OLDEST_FIRST =
      Comparator.comparingLong(Mark::sinceNanos).thenComparingLong(Mark::number);

  /** Which of one user's waiting requests is served next. */
  public enum Order {
    OLDEST,
    SMALLEST
  }

  private record Waiter(
      String user, long rank, long arrival, long bytes, Consumer<Reservation> granted) {
    /** A place in the line, to search from. */
    Waiter(String user, long rank, long arrival) {
      this(user, rank, arrival, 0, _ -> {});
    }
  }

  /** A reservation that may be taken from its holder, and the means to do so from any loop. */
  private record Mark(long number, long sinceNanos, Runnable take) {}

  /** Up to when a client's progress has paid for its memory, at the least rate. */
  private static final class Pace {
    private final LongSupplier movedBytes;
    private final long beganNanos;
    private long countedBytes;
    private long paidNanos;

    Pace(LongSupplier movedBytes, long nowNanos) {
      this.movedBytes = movedBytes;
      countedBytes = movedBytes.getAsLong();
      beganNanos = nowNanos;
      paidNanos = nowNanos;
    }

    void update(long nowNanos) {
      long bytes = Math.max(0, movedBytes.getAsLong() - countedBytes);
      countedBytes += bytes;
      paidNanos =
          Math.min(
              paidNanos + bytes * Nanos.seconds(1) / LEAST_BYTES_PER_SECOND,
              nowNanos + Math.min(nowNanos - beganNanos, MAX_CREDIT_NANOS));
    }
  }

  private final Loop control;
  private final List<MemoryAccount.Share> shares;
  private final LongPredicate hasRoomFor;
  private final Order order;
  private final AtomicLong numbers = new AtomicLong();
  private final NavigableSet<Waiter> waiters =
      new ConcurrentSkipListSet<>(
          Comparator.comparing(Waiter::user)
              .thenComparingLong(Waiter::rank)
              .thenComparingLong(Waiter::arrival));
  private final NavigableSet<Mark> stalled = new ConcurrentSkipListSet<>(OLDEST_FIRST);
  private final NavigableSet<Mark> spares = new ConcurrentSkipListSet<>(OLDEST_FIRST);
  private final AtomicBoolean serveDue = new AtomicBoolean();

  /** The most that a caller who cannot wait has been refused since the pool last looked. */
  private final AtomicLong refusedBytes = new AtomicLong();

  private volatile boolean evicted;

  // These belong to the control loop.
  private String lastServed = "";
  private Loop.Timer recheck = () -> {};

  /** A reservation is charged to each of the {@code shares}. Any loop asks {@code hasRoomFor}. */
  public ReservationPool(
      Loop control, List<MemoryAccount.Share> shares, LongPredicate hasRoomFor, Order order) {
    this.control = control;
    this.shares = shares;
    this.hasRoomFor = hasRoomFor;
    this.order = order;
  }

  /** Whether there is room, and nobody who waits for it should go first. */
  public boolean wouldGrant(long bytes) {
    Waiter first = firstWaiter();
    return (first == null || rankOf(bytes) < first.rank()) && makeRoom(bytes);
  }

  /** Null if the caller would have to wait. */
  public @Nullable Reservation tryReserve(long bytes) {
    Reservation room = wouldGrant(bytes) ? reserve(bytes) : null;
    if (room == null) {
      refusedBytes.accumulateAndGet(bytes, Math::max);
      serveSoon();
    }
    return room;
  }

  /**
   * Calls {@code granted} in a later task of the caller's loop, when there is room, unless the wait
   * is cancelled.
   */
  public Loop.Timer await(String user, long bytes, Consumer<Reservation> granted) {
    var cancelled = new MutableBoolean();
    Consumer<Reservation> unlessCancelled =
        room -> {
          if (cancelled.get()) {
            room.release();
          } else {
            granted.accept(room);
          }
        };
    var waiter =
        new Waiter(
            user,
            rankOf(bytes),
            numbers.getAndIncrement(),
            bytes,
            control.loops().replyHere(unlessCancelled));
    waiters.add(waiter);
    serveSoon();
    return () -> {
      cancelled.set(true);
      waiters.remove(waiter);
    };
  }

  public boolean isWanted() {
    return !waiters.isEmpty();
  }

  public long limitBytes() {
    return shares.getFirst().limitBytes();
  }

  public long usedBytes() {
    return shares.getFirst().usedBytes();
  }

  /** Memory that one request may use until it releases it. */
  public final class Reservation {
    private final AtomicLong bytes;
    private @Nullable Mark stall;
    private @Nullable Pace pace;
    private @Nullable Mark spare;

    private Reservation(long bytes) {
      this.bytes = new AtomicLong(bytes);
      charge(bytes);
    }

    public long bytes() {
      return bytes.get();
    }

    /**
     * Marks the holder as waiting for something slow, such as its client. If the pool is full after
     * {@link #GRACE_NANOS}, {@code evict} may run on the caller's loop, and must lead to the
     * memory's release.
     */
    public void markStalled(Runnable evict) {
      markTransferring(() -> 0, evict);
    }

    /**
     * As {@link #markStalled}, but the holder is spared while {@code movedBytes} grows at the least
     * rate.
     */
    public void markTransferring(LongSupplier movedBytes, Runnable evict) {
      if (pace == null) {
        pace = new Pace(movedBytes, control.nanos());
        watch(pace, evict);
      }
    }

    /** As {@link #markTransferring}, for progress of which nothing tells the holder. */
    public void markSending(LongSupplier movedBytes, Runnable evict) {
      if (pace == null) {
        markTransferring(movedBytes, evict);
        keepSampling();
      }
    }

    private void keepSampling() {
      if (pace != null) {
        noteProgress();
        control.loops().current().schedule(SAMPLE_NANOS, this::keepSampling);
      }
    }

    /** Dates the progress so far, which otherwise counts as made when the pool looks. */
    public void noteProgress() {
      if (pace != null) {
        pace.update(control.nanos());
      }
    }

    private void watch(Pace watched, Runnable evict) {
      Loop holder = control.loops().current();
      Runnable judge =
          () -> {
            if (watched.equals(pace)) {
              noteProgress();
              if (control.nanos() - watched.paidNanos > GRACE_NANOS) {
                evicted = true;
                evict.run();
              } else {
                watch(watched, evict);
                serveSoon();
              }
            }
          };
      stall = new Mark(numbers.getAndIncrement(), watched.paidNanos, () -> holder.execute(judge));
      stalled.add(stall);
    }

    /**
     * Marks the memory as dispensable. As soon as another request needs it, that request's loop
     * runs {@code drop} and releases the memory.
     */
    public void markSpare(Runnable drop) {
      Runnable take =
          () -> {
            drop.run();
            shrinkTo(0);
          };
      spare = new Mark(numbers.getAndIncrement(), control.nanos(), take);
      spares.add(spare);
    }

    /**
     * Undoes {@link #markStalled} and {@link #markSpare}. Returns false if the memory was spare and
     * has been taken.
     */
    public boolean markInUse() {
      if (stall != null) {
        stalled.remove(stall);
      }
      boolean isKept = spare == null || spares.remove(spare);
      stall = null;
      pace = null;
      spare = null;
      return isKept;
    }

    public void shrinkTo(long fewerBytes) {
      charge(fewerBytes - bytes.getAndSet(fewerBytes));
      if (!waiters.isEmpty()) {
        serveSoon();
      }
    }

    /** May be called more than once. */
    public void release() {
      markInUse();
      shrinkTo(0);
    }
  }

  private void charge(long bytes) {
    for (int i = 0; i < shares.size(); i++) {
      shares.get(i).charge(bytes);
    }
  }

  private long rankOf(long bytes) {
    return order == Order.SMALLEST ? bytes : 0;
  }

  private @Nullable Waiter firstWaiter() {
    return waiters.ceiling(BEFORE_ALL);
  }

  /** Null if another loop has taken the room at the same moment. */
  private @Nullable Reservation reserve(long bytes) {
    var room = new Reservation(bytes);
    if (usedBytes() - bytes < limitBytes()) {
      return room;
    }
    room.release();
    return null;
  }

  /** Drops spare reservations, oldest first, and returns whether there is room. */
  private boolean makeRoom(long bytes) {
    while (!hasRoomFor.test(bytes)) {
      Mark oldest = spares.pollFirst();
      if (oldest == null) {
        return false;
      }
      oldest.take().run();
    }
    return true;
  }

  private void serveSoon() {
    if (!serveDue.getAndSet(true)) {
      control.execute(this::serve);
    }
  }

  /**
   * The oldest of the next user's foremost waiters, or the newest of them after an eviction.
   * Waiters that arrived together with a stalled client may all stall too, each for the whole grace
   * period, and would keep a healthy newcomer waiting behind them.
   */
  private @Nullable Waiter nextWaiter() {
    Waiter ofLaterUser = waiters.higher(new Waiter(lastServed, Long.MAX_VALUE, 0));
    Waiter first = ofLaterUser != null ? ofLaterUser : firstWaiter();
    return first != null && evicted
        ? waiters.floor(new Waiter(first.user(), first.rank(), Long.MAX_VALUE))
        : first;
  }

  private void serve() {
    serveDue.set(false);
    recheck.cancel();
    for (int i = 0; i < GRANTS_PER_CYCLE; i++) {
      Waiter next = nextWaiter();
      Reservation room = next == null || !makeRoom(next.bytes()) ? null : reserve(next.bytes());
      if (next == null || room == null) {
        if (next != null && order == Order.SMALLEST && hasRoomFor.test(0)) {
          lastServed = next.user(); // The next user's request may be small enough.
        }
        break;
      }
      evicted = false;
      lastServed = next.user();
      waiters.remove(next);
      next.granted().accept(room);
    }
    // Evict only one holder. Its memory is released later, and the release runs this method
    // again.
    Mark oldest = stalled.stream().findFirst().orElse(null);
    Waiter next = nextWaiter();
    if (!hasRoomFor.test(Math.max(refusedBytes.getAndSet(0), next == null ? 0 : next.bytes()))
        && oldest != null
        && control.nanos() - oldest.sinceNanos() > GRACE_NANOS) {
      evicted = true;
      stalled.remove(oldest);
      oldest.take().run();
    }
    if (next != null) {
      recheck = control.schedule(makeRoom(next.bytes()) ? 0 : RECHECK_NANOS, this::serveSoon);
    }
  }
}
