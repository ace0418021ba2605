package dev.keelson.http;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import java.util.LinkedHashMap;

/**
 * A share of memory for all connections together. Large things wait or are refused once half of it
 * is used, which leaves the rest for small ones. The last taker may overdraw it.
 */
final class Budget {
  private static final int SMALL_BYTES = 64 << 10;

  /** How long a client may keep memory from others by sending or reading slowly. */
  static final long GRACE_NANOS = Nanos.seconds(2);

  private final Loop loop;
  private final long capacityBytes;
  private final LinkedHashMap<Runnable, Long> dawdlingSinceNanos = new LinkedHashMap<>();
  private long usedBytes;

  Budget(Loop loop, long capacityBytes) {
    this.loop = loop;
    this.capacityBytes = capacityBytes;
  }

  /** Whether something may grow to {@code bytes}, of which it holds {@code heldBytes} already. */
  boolean hasRoomFor(long bytes, long heldBytes) {
    return hasRoomBelow((bytes <= SMALL_BYTES ? capacityBytes : capacityBytes / 2) + heldBytes);
  }

  boolean hasRoomForAnything() {
    return hasRoomBelow(capacityBytes / 2);
  }

  void take(long bytes) {
    usedBytes += bytes;
  }

  void giveBack(long bytes) {
    usedBytes -= bytes;
  }

  /** Says that memory is waiting on a client, and how to get it back if others need it. */
  void dawdles(Runnable evict) {
    dawdlingSinceNanos.putIfAbsent(evict, loop.nanos());
  }

  void caughtUp(Runnable evict) {
    dawdlingSinceNanos.remove(evict);
  }

  long usedBytes() {
    return usedBytes;
  }

  /** An eviction waits for the cycle's end, because whoever asks may be the one evicted. */
  private boolean hasRoomBelow(long limitBytes) {
    if (usedBytes < limitBytes) {
      return true;
    }
    while (!dawdlingSinceNanos.isEmpty()
        && loop.nanos() - dawdlingSinceNanos.firstEntry().getValue() > GRACE_NANOS) {
      loop.atCycleEnd(dawdlingSinceNanos.pollFirstEntry().getKey());
    }
    return false;
  }
}
