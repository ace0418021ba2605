package dev.keelson.store.segment;

import dev.keelson.store.disk.Checksum;
import dev.keelson.store.packing.FileStamp;
import java.nio.ByteBuffer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A file of one log's committed entries, each laid out as checksum, length and {@link EntryBody}.
 * What it holds is known from checkpoints, never from the file, so damage cannot move its bounds.
 *
 * <p>A packed segment stores those same bytes in compressed blocks. Positions and {@link #bytes}
 * always count the plain layout, so they do not depend on how a replica has cut its blocks.
 *
 * @param serial tells it from every other segment in the folder
 * @param start at position 0, unless the log's base was moved past damage that could not be
 *     repaired
 * @param createdMillis in the folder's time in service, as is {@code writtenMillis}. Retention goes
 *     by these and not by the times in messages, so that a device with a wrong clock can neither
 *     lose its messages nor keep them for ever.
 * @param packing null for a plain segment
 * @param commandBytes how much of it is entries that hold no message. It is too high after a cut,
 *     and lacks what was written before the folder's last start below feature level 8.
 */
public record Segment(
    long log,
    long serial,
    Point start,
    Point end,
    long createdMillis,
    long writtenMillis,
    @Nullable Packing packing,
    long commandBytes) {
  public static final int RECORD_HEADER_BYTES = 8;

  private static final Pattern NAME =
      Pattern.compile("stream-?[0-9]+-[0-9]+\\.(segment|index|patch|patched)");
  private static final Pattern SEGMENT_NAME =
      Pattern.compile("stream(\\d{1,18})-(\\d{1,18})\\.segment");

  /** A segment of which nothing counts as commands. */
  public Segment(
      long log,
      long serial,
      Point start,
      Point end,
      long createdMillis,
      long writtenMillis,
      @Nullable Packing packing) {
    this(log, serial, start, end, createdMillis, writtenMillis, packing, 0);
  }

  /**
   * The place just before an entry.
   *
   * @param maxTimeMillis the newest time among the entries before it in the segment
   */
  public record Point(long position, long index, long offset, long maxTimeMillis) {
    Point after(ByteBuffer body) {
      return after(body, 0, body.limit());
    }

    Point after(ByteBuffer bytes, int bodyAt, int length) {
      return new Point(
          position + RECORD_HEADER_BYTES + length,
          index + 1,
          offset + EntryBody.records(bytes, bodyAt),
          Math.max(maxTimeMillis, EntryBody.timeMillis(bytes, bodyAt)));
    }
  }

  /** A segment as a write has left it, and the length that its file had before. */
  public record Growth(Segment segment, long fromBytes) {}

  public static boolean isFileName(String name) {
    return NAME.matcher(name).matches();
  }

  /** The serial in a name that {@link #isFileName}; -1 if no segment could have it. */
  public static long serialIn(String name) {
    int from = name.lastIndexOf('-') + 1;
    int to = name.lastIndexOf('.');
    return to - from > 18 ? -1 : Long.parseLong(name, from, to, 10);
  }

  /** For a file that no checkpoint describes, and that may therefore hold any offsets. */
  static Segment ofUnknownExtent(long log, long serial) {
    return new Segment(
        log, serial, new Point(0, 0, 0, 0), new Point(0, 0, Long.MAX_VALUE, 0), 0, 0, null);
  }

  /** The segment in a file of this name, of unknown extent; null if the name is not a segment's. */
  public static @Nullable Segment named(String name) {
    Matcher parts = SEGMENT_NAME.matcher(name);
    return parts.matches()
        ? ofUnknownExtent(Long.parseLong(parts.group(1)), Long.parseLong(parts.group(2)))
        : null;
  }

  public String fileName() {
    return "stream" + log + "-" + serial + ".segment";
  }

  public String indexName() {
    return "stream" + log + "-" + serial + ".index";
  }

  /** A sparse, plain file, for repaired bytes that found no room among the segment's blocks. */
  public String patchName() {
    return "stream" + log + "-" + serial + ".patch";
  }

  public boolean hasFile(String name) {
    return name.equals(fileName()) || name.equals(indexName()) || name.equals(patchName());
  }

  public long firstIndex() {
    return start.index();
  }

  public long firstOffset() {
    return start.offset();
  }

  public long bytes() {
    return end.position();
  }

  public long messageBytes() {
    return bytes() - commandBytes;
  }

  public long fileBytes() {
    return packing == null ? bytes() : packing.fileBytes();
  }

  public boolean isPacked() {
    return packing != null;
  }

  /** See {@link Packing#isCut}. */
  public boolean isCut() {
    return packing != null && packing.isCut();
  }

  FileStamp stamp() {
    return new FileStamp(serial, packing == null ? FileStamp.ANY_MARKER : packing.marker());
  }

  public long lastIndex() {
    return end.index() - 1;
  }

  Segment grownTo(Point point, @Nullable Packing grown, long moreCommandBytes, long nowMillis) {
    long commands = Math.min(commandBytes + moreCommandBytes, point.position());
    return new Segment(log, serial, start, point, createdMillis, nowMillis, grown, commands);
  }

  public Segment cutAt(Point point) {
    Packing cut = packing == null ? null : new Packing(packing.marker(), fileBytes(), true, 0);
    return grownTo(point, cut, 0, writtenMillis);
  }

  public Segment startingAt(Point point) {
    return new Segment(
        log, serial, point, end, createdMillis, writtenMillis, packing, commandBytes);
  }

  /** Mixes in the serial, so that bytes which belong in another segment do not pass. */
  int checksum(Checksum checksum, ByteBuffer bytes, int from, int length) {
    return checksum(checksum.ofOwn(bytes, from, length));
  }

  /** The same, from the plain CRC32C of those bytes. */
  int checksum(int crc) {
    return crc + Long.hashCode(serial);
  }
}
