package dev.keelson.store.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.keelson.loop.Nanos;
import dev.keelson.os.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.TimeUnit;

/** What Linux can tell of a file's past: whether it is a copy. */
final class FileIdentity {
  private static final long RESERVED_BYTES = 16 << 10;

  private static final int AT_FDCWD = -100;
  private static final int O_WRONLY = 1;
  private static final int FALLOC_FL_KEEP_SIZE = 1;
  private static final int STATX_BLOCKS = 0x400;
  private static final int STATX_BTIME = 0x800;

  // Offsets in struct statx.
  private static final int BLOCKS = 48;
  private static final int BTIME = 80;

  private final Libc open = new Libc("open", ADDRESS, JAVA_INT);
  private final Libc close = new Libc("close", JAVA_INT);
  private final Libc fallocate = new Libc("fallocate", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG);
  private final Libc statx = new Libc("statx", JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT, ADDRESS);

  /**
   * Reserves space beyond the end of an empty file, if the file system can. A copy that is written
   * over the file keeps its birth time, but truncates it first, and that frees the space.
   */
  void reserve(Path file) {
    try (var arena = Arena.ofConfined()) {
      int descriptor = open.call(arena.allocateFrom(file.toString()), O_WRONLY);
      fallocate.call(descriptor, FALLOC_FL_KEEP_SIZE, 0L, RESERVED_BYTES);
      close.call(descriptor);
    }
  }

  /**
   * The birth time of a file that still has its reserved space. If the file system keeps no birth
   * time, or the space is gone, it is the time of the inode's last change, which a new owner or
   * mode alters too. No tool can set either time.
   */
  long stamp(Path file) throws IOException {
    MemorySegment status = statx(file, STATX_BTIME | STATX_BLOCKS);
    if (has(status, STATX_BTIME) && 512 * status.get(JAVA_LONG, BLOCKS) >= RESERVED_BYTES) {
      return Nanos.seconds(status.get(JAVA_LONG, BTIME)) + status.get(JAVA_INT, BTIME + 8);
    }
    var changed = (FileTime) Files.getAttribute(file, "unix:ctime");
    if (!has(status, STATX_BLOCKS) && has(statx(file, STATX_BLOCKS), STATX_BLOCKS)) {
      throw new IOException("cannot read the birth time of " + file); // It would pass for a copy.
    }
    return changed.to(TimeUnit.NANOSECONDS);
  }

  /** A call that fails leaves the mask of valid fields empty. */
  private MemorySegment statx(Path path, int fields) {
    try (var arena = Arena.ofConfined()) {
      MemorySegment status = arena.allocate(JAVA_LONG, 32);
      statx.call(AT_FDCWD, arena.allocateFrom(path.toString()), 0, fields, status);
      return MemorySegment.ofArray(status.toArray(JAVA_LONG));
    }
  }

  private static boolean has(MemorySegment status, int field) {
    return (status.get(JAVA_INT, 0) & field) != 0;
  }
}
