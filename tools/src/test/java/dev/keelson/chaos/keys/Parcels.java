package dev.keelson.chaos.keys;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Makes up keys, timestamps and values. A few keys are busy at a time, so that reads race with
 * writes while histories stay short. Old keys are touched again now and then.
 */
final class Parcels {
  private static final int BUSY_KEYS = 10;
  private static final int WRITES_PER_KEY = 15;

  /** So that logs are long enough for a search to leave filters, and to be compacted. */
  private static final String PADDING = ".".repeat(700);

  private final long firstMillis = System.currentTimeMillis() - Duration.ofDays(1).toMillis();
  private final AtomicLong writes = new AtomicLong();

  static String key(long number) {
    return "parcel-" + number;
  }

  /** Only these keys are ever sent to a partition that is not theirs. */
  static boolean mayStray(String key) {
    return key.endsWith("7");
  }

  static String value(String key, long timestamp) {
    return key + "@" + timestamp + PADDING;
  }

  static boolean oneIn(int times) {
    return ThreadLocalRandom.current().nextInt(times) == 0;
  }

  long keys() {
    return writes.get() / WRITES_PER_KEY + BUSY_KEYS;
  }

  String anyKey() {
    long keys = keys();
    return key(ThreadLocalRandom.current().nextLong(oneIn(5) ? 0 : keys - BUSY_KEYS, keys));
  }

  /** No two are equal. Some are dated back, since order is by offset and not by time. */
  long newTimestamp() {
    return firstMillis + 2 * writes.incrementAndGet() - (oneIn(10) ? 201 : 0);
  }

  /** A time among those of the busy keys' messages. */
  long recentMillis() {
    return firstMillis
        + 2 * (writes.get() - ThreadLocalRandom.current().nextInt(BUSY_KEYS * WRITES_PER_KEY));
  }
}
