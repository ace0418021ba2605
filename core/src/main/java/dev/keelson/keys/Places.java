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
    if (byUser.getOrDefault(user, 0) >= capacity - taken.get()) {
      return false;
    }
    byUser.merge(user, 1, Integer::sum);
    taken.incrementAndGet();
    return true;
  }

  public void leave(String user) {
    byUser.computeIfPresent(user, (_, held) -> held == 1 ? null : held - 1);
    taken.decrementAndGet();
  }
}
