package dev.keelson.node.memory;

import dev.keelson.loop.Nanos;
import java.util.Locale;
import java.util.function.Consumer;

/**
 * Tells the operator when a node's load has outgrown its memory. A node whose disk stops goes on
 * writing into the store's memory until it has handed off its partitions. If that memory fills
 * first, publishers notice the disk.
 */
public final class MemoryAdvice {
  public static final long PERIOD_NANOS = Nanos.seconds(10);

  private static final long REPEAT_NANOS = Nanos.seconds(600);

  /** A slow disk is recognized after 1.2 s, and the hand-off takes 1.5 s more. */
  private static final int AMPLE_SECONDS = 4;

  /** With less than this the hand-off is rushed, and publishes wait. */
  private static final int SCANT_SECONDS = 2;

  private final Memory memory;
  private final Consumer<String> warn;
  private long reviewedAtNanos;
  private long reviewedPosition;
  private long silentUntilNanos;

  public MemoryAdvice(Memory memory, long nowNanos, long appendedPosition, Consumer<String> warn) {
    this.memory = memory;
    this.warn = warn;
    reviewedAtNanos = nowNanos;
    reviewedPosition = appendedPosition;
  }

  /** Called each period, with the position of the end of the write-ahead log. */
  public void review(long nowNanos, long appendedPosition) {
    double bytesPerSecond =
        (appendedPosition - reviewedPosition) * 1e9 / (nowNanos - reviewedAtNanos);
    reviewedAtNanos = nowNanos;
    reviewedPosition = appendedPosition;
    double seconds = memory.storeBytes() / bytesPerSecond;
    if (seconds < SCANT_SECONDS && nowNanos >= silentUntilNanos) {
      silentUntilNanos = nowNanos + REPEAT_NANOS;
      double ampleGib = memory.totalBytes() * AMPLE_SECONDS / seconds / (1 << 30);
      warn.accept(
          String.format(
              Locale.ROOT,
              "This node writes %.0f MB a second, and its memory holds only %.1f s of that. If its disk"
                  + " turned slow, publishers would notice. Raise --memory from %dm to %.0fg, or add nodes.",
              bytesPerSecond / 1e6,
              seconds,
              memory.totalBytes() >> 20,
              Math.ceil(ampleGib)));
    }
  }
}
