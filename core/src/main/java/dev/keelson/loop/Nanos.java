package dev.keelson.loop;

/** Durations, in the unit of {@link Loop#nanos()}. */
public final class Nanos {
  private Nanos() {}

  public static long micros(long micros) {
    return micros * 1_000;
  }

  public static long millis(long millis) {
    return millis * 1_000_000;
  }

  public static long seconds(long seconds) {
    return seconds * 1_000_000_000;
  }

  public static long toMillis(long nanos) {
    return nanos / 1_000_000;
  }
}
