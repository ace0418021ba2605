package dev.keelson.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/**
 * The kernel's table of this process's open files. Linux doubles it when it is full, and the thread
 * that wanted one more file then sleeps for 20 to 40 ms, until no other can be reading the old one.
 * That would be the loop, accepting a client.
 */
final class FileTable {
  private static final int STANDARD_ERROR = 2;
  private static final int F_DUPFD = 0;

  private FileTable() {}

  /** Opens and closes a file with the last of that many numbers. The table never shrinks. */
  static void makeRoomFor(int files) {
    if (!System.getProperty("os.name").equals("Linux")) {
      return;
    }
    Linker linker = Linker.nativeLinker();
    MethodHandle fcntl =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("fcntl"),
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT),
            Linker.Option.firstVariadicArg(2));
    MethodHandle close =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("close"), FunctionDescriptor.of(JAVA_INT, JAVA_INT));
    try {
      int last = (int) fcntl.invokeExact(STANDARD_ERROR, F_DUPFD, files - 1);
      if (last >= 0) {
        var _ = (int) close.invokeExact(last);
      }
    } catch (Throwable e) {
      throw new LinkageError("fcntl", e);
    }
  }
}
