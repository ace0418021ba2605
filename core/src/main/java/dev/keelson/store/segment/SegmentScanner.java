package dev.keelson.store.segment;

import dev.keelson.store.UnusableFolderException;
import dev.keelson.store.disk.Checksum;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.UnreadablePages;
import dev.keelson.store.packing.BlockPlaces;
import dev.keelson.store.packing.FlippedBit;
import dev.keelson.store.packing.PackedFile;
import dev.keelson.store.packing.Stretch;
import dev.keelson.store.packing.UnfilledGaps;
import dev.keelson.store.segment.Segment.Point;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Walks through a segment on a disk thread, checking every entry. A file that is missing, short or
 * unreadable stops it as damage does, since writing a peer's copy over the place mends each and
 * loses nothing. A caller that would give entries up must {@link #requireNoReadError} first.
 */
final class SegmentScanner implements Closeable {
  private final Disk disk;
  private final Segment segment;
  private final int readAheadBytes;
  private final Checksum checksum = new Checksum();
  private final SegmentContents contents;
  private boolean hasRead;
  private ByteBuffer window = ByteBuffer.allocate(0);
  private long windowPosition;
  private long wantedEndPosition = Long.MAX_VALUE;
  private Point at;
  private boolean damaged;
  private @Nullable IOException readError;

  SegmentScanner(Disk disk, Segment segment, Point from, long hint, int readAheadBytes) {
    this(disk, segment, from, new SegmentContents(disk, segment, hint), readAheadBytes);
  }

  SegmentScanner(
      Disk disk, Segment segment, Point from, SegmentContents contents, int readAheadBytes) {
    this.disk = disk;
    this.segment = segment;
    this.readAheadBytes = readAheadBytes;
    this.contents = contents;
    this.at = from;
  }

  /** Says about how much will be taken in all. A packed segment is read ahead by that. */
  void expectAbout(long bytes) {
    PackedFile packed = contents.packed();
    if (packed != null) {
      packed.expect(at.position() + bytes, segment.fileBytes() / (double) segment.bytes());
    }
  }

  /** See {@link PackedFile#use}. */
  SegmentScanner using(UnfilledGaps gaps) {
    PackedFile packed = contents.packed();
    if (packed != null) {
      packed.use(gaps);
    }
    return this;
  }

  /** Of the blocks that it has passed. */
  BlockPlaces places() {
    return contents.places();
  }

  /** See {@link PackedFile#unreadableGaps}. */
  List<Stretch> unreadableGaps() {
    PackedFile packed = contents.packed();
    return packed == null ? List.of() : packed.unreadableGaps();
  }

  /** The point before the next entry, or before the damaged one. */
  Point at() {
    return at;
  }

  /** Says that little more than these next bytes will be taken, so that no more are read ahead. */
  void expect(long bytes) {
    wantedEndPosition = at.position() + bytes;
  }

  boolean isDamaged() {
    return damaged;
  }

  /** The single bit of a packed file that may be all that is wrong with the damaged entry. */
  @Nullable FlippedBit flippedBit() {
    PackedFile packed = contents.packed();
    if (packed == null || !damaged || readError != null) {
      return null;
    }
    long end = at.position() + Segment.RECORD_HEADER_BYTES + EntryBody.MAX_BYTES;
    return packed.flippedBitBetween(at.position(), Math.min(end, segment.bytes()));
  }

  /** Throws if what seems to be damage may be only an error in reading. */
  void requireNoReadError() throws IOException {
    if (damaged && readError != null) {
      throw UnusableFolderException.unreadable(disk, segment.fileName(), readError);
    }
  }

  /** As {@link #requireNoReadError}, but a bad sector is damage, since it will never be read. */
  void requireNoReadErrorButBadSectors() throws IOException {
    if (damaged && readError != null && !hasBadSector()) {
      requireNoReadError();
    }
  }

  private boolean hasBadSector() {
    try (Disk.File file = disk.open(segment.fileName())) {
      var pages = new UnreadablePages(disk, file);
      var bytes = ByteBuffer.allocate(readAheadBytes);
      long from = segment.isPacked() ? 0 : at.position();
      for (; from < segment.fileBytes(); from += bytes.capacity()) {
        if (pages.readAround(bytes.clear(), from, (byte) 0)) {
          return true;
        }
      }
      return false;
    } catch (IOException _) {
      return false;
    }
  }

  /** The next entry's body, which the caller may keep; null at the end, or at damage. */
  @Nullable ByteBuffer next() {
    if (damaged || at.position() >= segment.bytes()) {
      return null;
    }
    ByteBuffer body = readBody();
    if (body == null || !EntryBody.fits(body, at.index(), at.offset())) {
      damaged = true;
      return null;
    }
    at = at.after(body);
    return body;
  }

  /**
   * Goes on after the damaged entry, if its length leads to a sound one with the next index, or
   * else at the next block that begins with one. There is no search for an entry, since a message
   * could pose as one. The point then has no time.
   */
  boolean stepOverDamage() {
    Point damage = at;
    damaged = false;
    long position = at.position() + Segment.RECORD_HEADER_BYTES + Math.max(0, peekLength());
    boolean goesOn = goOnAt(position, damage, damage.index() + 1);
    PackedFile packed = contents.packed();
    for (position = damage.position(); !goesOn && packed != null && position < segment.bytes(); ) {
      position = packed.itemAfter(position);
      goesOn = position < segment.bytes() && goOnAt(position, damage, segment.lastIndex());
    }
    damaged = !goesOn;
    at = goesOn ? at : damage;
    return goesOn;
  }

  private boolean goOnAt(long position, Point damage, long highestIndex) {
    at = new Point(position, 0, 0, 0);
    ByteBuffer body = readBody();
    if (body == null || body.limit() < EntryBody.HEADER_BYTES) {
      return false;
    }
    at = new Point(position, EntryBody.index(body), EntryBody.offset(body, 0), Long.MAX_VALUE);
    return at.index() > damage.index()
        && at.index() <= highestIndex
        && at.offset() >= damage.offset()
        && EntryBody.fits(body, at.index(), at.offset());
  }

  /** Moves on to the entry {@code index}, unless damage is in the way. */
  void skipTo(long index) {
    boolean more = true;
    while (more && at.index() < index) {
      more = next() != null;
    }
  }

  /** The length that the next entry's body claims to have; 0 if it has none. It is not checked. */
  int peekLength() {
    return !damaged && load(Segment.RECORD_HEADER_BYTES)
        ? window.getInt(start() + Integer.BYTES)
        : 0;
  }

  private @Nullable ByteBuffer readBody() {
    int header = Segment.RECORD_HEADER_BYTES;
    if (!load(header)) {
      return null;
    }
    int length = window.getInt(start() + Integer.BYTES);
    if (length < 0 || length > EntryBody.MAX_BYTES || !load(header + length)) {
      return null;
    }
    int actual =
        segment.checksum(checksum, window, start() + Integer.BYTES, Integer.BYTES + length);
    return actual == window.getInt(start()) ? window.slice(start() + header, length) : null;
  }

  private int start() {
    return (int) (at.position() - windowPosition);
  }

  /** Makes the window cover the next {@code bytes}. Each window is new, as bodies point into it. */
  private boolean load(int bytes) {
    if (at.position() >= windowPosition
        && at.position() + bytes <= windowPosition + window.limit()) {
      return true;
    }
    long left = segment.bytes() - at.position();
    if (bytes > left) {
      return false;
    }
    windowPosition = at.position();
    int capacity = (int) Math.min(left, windowBytes(bytes));
    window = ByteBuffer.allocate(0);
    try {
      hasRead = true;
      // The segment's length may be forged too, so a long entry gets no more than the file has.
      if (bytes <= readAheadBytes || contents.mayReach(windowPosition + bytes)) {
        window = ByteBuffer.allocate(capacity);
        contents.read(window, windowPosition);
      }
    } catch (IOException e) {
      readError = e; // What was read before the error is still good, and the checksums judge it.
    }
    return window.flip().limit() >= bytes;
  }

  /**
   * Each read costs a volume one operation, but an entry that a window cuts off is read again. So a
   * window ends where entries of this size would, with just the next one's header. The first window
   * is small, since the sizes are not known yet.
   */
  private int windowBytes(int wanted) {
    int smallBytes = readAheadBytes / 16;
    int bytes =
        !hasRead
            ? smallBytes
            : Math.clamp(wantedEndPosition - at.position(), smallBytes, readAheadBytes);
    int entries = wanted > readAheadBytes / 4 ? 1 : Math.max(1, bytes / wanted);
    return entries * wanted + Segment.RECORD_HEADER_BYTES;
  }

  @Override
  public void close() throws IOException {
    contents.close();
  }
}
