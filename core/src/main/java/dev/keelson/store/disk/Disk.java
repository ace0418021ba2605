package dev.keelson.store.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One flat folder of files. Every call may block for minutes, so only disk threads and start-up
 * make them. A power cut may undo any sectors of what has not been synced, and a write that is cut
 * short may end at any byte.
 */
public interface Disk {
  /** The most files that one call of {@link #syncTogether} takes. */
  int MAX_SYNCS_TOGETHER = 512;

  /**
   * Cloud disks count this much as one operation, so a smaller piece would only cost more of them.
   */
  int OPERATION_BYTES = 256 << 10;

  /** An open file. */
  interface File extends Closeable {
    /** Fills {@code into} from its position, stopping short only at the end of the file. */
    void read(ByteBuffer into, long position) throws IOException;

    /** Writes all that remains of {@code from}. */
    void write(ByteBuffer from, long position) throws IOException;

    long size() throws IOException;

    /** Cuts off what lies beyond {@code size}. Like a write, that is durable once synced. */
    void truncate(long size) throws IOException;

    /** Makes the contents and the size durable, but not the name. */
    void sync() throws IOException;
  }

  /**
   * Opens a file for reading and writing, creating it if it is missing. If a write does not reach
   * the device, the file's next sync fails, even if the file was closed in between.
   */
  File openOrCreate(String name) throws IOException;

  /** As {@link #openOrCreate}, for hints, which need no sync. A write may be lost unnoticed. */
  default File openHints(String name) throws IOException {
    return openOrCreate(name);
  }

  /** As {@link #openHints}, but a file that has been deleted is not made again. */
  File openToMend(String name) throws IOException;

  /** Whether a write is waiting for room. It does not block, so any loop may ask. */
  default boolean waitsForRoom() {
    return false;
  }

  /** Opens a file for reading, or throws {@link java.nio.file.NoSuchFileException}. */
  File open(String name) throws IOException;

  /** The names of all files, sorted. */
  List<String> list() throws IOException;

  /** Renames atomically, replacing any file called {@code to}. */
  void rename(String from, String to) throws IOException;

  /**
   * Gives a file's present contents a second name, which must be free. This default makes a copy,
   * for a disk that has no hard links, with zeros for a bad sector. Throws {@link
   * java.nio.file.NoSuchFileException} if there is no such file.
   */
  default void link(String name, String secondName) throws IOException {
    try (File from = open(name);
        File to = openOrCreate(secondName)) {
      ByteBuffer buffer = ByteBuffer.allocate(256 << 10);
      for (long at = 0; at < from.size(); at += buffer.capacity()) {
        new UnreadablePages(this, from).readAround(buffer.clear(), at, (byte) 0);
        to.write(buffer.flip(), at);
      }
    }
  }

  /** Whether the file has a second name, here or elsewhere, under which a change would show too. */
  default boolean isLinked(String name) throws IOException {
    return false;
  }

  /** Deletes a file, if it exists. */
  void delete(String name) throws IOException;

  /** Makes every creation, renaming and deletion so far durable. */
  void syncFolder() throws IOException;

  /** Syncs several files at once, so that their waits overlap. Missing ones are skipped. */
  void syncTogether(List<String> names) throws IOException;

  /** As {@link #syncTogether} and {@link #syncFolder}, whose waits overlap too. */
  void syncWithFolder(List<String> names) throws IOException;

  /** Syncs any number of files, as many at once as it may. */
  default void syncAll(List<String> names) throws IOException {
    for (int i = 0; i < names.size(); i += MAX_SYNCS_TOGETHER) {
      syncTogether(names.subList(i, Math.min(names.size(), i + MAX_SYNCS_TOGETHER)));
    }
  }

  /** As {@link #syncTogether}, for open files. */
  void syncOpenFiles(List<File> files) throws IOException;

  /**
   * Sends a part of a file to the device, and waits for that. It makes nothing durable, but
   * shortens the file's next sync.
   */
  void send(String name, long fromBytes, long bytes) throws IOException;

  /** Keeps a pace: returns about so long after the last call did. Only one thread calls this. */
  void rest(long sinceLastNanos);

  /** Creates an empty file, and returns its {@link #stamp}. */
  long createStamped(String name) throws IOException;

  /**
   * A number that a file from {@link #createStamped} keeps for as long as it is left alone, and
   * that no copy of the file has. Throws {@link java.nio.file.NoSuchFileException} if there is no
   * such file.
   */
  long stamp(String name) throws IOException;

  /**
   * Opens a file of a few bytes that belongs to this folder, but is in the machine's memory. It
   * outlives the process, and is lost at a reboot. Null if there is no place for it.
   */
  @Nullable File openMark() throws IOException;

  long freeBytes() throws IOException;

  /** How many more files can be made; {@code Long.MAX_VALUE} if only their bytes limit that. */
  long freeFiles() throws IOException;

  /** The unit that a power cut leaves either old or new. This never blocks. */
  int sectorBytes();

  /** A buffer that this disk can use without a copy. This never blocks. */
  ByteBuffer allocate(int bytes);
}
