package dev.keelson.os;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/** A function of the C library that returns an int. One that the system lacks returns -1. */
public final class Libc {
  private final @Nullable MethodHandle handle;

  @SuppressWarnings("restricted")
  public Libc(String function, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    handle =
        linker
            .defaultLookup()
            .find(function)
            .map(at -> linker.downcallHandle(at, FunctionDescriptor.of(JAVA_INT, arguments)))
            .orElse(null);
  }

  public int call(Object... arguments) {
    try {
      return handle == null ? -1 : (int) handle.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new LinkageError("cannot call the C library", e);
    }
  }
}
