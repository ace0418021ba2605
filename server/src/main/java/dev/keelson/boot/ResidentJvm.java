package dev.keelson.boot;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.keelson.os.Libc;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.module.ModuleFinder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Brings the parts of the JVM that it would read when first needed into memory, to stay. */
public final class ResidentJvm {
  private static final int MLOCK_NOW = 0;
  private static final int MLOCK_ONFAULT = 1;
  private static final int MADV_POPULATE_WRITE = 23;

  private ResidentJvm() {}

  /** Loads all of java.base, whose classes the JVM would otherwise read one by one from a file. */
  public static void loadClasses() {
    Module base = Object.class.getModule();
    try (var module = ModuleFinder.ofSystem().find(base.getName()).orElseThrow().open();
        var files = module.list()) {
      for (String file : files.filter(name -> name.matches(".*/.*\\.class")).toList()) {
        Class.forName(base, file.substring(0, file.lastIndexOf('.')).replace('/', '.'));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Locks the files that the JVM has mapped, such as its own code. The kernel could otherwise evict
   * them, and a page fault on the loop would wait for the disk. Returns false where that is not
   * possible: off Linux, or under a low RLIMIT_MEMLOCK.
   */
  public static boolean lock() {
    List<String> mappings;
    try {
      mappings = Files.readAllLines(Path.of("/proc/self/maps"));
    } catch (IOException e) {
      return false;
    }
    // The ahead-of-time cache holds the loops' own classes, so it must not depend on that limit. A
    // page that is made ready for writing becomes a private copy, which no file backs.
    var madvise = new Libc("madvise", JAVA_LONG, JAVA_LONG, JAVA_INT);
    mappings.stream()
        .filter(mapping -> mapping.endsWith(".aot"))
        .forEach(mapping -> call(madvise, mapping, MADV_POPULATE_WRITE));

    var mlock2 = new Libc("mlock2", JAVA_LONG, JAVA_LONG, JAVA_INT);
    // Of the JDK's image, only the index is used through its mapping.
    return mappings.stream()
        .filter(mapping -> mapping.contains(" /") && mapping.contains(" r"))
        .allMatch(
            mapping ->
                call(
                    mlock2, mapping, mapping.endsWith("/lib/modules") ? MLOCK_ONFAULT : MLOCK_NOW));
  }

  private static boolean call(Libc function, String mapping, int how) {
    String[] range = mapping.split("[- ]", 3);
    long start = Long.parseUnsignedLong(range[0], 16);
    return function.call(start, Long.parseUnsignedLong(range[1], 16) - start, how) == 0;
  }
}
