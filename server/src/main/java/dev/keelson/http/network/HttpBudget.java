package dev.keelson.http.network;

import dev.keelson.door.ReservationPool;
import dev.keelson.door.ReservationPool.Reservation;
import dev.keelson.loop.Loop;
import dev.keelson.loop.MemoryAccount;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * A memory budget for all connections together. Small and large reservations have a {@link
 * ReservationPool} each, of half the capacity, so that neither kind can crowd out the other. A pool
 * that is not full grants a reservation of any size, so it is overdrawn by at most one reservation.
 * But a large upload, which may be slow, must leave room for smaller ones.
 */
public final class HttpBudget {
  private static final int SMALL_BYTES = 64 << 10;

  /** What the large reservations hold. */
  public enum Use {
    UPLOADS,
    PAGES,
    /** Answers such as metrics, which must not wait. */
    OTHER
  }

  private final long capacityBytes;
  private final ReservationPool small;
  private final ReservationPool large;

  /**
   * The first of the {@code accounts} is the heap. A large message also waits while that is
   * overdrawn, or every budget could overdraw it by one.
   */
  public HttpBudget(Loop control, List<MemoryAccount> accounts, long capacityBytes, Use use) {
    this.capacityBytes = capacityBytes;
    this.small = newPool(control, accounts, Use.OTHER);
    this.large = newPool(control, accounts, use);
  }

  private ReservationPool newPool(Loop control, List<MemoryAccount> accounts, Use use) {
    var shares = accounts.stream().map(account -> account.share(capacityBytes / 2)).toList();
    LongPredicate hasRoom =
        bytes -> {
          for (int i = 0; i < shares.size(); i++) {
            if (use == Use.UPLOADS
                ? !shares.get(i).leavesRoomAfter(bytes)
                : shares.get(i).isFull()) {
              return false;
            }
          }
          return !(use != Use.OTHER && shares.getFirst().isAccountOverdrawn());
        };
    return new ReservationPool(control, shares, hasRoom, ReservationPool.Order.SMALLEST);
  }

  /** Null if the caller would have to wait. */
  public @Nullable Reservation tryReserve(long bytes) {
    return poolFor(bytes).tryReserve(bytes);
  }

  /** See {@link ReservationPool#await}. */
  public Loop.Timer await(String user, long bytes, Consumer<Reservation> granted) {
    return poolFor(bytes).await(user, bytes, granted);
  }

  /** Whether others hold half of the room for large reservations. */
  public boolean isCrowdedBeside(Reservation own) {
    return large.usedBytes() - own.bytes() > large.limitBytes() / 2;
  }

  public long usedBytes() {
    return small.usedBytes() + large.usedBytes();
  }

  public long capacityBytes() {
    return capacityBytes;
  }

  private ReservationPool poolFor(long bytes) {
    return bytes <= SMALL_BYTES ? small : large;
  }
}
