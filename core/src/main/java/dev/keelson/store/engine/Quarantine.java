package dev.keelson.store.engine;

import dev.keelson.store.UnusableFolderException;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.UnreadablePages;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets rid of the files that a start has no use for. After damage they may hold the last copy of a
 * message, so they are then given names that the store ignores, and only a person deletes them.
 */
final class Quarantine {
  private static final Logger LOG = LoggerFactory.getLogger(Quarantine.class);

  /** A bad sector may hold anything. While its file is kept, no other file is given that place. */
  private static final byte NOT_BLANK = -1;

  private static final String SUFFIX = ".damaged-";
  private static final Pattern NAME = Pattern.compile(".*\\.damaged-([0-9]{1,9})");

  /**
   * A file that exists from when damage is found until all files are set aside. If this start
   * crashes after committing its checkpoint, only this file tells the next start that there was
   * damage.
   */
  private static final String MARKER = "damage-found";

  private final Disk disk;
  private final ByteBuffer buffer;
  private final String suffix;
  private boolean damaged;

  /** Each start has its own suffix, because the names of segments are used again. */
  Quarantine(Disk disk, List<String> names, int bufferBytes) {
    this.disk = disk;
    this.buffer = ByteBuffer.allocate(bufferBytes);
    this.damaged = names.contains(MARKER);
    int last =
        names.stream()
            .map(NAME::matcher)
            .filter(Matcher::matches)
            .mapToInt(name -> Integer.parseInt(name.group(1)))
            .max()
            .orElse(0);
    this.suffix = SUFFIX + (last + 1);
  }

  /** From here on nothing is deleted, by this start or by the next if this one is cut short. */
  void damageFound() throws IOException {
    if (!damaged) {
      disk.openOrCreate(MARKER).close();
      disk.syncFolder();
      damaged = true;
    }
  }

  void discard(List<String> names) throws IOException {
    for (String name : names) {
      if (damaged && !isBlank(name)) {
        disk.rename(name, name + suffix);
      } else {
        disk.delete(name);
      }
    }
    if (damaged) {
      disk.syncFolder();
    }
  }

  boolean isDamaged() {
    return damaged;
  }

  /** Gives a file that stays in use a second name, which it returns. The caller syncs that. */
  String keep(String name) throws IOException {
    disk.delete(name + suffix);
    disk.link(name, name + suffix);
    return name + suffix;
  }

  /** For files that are about to be replaced, but must keep their names until then. */
  void copyIfDamaged(List<String> names) throws IOException {
    if (!damaged) {
      return;
    }
    for (String name : names) {
      try (Disk.File copy = disk.openOrCreate(name + suffix)) {
        for (long at = 0; read(name, at); at += buffer.capacity()) {
          copy.write(buffer, at);
        }
        copy.sync();
      }
    }
    disk.syncFolder();
  }

  void finish() throws IOException {
    if (damaged) {
      LOG.warn(
          "Because of damage, files in {} have been set aside as *{}N. Keelson neither reads nor"
              + " deletes them, and they may hold the only copy of some messages. Delete them once"
              + " `keelson status` says healthy and no stream lacks anything.",
          disk,
          SUFFIX);
      disk.delete(MARKER);
      disk.syncFolder();
    }
  }

  /** True if it is all zeros, as a spare file of the write-ahead log is. */
  boolean isBlank(String name) throws IOException {
    for (long at = 0; read(name, at); at += buffer.capacity()) {
      while (buffer.hasRemaining()) {
        if (buffer.get() != 0) {
          return false;
        }
      }
    }
    return true;
  }

  /** False at the end of the file. */
  private boolean read(String name, long position) throws IOException {
    try (Disk.File file = disk.open(name)) {
      new UnreadablePages(disk, file).readAround(buffer.clear(), position, NOT_BLANK);
      return buffer.flip().hasRemaining();
    } catch (IOException e) {
      throw UnusableFolderException.unreadable(disk, name, e);
    }
  }
}
