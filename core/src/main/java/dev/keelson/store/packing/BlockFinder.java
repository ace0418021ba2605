package dev.keelson.store.packing;

import dev.keelson.store.packing.Stretch.Gap;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds a packed file's sound blocks, whatever lies between them. It unpacks nothing. */
final class BlockFinder {
  private static final int LEAST_READ_BYTES = 4 << 10;
  private static final int SEARCH_BYTES = 64 << 10;
  private static final int SECTOR_BYTES = 512;

  private final long fileBytes;
  private final FileStamp stamp;
  private final Set<Gap> unreadableGaps = new LinkedHashSet<>();

  /** A read ahead, behind a block that the last one has cut. */
  private static final int REUSED_BYTES = Block.MAX_BYTES + 2 * SEARCH_BYTES;

  /**
   * To clear a new window costs about as much as to read into it. The reference is weak, so a
   * thread that has stopped reading holds no memory.
   */
  private static final ThreadLocal<WeakReference<ByteBuffer>> UNUSED_WINDOW =
      ThreadLocal.withInitial(() -> new WeakReference<>(null));

  private UnfilledGaps.Span unfilled = UnfilledGaps.Span.NONE;
  private Source file;
  private ByteBuffer window = ByteBuffer.allocate(0);
  private long windowPosition;

  /** A block that has been checked since the window was last filled. */
  private @Nullable Block inWindow;

  private int readAheadBytes = LEAST_READ_BYTES;
  private boolean lastReadFailed;
  private @Nullable IOException readError;

  BlockFinder(Source file, long fileBytes, FileStamp stamp) {
    this.file = file;
    this.fileBytes = fileBytes;
    this.stamp = stamp;
  }

  void passOver(UnfilledGaps.Span span) {
    unfilled = span;
  }

  void readAhead(long bytes) {
    readAheadBytes = Math.clamp(bytes, LEAST_READ_BYTES, Block.MAX_BYTES);
  }

  /** If this is set, a gap may hide blocks that are sound. */
  @Nullable IOException readError() {
    return readError;
  }

  /**
   * The block that holds a position of the content, or else the gap around that.
   *
   * @param hint where a block at or shortly before it lies in the file. It may be wrong.
   */
  Stretch find(long position, long hint) {
    Block hinted = hint < 0 ? null : blockAt(hint);
    return findAfter(
        hinted != null && hinted.position() <= position ? hinted : bisect(position), position);
  }

  /** As {@link #find}, from a block that begins no later, or from the file's start. */
  Stretch findAfter(@Nullable Block earlier, long position) {
    Block last = earlier;
    while (last == null || last.end() <= position) {
      long from = last == null ? 0 : last.fileEnd();
      Block next = firstBetween(from, fileBytes);
      if (overlooksFlippedBit(from, next == null ? fileBytes : next.filePosition())) {
        continue;
      } else if (next == null || next.position() > position) {
        return gapBetween(last, next);
      } else if (next.filePosition() > from) {
        Gap _ = gapBetween(last, next);
      }
      last = next;
    }
    return last;
  }

  /**
   * A file whose marker is not known has been set aside, and nothing repairs it. So it is read as
   * if a flipped bit between two sound blocks were right. The content's checksums judge the result.
   */
  private boolean overlooksFlippedBit(long from, long to) {
    FlippedBit bit =
        stamp.marker() == FileStamp.ANY_MARKER && to > from ? flippedBitAt(from, to) : null;
    if (bit != null) {
      file = bit.mended(file);
      window.limit(0);
      inWindow = null;
    }
    return bit != null;
  }

  /** Notes it too, if it may have a bad sector. */
  private Gap gapBetween(@Nullable Block last, @Nullable Block next) {
    var gap =
        new Gap(
            last == null ? 0 : last.fileEnd(),
            next == null ? fileBytes : next.filePosition(),
            last == null ? 0 : last.end(),
            next == null ? Long.MAX_VALUE : next.position());
    if (readError != null) {
      unreadableGaps.add(gap);
    }
    return gap;
  }

  /** In a gap's first block. That ends where its header says, or else where the gap does. */
  @Nullable FlippedBit flippedBitAt(long at, long gapEnd) {
    Block claimed =
        load(at, Block.HEADER_BYTES)
            ? Block.claimedBy(window, (int) (at - windowPosition), at, stamp)
            : null;
    FlippedBit bit = claimed == null ? null : flippedBitIn(at, claimed.fileBytes());
    return bit != null ? bit : flippedBitIn(at, gapEnd - at);
  }

  private @Nullable FlippedBit flippedBitIn(long at, long bytes) {
    return bytes > Block.HEADER_BYTES
            && bytes <= Block.HEADER_BYTES + Block.MAX_BYTES
            && load(at, (int) bytes)
        ? Block.flippedBitIn(window.slice((int) (at - windowPosition), (int) bytes), at, stamp)
        : null;
  }

