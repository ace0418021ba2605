package dev.keelson.store.disk;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** CRC32C, which the processor computes at memory speed. */
public final class Checksum {
  private static final int POLYNOMIAL = 0x82F63B78;

  private final CRC32C crc = new CRC32C();

  /** For one thread at a time. */
  public Checksum() {}

  /**
   * Whether counts that were read from a file are in a sane range. A checksum can match by chance,
   * and counts that pass this check too can be added to without overflow.
   */
  public static boolean arePlausible(long... counts) {
    return Arrays.stream(counts).allMatch(count -> count >= 0 && count < 1L << 62);
  }

  public static int of(ByteBuffer bytes, int from, int length) {
    return new Checksum().ofOwn(bytes.duplicate(), from, length);
  }

  /**
   * Which single bit, counted from the first byte's lowest, changes the checksum of so many bytes
   * by {@code difference} (an exclusive or); -1 if none does. No two bits change it alike, and no
   * pair of bits changes it as one does.
   */
  public static int bitThatChangesIt(int difference, int length) {
    int change = 1;
    for (int bit = Byte.SIZE * length - 1; bit >= 0; bit--) {
      change = (change >>> 1) ^ (-(change & 1) & POLYNOMIAL);
      if (change == difference) {
        return bit;
      }
    }
    return -1;
  }

  /** Makes no garbage, but moves the buffer's position meanwhile, so no other thread may use it. */
  public int ofOwn(ByteBuffer bytes, int from, int length) {
    int position = bytes.position();
    int limit = bytes.limit();
    crc.reset();
    crc.update(bytes.limit(from + length).position(from));
    bytes.limit(limit).position(position);
    return (int) crc.getValue();
  }
}
