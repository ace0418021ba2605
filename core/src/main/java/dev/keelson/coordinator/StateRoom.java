package dev.keelson.coordinator;

import dev.keelson.quota.Quotas;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * The heap that one partition's state may take. A user may grow only while it holds less than three
 * times what is free, so no user can take it all from the others.
 */
public final class StateRoom {
  private static final int HELD_PER_FREE = 3;
  private static final int SMALL_SHARES = 64;

  private final LongSupplier limitBytes;
  private final Predicate<String> hasNoUse;
  private final Map<String, Long> bytesByUser = new HashMap<>();
  private final AtomicLong usedBytes = new AtomicLong();

  public StateRoom(LongSupplier limitBytes) {
    this(limitBytes, _ -> false);
  }

  /** A user that {@code hasNoUse} for the state, for lack of rights, gets only a little room. */
  public StateRoom(LongSupplier limitBytes, Predicate<String> hasNoUse) {
    this.limitBytes = limitBytes;
    this.hasNoUse = hasNoUse;
  }

  /** For a new entry. */
  public boolean allows(String user, long moreBytes) {
    return allows(user, moreBytes, false);
  }

  /** An entry that {@code isKnown} may grow into most of the {@linkplain #hasReserve reserve}. */
  public boolean allows(String user, long moreBytes, boolean isKnown) {
    if (moreBytes <= 0) {
      return true;
    }
    long heldBytes = user.equals(Quotas.ANONYMOUS) ? 0 : bytesByUser.getOrDefault(user, 0L);
    long roomBytes = limitBytes.getAsLong();
    long freeBytes =
        (isKnown ? withMostOfReserve(roomBytes) : roomBytes) - usedBytes.get() - moreBytes;
    return heldBytes <= HELD_PER_FREE * freeBytes
        && (heldBytes + moreBytes <= roomBytes / SMALL_SHARES || !hasNoUse.test(user));
  }

  /** For state that had been allowed before a recovery gave it up. No user's share applies. */
  public boolean allowsBack(long moreBytes) {
    return moreBytes <= 0
        || usedBytes.get() + moreBytes <= withMostOfReserve(limitBytes.getAsLong());
  }

  private static long withMostOfReserve(long roomBytes) {
    return roomBytes * 7 / 5;
  }

  /**
   * Whether the reserve has room. It is half as large as the room itself, and is for state that
   * soon ends by itself, such as a session that ends with its connection. So lasting state cannot
   * keep new connections out.
   */
  public boolean hasReserve() {
    return usedBytes.get() < limitBytes.getAsLong() * 3 / 2;
  }

  /** The users that hold more than the small share that is open to a user with no rights. */
  public List<String> largeUsers() {
    long smallBytes = limitBytes.getAsLong() / SMALL_SHARES;
    return bytesByUser.entrySet().stream()
        .filter(each -> each.getValue() > smallBytes)
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  public void charge(String user, long bytes) {
    usedBytes.addAndGet(bytes);
    bytesByUser.merge(user, bytes, (held, more) -> held + more == 0 ? null : held + more);
  }

  /** Any loop may ask. */
  public long usedBytes() {
    return usedBytes.get();
  }

  /** Any loop may ask. */
  public double fullness() {
    return (double) usedBytes.get() / (double) limitBytes.getAsLong();
  }
}
