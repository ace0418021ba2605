package dev.keelson.http.network;

import dev.keelson.loop.HeapAccount;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.agrona.collections.MutableBoolean;
import org.jspecify.annotations.Nullable;

/**
 * A memory budget for all connections together. Memory is reserved here before it is allocated.
 * Small and large reservations have a pool each, of half the capacity, so that neither kind can
 * crowd out the other. A pool that is not full grants a reservation of any size, so it is overdrawn
 * by at most one reservation. When a pool is full, requests wait. Their users take turns, and of
 * each user's the smallest goes first.
 *
 * <p>Any loop may reserve, and a reservation belongs to its holder's loop. The control loop is
 * involved only when a pool is full: it then serves those that wait, and picks whom to evict.
 */
public final class HttpBudget {
  /** How long a client may keep memory from others by sending or reading slowly. */
  public static final long GRACE_NANOS = Nanos.seconds(2);

  private static final int SMALL_BYTES = 64 << 10;
  private static final int GRANTS_PER_CYCLE = 32;
  private static final long RECHECK_NANOS = Nanos.millis(50);

  private static final Waiter BEFORE_ALL = new Waiter("", -1, 0, _ -> {});
  private static final Comparator<Mark> OLDEST_FIRST = Comparator.comparingLong(Mark::number);

  private record Waiter(String user, long bytes, long arrival, Consumer<Reservation> granted) {}

  /** A reservation that may be taken from its holder, and the means to do so from any loop. */
  private record Mark(long number, long sinceNanos, Runnable take) {}

  private final Loop control;
  private final long capacityBytes;
  private final Pool small;
  private final Pool large;
  private final AtomicLong numbers = new AtomicLong();

  /**
   * {@code forMessages} is false for answers such as metrics, which must still be sent when the
   * heap account is overdrawn.
   */
  public HttpBudget(Loop control, HeapAccount account, long capacityBytes, boolean forMessages) {
    this.control = control;
    this.capacityBytes = capacityBytes;
    this.small = new Pool(account.share(capacityBytes / 2), false);
    this.large = new Pool(account.share(capacityBytes / 2), forMessages);
  }

  /** Null if the caller would have to wait. */
  public @Nullable Reservation tryReserve(long bytes) {
    Pool pool = poolFor(bytes);
    Waiter first = pool.firstWaiter();
    Reservation room = first == null || bytes < first.bytes() ? pool.reserve(bytes) : null;
    if (room == null) {
      pool.serveSoon();
    }
    return room;
  }

