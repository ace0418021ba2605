package dev.keelson.store.packing;

import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.UnreadablePages;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A packed file's content, as if it were not packed. What no sound block holds reads as the {@code
 * patch} has it, or else as zeros, so the content needs checksums of its own to find that.
 */
public final class PackedFile implements Source {
  /** Takes the part of a repair that cannot go in the packed file. */
  public interface Patcher {
    void write(ByteBuffer content, long position) throws IOException;
  }

  private final BlockFinder finder;
  private final FileStamp stamp;
  private final Source patch;
  private final long hint;
  private final BlockPlaces places = new BlockPlaces();
  private @Nullable UnfilledGaps unfilled;
  private long expectedEnd;
  private double fileShare = 1;
  private @Nullable Stretch current;
  private @Nullable ByteBuffer content;
  private byte[] unpacked = new byte[0];

  /** {@code hint} is from {@link BlockPlaces}, for the first position that will be read. */
  public PackedFile(Source file, long fileBytes, FileStamp stamp, long hint, Source patch) {
    this.finder = new BlockFinder(file, fileBytes, stamp);
    this.stamp = stamp;
    this.hint = hint;
    this.patch = patch;
  }

  /**
   * The length of the content, by the last sound block, and counting any damage after that as it
   * lies, unless it is too short for a block. It is -1 if there is no sound block.
   */
  public static long lengthOf(Source file, long fileBytes, FileStamp stamp) throws IOException {
    var finder = new BlockFinder(file, fileBytes, stamp);
    Stretch last = finder.find(Long.MAX_VALUE, BlockPlaces.UNKNOWN);
    requireNoReadError(finder);
    long restBytes = fileBytes - last.filePosition();
    return last.filePosition() == 0
        ? -1
        : last.position() + (restBytes < Block.LEAST_FILE_BYTES ? 0 : restBytes);
  }

  /** Has searches pass over what is known there, and {@link #mend} keep that true. */
  public void use(UnfilledGaps gaps) {
    unfilled = gaps;
    finder.passOver(gaps.in(stamp.serial()));
  }

  /**
   * Says how far reads will go, so that few operations fetch it all.
   *
   * @param share about how many bytes the file has for each of the content
   */
  public void expect(long endPosition, double share) {
    expectedEnd = endPosition;
    fileShare = share;
  }

  /**
   * Fills all of {@code into}, which is on the heap, even if it then throws an error of reading.
   */
  @Override
  public void read(ByteBuffer into, long position) throws IOException {
    boolean metGap = false;
    IOException patchError = null;
    for (long at = position; into.hasRemaining(); ) {
      Stretch stretch = moveTo(at, into.remaining());
      int bytes = (int) Math.min(into.remaining(), stretch.end() - at);
      if (content != null) {
        into.put(into.position(), content, (int) (at - stretch.position()), bytes);
      } else {
        metGap = true;
        ByteBuffer part = into.slice(into.position(), bytes);
        Arrays.fill(part.array(), part.arrayOffset(), part.arrayOffset() + bytes, (byte) 0);
        try {
          patch.read(part, at);
        } catch (IOException e) {
          patchError = e;
        }
      }
      into.position(into.position() + bytes);
      at += bytes;
    }
    if (patchError != null) {
      throw patchError;
    } else if (metGap) {
      requireNoReadError(finder);
    }
  }

  private static void requireNoReadError(BlockFinder finder) throws IOException {
    IOException error = finder.readError();
    if (error != null) {
      throw error;
    }
  }

  /** Afterwards {@link #content} is that of the stretch, or null for a gap. */
  private Stretch moveTo(long position, int wantedBytes) {
    Stretch last = current;
    if (last != null && position >= last.position() && position < last.end()) {
      return last;
    }
    finder.readAhead((long) (fileShare * (double) Math.max(wantedBytes, expectedEnd - position)));
    Stretch next;
    if (last instanceof Block block && position >= block.end()) {
      next = finder.findAfter(block, position);
    } else {
      next =
          finder.find(
              position,
              last == null
                  ? hint
                  : position < last.position() ? places.before(position) : last.fileEnd());
    }
    content = next instanceof Block block ? unpack(block) : null;
    current = next;
    return next;
  }

