package dev.keelson.loop;

import java.util.function.LongConsumer;

/**
 * One loop's way to change a count of bytes that all loops share. A change for each message would
 * pass the count's cache line from core to core, so small changes are collected until the cycle
 * ends.
 */
public final class Tally {
  private static final int MAX_UNREPORTED_BYTES = 32 << 10;

  private final Loop loop;
  private final LongConsumer addToTotal;
  private final Runnable endCycle = this::endCycle;
  private long unreportedBytes;
  private boolean reportDue;

  public Tally(Loop loop, LongConsumer addToTotal) {
    this.loop = loop;
    this.addToTotal = addToTotal;
  }

  public void add(long bytes) {
    unreportedBytes += bytes;
    if (Math.abs(unreportedBytes) > MAX_UNREPORTED_BYTES) {
      report();
    } else if (!reportDue && bytes != 0) {
      reportDue = true;
      loop.atCycleEnd(endCycle);
    }
  }

  /** What the shared count lacks of this loop's changes. */
  public long unreportedBytes() {
    return unreportedBytes;
  }

  private void endCycle() {
    reportDue = false;
    report();
  }

  private void report() {
    if (unreportedBytes != 0) {
      addToTotal.accept(unreportedBytes);
      unreportedBytes = 0;
    }
  }
}
