package dev.keelson.store.packing;

import dev.keelson.store.disk.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;

/** Writes blocks one after another. A block that does not shrink is stored as it is. */
public final class BlockWriter {
  /** Once a block's worth has failed to shrink, only one in so many is tried. */
  private static final int BLOCKS_PER_TRY = 64;

  /**
   * A block must shrink to half, unless it is this many times smaller than a whole one. Large
   * blocks are a busy node's, and random letters would cost it a fifth of its CPU to save a third
   * of the bytes.
   */
  private static final int SMALL_BLOCKS_PER_BLOCK = 8;

  private static final int SAMPLED_BYTES = 256;

  /** A sample of noise has about 162 different values, or 152 among headers. Text has under 100. */
  private static final int VALUES_IN_NOISE = 136;

  /** Even steps could meet the same field of every record. */
  private static final int GOLDEN_RATIO = 0x9e3779b9;

  private final Disk.File file;
  private final FileStamp stamp;
  private final int blockBytes;
  private final ByteBuffer buffer;
  private final BlockPlaces places = new BlockPlaces();
  private long fileEnd;
  private long fileLimit = Long.MAX_VALUE;
  private int unshrunkBytes;

  /**
   * @param buffer gathers blocks for one write, and has room for one at least
   * @param unshrunkBytes what {@link #unshrunkBytes} said when the file was last written, or 0
   */
  public BlockWriter(
      Disk.File file,
      FileStamp stamp,
      long filePosition,
      int blockBytes,
      ByteBuffer buffer,
      int unshrunkBytes) {
    this.file = file;
    this.stamp = stamp;
    this.fileEnd = filePosition;
    this.blockBytes = blockBytes;
    this.buffer = buffer.clear();
    this.unshrunkBytes = unshrunkBytes;
  }

  /** The most that so much content can take in a file, if blocks are half full on average. */
  public static long mostFileBytes(long bytes, int blockBytes) {
    return bytes + Block.HEADER_BYTES * (2 * bytes / blockBytes + 1);
  }

  /** No block will reach beyond this place in the file, so each is packed for any gain. */
  BlockWriter limitedTo(long filePosition) {
    fileLimit = filePosition;
    return this;
  }

  /**
   * Makes blocks of what remains of {@code content}, which is on the heap and belongs at {@code
   * position}. What the limit leaves no room for still remains afterwards.
   *
   * @param beginsItem see {@link PackedFile#itemAfter}
   */
  public void add(ByteBuffer content, long position, boolean beginsItem) throws IOException {
    for (long at = position; content.hasRemaining(); ) {
      int bytes = Math.min(blockBytes, content.remaining());
      ByteBuffer stored = toStore(content.slice(content.position(), bytes));
      var block = new Block(fileEnd, at, bytes, stored.remaining(), beginsItem && at == position);
      if (block.fileEnd() > fileLimit) {
        return;
      } else if (block.fileBytes() > buffer.remaining()) {
        flush();
      }
      block.write(stored, stamp, buffer);
      places.add(block);
      content.position(content.position() + bytes);
      fileEnd = block.fileEnd();
      at = block.end();
    }
  }

  private ByteBuffer toStore(ByteBuffer content) {
    int bytes = content.remaining();
    boolean isDueForTry = unshrunkBytes >= BLOCKS_PER_TRY * blockBytes;
    boolean mustFit = fileLimit != Long.MAX_VALUE;
    boolean lastShrank = unshrunkBytes == 0 && fileEnd > 0;
    boolean tries =
        lastShrank
            || isDueForTry
            || mustFit
            || (unshrunkBytes < blockBytes && !looksLikeNoise(content));
    ByteBuffer packed =
        tries
            ? Compressor.ofThisThread().pack(content.array(), content.arrayOffset(), bytes)
            : null;
    if (packed != null
        && !mustFit
        && bytes > blockBytes / SMALL_BLOCKS_PER_BLOCK
        && packed.limit() > bytes / 2) {
      packed = null;
    }
    unshrunkBytes = packed != null ? 0 : isDueForTry ? bytes : unshrunkBytes + bytes;
    return packed == null ? content : packed;
  }

  /**
   * Whether the content seems to be compressed or encrypted already. A try costs a hundred times as
   * much, and where segments are small or many, most bytes are among a file's first.
   */
  private static boolean looksLikeNoise(ByteBuffer content) {
    var values = new BitSet(1 << Byte.SIZE);
    for (int i = 0; i < SAMPLED_BYTES; i++) {
      long share = Integer.toUnsignedLong(i * GOLDEN_RATIO);
      values.set(Byte.toUnsignedInt(content.get((int) ((share * content.limit()) >>> 32))));
    }
    return values.cardinality() >= VALUES_IN_NOISE;
  }

  /** Writes the blocks that are still in the buffer. */
  public void flush() throws IOException {
    if (buffer.flip().hasRemaining()) {
      file.write(buffer, fileEnd - buffer.limit());
    }
    buffer.clear();
  }

  public long fileEnd() {
    return fileEnd;
  }

  /** How much has been stored as it is of late, which decides when packing is tried again. */
  public int unshrunkBytes() {
    return unshrunkBytes;
  }

  public BlockPlaces places() {
    return places;
  }
}
