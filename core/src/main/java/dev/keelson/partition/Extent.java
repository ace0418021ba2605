package dev.keelson.partition;

import java.util.OptionalLong;

/**
 * Where a partition starts and ends, as its leader has confirmed since it was asked.
 *
 * @param stableOffset where the oldest open transaction begins, or else the end. It is empty if
 *     that transaction may have been acknowledged as committed, with its marker held up.
 * @param endOffset the offset after the last saved batch, whatever transactions are open
 * @param hasEveryKey see {@link PartitionReader#hasEveryKey}
 */
public record Extent(
    long startOffset,
    OptionalLong stableOffset,
    long endOffset,
    ReadHistory history,
    boolean hasEveryKey) {
  /** The start may have been taken last, after a trim. It then raises the other offsets. */
  public Extent {
    endOffset = Math.max(startOffset, endOffset);
    if (stableOffset.isPresent()) {
      stableOffset = OptionalLong.of(Math.clamp(stableOffset.getAsLong(), startOffset, endOffset));
    }
  }
}
