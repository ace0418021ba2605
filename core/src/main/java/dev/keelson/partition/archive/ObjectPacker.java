package dev.keelson.partition.archive;

import dev.keelson.store.packing.Compressor;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Packs or unpacks the blocks of one object, in a job for the bucket. A block is stored packed only
 * if that is shorter, so its two lengths tell which it is.
 */
final class ObjectPacker implements AutoCloseable {
  /**
   * A longer block is a single batch, which its producer could compress as well. The limit bounds
   * the memory that packing and unpacking take.
   */
  static final int MAX_BYTES = 2 << 20;

  /** After a block that did not shrink, so many are not tried. */
  private static final int SKIPPED_BLOCKS = 7;

  private @Nullable Compressor compressor;
  private int blocksToSkip;

  private Compressor compressor() {
    if (compressor == null) {
      compressor = new Compressor();
    }
    return compressor;
  }

  byte[] pack(byte[] content) {
    if (content.length > MAX_BYTES || blocksToSkip-- > 0) {
      return content;
    }
    ByteBuffer packed = compressor().pack(content, 0, content.length);
    blocksToSkip = packed == null ? SKIPPED_BLOCKS : 0;
    return packed == null ? content : arrayOf(packed);
  }

  static byte[] arrayOf(ByteBuffer bytes) {
    byte[] copy = new byte[bytes.remaining()];
    bytes.get(bytes.position(), copy);
    return copy;
  }

  /** Null unless the stored block has a content of that length. */
  byte @Nullable [] unpack(byte[] stored, int bytes) {
    if (stored.length == bytes) {
      return stored;
    } else if (bytes < stored.length || bytes > MAX_BYTES) {
      return null;
    }
    byte[] content = new byte[bytes];
    return compressor().unpack(stored, 0, stored.length, content, 0, bytes) ? content : null;
  }

  @Override
  public void close() {
    if (compressor != null) {
      compressor.close();
    }
  }
}
