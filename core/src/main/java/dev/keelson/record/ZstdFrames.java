package dev.keelson.record;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Reads the headers of Zstandard's frames (RFC 8878, section 3.1.1). The decoder keeps a window of
 * what it has unpacked in native memory, and each frame says how large that window must be.
 */
final class ZstdFrames {
  private static final int MAGIC = 0xFD2FB528;
  private static final int SINGLE_SEGMENT_FLAG = 0x20;
  private static final int CHECKSUM_FLAG = 0x04;
  private static final int REPEATED_BYTE_BLOCK = 1;

  private ZstdFrames() {}

  /** The largest window of any frame, or {@code Long.MAX_VALUE} if they are not plain frames. */
  static long largestWindowBytes(ByteBuffer frames) {
    ByteBuffer in = frames.slice().order(ByteOrder.LITTLE_ENDIAN);
    long largestBytes = 0;
    try {
      while (in.hasRemaining()) {
        if (in.getInt() != MAGIC) {
          return Long.MAX_VALUE;
        }
        largestBytes = Math.max(largestBytes, readFrame(in));
      }
    } catch (BufferUnderflowException | IllegalArgumentException _) {
      return Long.MAX_VALUE;
    }
    return largestBytes;
  }

  /** Moves past one frame, and returns the size of its window. */
  private static long readFrame(ByteBuffer in) {
    int flags = (int) readNumber(in, 1);
    boolean singleSegment = (flags & SINGLE_SEGMENT_FLAG) != 0;
    int window = singleSegment ? 0 : (int) readNumber(in, 1);
    int dictionaryIdBytes = (1 << (flags & 3)) >> 1;
    skip(in, dictionaryIdBytes);
    int sizeFlag = flags >> 6;
    long contentBytes = readNumber(in, sizeFlag > 0 || singleSegment ? 1 << sizeFlag : 0);

    long block;
    do {
      block = readNumber(in, 3);
      skip(in, (block >> 1 & 3) == REPEATED_BYTE_BLOCK ? 1 : (int) (block >> 3));
    } while ((block & 1) == 0);
    skip(in, (flags & CHECKSUM_FLAG) == 0 ? 0 : Integer.BYTES);

    if (singleSegment) {
      return contentBytes < 0 ? Long.MAX_VALUE : contentBytes;
    }
    long baseBytes = 1L << (10 + (window >> 3));
    return baseBytes + baseBytes / 8 * (window & 7);
  }

  private static long readNumber(ByteBuffer in, int bytes) {
    long number = 0;
    for (int i = 0; i < bytes; i++) {
      number |= Byte.toUnsignedLong(in.get()) << (Byte.SIZE * i);
    }
    return number;
  }

  private static void skip(ByteBuffer in, int bytes) {
    in.position(in.position() + bytes);
  }
}
