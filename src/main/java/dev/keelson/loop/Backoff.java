package dev.keelson.loop;

/** Pauses that double, with jitter so that nodes which failed together do not retry together. */
public final class Backoff {
  private final Loop loop;
  private final long firstNanos;
  private final long lastNanos;
  private long leastNanos;

  /** Each pause is from one to two times a figure that goes from the first to the last. */
  public Backoff(Loop loop, long firstNanos, long lastNanos) {
    this.loop = loop;
    this.firstNanos = firstNanos;
    this.lastNanos = lastNanos;
    leastNanos = firstNanos;
  }

  public long nextNanos() {
    long pauseNanos = leastNanos + loop.random().nextLong(leastNanos);
    leastNanos = Math.min(2 * leastNanos, lastNanos);
    return pauseNanos;
  }

  public void reset() {
    leastNanos = firstNanos;
  }
}
