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
 */
public final class HttpBudget {
  private static final int SMALL_BYTES = 64 << 10;

  private final long capacityBytes;
  private final ReservationPool small;
  private final ReservationPool large;

  /**
   * The first of the {@code accounts} is the heap. A large message also waits while that is
   * overdrawn, or every budget could overdraw it by one. {@code forMessages} is false for answers
   * such as metrics, which must not wait.
   */
  public HttpBudget(
      Loop control, List<MemoryAccount> accounts, long capacityBytes, boolean forMessages) {
    this.capacityBytes = capacityBytes;
    this.small = newPool(control, accounts, false);
    this.large = newPool(control, accounts, forMessages);
  }

  private ReservationPool newPool(
      Loop control, List<MemoryAccount> accounts, boolean mindsOverdraft) {
    var shares = accounts.stream().map(account -> account.share(capacityBytes / 2)).toList();
    LongPredicate hasRoom =
        _ -> {
          for (int i = 0; i < shares.size(); i++) {
            if (shares.get(i).isFull()) {
              return false;
            }
          }
          return !(mindsOverdraft && shares.getFirst().isAccountOverdrawn());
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
