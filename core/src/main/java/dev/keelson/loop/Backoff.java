package dev.keelson.loop;

/** Exponential back-off, with jitter so that nodes which failed together do not retry together. */
public final class Backoff {
  private final Loop loop;
  private final long firstNanos;
  private final long maxNanos;
  private long baseNanos;

  /**
   * Each pause is random, between a base and twice that base. The base starts at {@code
   * firstNanos}, and doubles with each pause up to {@code maxNanos}.
   */
  public Backoff(Loop loop, long firstNanos, long maxNanos) {
    this.loop = loop;
    this.firstNanos = firstNanos;
    this.maxNanos = maxNanos;
    baseNanos = firstNanos;
  }

  public long nextNanos() {
    long pauseNanos = baseNanos + loop.random().nextLong(baseNanos);
    baseNanos = Math.min(2 * baseNanos, maxNanos);
    return pauseNanos;
  }

  public void reset() {
    baseNanos = firstNanos;
  }
}
