package dev.keelson.store.packing;

import java.nio.ByteBuffer;

/**
 * A change of one bit that makes a damaged block's checksum right. Wider damage passes for that
 * about once in 8,000 times, so the content's own checksums must confirm it.
 *
 * @param filePosition of the byte that has the bit
 * @param rightByte what that byte was written as
 * @param block what the block then holds
 */
public record FlippedBit(long filePosition, byte rightByte, Stretch block) {
  /** The file as it would be with the bit set right. */
  public Source mended(Source file) {
    return (into, position) -> {
      int start = into.position();
      try {
        file.read(into, position);
      } finally {
        setIn(into, start, filePosition - position);
      }
    };
  }

  private void setIn(ByteBuffer bytes, int start, long at) {
    if (at >= 0 && at < bytes.position() - start) {
      bytes.put(start + (int) at, rightByte);
    }
  }
}
