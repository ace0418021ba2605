package dev.keelson.store.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;

/**
 * The pages of one file that have a bad sector. A write to part of such a page fails, since the
 * kernel must first read the rest. Only a write of the whole page mends it.
 */
public record UnreadablePages(Disk disk, Disk.File file) {
  public static final int SECTORS_PER_PAGE = 8;

  /** More than this in one read is a volume that has failed, or that may yet come back. */
  private static final int MAX_BAD_PAGES = 64;

  private int pageBytes() {
    return SECTORS_PER_PAGE * disk.sectorBytes();
  }

  /** Whether the page that has this position is one of them. */
  public boolean include(long position) throws IOException {
    long start = position - position % pageBytes();
    return start < file.size() && !tryRead(ByteBuffer.allocate(pageBytes()), start);
  }

  /**
   * As {@link Disk.File#read}, but a page with a bad sector reads as {@code filler}. A page counts
   * as bad only if it fails both before and after the disk has read another of the file. Any other
   * error is thrown. Returns whether there was a bad page.
   */
  public boolean readAround(ByteBuffer into, long position, byte filler) throws IOException {
    int start = into.position();
    try {
      file.read(into, position);
      return false;
    } catch (IOException failure) {
      int length = Math.clamp(file.size() - position, 0, into.limit() - start);
      var failed = new LinkedHashMap<Long, ByteBuffer>();
      for (int done = 0, bytes; done < length; done += bytes) {
        long at = position + done;
        bytes = (int) Math.min(length - done, pageBytes() - at % pageBytes());
        ByteBuffer part = into.slice(start + done, bytes);
        if (!tryRead(part, at)) {
          failed.put(at, part);
        }
        if (failed.size() > MAX_BAD_PAGES) {
          throw failure;
        }
      }
      if (!failed.isEmpty() && !hasReadablePage()) {
        throw failure;
      }
      failed.entrySet().removeIf(page -> tryRead(page.getValue().clear(), page.getKey()));
      for (ByteBuffer part : failed.values()) {
        for (part.clear(); part.hasRemaining(); ) {
          part.put(filler);
        }
      }
      into.position(start + length);
      return !failed.isEmpty();
    }
  }

  private boolean hasReadablePage() throws IOException {
    long end = Math.min(file.size(), (MAX_BAD_PAGES + 1L) * pageBytes());
    for (long at = 0; at < end; at += pageBytes()) {
      if (!include(at)) {
        return true;
      }
    }
    return false;
  }

  private boolean tryRead(ByteBuffer into, long position) {
    try {
      file.read(into, position);
      return true;
    } catch (IOException _) {
      return false;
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
