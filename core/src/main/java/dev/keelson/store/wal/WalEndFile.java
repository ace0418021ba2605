package dev.keelson.store.wal;

import dev.keelson.store.disk.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A tiny file that says how far the write-ahead log has been written. It is never synced, and is
 * believed only while the file system stays mounted. It changes with every write to the log, so a
 * tool that puts back an older log either replaces this file too, or leaves it ahead of that log.
 */
public final class WalEndFile {
  private static final String NAME = "wal-end";

  private final Disk.File file;
  private final ByteBuffer bytes;

  /** For one thread at a time. */
  WalEndFile(Disk disk) throws IOException {
    file = disk.openOrCreate(NAME);
    bytes = disk.allocate(Long.BYTES);
  }

  /**
   * Returns a number that stays the same from start to start for as long as nobody has put back an
   * older log.
   */
  public static long check(Disk disk, List<String> names, long recoveredEnd) throws IOException {
    if (names.contains(NAME)) {
      var written = ByteBuffer.allocate(Long.BYTES);
      try (Disk.File file = disk.open(NAME)) {
        file.read(written, 0);
      }
      if (!written.hasRemaining() && written.getLong(0) <= recoveredEnd) {
        return disk.stamp(NAME);
      }
      disk.delete(NAME);
    }
    long stamp = disk.createStamped(NAME);
    try (Disk.File file = disk.openOrCreate(NAME)) {
      file.write(ByteBuffer.allocate(Long.BYTES).putLong(0, recoveredEnd), 0);
    }
    return stamp;
  }

  void write(long end) throws IOException {
    file.write(bytes.clear().putLong(0, end), 0);
  }
}
