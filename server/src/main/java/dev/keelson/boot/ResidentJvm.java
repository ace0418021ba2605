package dev.keelson.boot;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.keelson.os.Libc;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.module.ModuleFinder;
import java.nio.file.Files;
import java.nio.file.Path;

/** Brings the parts of the JVM that it would read when first needed into memory, to stay. */
public final class ResidentJvm {
  private static final int MLOCK_NOW = 0;
  private static final int MLOCK_ONFAULT = 1;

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
    var mlock2 = new Libc("mlock2", JAVA_LONG, JAVA_LONG, JAVA_INT);
    try {
      for (String mapping : Files.readAllLines(Path.of("/proc/self/maps"))) {
        if (mapping.contains(" /") && mapping.contains(" r") && !lock(mlock2, mapping)) {
          return false;
        }
      }
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private static boolean lock(Libc mlock2, String mapping) {
    String[] range = mapping.split("[- ]", 3);
    long start = Long.parseUnsignedLong(range[0], 16);
    long bytes = Long.parseUnsignedLong(range[1], 16) - start;
    // Of the JDK's image, only the index is used through its mapping.
    int when = mapping.endsWith("/lib/modules") ? MLOCK_ONFAULT : MLOCK_NOW;
    return mlock2.call(start, bytes, when) == 0;
  }
}
