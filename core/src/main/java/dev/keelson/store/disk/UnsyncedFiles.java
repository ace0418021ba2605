package dev.keelson.store.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.keelson.os.Libc;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Holds on to the files that were closed with unsynced writes. Linux notes a failed writeback in
 * the file's inode, and may evict an inode that nothing holds. A later sync would then succeed.
 *
 * <p>A file is held by a mapping that is never touched. Descriptors would do as well, but a node
 * can have more unsynced segments than it may open files. Any disk thread may call.
 */
final class UnsyncedFiles {
  /** Linux allows a process 65,530 mappings by default, and the JVM needs some. */
  static final int MAX_FILES = 50_000;

  /** To update the time of access could wait for the disk, with the process's memory locked. */
  private static final int O_NOATIME = 0x40000;

  private static final int PROT_NONE = 0;
  private static final int MAP_PRIVATE = 2;
  private static final long MAP_FAILED = -1;

  private final Libc open = new Libc("open", ADDRESS, JAVA_INT);
  private final Libc close = new Libc("close", JAVA_INT);
  private final Libc mmap =
      Libc.returningLong("mmap", JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
  private final Libc munmap = new Libc("munmap", JAVA_LONG, JAVA_LONG);
  private final Map<Path, Long> addresses = new ConcurrentHashMap<>();
  private final int maxFiles;

  UnsyncedFiles(int maxFiles) {
    this.maxFiles = maxFiles;
  }

  /** The caller has the file open. If this returns false, it must sync the file before closing. */
  boolean hold(Path path) {
    return addresses.computeIfAbsent(path, this::map) != null;
  }

  private @Nullable Long map(Path path) {
    if (addresses.size() >= maxFiles) {
      return null;
    }
    try (var arena = Arena.ofConfined()) {
      int descriptor = open.call(arena.allocateFrom(path.toString()), O_NOATIME);
      long address = mmap.callForLong(0L, 1L, PROT_NONE, MAP_PRIVATE, descriptor, 0L);
      close.call(descriptor);
      return address == MAP_FAILED ? null : address;
    }
  }

  /** The file is gone, or the caller has it open and is about to sync it. */
  void release(Path path) {
    Long address = addresses.remove(path);
    if (address != null) {
      munmap.call(address, 1L);
    }
  }

  void renamed(Path from, Path to) {
    release(to);
    Long address = addresses.remove(from);
    if (address != null) {
      addresses.put(to, address);
    }
  }

  void releaseAll() {
    List.copyOf(addresses.keySet()).forEach(this::release);
  }
}
