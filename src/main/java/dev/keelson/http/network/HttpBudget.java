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
 * A share of memory for all connections together, which is reserved before it is allocated. Small
 * and large reservations have half each, so that neither kind can crowd out the other. A half
 * grants a reservation of any size while it is not full, so it is overdrawn by one at most. When it
 * is full, requests wait, and the smallest goes first.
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
  private final Half small;
  private final Half large;
  private long arrivals;

  /** {@code forMessages} is false for answers such as metrics, which must pass in a shortage. */
  public HttpBudget(Loop loop, HeapAccount account, long capacityBytes, boolean forMessages) {
    this.loop = loop;
    this.capacityBytes = capacityBytes;
    this.small = new Half(account.share(capacityBytes / 2), false);
    this.large = new Half(account.share(capacityBytes / 2), forMessages);
  }

  /** Null if the caller would have to wait. */
  public @Nullable Reservation tryReserve(long bytes) {
    Half half = halfFor(bytes);
    boolean itsTurn = half.waiters.isEmpty() || bytes < half.waiters.first().bytes();
    if (itsTurn && half.makeRoom()) {
      return new Reservation(half, bytes);
    }
    half.serveSoon();
    return null;
  }

  /** Calls {@code granted} in a later cycle, when there is room, unless the wait is cancelled. */
  public Loop.Timer await(long bytes, Consumer<Reservation> granted) {
    Half half = halfFor(bytes);
    var waiter = new Waiter(bytes, arrivals++, granted);
    half.waiters.add(waiter);
    half.serveSoon();
    return () -> half.waiters.remove(waiter);
  }

  public long usedBytes() {
    return small.share.usedBytes() + large.share.usedBytes();
  }

  public long capacityBytes() {
    return capacityBytes;
  }

  private Half halfFor(long bytes) {
    return bytes <= SMALL_BYTES ? small : large;
  }

  /** Memory that one request may use until it releases it. */
  public static final class Reservation {
    private final Half half;
    private long bytes;

    private Reservation(Half half, long bytes) {
      this.half = half;
      this.bytes = bytes;
      half.share.charge(bytes);
    }

    public long bytes() {
      return bytes;
    }

    /** The holder waits for someone else. After the grace, {@code evict} may run to end that. */
    public void markStalled(Runnable evict) {
      half.markStalled(this, evict);
    }

    /** The holder can do without the memory. {@code drop} runs as soon as another needs it. */
    void markSpare(Runnable drop) {
      half.spare.put(this, drop);
    }

    /** Takes back either mark. */
    public void markInUse() {
      half.stalled.remove(this);
      half.spare.remove(this);
    }

    public void shrinkTo(long fewerBytes) {
      half.share.charge(fewerBytes - bytes);
      bytes = fewerBytes;
      if (!half.waiters.isEmpty()) {
        half.serveSoon();
      }
    }

    /** May be called more than once. */
    public void release() {
      markInUse();
      shrinkTo(0);
    }
  }

  private final class Half {
    final TreeSet<Waiter> waiters =
        new TreeSet<>(Comparator.comparingLong(Waiter::bytes).thenComparingLong(Waiter::arrival));
    final SequencedMap<Reservation, Stall> stalled = new LinkedHashMap<>();
    final SequencedMap<Reservation, Runnable> spare = new LinkedHashMap<>();
    final HeapAccount.Share share;
    private final boolean forLargeMessages;
    private boolean serveDue;
    private boolean evicted;
    private Loop.Timer recheck = () -> {};

    Half(HeapAccount.Share share, boolean forLargeMessages) {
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

    /** A floor is no room for a large message, or each budget could overdraw the heap by one. */
    private boolean isFull() {
      return share.usedBytes() >= share.limitBytes()
          || (forLargeMessages && share.isAccountOverdrawn());
    }

    /**
     * Those who came with a client that stalled may all stall too, each for the whole grace. So the
     * room that an eviction makes goes to the newest of the smallest, and any other to the oldest.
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
      // One at a time: the memory comes back later, and that brings the next round.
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
