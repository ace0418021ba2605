package dev.keelson.store;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** CRC32C, which the processor computes at memory speed. */
final class Checksum {
  private Checksum() {}

  static int of(ByteBuffer bytes, int from, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes.slice(from, length));
    return (int) crc.getValue();
  }
}
