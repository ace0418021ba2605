package dev.keelson.record.decode;

import java.io.IOException;
import java.nio.ByteBuffer;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import net.jpountz.xxhash.XXHash32;
import net.jpountz.xxhash.XXHashFactory;
import org.jspecify.annotations.Nullable;

/** One LZ4 frame of independent blocks, which is the only kind that Kafka's clients read. */
final class Lz4Blocks extends Unpacker {
  private static final LZ4SafeDecompressor LZ4 = LZ4Factory.fastestInstance().safeDecompressor();
  private static final XXHash32 HASH = XXHashFactory.fastestInstance().hash32();

  private static final int MAGIC = 0x184D2204;
  private static final int CONTENT_CHECKSUM_FLAG = 0x04;
  private static final int CONTENT_SIZE_FLAG = 0x08;
  private static final int BLOCK_CHECKSUM_FLAG = 0x10;
  private static final int OPTIONAL_FLAGS =
      CONTENT_CHECKSUM_FLAG | CONTENT_SIZE_FLAG | BLOCK_CHECKSUM_FLAG;
  private static final int VERSION_1_AND_INDEPENDENT = 0x60;

  private static final int MIN_MATCH_BYTES = 4;

  /** The library refuses a match near the end of its room, and Kafka gives it room to spare. */
  private static final int MARGIN_BYTES = 64;

  private final int flags;
  private final int maxBlockBytes;

  Lz4Blocks(ByteBuffer in, DecodeLimits limits) throws IOException {
    super(in, limits);
    if (takeNumber(4) != MAGIC) {
      throw new IOException("the records are not LZ4");
    }
    int from = take(0);
    flags = (int) takeNumber(1);
    maxBlockBytes =
        switch ((int) takeNumber(1)) {
          case 0x40 -> 64 << 10;
          case 0x50 -> 256 << 10;
          case 0x60 -> 1 << 20;
          case 0x70 -> 4 << 20;
          default -> throw new IOException("the LZ4 frame has an unknown size of block");
        };
    if ((flags & ~OPTIONAL_FLAGS) != VERSION_1_AND_INDEPENDENT) {
      throw new IOException("the LZ4 frame has linked blocks, a dictionary or an unknown version");
    }
    take((flags & CONTENT_SIZE_FLAG) == 0 ? 0 : Long.BYTES);
    if ((HASH.hash(input, from, take(0) - from, 0) >> 8 & 0xff) != takeNumber(1)) {
      throw new IOException("the LZ4 frame's header does not match its checksum");
    }
  }

  @Override
  @Nullable ByteBuffer next() throws IOException {
    int header = (int) takeNumber(4);
    int length = header & Integer.MAX_VALUE;
    if (length == 0) {
      take((flags & CONTENT_CHECKSUM_FLAG) == 0 ? 0 : Integer.BYTES);
      // Kafka's Java client reads only the first.
      boolean _ = hasMoreFrames();
      return null;
    }
    int from = take(length);
    if (length > maxBlockBytes
        || ((flags & BLOCK_CHECKSUM_FLAG) != 0
            && HASH.hash(input, from, length, 0) != (int) takeNumber(4))) {
      throw new IOException("an LZ4 block is too long, or does not match its checksum");
    }
    var block = ByteBuffer.wrap(input, from, length);
    boolean isCompressed = header > 0;
    if (!isCompressed) {
      return block;
    }
    int unpackedBytes = unpackedBytes(block.duplicate());
    if (unpackedBytes > maxBlockBytes) {
      throw new IOException("an LZ4 block unpacks to more than its frame declares");
    } else if (unpackedBytes == 0) {
      limits.refuseInPublish("an LZ4 block is empty");
    }
    ByteBuffer piece = scratch(Math.min(maxBlockBytes, unpackedBytes + MARGIN_BYTES));
    LZ4.decompress(block, piece);
    return piece.flip();
  }

  /**
   * Adds up the lengths of a block's literals and matches. A frame says only how long a block may
   * be, and can say 4 MiB of one that has ten bytes.
   */
  private static int unpackedBytes(ByteBuffer block) {
    int bytes = 0;
    while (true) {
      int token = Byte.toUnsignedInt(block.get());
      int literals = readLength(token >> 4, block);
      block.position(block.position() + literals);
      bytes += literals;
      if (!block.hasRemaining()) {
        return bytes;
      }
      block.getShort(); // How far back the match begins.
      bytes += MIN_MATCH_BYTES + readLength(token & 0xf, block);
    }
  }

  /** A length of 15 or more goes on in further bytes, up to the first that is not 255. */
  private static int readLength(int firstPart, ByteBuffer block) {
    int length = firstPart;
    for (boolean goesOn = firstPart == 0xf; goesOn; ) {
      int part = Byte.toUnsignedInt(block.get());
      length += part;
      goesOn = part == 0xff;
    }
    return length;
  }
}