  private @Nullable ByteBuffer unpack(Block block) {
    places.add(block);
    ByteBuffer stored = finder.storedBytesOf(block);
    if (stored == null || block.storedBytes() == block.bytes()) {
      return stored;
    } else if (unpacked.length < block.bytes()) {
      unpacked = new byte[Math.min(Block.MAX_BYTES, block.bytes() + block.bytes() / 8)];
    }
    boolean isSound =
        Compressor.ofThisThread()
            .unpack(
                stored.array(), stored.arrayOffset(), stored.limit(), unpacked, 0, block.bytes());
    return isSound ? ByteBuffer.wrap(unpacked) : null;
  }

  /**
   * Fills the gaps from a good copy of some of the content's items, and leaves sound blocks alone.
   * New blocks go where the damaged ones were, and nearly always fit there. They need not, since
   * the copy may end inside a block, or another release of the library may have packed it.
   *
   * @param file the file that is being read
   * @param length of all the content
   * @param isCut whether the file has blocks beyond that. They belong to another name of the file,
   *     so a gap that reaches them is left as it is.
   */
  public void mend(
      ByteBuffer copy,
      long position,
      long length,
      boolean isCut,
      UnreadablePages file,
      int blockBytes,
      Patcher patcher)
      throws IOException {
    long end = position + copy.limit();
    var buffer = ByteBuffer.allocate(Block.HEADER_BYTES + blockBytes);
    for (long at = position; at < end; ) {
      Stretch stretch = moveTo(at, (int) (end - at));
      long to = Math.min(end, stretch.end());
      if (content == null) {
        ByteBuffer part = copy.slice((int) (at - position), (int) (to - at));
        // A gap that could not be read may hide sound blocks, which only their copies may replace.
        boolean isSafe = finder.readError() == null || to == Math.min(length, stretch.end());
        if (at == stretch.position() && isSafe && !(isCut && stretch.end() > length)) {
          if (unfilled != null) {
            unfilled.forget(stamp.serial());
          }
          if (finder.readError() != null) {
            file.zero(stretch.filePosition(), stretch.fileEnd());
          }
          var writer =
              new BlockWriter(file.file(), stamp, stretch.filePosition(), blockBytes, buffer, 0);
          writer.limitedTo(stretch.fileEnd()).add(part, at, at == position);
          writer.flush();
          if (to == length && stretch.end() == Long.MAX_VALUE && !part.hasRemaining()) {
            markEnd(file.file(), writer.fileEnd(), stretch.fileEnd(), length, part);
          } else if (unfilled != null && to < stretch.end() && finder.readError() == null) {
            unfilled.note(stamp.serial(), writer.fileEnd(), stretch.fileEnd());
          }
        }
        if (part.hasRemaining()) {
          patcher.write(part, to - part.remaining());
        }
      }
      at = to;
    }
  }

  /**
   * New blocks may leave slack at the file's end, which {@link #lengthOf} would count as damage. So
   * a block at the very end repeats the content's last byte.
   */
  private void markEnd(Disk.File file, long slackFrom, long fileEnd, long length, ByteBuffer tail)
      throws IOException {
    var last = new Block(fileEnd - Block.LEAST_FILE_BYTES, length - 1, 1, 1, false);
    if (last.filePosition() >= slackFrom) {
      var bytes = ByteBuffer.allocate(last.fileBytes());
      last.write(tail.slice(tail.limit() - 1, 1), stamp, bytes);
      file.write(bytes.flip(), last.filePosition());
    }
  }

  /**
   * The next position at which a sound block begins with an item of the content, such as an entry;
   * or {@code Long.MAX_VALUE}. The writer has said so, and no content can fake that.
   */
  public long itemAfter(long position) {
    long at = position;
    while (at < Long.MAX_VALUE) {
      Stretch stretch = moveTo(at, 0);
      if (stretch instanceof Block block && block.beginsItem() && block.position() > position) {
        return block.position();
      }
      at = stretch.end();
    }
    return at;
  }

  /** In the first gap between two positions of the content. */
  public @Nullable FlippedBit flippedBitBetween(long from, long to) {
    for (long at = from; at < to; ) {
      Stretch stretch = moveTo(at, 0);
      if (stretch instanceof Stretch.Gap) {
        return finder.flippedBitAt(stretch.filePosition(), stretch.fileEnd());
      }
      at = stretch.end();
    }
    return null;
  }

  /** The gaps that reads have met, and that may have a bad sector. Some hold no content. */
  public List<Stretch> unreadableGaps() {
    return List.copyOf(finder.unreadableGaps());
  }

  /** Says that reading has ended, so that its memory can be used again. */
  public void release() {
    current = null;
    content = null;
    finder.giveUpWindow();
  }

  /** Of the blocks that have been read. */
  public BlockPlaces places() {
    return places;
  }
}
