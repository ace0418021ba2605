package dev.keelson.http;

/** A share of memory for all connections together. The last taker may overdraw it. */
final class Budget {
  private final long capacityBytes;
  private long usedBytes;

  Budget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  boolean isSpent() {
    return isSpentByOthers(0);
  }

  /** For one who holds some already, and must not be stopped by that alone. */
  boolean isSpentByOthers(long ownBytes) {
    return usedBytes - ownBytes >= capacityBytes;
  }

  void take(long bytes) {
    usedBytes += bytes;
  }

  void giveBack(long bytes) {
    usedBytes -= bytes;
  }

  long usedBytes() {
    return usedBytes;
  }
}
