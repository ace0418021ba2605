package dev.keelson.store.disk;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** CRC32C, which the processor computes at memory speed. */
public final class Checksum {
  private Checksum() {}

  /**
   * Whether counts that were read from a file are in a sane range. A checksum can match by chance,
   * and counts that pass this check too can be added to without overflow.
   */
  public static boolean arePlausible(long... counts) {
    return Arrays.stream(counts).allMatch(count -> count >= 0 && count < 1L << 62);
  }

  public static int of(ByteBuffer bytes, int from, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes.slice(from, length));
    return (int) crc.getValue();
  }
}
