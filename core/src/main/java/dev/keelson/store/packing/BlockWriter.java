package dev.keelson.store.packing;

import dev.keelson.store.disk.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Writes blocks one after another. A block that does not shrink is stored as it is. */
public final class BlockWriter {
  /**
   * A block must shrink to half, unless it is this many times smaller than a whole one. Large
   * blocks are a busy node's, and random letters would cost it a fifth of its CPU to save a third
   * of the bytes.
   */
  private static final int SMALL_BLOCKS_PER_BLOCK = 8;

  private final Disk.File file;
  private final FileStamp stamp;
  private final int blockBytes;
  private final ByteBuffer buffer;
  private final BlockPlaces places = new BlockPlaces();
  private final PackingTries tries;
  private long fileEnd;
  private long fileLimit = Long.MAX_VALUE;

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
    this.tries = new PackingTries(blockBytes, unshrunkBytes);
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
      ByteBuffer stored = toStore(content.slice(content.position(), bytes), at);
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

  private ByteBuffer toStore(ByteBuffer content, long position) {
    int bytes = content.remaining();
    boolean mustFit = fileLimit != Long.MAX_VALUE;
    boolean mustHalve = !mustFit && bytes > blockBytes / SMALL_BLOCKS_PER_BLOCK;
    int mostBytes = mustHalve ? bytes / 2 : Compressor.mostWorthStoring(bytes) - 1;
    ByteBuffer packed =
        mustFit || tries.tries(() -> content, position, bytes)
            ? Compressor.ofThisThread()
                .pack(content.array(), content.arrayOffset(), bytes, mostBytes)
            : null;
    if (packed == null) {
      return content;
    }
    tries.shrank();
    return packed;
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

  /** See {@link PackingTries#unshrunkBytes}. */
  public int unshrunkBytes() {
    return tries.unshrunkBytes();
  }

  public BlockPlaces places() {
    return places;
  }
}
