package dev.keelson.record.decode;

import com.github.luben.zstd.ZstdBufferDecompressingStreamNoFinalizer;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Zstandard (RFC 8878). The library keeps a window of what it has unpacked in native memory, and
 * each frame says how large that window must be. So the frames' headers are read first, which also
 * keeps the formats from before version 1.0 away from the library.
 */
final class ZstdFrames extends Unpacker {
  private static final long MAGIC = 0xFD2FB528L;
  private static final long SKIPPABLE_MAGIC = 0x184D2A50L;
  private static final int SINGLE_SEGMENT_FLAG = 0x20;
  private static final int CHECKSUM_FLAG = 0x04;
  private static final int REPEATED_BYTE_BLOCK = 1;

  /**
   * The library skips some checks when it has all of a frame at once, and room for all its content.
   * Java's consumer gives it 128 KiB at a time, so it could refuse a short content in a long frame
   * that passed here.
   */
  private static final int MAX_PADDING_BYTES = 64 << 10;

  private final ZstdBufferDecompressingStreamNoFinalizer stream;

  ZstdFrames(ByteBuffer in, DecodeLimits limits) throws IOException {
    super(in, limits);
    do {
      long magic = takeNumber(4);
      if ((magic & ~0xf) == SKIPPABLE_MAGIC) {
        take((int) takeNumber(4));
      } else if (magic != MAGIC) {
        throw new IOException("the records are not Zstandard");
      } else if (readFrame() > DecodeLimits.MAX_HELD_BYTES) {
        // Only levels above 19 ask for this. Only the part that is written to takes memory.
        limits.holdEverything();
      }
    } while (hasMoreFrames());
    stream = new ZstdBufferDecompressingStreamNoFinalizer(in.rewind());
  }

  /** Moves past one frame, and returns the size of its window. */
  private long readFrame() throws IOException {
    int flags = (int) takeNumber(1);
    boolean singleSegment = (flags & SINGLE_SEGMENT_FLAG) != 0;
    int window = singleSegment ? 0 : (int) takeNumber(1);
    int dictionaryIdBytes = (1 << (flags & 3)) >> 1;
    take(dictionaryIdBytes);
    int sizeFlag = flags >> 6;
    boolean declaresSize = sizeFlag > 0 || singleSegment;
    long contentBytes = takeNumber(declaresSize ? 1 << sizeFlag : 0);

    long block;
    do {
      block = takeNumber(3);
      take((block >> 1 & 3) == REPEATED_BYTE_BLOCK ? 1 : (int) (block >> 3));
    } while ((block & 1) == 0);
    take((flags & CHECKSUM_FLAG) == 0 ? 0 : Integer.BYTES);
    if (declaresSize && in.position() - MAX_PADDING_BYTES > contentBytes) {
      limits.refuseInPublish("a Zstandard frame is far longer than its content");
    }

    if (singleSegment) {
      return contentBytes < 0 ? Long.MAX_VALUE : contentBytes;
    }
    long baseBytes = 1L << (10 + (window >> 3));
    return baseBytes + baseBytes / 8 * (window & 7);
  }

  @Override
  @Nullable ByteBuffer next() throws IOException {
    if (!stream.hasRemaining()) {
      return null;
    }
    ByteBuffer piece = streamScratch();
    int before = in.position();
    if (stream.read(piece) == 0 && in.position() == before && stream.hasRemaining()) {
      throw new IOException("a Zstandard frame is cut short");
    }
    return piece.flip();
  }

  @Override
  void close() {
    stream.close();
  }
}
