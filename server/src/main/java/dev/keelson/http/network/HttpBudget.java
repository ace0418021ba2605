package dev.keelson.http.network;

import dev.keelson.loop.HeapAccount;
import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A memory budget for all connections together. Memory is reserved here before it is allocated.
 * Small and large reservations have a pool each, of half the capacity, so that neither kind can
 * crowd out the other. A pool that is not full grants a reservation of any size, so it is overdrawn
 * by at most one reservation. When a pool is full, requests wait, and the smallest goes first.
 */
public final class HttpBudget {
  /** How long a client may keep memory from others by sending or reading slowly. */
  public static final long GRACE_NANOS = Nanos.seconds(2);

  private static final int SMALL_BYTES = 64 << 10;
  private static final int GRANTS_PER_CYCLE = 32;
  private static final long RECHECK_NANOS = Nanos.millis(50);

  private record Waiter(long bytes, long arrival, Consumer<Reservation> granted) {}

  private record Stall(long sinceNanos, Runnable evict) {}

  private final Loop loop;
  private final long capacityBytes;
  private final Pool small;
  private final Pool large;
  private long arrivals;

  /**
   * {@code forMessages} is false for answers such as metrics, which must still be sent when the
   * heap account is overdrawn.
   */
  public HttpBudget(Loop loop, HeapAccount account, long capacityBytes, boolean forMessages) {
    this.loop = loop;
    this.capacityBytes = capacityBytes;
    this.small = new Pool(account.share(capacityBytes / 2), false);
    this.large = new Pool(account.share(capacityBytes / 2), forMessages);
  }

  /** Null if the caller would have to wait. */
  public @Nullable Reservation tryReserve(long bytes) {
    Pool pool = poolFor(bytes);
    boolean itsTurn = pool.waiters.isEmpty() || bytes < pool.waiters.first().bytes();
    if (itsTurn && pool.makeRoom()) {
      return new Reservation(pool, bytes);
    }
    pool.serveSoon();
    return null;
  }

  /** Calls {@code granted} in a later cycle, when there is room, unless the wait is cancelled. */
  public Loop.Timer await(long bytes, Consumer<Reservation> granted) {
    Pool pool = poolFor(bytes);
    var waiter = new Waiter(bytes, arrivals++, granted);
    pool.waiters.add(waiter);
    pool.serveSoon();
    return () -> pool.waiters.remove(waiter);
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
  public static final class Reservation {
    private final Pool pool;
    private long bytes;

    private Reservation(Pool pool, long bytes) {
      this.pool = pool;
      this.bytes = bytes;
      pool.share.charge(bytes);
    }

    public long bytes() {
      return bytes;
    }

    /**
     * Marks the holder as waiting for something slow, such as its client. If the pool is full after
     * {@link #GRACE_NANOS}, {@code evict} may run, and must lead to the memory's release.
     */
    public void markStalled(Runnable evict) {
      pool.markStalled(this, evict);
    }

    /** Marks the memory as dispensable. {@code drop} runs as soon as another request needs it. */
    void markSpare(Runnable drop) {
      pool.spare.put(this, drop);
    }

    /** Undoes {@link #markStalled} and {@link #markSpare}. */
    public void markInUse() {
      pool.stalled.remove(this);
      pool.spare.remove(this);
    }

    public void shrinkTo(long fewerBytes) {
      pool.share.charge(fewerBytes - bytes);
      bytes = fewerBytes;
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
    final TreeSet<Waiter> waiters =
        new TreeSet<>(Comparator.comparingLong(Waiter::bytes).thenComparingLong(Waiter::arrival));
    final SequencedMap<Reservation, Stall> stalled = new LinkedHashMap<>();
    final SequencedMap<Reservation, Runnable> spare = new LinkedHashMap<>();
    final HeapAccount.Share share;
    private final boolean forLargeMessages;
    private boolean serveDue;
    private boolean evicted;
    private Loop.Timer recheck = () -> {};

    Pool(HeapAccount.Share share, boolean forLargeMessages) {
      this.share = share;
      this.forLargeMessages = forLargeMessages;
    }

    void markStalled(Reservation reservation, Runnable evict) {
      stalled.putIfAbsent(reservation, new Stall(loop.nanos(), evict));
    }

    /** Drops spare reservations, oldest first, and returns whether there is room. */
    boolean makeRoom() {
      while (isFull() && !spare.isEmpty()) {
        spare.pollFirstEntry().getValue().run();
      }
      return !isFull();
    }

    void serveSoon() {
      if (!serveDue) {
        serveDue = true;
        recheck.cancel();
        loop.schedule(0, this::serve);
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
     * Takes the oldest of the smallest waiters, or the newest of them after an eviction. Waiters
     * that arrived together with a stalled client may all stall too, each for the whole grace
     * period, and would keep a healthy newcomer waiting behind them.
     */
    private Waiter takeNextWaiter() {
      Waiter next = waiters.first();
      if (evicted) {
        evicted = false;
        next = waiters.headSet(new Waiter(next.bytes(), Long.MAX_VALUE, _ -> {})).last();
      }
      waiters.remove(next);
      return next;
    }

    private void serve() {
      serveDue = false;
      for (int i = 0; i < GRANTS_PER_CYCLE && !waiters.isEmpty() && makeRoom(); i++) {
        Waiter next = takeNextWaiter();
        next.granted().accept(new Reservation(this, next.bytes()));
      }
      // Evict only one holder. Its memory is released later, and the release runs this method
      // again.
      if (isFull()
          && !stalled.isEmpty()
          && loop.nanos() - stalled.firstEntry().getValue().sinceNanos() > GRACE_NANOS) {
        evicted = true;
        stalled.pollFirstEntry().getValue().evict().run();
      }
      if (!waiters.isEmpty() && !serveDue) {
        recheck = loop.schedule(makeRoom() ? 0 : RECHECK_NANOS, this::serveSoon);
      }
    }
  }
}
