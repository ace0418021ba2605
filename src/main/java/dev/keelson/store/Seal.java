package dev.keelson.store;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An empty file whose {@link Disk#stamp} a checkpoint records, so that copying the folder breaks
 * it. Each checkpoint has its own: a tool that restores only what differs would pass over one that
 * never changed.
 */
record Seal(long number, long stamp) {
  private static final Pattern NAME = Pattern.compile("([0-9]{1,18})\\.seal");

  static String name(long number) {
    return number + ".seal";
  }

  /** The numbers of the seals among {@code names}. */
  static List<Long> numbers(List<String> names) {
    return names.stream()
        .map(NAME::matcher)
        .filter(Matcher::matches)
        .map(name -> Long.valueOf(name.group(1)))
        .toList();
  }

  /** The caller syncs the file and its name. */
  static Seal create(Disk disk, long number) throws IOException {
    return new Seal(number, disk.createSeal(name(number)));
  }

  boolean isBroken(Disk disk) throws IOException {
    try {
      return disk.stamp(name(number)) != stamp;
    } catch (NoSuchFileException _) {
      return true;
    }
  }
}
