package dev.keelson.store.segment;

import dev.keelson.store.StoreSettings;
import dev.keelson.store.disk.Checksum;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.UnreadablePages;
import dev.keelson.store.packing.BlockPlaces;
import dev.keelson.store.packing.BlockWriter;
import dev.keelson.store.packing.PackedFile;
import dev.keelson.store.packing.Stretch;
import dev.keelson.store.packing.UnfilledGaps;
import dev.keelson.store.segment.Segment.Point;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.zip.CRC32C;

/** Lays entries out, and writes them to a segment's files. It serves one job. */
final class SegmentWriter {
  /** Takes whole entries in their plain layout, or a long one piece by piece. */
  private interface Sink {
    void write(ByteBuffer entries, long position, boolean beginsEntry) throws IOException;
  }

  /**
   * Where entries are laid out before they are packed. A loop never has one. It is half a chunk,
   * since a whole one would take a region of the heap to itself.
   */
  private static final ThreadLocal<ByteBuffer> UNPACKED = new ThreadLocal<>();

  private final Disk disk;
  private final Segment segment;
  private final SegmentIndex index;
  private final int chunkBytes;
  private final int blockBytes;

  /** Of the entries that have been laid out. */
  private long commandBytes;

  SegmentWriter(Disk disk, StoreSettings settings, Segment segment) {
    this.disk = disk;
    this.segment = segment;
    this.index = new SegmentIndex(disk, segment, settings.indexStrideBytes());
    this.chunkBytes = settings.chunkBytes();
    this.blockBytes = settings.blockBytes();
  }

  Segment append(Bodies bodies, ByteBuffer buffer, long nowMillis) throws IOException {
    Packing packing = segment.packing();
    if (packing == null) {
      Point end =
          writePlain(segment.end(), bodies, buffer, file -> (run, at, _) -> file.write(run, at));
      return segment.grownTo(end, null, commandBytes, nowMillis);
    }
    try (Disk.File file = disk.openOrCreate(segment.fileName())) {
      var blocks =
          new BlockWriter(
              file,
              segment.stamp(),
              packing.fileBytes(),
              blockBytes,
              buffer,
              packing.unshrunkBytes());
      Point end = layOut(segment.end(), bodies, unpackedBuffer(), blockBytes, blocks::add);
      blocks.flush();
      index.write(blocks.places());
      var grown = new Packing(packing.marker(), blocks.fileEnd(), false, blocks.unshrunkBytes());
      return segment.grownTo(end, grown, commandBytes, nowMillis);
    }
  }

  private ByteBuffer unpackedBuffer() {
    ByteBuffer buffer = UNPACKED.get();
    if (buffer == null || buffer.capacity() != chunkBytes / 2) {
      buffer = ByteBuffer.allocate(chunkBytes / 2);
      UNPACKED.set(buffer);
    }
    return buffer;
  }

  private Point writePlain(
      Point from, Bodies bodies, ByteBuffer buffer, Function<Disk.File, Sink> sinkFor)
      throws IOException {
    Point end;
    try (Disk.File file = disk.openOrCreate(segment.fileName())) {
      end = layOut(from, bodies, buffer, buffer.capacity(), sinkFor.apply(file));
    }
    index.write(new BlockPlaces());
    return end;
  }

  /**
   * Writes good copies of entries over damaged ones, durably. The next check mends a packed
   * segment's index.
   *
   * @param claimsRoom is asked before the patch grows by so many bytes
   * @return false if that was refused
   */
  boolean overwrite(Point from, Bodies bodies, UnfilledGaps gaps, LongPredicate claimsRoom)
      throws IOException {
    boolean[] isWhole = {true};
    try (var contents = new SegmentContents(disk, segment, index.hintFor(from))) {
      PackedFile packed = contents.packed();
      if (packed == null) {
        writePlain(
            from,
            bodies,
            ByteBuffer.allocate(chunkBytes / 2),
            file -> (run, at, _) -> new UnreadablePages(disk, file).overwrite(run, at));
      } else {
        packed.use(gaps);
        int bytes = 0;
        for (int i = 0; i < bodies.count(); i++) {
          bytes += Segment.RECORD_HEADER_BYTES + bodies.length(i);
        }
        try (Disk.File file = disk.openOrCreate(segment.fileName())) {
          PackedFile.Patcher patcher = (part, at) -> isWhole[0] &= patch(part, at, claimsRoom);
          var pages = new UnreadablePages(disk, file);
          Sink sink =
              (copy, at, _) ->
                  packed.mend(
                      copy, at, segment.bytes(), segment.isCut(), pages, blockBytes, patcher);
          layOut(from, bodies, ByteBuffer.allocate(bytes), bytes, sink);
        }
      }
    }
    disk.syncTogether(List.of(segment.fileName()));
    return isWhole[0];
  }

