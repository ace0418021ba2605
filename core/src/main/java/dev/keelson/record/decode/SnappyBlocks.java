package dev.keelson.record.decode;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.xerial.snappy.Snappy;

/**
 * One bare Snappy block, or blocks in the framing of the Xerial library, which Java's client uses.
 */
final class SnappyBlocks extends Unpacker {
  private static final long XERIAL_MAGIC = 0x82534E4150505900L;
  private static final int XERIAL_HEADER_BYTES = 16;

  /** No block unpacks to this many times its length. */
  private static final int MAX_RATIO = 32;

  private final boolean isFramed;

  SnappyBlocks(ByteBuffer in, DecodeLimits limits) throws IOException {
    super(in, limits);
    isFramed = in.remaining() >= XERIAL_HEADER_BYTES && in.getLong(0) == XERIAL_MAGIC;
    take(isFramed ? XERIAL_HEADER_BYTES : 0);
  }

  @Override
  @Nullable ByteBuffer next() throws IOException {
    if (!in.hasRemaining()) {
      return null;
    }
    int length = isFramed ? Integer.reverseBytes((int) takeNumber(4)) : in.remaining();
    int from = take(length);
    int claimedBytes = Snappy.uncompressedLength(input, from, length);
    long mostBytes = Math.min(DecodeLimits.MAX_HELD_BYTES, (long) MAX_RATIO * length);
    if (claimedBytes <= 0 || claimedBytes > mostBytes) {
      throw new IOException(
          "a Snappy block claims to unpack to %d bytes, and %d is the most"
              .formatted(claimedBytes, mostBytes));
    }
    ByteBuffer piece = scratch(claimedBytes);
    if (piece.hasArray()) {
      return piece.limit(
          Snappy.uncompress(input, from, length, piece.array(), piece.arrayOffset()));
    }
    // The library writes to native memory only what it reads from there.
    try (var arena = Arena.ofConfined()) {
      ByteBuffer block = arena.allocate(length).asByteBuffer().put(0, input, from, length);
      return piece.limit(Snappy.uncompress(block, piece));
    }
  }
}
