package dev.keelson.store.segment;

import dev.keelson.raft.Entry;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.UnusableFolderException;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.UnreadablePages;
import dev.keelson.store.packing.BlockWriter;
import dev.keelson.store.packing.Stretch;
import dev.keelson.store.packing.UnfilledGaps;
import dev.keelson.store.segment.Segment.Point;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What disk threads do with segments. A file is open only for the length of a job, so the number of
 * open files does not grow with the data.
 */
public final class SegmentFiles {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentFiles.class);

  /**
   * What a read found.
   *
   * @param damage the point before an entry that failed its checksum, if the read met one
   */
  public record Found(
      long firstOffset, List<Entry> entries, @Nullable Point damage, boolean indexIsDamaged) {}

  /** How far a check went, and whether damage stopped it there. */
  public record Checked(Point upTo, boolean damaged) {}

  /** What a read is looking for. */
  public interface Target {
    /** True if what is wanted lies at {@code point} or after it. */
    boolean isAtOrAfter(Point point);

    boolean matches(Entry entry, long firstOffset);
  }

  private final Disk disk;
  private final StoreSettings settings;
  private final int strideBytes;
  private final int chunkBytes;
  private final UnfilledGaps unfilled = new UnfilledGaps();

  public SegmentFiles(Disk disk, StoreSettings settings) {
    this.disk = disk;
    this.settings = settings;
    this.strideBytes = settings.indexStrideBytes();
    this.chunkBytes = settings.chunkBytes();
  }

  /** Adds entries to a segment, through {@code buffer}, and returns it as it then is. */
  public Segment append(Segment segment, Bodies bodies, ByteBuffer buffer, long nowMillis)
      throws IOException {
    return new SegmentWriter(disk, settings, segment).append(bodies, buffer, nowMillis);
  }

  /**
   * As {@link #append}, but null if the file ends in a page that cannot be read. That page may have
   * the last copy of its entries, so it stays as it is, and the log must go on in another segment.
   */
  public @Nullable Segment tryAppend(
      Segment segment, Bodies bodies, ByteBuffer buffer, long nowMillis) throws IOException {
    try {
      return append(segment, bodies, buffer, nowMillis);
    } catch (IOException failure) {
      if (segment.fileBytes() > 0) {
        try (Disk.File file = disk.open(segment.fileName())) {
          if (new UnreadablePages(disk, file).include(segment.fileBytes())) {
            LOG.warn(
                "A log goes on in a new segment, since {} ends in a bad sector. Check the disk.",
                segment.fileName());
            return null;
          }
        }
      }
      throw failure;
    }
  }

  /** The most that a segment's file can grow by, for entries of so many bytes. */
  public long mostFileBytes(long bytes) {
    return BlockWriter.mostFileBytes(bytes, settings.blockBytes());
  }

  /**
   * The first entry that matches, and then as many as keep the payloads within the limit. A damaged
   * entry before it is reported, and passed over if that is possible. A flipped bit is mended, and
   * reported all the same.
   */
  public Found read(Segment segment, Target target, int maxBytes) throws IOException {
    SegmentIndex index = index(segment);
    List<Entry> entries = new ArrayList<>();
    long firstOffset = segment.end().offset();
    Point damage = null;
    long bytes = 0;
    long readAhead = Math.min(chunkBytes / 2, (long) strideBytes + Math.max(0, maxBytes));
    Point from = index.seek(target::isAtOrAfter);
    try (var scanner =
        new SegmentScanner(disk, segment, from, index.hint(), (int) readAhead).using(unfilled)) {
      scanner.expectAbout(likelyBytes(segment, Math.max(0, maxBytes)) + settings.blockBytes());
      while (entries.isEmpty()
          || (bytes < maxBytes
              && bytes + scanner.peekLength() - EntryBody.HEADER_BYTES <= maxBytes)) {
        long offset = scanner.at().offset();
        if (!entries.isEmpty()) {
          scanner.expect((maxBytes - bytes) * 9 / 8); // With room for the entries' headers.
        }
        ByteBuffer body = scanner.next();
        if (body == null) {
          damage = damage == null && scanner.isDamaged() ? scanner.at() : damage;
          if (mendBit(segment, scanner)) {
            Found again = read(segment, target, maxBytes);
            return new Found(again.firstOffset, again.entries, damage, again.indexIsDamaged);
          }
          if (entries.isEmpty()
              && scanner.isDamaged()
              && scanner.stepOverDamage()
              && target.isAtOrAfter(scanner.at())) {
            continue;
          }
          break;
        }
        Entry entry = EntryBody.decode(body);
        if (entries.isEmpty() && !target.matches(entry, offset)) {
          continue;
        }
        firstOffset = Math.min(firstOffset, offset);
        bytes += entry.payload().remaining();
        entries.add(entry);
      }
      return new Found(firstOffset, entries, damage, index.isDamaged());
    }
  }

  /** Where entries are long, the index leads straight to the first, and only whole ones count. */
  private long likelyBytes(Segment segment, int maxBytes) {
    long entries = Math.max(1, segment.end().index() - segment.start().index());
    long meanBytes = (segment.bytes() - segment.start().position()) / entries;
    return meanBytes > strideBytes
        ? Math.max(1, maxBytes / meanBytes) * meanBytes * 33 / 32
        : strideBytes + maxBytes * 9L / 8;
  }

  /**
   * Visits the entries from {@code fromIndex} to the segment's end, or to the first damage. A bad
   * sector is damage, and any other error in reading is thrown. In a packed segment, damage that
   * lies only before them is passed.
   */
  public Checked visit(Segment segment, long fromIndex, Consumer<Entry> visitor)
      throws IOException {
    try (SegmentScanner scanner = scanTo(segment, fromIndex)) {
      while (segment.isPacked() && scanner.isDamaged() && scanner.stepOverDamage()) {
        scanner.skipTo(fromIndex);
      }
      if (!segment.isPacked() || (!scanner.isDamaged() && scanner.at().index() <= fromIndex)) {
        return visit(scanner, visitor);
      }
    }
    // The first of them is damaged or hidden, so the answer is the first damage on the way.
    try (SegmentScanner scanner = scanTo(segment, fromIndex)) {
      return visit(scanner, visitor);
    }
  }

  /**
   * As {@link #visit(Segment, long, Consumer)}, for entries that were added since the segment was
   * {@code earlier}. It reads nothing of what was there then.
   */
  public Checked visitAdded(
      Segment segment, Segment earlier, long fromIndex, Consumer<Entry> visitor)
      throws IOException {
    try (var scanner =
        new SegmentScanner(disk, segment, earlier.end(), earlier.fileBytes(), chunkBytes / 2)) {
      scanner.skipTo(fromIndex);
      return visit(scanner, visitor);
    }
  }

  private static Checked visit(SegmentScanner scanner, Consumer<Entry> visitor) throws IOException {
    for (ByteBuffer body = scanner.next(); body != null; body = scanner.next()) {
      visitor.accept(EntryBody.decode(body));
    }
    scanner.requireNoReadErrorButBadSectors();
    return new Checked(scanner.at(), scanner.isDamaged());
  }

  /**
   * Visits about {@code bytes} of entries, or those up to the segment's end or the first damage, or
   * up to and including the first for which {@code visitor} returns false.
   */
  public Checked visit(Segment segment, Point from, long bytes, Predicate<Entry> visitor)
      throws IOException {
    try (SegmentScanner scanner = scanFrom(segment, from, bytes)) {
      ByteBuffer body;
      while (scanner.at().position() - from.position() < bytes && (body = scanner.next()) != null) {
        if (!visitor.test(EntryBody.decode(body))) {
          break;
        }
      }
      return new Checked(scanner.at(), scanner.isDamaged());
    }
  }

  /** How many files come into being if the segment grows by so much. */
  public int newFiles(Segment segment, long moreBytes) {
    boolean beginsIndex =
        SegmentIndex.fileBytes(segment, segment.bytes(), strideBytes) == 0
            && SegmentIndex.fileBytes(segment, segment.bytes() + moreBytes, strideBytes) > 0;
    return (segment.bytes() == 0 ? 1 : 0) + (beginsIndex ? 1 : 0);
  }

  /** The length of a file, or -1 if it is missing. */
  public long lengthOf(String name) throws IOException {
    return lengthOf(disk, name);
  }

  static long lengthOf(Disk disk, String name) throws IOException {
    try (Disk.File file = disk.open(name)) {
      return file.size();
    } catch (NoSuchFileException _) {
      return -1;
    } catch (IOException e) {
      throw UnusableFolderException.unreadable(disk, name, e);
    }
  }

  /**
   * Cuts off what the segment's files hold beyond its end. Returns whether the index was cut, which
   * must then be synced: slots that a power cut brought back might not fit the entries to come.
   */
  public boolean cutBack(Segment segment) throws IOException {
    if (cutBack(segment.fileName(), segment.fileBytes()) && segment.isPacked()) {
      cutBack(segment.patchName(), segment.bytes());
    }
    return cutBack(
        segment.indexName(), SegmentIndex.fileBytes(segment, segment.bytes(), strideBytes));
  }

  private boolean cutBack(String name, long length) throws IOException {
    if (lengthOf(name) <= length) {
      return false;
    }
    try (Disk.File file = disk.openOrCreate(name)) {
      file.truncate(length);
    }
    return true;
  }

  public boolean isShort(Segment segment) {
    return isShort(segment.fileName(), segment.fileBytes());
  }

  private boolean isShort(String name, long bytes) {
    try (Disk.File file = disk.open(name)) {
      return file.size() < bytes;
    } catch (IOException missing) {
      return true;
    }
  }

  /** Whether the segment and its index have their full lengths, so that a repair takes no room. */
  private boolean isAllThere(Segment segment) {
    long indexBytes = SegmentIndex.fileBytes(segment, segment.bytes(), strideBytes);
    return !isShort(segment) && (indexBytes == 0 || !isShort(segment.indexName(), indexBytes));
  }

  /**
   * Verifies about {@code bytes} of entries. If the disk {@code hasRoom}, it rewrites their part of
   * the index if that is wrong, and mends the bad sectors that no entry needs.
   */
  public Checked check(Segment segment, Point from, long bytes, boolean hasRoom)
      throws IOException {
    SegmentIndex index = index(segment);
    try (SegmentScanner scanner = scanFrom(segment, from, bytes)) {
      Point before = from;
      while (before.position() - from.position() < bytes && scanner.next() != null) {
        index.pass(before, scanner.at());
        before = scanner.at();
      }
      if (hasRoom) {
        index.writeIfDifferent(scanner.places());
      }
      if (hasRoom && !scanner.isDamaged()) {
        for (Stretch gap : scanner.unreadableGaps()) {
          new SegmentWriter(disk, settings, segment).zeroIfPatched(gap);
        }
      }
      mendBit(segment, scanner);
      return new Checked(before, scanner.isDamaged());
    }
  }

  /**
   * Overwrites entries in place with a peer's copies, which works because an entry is the same
   * bytes on every replica. Returns the point from which the segment should be checked again. If
   * earlier damage hides the place of the entries, nothing is written, and that damage is the point
   * returned.
   *
   * @param claimsRoom is asked before a file grows by so many bytes. If it refuses, the result is
   *     empty.
   */
  public Optional<Point> repair(Segment segment, List<Entry> entries, LongPredicate claimsRoom)
      throws IOException {
    Point from;
    try (SegmentScanner scanner = scanTo(segment, entries.getFirst().index())) {
      from = scanner.at();
      if (scanner.isDamaged()) {
        return Optional.of(from);
      }
    }
    List<ByteBuffer> bodies = new ArrayList<>();
    Point at = from;
    for (Entry entry : entries) {
      ByteBuffer body = EntryBody.encode(entry, at.offset());
      at = at.after(body);
      if (at.position() > segment.bytes()) {
        break;
      }
      bodies.add(body);
    }
    boolean isWritten =
        (isAllThere(segment) || claimsRoom.test(mostFileBytes(at.position() - from.position())))
            && new SegmentWriter(disk, settings, segment)
                .overwrite(from, Bodies.of(bodies), unfilled, claimsRoom);
    return isWritten ? Optional.of(from) : Optional.empty();
  }

  /** Gives all that a segment holds a second name, under which it is a single file. */
  public void link(Segment segment, String name) throws IOException {
    if (segment.isPacked() && lengthOf(segment.patchName()) >= 0) {
      String draft = segment.patchName() + "ed";
      disk.delete(draft);
      new SegmentWriter(disk, settings, segment).copyTo(draft);
      disk.rename(draft, name);
    } else {
      disk.link(segment.fileName(), name);
    }
  }

  /** The point before the entry {@code index}, or before damage that hides that point. */
  public Point pointBefore(Segment segment, long index) throws IOException {
    try (SegmentScanner scanner = scanTo(segment, index)) {
      scanner.requireNoReadError();
      return scanner.at();
    }
  }

  public void delete(Segment segment) throws IOException {
    unfilled.forget(segment.serial());
    disk.delete(segment.fileName());
    disk.delete(segment.indexName());
    if (segment.isPacked()) {
      disk.delete(segment.patchName());
    }
  }

  /** Returns whether the first damage from this entry on was a flipped bit, and is now mended. */
  public boolean mendBit(Segment segment, long index) throws IOException {
    try (SegmentScanner scanner = scanTo(segment, index)) {
      scanner.skipTo(Long.MAX_VALUE);
      return mendBit(segment, scanner);
    }
  }

  private boolean mendBit(Segment segment, SegmentScanner scanner) {
    return scanner.isDamaged()
        && new BitMender(disk, segment, index(segment), chunkBytes / 2).mend(scanner);
  }

  private SegmentScanner scanTo(Segment segment, long index) {
    SegmentIndex slots = index(segment);
    Point from =
        index <= segment.firstIndex()
            ? segment.start()
            : slots.seek(point -> point.index() <= index);
    var scanner =
        new SegmentScanner(disk, segment, from, slots.hint(), chunkBytes / 2).using(unfilled);
    scanner.skipTo(index);
    return scanner;
  }

  private SegmentScanner scanFrom(Segment segment, Point from, long bytes) {
    var scanner =
        new SegmentScanner(disk, segment, from, index(segment).hintFor(from), chunkBytes / 2)
            .using(unfilled);
    scanner.expectAbout(settings.blockBytes() + bytes);
    return scanner;
  }

  private SegmentIndex index(Segment segment) {
    return new SegmentIndex(disk, segment, strideBytes);
  }
}
