package dev.keelson.store.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.keelson.loop.Nanos;
import dev.keelson.os.Libc;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;

/**
 * Sends a file's cached writes to the device in small pieces, at a pace. A plain sync queues them
 * all at once. The write-ahead log's next sync then waits behind the lot, or for a volume whose
 * throughput is capped to be allowed more. This makes nothing durable.
 */
final class PacedWriteback {
  /** Up to this much time that went in a sync, or in oversleeping, is made up afterwards. */
  private static final long MADE_UP_NANOS = Nanos.millis(25);

  private static final int READ_ONLY = 0;
  private static final int WRITE_AND_WAIT = 2 | 4;

  private final Libc open = new Libc("open", ADDRESS, JAVA_INT);
  private final Libc close = new Libc("close", JAVA_INT);
  private final Libc writeRange =
      new Libc("sync_file_range", JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  private long nextAtNanos = System.nanoTime();

  /** False if it failed. Only a descriptor that was open before is still sure to hear why. */
  boolean send(Path path, long fromBytes, long bytes) {
    try (var arena = Arena.ofConfined()) {
      int descriptor = open.call(arena.allocateFrom(path.toString()), READ_ONLY);
      boolean isSent = writeRange.call(descriptor, fromBytes, bytes, WRITE_AND_WAIT) == 0;
      close.call(descriptor);
      return isSent;
    }
  }

  /** See {@link Disk#rest}. */
  void rest(long sinceLastNanos) {
    nextAtNanos += sinceLastNanos;
    nextAtNanos += Math.max(0, System.nanoTime() - MADE_UP_NANOS - nextAtNanos);
    for (long earlyNanos; (earlyNanos = nextAtNanos - System.nanoTime()) > 0; ) {
      LockSupport.parkNanos(earlyNanos);
    }
  }
}
