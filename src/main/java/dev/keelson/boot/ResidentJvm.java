package dev.keelson.boot;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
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
    Linker linker = Linker.nativeLinker();
    var symbol = linker.defaultLookup().find("mlock2");
    if (symbol.isEmpty()) {
      return false;
    }
    var signature = FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
    MethodHandle mlock2 = linker.downcallHandle(symbol.get(), signature);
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

  private static boolean lock(MethodHandle mlock2, String mapping) {
    String[] range = mapping.split("[- ]", 3);
    long start = Long.parseUnsignedLong(range[0], 16);
    long bytes = Long.parseUnsignedLong(range[1], 16) - start;
    // Of the JDK's image, only the index is used through its mapping.
    int when = mapping.endsWith("/lib/modules") ? MLOCK_ONFAULT : MLOCK_NOW;
    try {
      return (int) mlock2.invokeExact(start, bytes, when) == 0;
    } catch (Throwable e) {
      throw new LinkageError("mlock2", e);
    }
  }
}
