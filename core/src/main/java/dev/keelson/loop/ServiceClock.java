package dev.keelson.loop;

/**
 * The clock by which data ages. It counts only the time in which the node runs: it continues from a
 * saved reading, at the pace of the monotonic clock. So two readings are never further apart than
 * the time that really passed between them, whatever the wall clock does, and nothing expires
 * early.
 */
public final class ServiceClock {
  private final Loop loop;
  private final long offsetMillis;

  /** {@code savedMillis} must be at least every reading that is still stored with any data. */
  public ServiceClock(Loop loop, long savedMillis) {
    this.loop = loop;
    this.offsetMillis = savedMillis - Nanos.toMillis(loop.nanos());
  }

  public long millis() {
    return offsetMillis + Nanos.toMillis(loop.nanos());
  }
}
