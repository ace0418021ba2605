package dev.keelson.coordinator;

import java.util.function.LongSupplier;

/**
 * The part of a {@link SharedRoom} that one owner fills, such as one coordinator. It has its full
 * size unless the {@link StateAccount} is short of heap. Any loop may call.
 */
public final class RoomPart {
  /** However short the heap is, a part has its full size divided by this. */
  static final int FULL_PER_FLOOR = 32;

  private record Allowance(long heldBytes, double freeShare) {}

  private final LongSupplier usedBytes;
  private volatile Allowance allowance = new Allowance(Long.MAX_VALUE / 2, 0);

  public RoomPart(LongSupplier usedBytes) {
    this.usedBytes = usedBytes;
  }

  /** What may be held now, in a part whose full size is given. */
  public long limitBytes(long fullBytes) {
    Allowance now = allowance;
    long bytes = now.heldBytes + (long) (now.freeShare * (double) fullBytes);
    return Math.clamp(bytes, fullBytes / FULL_PER_FLOOR, fullBytes);
  }

  long usedBytes() {
    return usedBytes.getAsLong();
  }

  /**
   * Lets it grow by this share of its full size. With nothing free the limit never rises, or else
   * the use of a reserve beyond the limit would raise the limit, and so the reserve.
   */
  void allow(double freeShare) {
    allowance =
        freeShare > 0
            ? new Allowance(usedBytes(), Math.min(1, freeShare))
            : new Allowance(Math.min(allowance.heldBytes, usedBytes()), 0);
  }
}
