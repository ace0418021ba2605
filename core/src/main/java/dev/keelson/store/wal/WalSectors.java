package dev.keelson.store.wal;

import dev.keelson.store.disk.Checksum;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.UnreadablePages;
import java.nio.ByteBuffer;

/**
 * How a frame lies in sectors, so that damage can be told from a write that never finished. A frame
 * has its sectors to itself, and each is laid out as:
 *
 * <pre>mark | contents | checksum of both | mark again</pre>
 *
 * Marks rise along the log. A sector that a write has not reached, or not to its end, therefore
 * still has a lower one at one end at least: zero in a new file, an earlier frame's in a reused
 * one. A sector that fails its checksum and has no such mark was changed by something else.
 */
final class WalSectors {
  /** What has become of one sector of a frame. */
  enum State {
    SOUND,
    UNFINISHED,
    DAMAGED
  }

  /** What a frame stores after its header. */
  interface Stored {
    void copy(int from, int length, ByteBuffer into);
  }

  /**
   * Stands for each byte of a sector that cannot be read. It makes a mark that no log reaches, so
   * the sector is damaged. Zeros would pass for a write that never finished.
   */
  static final byte UNREADABLE = -1;

  /** A file system caches and writes blocks of 4 KB. */
  private static final int MARK_BYTES = Long.BYTES;

  private static final int TRAILER_BYTES = Integer.BYTES + MARK_BYTES;

  /**
   * Marks are stored multiplied by this, so that a changed one does not look like a lower one. Any
   * single flipped bit moves a mark by more than 2^58.
   */
  private static final long SCRAMBLE = 0x9e3779b97f4a7c15L;

  private static final long UNSCRAMBLE = 0xf1de83e19937733dL;

  final int sectorBytes;
  final int pageBytes;
  final int contentBytes;
  private final byte[] zeros;
  private final Checksum checksum = new Checksum();

  /** For one thread at a time. */
  WalSectors(Disk disk) {
    this.sectorBytes = disk.sectorBytes();
    this.pageBytes = UnreadablePages.SECTORS_PER_PAGE * sectorBytes;
    this.contentBytes = sectorBytes - MARK_BYTES - TRAILER_BYTES;
    this.zeros = new byte[pageBytes];
  }

  /** The space that a frame that stores {@code length} bytes takes in its file. */
  int size(int length) {
    return Math.ceilDiv(WalFrame.HEADER_BYTES + length, contentBytes) * sectorBytes;
  }

  /** Lays out as many of a frame's sectors as fit in {@code into}, from number {@code first} on. */
  void encode(WalFrame frame, long position, int first, Stored stored, ByteBuffer into) {
    int next = Math.max(0, first * contentBytes - WalFrame.HEADER_BYTES);
    int end = frame.length();
    for (int index = first; next < end && into.hasRemaining(); index++) {
      int start = into.position();
      int contentsEnd = start + MARK_BYTES + contentBytes;
      long mark = mark(position, index);
      into.putLong(mark);
      if (index == 0) {
        frame.put(into);
      }
      int piece = Math.min(end - next, contentsEnd - into.position());
      stored.copy(next, piece, into);
      next += piece;
      if (next == end) {
        into.put(zeros, 0, contentsEnd - into.position());
      }
      into.putInt(checksum(into, start)).putLong(mark);
    }
  }

  /**
   * Adds zeros up to the end of the page, if the sectors in {@code bytes}, to be written at {@code
   * offset}, begin one. Otherwise the kernel would have to read that page, unless it were cached.
   * The zeros are no part of the frame: they mark unwritten sectors, and the next frame begins in
   * them.
   */
  void padPage(ByteBuffer bytes, long offset) {
    int inLastPage = (int) ((offset + bytes.position()) % pageBytes);
    if (inLastPage > 0 && inLastPage <= bytes.position()) {
      bytes.limit(bytes.capacity()).put(zeros, 0, pageBytes - inLastPage);
    }
  }

  /**
   * Classifies the sector at {@code at}, expecting number {@code index} of the frame at {@code
   * position}.
   */
  State classify(ByteBuffer bytes, int at, long position, int index) {
    long first = bytes.getLong(at);
    long last = bytes.getLong(at + sectorBytes - MARK_BYTES);
    if (first == mark(position, index) && isWhole(bytes, at)) {
      return State.SOUND;
    }
    return isOlder(first, position) || isOlder(last, position) ? State.UNFINISHED : State.DAMAGED;
  }

  /** Whether the sector at {@code at} is as some frame wrote it. */
  boolean isWhole(ByteBuffer bytes, int at) {
    return checksum(bytes, at) == bytes.getInt(at + sectorBytes - TRAILER_BYTES);
  }

  ByteBuffer contents(ByteBuffer bytes, int at) {
    return bytes.slice(at + MARK_BYTES, contentBytes);
  }

  private int checksum(ByteBuffer bytes, int at) {
    return checksum.ofOwn(bytes, at, sectorBytes - TRAILER_BYTES);
  }

  /**
   * The mark of a frame's sector. A frame has more bytes than sectors, so none of its marks exceeds
   * the position of the next frame.
   */
  private static long mark(long position, int index) {
    return (position + 1 + index) * SCRAMBLE;
  }

  private static boolean isOlder(long mark, long position) {
    return Long.compareUnsigned(mark * UNSCRAMBLE, position) <= 0;
  }
}
