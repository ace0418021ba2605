package dev.keelson.os;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import org.jspecify.annotations.Nullable;

/**
 * One function of the C library that returns a number, for the few system calls that the JDK does
 * not offer. Making one takes milliseconds, so callers keep it. A function that this system lacks
 * returns -1, as a call that failed does.
 */
public final class Libc {
  private final String function;
  private final @Nullable MethodHandle handle;

  /** The handle for an array of arguments, once it has been called. */
  private volatile @Nullable MethodHandle spreader;

  public Libc(String function, MemoryLayout... arguments) {
    this(function, FunctionDescriptor.of(JAVA_INT, arguments));
  }

  @SuppressWarnings("restricted")
  private Libc(String function, FunctionDescriptor signature, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    this.function = function;
    this.handle =
        linker
            .defaultLookup()
            .find(function)
            .map(address -> linker.downcallHandle(address, signature, options))
            .orElse(null);
  }

  /** A function that returns a pointer, for {@link #callForLong}. */
  public static Libc returningLong(String function, MemoryLayout... arguments) {
    return new Libc(function, FunctionDescriptor.of(JAVA_LONG, arguments));
  }

  /** A function that C declares with an ellipsis after its first {@code fixedArguments}. */
  public static Libc variadic(String function, int fixedArguments, MemoryLayout... arguments) {
    return new Libc(
        function,
        FunctionDescriptor.of(JAVA_INT, arguments),
        Linker.Option.firstVariadicArg(fixedArguments));
  }

  /**
   * For a function that is called often, through {@code invokeExact}. Null if this system lacks it.
   */
  public @Nullable MethodHandle handle() {
    return handle;
  }

  public int call(Object... arguments) {
    return (int) callForLong(arguments);
  }

  public long callForLong(Object... arguments) {
    try {
      return handle == null ? -1 : (long) spreaderOf(handle).invokeExact(arguments);
    } catch (Throwable e) {
      throw new LinkageError("cannot call " + function + " in the C library", e);
    }
  }

  /** {@code invokeWithArguments} would make one for each call, which takes microseconds. */
  private MethodHandle spreaderOf(MethodHandle exact) {
    MethodHandle made = spreader;
    if (made == null) {
      made =
          exact
              .asType(exact.type().generic().changeReturnType(long.class))
              .asSpreader(Object[].class, exact.type().parameterCount());
      spreader = made;
    }
    return made;
  }
}