  Set<Gap> unreadableGaps() {
    return unreadableGaps;
  }

  private @Nullable Block bisect(long position) {
    Block best = null;
    long low = 0;
    long high = fileBytes;
    while (high - low > LEAST_READ_BYTES) {
      long middle = (low + high) / 2;
      // In long damage it turns back, since the search from the result will go over that anyway.
      Block found = firstBetween(middle, Math.min(high, middle + 2 * Block.MAX_BYTES));
      if (found == null || found.position() > position) {
        high = middle;
      } else {
        best = found;
        low = found.fileEnd();
      }
    }
    return best;
  }

  private @Nullable Block firstBetween(long from, long to) {
    for (long at = from; at < to; ) {
      if (load(at, Block.HEADER_BYTES)) {
        Block block = blockAt(at);
        if (block != null) {
          return block;
        }
        readAheadBytes = Math.max(readAheadBytes, SEARCH_BYTES);
        at = unfilled.skipFrom(nextClaimInWindow(at + 1));
      } else if (lastReadFailed) {
        at = readableAfter(at, to);
      } else {
        break;
      }
    }
    return null;
  }

  /**
   * Where an unreadable place ends. A read that fails can take seconds, so the steps grow. They
   * then shrink again, so that every search finds the same sound blocks.
   */
  private long readableAfter(long failedAt, long to) {
    long bad = failedAt - failedAt % SECTOR_BYTES;
    long stepBytes = SECTOR_BYTES;
    while (bad + stepBytes < to && isUnreadable(bad + stepBytes)) {
      bad += stepBytes;
      stepBytes *= 2;
    }
    for (stepBytes /= 2; stepBytes >= SECTOR_BYTES; stepBytes /= 2) {
      bad += isUnreadable(bad + stepBytes) ? stepBytes : 0;
    }
    return bad + SECTOR_BYTES;
  }

  private boolean isUnreadable(long at) {
    return !load(at, 1) && lastReadFailed;
  }

  private long nextClaimInWindow(long from) {
    int at = (int) (from - windowPosition);
    while (at + Block.HEADER_BYTES <= window.limit()
        && Block.claimedBy(window, at, 0, stamp) == null) {
      at += Block.placesWithoutHeader(window, at);
    }
    return windowPosition + at;
  }

  private @Nullable Block blockAt(long at) {
    Block block =
        load(at, Block.HEADER_BYTES)
            ? Block.claimedBy(window, (int) (at - windowPosition), at, stamp)
            : null;
    inWindow =
        block != null
                && load(at, block.fileBytes())
                && block.isSound(window, (int) (at - windowPosition), stamp)
            ? block
            : null;
    return inWindow;
  }

  /**
   * The block's stored bytes, which are valid until the next call; null if they cannot be read. The
   * search may have moved on since it checked them, so the block is then checked again.
   */
  @Nullable ByteBuffer storedBytesOf(Block block) {
    if (!block.equals(inWindow) && !block.equals(blockAt(block.filePosition()))) {
      return null;
    }
    int at = (int) (block.filePosition() - windowPosition);
    return window.slice(at + Block.HEADER_BYTES, block.storedBytes());
  }

  private static ByteBuffer windowOf(int leastBytes) {
    if (leastBytes < SEARCH_BYTES || leastBytes > REUSED_BYTES) {
      return ByteBuffer.allocate(leastBytes);
    }
    ByteBuffer unused = UNUSED_WINDOW.get().get();
    UNUSED_WINDOW.remove();
    return unused == null ? ByteBuffer.allocate(REUSED_BYTES) : unused;
  }

  /** Leaves the window to this thread's next finder. */
  void giveUpWindow() {
    if (window.capacity() == REUSED_BYTES) {
      UNUSED_WINDOW.set(new WeakReference<>(window));
    }
    window = ByteBuffer.allocate(0);
    inWindow = null;
  }

  /** Makes the window cover some bytes of the file. It reads nothing that it has already. */
  private boolean load(long at, int bytes) {
    lastReadFailed = false;
    long windowEnd = windowPosition + window.limit();
    if (at >= windowPosition && at + bytes <= windowEnd) {
      return true;
    } else if (bytes > fileBytes - at) {
      return false;
    }
    int keptBytes = at >= windowPosition && at < windowEnd ? (int) (windowEnd - at) : 0;
    ByteBuffer kept = window.slice(window.limit() - keptBytes, keptBytes);
    int wanted =
        (int)
            Math.min(
                fileBytes - at, Math.max(bytes + Block.HEADER_BYTES, keptBytes + readAheadBytes));
    window = wanted > window.capacity() ? windowOf(wanted) : window;
    windowPosition = at;
    inWindow = null;
    try {
      file.read(window.clear().limit(wanted).put(kept), at + keptBytes);
    } catch (IOException e) {
      readError = e; // What was read before the error is still good, and the checksums judge it.
      lastReadFailed = true;
    }
    return window.flip().limit() >= bytes;
  }
}
