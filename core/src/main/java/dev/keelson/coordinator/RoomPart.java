package dev.keelson.coordinator;

import java.util.function.LongSupplier;

/**
 * The part of a {@link SharedRoom} that one owner fills, such as one coordinator. It has its full
 * size unless the {@link StateAccount} is short of heap. Any loop may call.
 */
public final class RoomPart {
  /** However short the heap is, a part may grow by its full size divided by this. */
  static final int FULL_PER_FLOOR = 32;

  private record Allowance(long heldBytes, double freeShare) {}

  private final LongSupplier usedBytes;
  private volatile Allowance allowance = new Allowance(0, 1);
  private volatile boolean isCounted;

  public RoomPart(LongSupplier usedBytes) {
    this.usedBytes = usedBytes;
  }

  /** What may be held now, in a part whose full size is given. */
  public long limitBytes(long fullBytes) {
    Allowance now = allowance;
    long bytes = now.heldBytes + (long) (now.freeShare * (double) fullBytes);
    return Math.min(fullBytes, bytes + fullBytes / FULL_PER_FLOOR);
  }

  long usedBytes() {
    return usedBytes.getAsLong();
  }

  /**
   * Lets it grow by this share of its full size. With nothing free the limit stays. If it rose, the
   * use of a reserve would raise the reserve. If it fell, a member that left could not come back.
   */
  void allow(double freeShare) {
    long heldBytes = freeShare > 0 || !isCounted ? usedBytes() : allowance.heldBytes;
    allowance = new Allowance(heldBytes, Math.clamp(freeShare, 0, 1));
    isCounted = true;
  }
}
