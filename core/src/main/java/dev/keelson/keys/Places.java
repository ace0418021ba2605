package dev.keelson.keys;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Bounds the searches in progress. A user may take only half of the places that others leave. Any
 * loop may call, and each may exceed the bound by one.
 */
public final class Places {
  private final int capacity;
  private final Map<String, Integer> byUser = new ConcurrentHashMap<>();
  private final AtomicInteger taken = new AtomicInteger();

  public Places(int capacity) {
    this.capacity = capacity;
  }

  public boolean tryTake(String user) {
    return tryTake(user, 1);
  }

  /** For a search that counts as so many. */
  boolean tryTake(String user, int count) {
    if (byUser.getOrDefault(user, 0) >= capacity - taken.get()) {
      return false;
    }
    byUser.merge(user, count, Integer::sum);
    taken.addAndGet(count);
    return true;
  }

  public void leave(String user) {
    leave(user, 1);
  }

  void leave(String user, int count) {
    byUser.computeIfPresent(user, (_, held) -> held == count ? null : held - count);
    taken.addAndGet(-count);
  }
}