  /**
   * Calls {@code granted} in a later task of the caller's loop, when there is room, unless the wait
   * is cancelled.
   */
  public Loop.Timer await(String user, long bytes, Consumer<Reservation> granted) {
    Pool pool = poolFor(bytes);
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
            user, bytes, numbers.getAndIncrement(), control.loops().replyHere(unlessCancelled));
    pool.waiters.add(waiter);
    pool.serveSoon();
    return () -> {
      cancelled.set(true);
      pool.waiters.remove(waiter);
    };
  }

  public long usedBytes() {
    return small.share.usedBytes() + large.share.usedBytes();
  }

  public long capacityBytes() {
    return capacityBytes;
  }

  private Pool poolFor(long bytes) {
    return bytes <= SMALL_BYTES ? small : large;
  }

  /** Memory that one request may use until it releases it. */
  public final class Reservation {
    private final Pool pool;
    private final AtomicLong bytes;
    private @Nullable Mark stall;
    private @Nullable Mark spare;

    private Reservation(Pool pool, long bytes) {
      this.pool = pool;
      this.bytes = new AtomicLong(bytes);
      pool.share.charge(bytes);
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
      if (stall == null) {
        Loop holder = control.loops().current();
        long number = numbers.getAndIncrement();
        Runnable ifStillStalled =
            () -> {
              if (stall != null && stall.number() == number) {
                evict.run();
              }
            };
        stall = new Mark(number, control.nanos(), () -> holder.execute(ifStillStalled));
        pool.stalled.add(stall);
      }
    }

    /**
     * Marks the memory as dispensable. As soon as another request needs it, that request's loop
     * runs {@code drop} and releases the memory.
     */
    void markSpare(Runnable drop) {
      Runnable take =
          () -> {
            drop.run();
            shrinkTo(0);
          };
      spare = new Mark(numbers.getAndIncrement(), control.nanos(), take);
      pool.spare.add(spare);
    }

    /**
     * Undoes {@link #markStalled} and {@link #markSpare}. Returns false if the memory was spare and
     * has been taken.
     */
    public boolean markInUse() {
      if (stall != null) {
        pool.stalled.remove(stall);
      }
      boolean isKept = spare == null || pool.spare.remove(spare);
      stall = null;
      spare = null;
      return isKept;
    }

    public void shrinkTo(long fewerBytes) {
      pool.share.charge(fewerBytes - bytes.getAndSet(fewerBytes));
      if (!pool.waiters.isEmpty()) {
        pool.serveSoon();
      }
    }

    /** May be called more than once. */
    public void release() {
      markInUse();
      shrinkTo(0);
    }
  }

  private final class Pool {
    final NavigableSet<Waiter> waiters =
        new ConcurrentSkipListSet<>(
            Comparator.comparing(Waiter::user)
                .thenComparingLong(Waiter::bytes)
                .thenComparingLong(Waiter::arrival));
    final NavigableSet<Mark> stalled = new ConcurrentSkipListSet<>(OLDEST_FIRST);
    final NavigableSet<Mark> spare = new ConcurrentSkipListSet<>(OLDEST_FIRST);
    final HeapAccount.Share share;
    private final boolean forLargeMessages;
    private final AtomicBoolean serveDue = new AtomicBoolean();

    // These belong to the control loop.
    private boolean evicted;
    private String lastServed = "";
    private Loop.Timer recheck = () -> {};

    Pool(HeapAccount.Share share, boolean forLargeMessages) {
      this.share = share;
      this.forLargeMessages = forLargeMessages;
    }

    @Nullable Waiter firstWaiter() {
      return waiters.ceiling(BEFORE_ALL);
    }

    /** Null if the pool is full, or if another loop has filled it at the same moment. */
    @Nullable Reservation reserve(long bytes) {
      if (!makeRoom()) {
        return null;
      }
      var room = new Reservation(this, bytes);
      if (share.usedBytes() - bytes < share.limitBytes()) {
        return room;
      }
      room.release();
      return null;
    }

    /** Drops spare reservations, oldest first, and returns whether there is room. */
    private boolean makeRoom() {
      for (Mark oldest; isFull() && (oldest = spare.pollFirst()) != null; ) {
        oldest.take().run();
      }
      return !isFull();
    }

    void serveSoon() {
      if (!serveDue.getAndSet(true)) {
        control.execute(this::serve);
      }
    }

    /**
     * The pool for large messages also counts as full while the heap account is overdrawn, even
     * below its guaranteed share. Otherwise every budget could overdraw the heap by one large
     * message.
     */
    private boolean isFull() {
      return share.usedBytes() >= share.limitBytes()
          || (forLargeMessages && share.isAccountOverdrawn());
    }

    /**
     * The oldest of the next user's smallest waiters, or the newest of them after an eviction.
     * Waiters that arrived together with a stalled client may all stall too, each for the whole
     * grace period, and would keep a healthy newcomer waiting behind them.
     */
    private @Nullable Waiter nextWaiter() {
      Waiter ofLaterUser = waiters.higher(new Waiter(lastServed, Long.MAX_VALUE, 0, _ -> {}));
      Waiter first = ofLaterUser != null ? ofLaterUser : firstWaiter();
      return first != null && evicted
          ? waiters.floor(new Waiter(first.user(), first.bytes(), Long.MAX_VALUE, _ -> {}))
          : first;
    }

    private void serve() {
      serveDue.set(false);
      recheck.cancel();
      for (int i = 0; i < GRANTS_PER_CYCLE; i++) {
        Waiter next = nextWaiter();
        Reservation room = next == null ? null : reserve(next.bytes());
        if (next == null || room == null) {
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
      if (isFull() && oldest != null && control.nanos() - oldest.sinceNanos() > GRACE_NANOS) {
        evicted = true;
        stalled.remove(oldest);
        oldest.take().run();
      }
      if (!waiters.isEmpty()) {
        recheck = control.schedule(makeRoom() ? 0 : RECHECK_NANOS, this::serveSoon);
      }
    }
  }
}
