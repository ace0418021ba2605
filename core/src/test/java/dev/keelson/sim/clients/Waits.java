package dev.keelson.sim.clients;

/** The distribution of some messages' waits. All is zero if there were no messages. */
public record Waits(int count, long p50Nanos, long p99Nanos, long p999Nanos, long maxNanos) {
  static Waits of(long[] sortedNanos) {
    int count = sortedNanos.length;
    return count == 0
        ? new Waits(0, 0, 0, 0, 0)
        : new Waits(
            count,
            sortedNanos[count / 2],
            sortedNanos[(int) (count * 0.99)],
            sortedNanos[(int) (count * 0.999)],
            sortedNanos[count - 1]);
  }

  @Override
  public String toString() {
    return "%d messages, p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, max %.1f ms"
        .formatted(count, p50Nanos / 1e6, p99Nanos / 1e6, p999Nanos / 1e6, maxNanos / 1e6);
  }
}