  /**
   * Mends a gap's bad sectors if the patch has all that they held, or every read would try them
   * again. What lies beyond a cut belongs to a set-aside file, which has no patch.
   */
  void zeroIfPatched(Stretch gap) throws IOException {
    if (segment.isCut() && gap.end() > segment.bytes()) {
      return;
    }
    Point from = index.seek(point -> point.position() <= gap.position());
    try (var scanner = new SegmentScanner(disk, segment, from, index.hint(), chunkBytes / 2)) {
      boolean goesOn = true;
      while (goesOn && scanner.at().position() < gap.end()) {
        goesOn = scanner.next() != null;
      }
      if (scanner.isDamaged()) {
        return;
      }
    }
    try (Disk.File file = disk.openOrCreate(segment.fileName())) {
      if (new UnreadablePages(disk, file).zero(gap.filePosition(), gap.fileEnd())) {
        file.sync();
      }
    }
  }

  /** The claim counts the patch's holes too, since not every file system has them for nothing. */
  private boolean patch(ByteBuffer part, long position, LongPredicate claimsRoom)
      throws IOException {
    long length = Math.max(0, SegmentFiles.lengthOf(disk, segment.patchName()));
    if (!claimsRoom.test(Math.max(0, position - length) + part.remaining())) {
      return false;
    }
    try (Disk.File file = disk.openOrCreate(segment.patchName())) {
      new UnreadablePages(disk, file).overwrite(part, position);
      file.sync();
    }
    return true;
  }

  /**
   * Gives the sink runs of up to {@code runBytes}, or single entries that are longer. So a block
   * has whole entries or part of only one, and a repair seldom has just a part of a block.
   */
  private Point layOut(Point from, Bodies bodies, ByteBuffer buffer, int runBytes, Sink sink)
      throws IOException {
    Checksum checksum = new Checksum();
    Point at = from;
    buffer.clear();
    for (int i = 0; i < bodies.count(); i++) {
      int length = bodies.length(i);
      int size = Segment.RECORD_HEADER_BYTES + length;
      if (size > runBytes - buffer.position()) {
        flush(buffer, at, sink);
      }
      Point after;
      if (size <= buffer.remaining()) {
        int start = buffer.position();
        bodies.copy(i, buffer.putInt(0).putInt(length));
        buffer.putInt(
            start,
            segment.checksum(checksum, buffer, start + Integer.BYTES, Integer.BYTES + length));
        after = at.after(buffer, start + Segment.RECORD_HEADER_BYTES, length);
      } else {
        after = layOutInPieces(at, bodies, i, buffer, sink);
      }
      commandBytes += after.offset() == at.offset() ? size : 0;
      index.pass(at, after);
      at = after;
    }
    flush(buffer, at, sink);
    return at;
  }

  /** A whole copy of such an entry, on each of the flush threads, would not fit in a small heap. */
  private Point layOutInPieces(Point at, Bodies bodies, int i, ByteBuffer buffer, Sink sink)
      throws IOException {
    int length = bodies.length(i);
    var crc = new CRC32C();
    buffer.putInt(length);
    for (int from = 0; from < length; buffer.clear()) {
      from += copyPiece(bodies, i, from, buffer);
      crc.update(buffer);
    }
    int from =
        copyPiece(
            bodies, i, 0, buffer.putInt(segment.checksum((int) crc.getValue())).putInt(length));
    Point after = at.after(buffer, Segment.RECORD_HEADER_BYTES, length);
    sink.write(buffer, at.position(), true);
    while (from < length) {
      long position = at.position() + Segment.RECORD_HEADER_BYTES + from;
      from += copyPiece(bodies, i, from, buffer.clear());
      sink.write(buffer, position, false);
    }
    buffer.clear();
    return after;
  }

  /** Adds as much of a body as fits, flips the buffer, and says how much that was. */
  private static int copyPiece(Bodies bodies, int i, int from, ByteBuffer buffer) {
    int bytes = Math.min(buffer.remaining(), bodies.length(i) - from);
    bodies.copy(i, from, bytes, buffer);
    buffer.flip();
    return bytes;
  }

  private static void flush(ByteBuffer buffer, Point end, Sink sink) throws IOException {
    if (buffer.flip().hasRemaining()) {
      sink.write(buffer, end.position() - buffer.limit(), true);
    }
    buffer.clear();
  }

  /** Writes what the segment and its patch have together as one packed file, durably. */
  void copyTo(String name) throws IOException {
    try (var contents = new SegmentContents(disk, segment, 0);
        Disk.File file = disk.openOrCreate(name)) {
      var blocks =
          new BlockWriter(file, segment.stamp(), 0, blockBytes, ByteBuffer.allocate(chunkBytes), 0);
      ByteBuffer buffer = unpackedBuffer();
      for (long at = 0; at < segment.bytes(); at += buffer.capacity()) {
        int bytes = (int) Math.min(buffer.capacity(), segment.bytes() - at);
        try {
          contents.read(buffer.clear().limit(bytes), at);
        } catch (IOException _) {
          // A bad sector may be why there is a patch. The entries' checksums judge the rest.
        }
        blocks.add(buffer.flip(), at, false);
      }
      blocks.flush();
      file.sync();
    }
  }
}
