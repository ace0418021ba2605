package dev.keelson.store.packing;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.function.Supplier;

/**
 * Decides which parts of a run of bytes are worth a try at packing. What looks like noise is passed
 * over, and delays nothing else. After other failures the pause doubles, so it is never much longer
 * than what failed to shrink.
 */
public final class PackingTries {
  /** One part in so many is tried, whatever it looks like and whatever came before. */
  private static final int PARTS_PER_TRY = 64;

  private static final int SAMPLED_BYTES = 256;

  /** A sample of noise has about 162 different values, or 152 among headers. Text has under 100. */
  private static final int VALUES_IN_NOISE = 136;

  /** Even steps could meet the same field of every record. */
  private static final int GOLDEN_RATIO = 0x9e3779b9;

  private final int partBytes;
  private final int longestPauseBytes;
  private int unshrunkBytes;

  /**
   * @param partBytes the size of a whole part, such as a block
   * @param unshrunkBytes what {@link #unshrunkBytes} last said of this run, or 0
   */
  public PackingTries(int partBytes, int unshrunkBytes) {
    this.partBytes = partBytes;
    this.longestPauseBytes = PARTS_PER_TRY * partBytes;
    this.unshrunkBytes = unshrunkBytes;
  }

  /**
   * Whether to try the part at this position of the run. It counts as a failure unless {@link
   * #shrank} is called next.
   *
   * @param sample the part, or as much of it as is at hand. The longest pause needs none.
   */
  public boolean tries(Supplier<ByteBuffer> sample, long position, int bytes) {
    boolean lastShrank = unshrunkBytes == 0 && position > 0;
    boolean isDue = position / longestPauseBytes != (position + bytes) / longestPauseBytes;
    if (unshrunkBytes >= longestPauseBytes || looksLikeNoise(sample.get())) {
      unshrunkBytes = Math.max(1, unshrunkBytes);
      return lastShrank || isDue;
    }
    int partsBefore = unshrunkBytes / partBytes;
    unshrunkBytes += bytes;
    return isDue
        || partsBefore == 0
        || Integer.highestOneBit(unshrunkBytes / partBytes) > partsBefore;
  }

  public void shrank() {
    unshrunkBytes = 0;
  }

  /** How much has failed to shrink since the last success. Noise counts as one byte. */
  public int unshrunkBytes() {
    return unshrunkBytes;
  }

  /**
   * Whether the content seems to be compressed or encrypted already. A try costs a hundred times as
   * much, and where segments are small or many, most bytes are among a file's first.
   */
  private static boolean looksLikeNoise(ByteBuffer content) {
    var values = new BitSet(1 << Byte.SIZE);
    for (int i = 0; i < SAMPLED_BYTES; i++) {
      long share = Integer.toUnsignedLong(i * GOLDEN_RATIO);
      values.set(Byte.toUnsignedInt(content.get((int) ((share * content.limit()) >>> 32))));
    }
    return values.cardinality() >= VALUES_IN_NOISE;
  }
}
