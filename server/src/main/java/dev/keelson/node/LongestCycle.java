package dev.keelson.node;

import dev.keelson.loop.Nanos;
import dev.keelson.node.net.EventLoop;
import java.util.Arrays;

/** The loop's longest cycle in the last minute, which no number of scrapes resets. */
final class LongestCycle {
  private static final int SLOTS = 12;
  private static final long SLOT_NANOS = Nanos.seconds(5);

  private final EventLoop loop;
  private final long[] longestNanos = new long[SLOTS];
  private int slot;

  LongestCycle(EventLoop loop) {
    this.loop = loop;
    loop.every(SLOT_NANOS, this::nextSlot);
  }

  long nanos() {
    collect();
    return Arrays.stream(longestNanos).max().orElse(0);
  }

  private void nextSlot() {
    collect();
    slot = (slot + 1) % SLOTS;
    longestNanos[slot] = 0;
  }

  private void collect() {
    longestNanos[slot] = Math.max(longestNanos[slot], loop.takeLongestCycleNanos());
  }
}
