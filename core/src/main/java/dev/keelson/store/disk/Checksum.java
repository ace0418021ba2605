package dev.keelson.store.disk;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** CRC32C, which the processor computes at memory speed. */
public final class Checksum {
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
