package dev.keelson.partition.archive;

import dev.keelson.partition.Partitions;
import dev.keelson.schema.Feature;
import dev.keelson.store.packing.Compressor;
import dev.keelson.store.packing.PackingTries;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Packs or unpacks the blocks of one object, in a job for the bucket. A block is stored packed only
 * if that is shorter, so its two lengths tell which it is.
 */
final class ObjectPacker implements AutoCloseable {
  /**
   * A longer block is a single batch. It is packed only if it halves, which bounds the memory that
   * this takes, and only with {@link Feature#LONG_PACKED_BLOCKS}.
   */
  static final int LONG_BYTES = 2 << 20;

  /** The largest batch, with room for the empty ones that may come before it. */
  private static final int MAX_BYTES = Partitions.MAX_BATCH_BYTES + LONG_BYTES;

  private final PackingTries tries = new PackingTries(Compressor.MAX_BYTES, 0);
  private @Nullable Compressor compressor;
  private long position;

  private boolean packsLongBlocks;

  ObjectPacker packingLongBlocks(boolean isAllowed) {
    packsLongBlocks = isAllowed;
    return this;
  }

  private Compressor compressor() {
    if (compressor == null) {
      compressor = new Compressor();
    }
    return compressor;
  }

  byte[] pack(byte[] content) {
    long at = position;
    position += content.length;
    if (content.length == 0
        || content.length > (packsLongBlocks ? MAX_BYTES : LONG_BYTES)
        || !tries.tries(() -> ByteBuffer.wrap(content), at, content.length)) {
      return content;
    }
    int mostBytes =
        content.length > LONG_BYTES
            ? content.length / 2
            : Compressor.mostWorthStoring(content.length);
    var pieces = new ArrayList<byte[]>();
    int packedBytes = 0;
    for (int from = 0; from < content.length; from += Compressor.MAX_BYTES) {
      int bytes = Math.min(Compressor.MAX_BYTES, content.length - from);
      ByteBuffer piece = compressor().packPiece(content, from, bytes, false);
      if (piece == null || packedBytes + piece.limit() >= mostBytes) {
        return content;
      }
      pieces.add(arrayOf(piece));
      packedBytes += piece.limit();
    }
    tries.shrank();
    var joined = ByteBuffer.allocate(packedBytes);
    pieces.forEach(joined::put);
    return joined.array();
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
