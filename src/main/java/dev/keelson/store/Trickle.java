package dev.keelson.store;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Sends a file's cached writes to the device one small piece at a time. A plain sync queues them
 * all at once, and the write-ahead log's next sync waits behind the lot. This makes nothing
 * durable, and does nothing on a system without Linux's {@code sync_file_range}.
 */
final class Trickle {
  /** Cloud disks count this much as one operation, so pieces cost no more of them. */
  private static final long PIECE_BYTES = Long.getLong("keelson.pieceBytes", 256 << 10);

  /** A large backlog goes in larger pieces, so that it cannot outgrow the trickle. */
  private static final int MAX_PIECES = 64;

  private static final int READ_ONLY = 0;
  private static final int WRITE_AND_WAIT = 2 | 4;

  private final @Nullable MethodHandle open = link("open", ADDRESS, JAVA_INT);
  private final @Nullable MethodHandle close = link("close", JAVA_INT);
  private final @Nullable MethodHandle writeRange =
      link("sync_file_range", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);

  /**
   * A failed write is not reported here. The kernel reports it to each descriptor that was open by
   * then, so the caller must already hold the one that it will sync.
   */
  void send(Path file, long from, long to) {
    long pieceBytes = PIECE_BYTES * Math.ceilDiv(to - from, PIECE_BYTES * MAX_PIECES);
    if (to - from <= PIECE_BYTES || open == null || close == null || writeRange == null) {
      return;
    }
    try (var arena = Arena.ofConfined()) {
      int descriptor = (int) open.invokeExact(arena.allocateFrom(file.toString()), READ_ONLY);
      if (descriptor >= 0) {
        int result = 0;
        for (long at = from - from % pieceBytes; at < to && result == 0; at += pieceBytes) {
          result = (int) writeRange.invokeExact(descriptor, at, pieceBytes, WRITE_AND_WAIT);
        }
        var _ = (int) close.invokeExact(descriptor);
      }
    } catch (Throwable e) {
      throw new IllegalStateException("a call to the C library failed", e);
    }
  }

  @SuppressWarnings("restricted")
  private static @Nullable MethodHandle link(String function, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker
        .defaultLookup()
        .find(function)
        .map(address -> linker.downcallHandle(address, FunctionDescriptor.of(JAVA_INT, arguments)))
        .orElse(null);
  }
}
