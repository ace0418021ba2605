package dev.keelson.boot;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.module.ModuleFinder;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Locks in memory the files that the JVM has mapped: its code, its shared archive and the classes
 * of the JDK. The kernel would otherwise be free to evict them, all the more when dirty pages pile
 * up, and a page fault on the loop would then wait for the disk.
 */
public final class ResidentJvm {
  private static final int MLOCK_NOW = 0;
  private static final int MLOCK_ONFAULT = 1;
  private static final int PAGE_BYTES = 4_096;

  private ResidentJvm() {}

  /** Returns false where that is not possible: off Linux, or under a low RLIMIT_MEMLOCK. */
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
      touchBaseModule();
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private static boolean lock(MethodHandle mlock2, String mapping) {
    String[] range = mapping.split("[- ]", 3);
    long start = Long.parseUnsignedLong(range[0], 16);
    long bytes = Long.parseUnsignedLong(range[1], 16) - start;
    // Most of the JDK's image is modules that a node never uses.
    int when = mapping.endsWith("/lib/modules") ? MLOCK_ONFAULT : MLOCK_NOW;
    try {
      return (int) mlock2.invokeExact(start, bytes, when) == 0;
    } catch (Throwable e) {
      throw new LinkageError("mlock2", e);
    }
  }

  private static void touchBaseModule() throws IOException {
    var sink = new byte[1];
    try (var module = ModuleFinder.ofSystem().find("java.base").orElseThrow().open();
        var names = module.list()) {
      for (String name : names.toList()) {
        ByteBuffer content = module.read(name).orElseThrow();
        for (int at = 0; at < content.limit(); at += PAGE_BYTES) {
          content.get(at, sink);
        }
        module.release(content);
      }
    }
  }
}
