package dev.keelson.store.checkpoint;

import dev.keelson.store.disk.Disk;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An empty file whose {@link Disk#stamp} a checkpoint records. A copy of the file has another
 * stamp, so a start can tell that the folder has been copied. Each checkpoint makes a new file,
 * because a tool that restores only what differs would skip a file that never changed.
 */
public record FolderFingerprint(long number, long stamp) {
  private static final Pattern NAME = Pattern.compile("([0-9]{1,18})\\.seal");

  public static String name(long number) {
    return number + ".seal";
  }

  /** The numbers of the fingerprint files among {@code names}. */
  public static List<Long> numbers(List<String> names) {
    return names.stream()
        .map(NAME::matcher)
        .filter(Matcher::matches)
        .map(name -> Long.valueOf(name.group(1)))
        .toList();
  }

  /** The caller syncs the file and its name. */
  public static FolderFingerprint create(Disk disk, long number) throws IOException {
    return new FolderFingerprint(number, disk.createStamped(name(number)));
  }

  public boolean isBroken(Disk disk) throws IOException {
    try {
      return disk.stamp(name(number)) != stamp;
    } catch (NoSuchFileException _) {
      return true;
    }
  }
}
