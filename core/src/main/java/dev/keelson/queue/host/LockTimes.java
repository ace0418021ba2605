package dev.keelson.queue.host;

import dev.keelson.partition.window.WindowEdit.Lock;
import java.util.HashMap;
import java.util.Map;

/**
 * Says when a queue's locks run out. Jobs go out only once their lock is saved, so one that is slow
 * to save runs from then on. Otherwise slow disks would use up deliveries that no worker has had.
 */
final class LockTimes {
  private static final long NOT_YET = Long.MAX_VALUE;

  /** When the locks began to run that are being saved, or whose saving was slow. */
  private final Map<Lock, Long> lateStarts = new HashMap<>();

  void onSaving(Lock lock) {
    lateStarts.put(lock, NOT_YET);
  }

  /** The lock's take has been answered, whether or not the lock was saved. */
  void onAnswered(Lock lock, long nowMillis) {
    if (nowMillis - lock.sinceMillis() < lock.millis() / 2) {
      lateStarts.remove(lock);
    } else {
      lateStarts.put(lock, nowMillis);
    }
  }

  boolean isUp(Lock lock, long nowMillis) {
    return lateStarts.getOrDefault(lock, lock.sinceMillis()) <= nowMillis - lock.millis();
  }

  void forgetThoseUp(long nowMillis) {
    lateStarts.keySet().removeIf(lock -> isUp(lock, nowMillis));
  }
}
