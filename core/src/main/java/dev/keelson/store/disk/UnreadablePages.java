package dev.keelson.store.disk;

import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The pages of one file that have a bad sector. A write to part of such a page fails, since the
 * kernel must first read the rest. Only a write of the whole page mends it.
 */
public record UnreadablePages(Disk disk, Disk.File file) {
  public static final int SECTORS_PER_PAGE = 8;

  private int pageBytes() {
    return SECTORS_PER_PAGE * disk.sectorBytes();
  }

  /** Whether the page that has this position is one of them. */
  public boolean include(long position) throws IOException {
    long start = position - position % pageBytes();
    if (start >= file.size()) {
      return false;
    }
    try {
      file.read(ByteBuffer.allocate(pageBytes()), start);
      return false;
    } catch (IOException _) {
      return true;
    }
  }

  /**
   * Writes zeros over those that have a part of the range, which checksums then show as damage. The
   * file may grow to the end of its last page. Returns whether there were any.
   */
  public boolean zero(long from, long to) throws IOException {
    boolean found = false;
    long end = Math.min(to, file.size());
    for (long start = from - from % pageBytes(); start < end; start += pageBytes()) {
      if (include(start)) {
        file.write(ByteBuffer.allocate(pageBytes()), start);
        found = true;
      }
    }
    return found;
  }

  /**
   * As {@link Disk.File#write}, but gives up the rest of any unreadable page that is in the way. So
   * it is only for files whose contents can be had again. Returns whether it gave anything up.
   */
  public boolean overwrite(ByteBuffer bytes, long position) throws IOException {
    ByteBuffer again = bytes.duplicate();
    try {
      file.write(bytes, position);
      return false;
    } catch (IOException failure) {
      if (!zero(position, position + again.remaining())) {
        throw failure;
      }
      file.write(again, position);
      bytes.position(bytes.limit());
      return true;
    }
  }
}
