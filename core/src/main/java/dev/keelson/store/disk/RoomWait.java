package dev.keelson.store.disk;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import dev.keelson.loop.Nanos;
import dev.keelson.os.Libc;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.charset.Charset;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a disk thread whose write has found the file system or a quota full. {@link FreeSpace}
 * cannot rule that out, since another program may take the room between a look and a write. To the
 * rest of the node the disk then is full, and seems frozen. Such a write has lost nothing, and can
 * be made again. That is not so of a sync, or of any other error.
 */
final class RoomWait {
  private static final Logger LOG = LoggerFactory.getLogger(RoomWait.class);
  private static final long RECHECK_NANOS = Nanos.millis(100);

  private static final int ENOSPC = 28;
  private static final int EDQUOT = 122;

  interface Call<T> {
    T make() throws IOException;
  }

  private final AtomicInteger waiting = new AtomicInteger();

  /** The JDK gives no error's number, only the C library's words for it, in the user's language. */
  private volatile List<String> wordsForNoRoom = List.of();

  /** Until this is called, every failure stands. */
  void waitFromNowOn() {
    wordsForNoRoom = List.of(wordsFor(ENOSPC), wordsFor(EDQUOT));
  }

  @SuppressWarnings("restricted")
  static String wordsFor(int errno) {
    long address = Libc.returningLong("strerror", JAVA_INT).callForLong(errno);
    return MemorySegment.ofAddress(address)
        .reinterpret(Integer.MAX_VALUE)
        .getString(0, Charset.forName(System.getProperty("native.encoding")));
  }

  boolean isWaiting() {
    return waiting.get() > 0;
  }

  /** The free space does not show a user's quota, so only another try tells that there is room. */
  <T> T persist(Call<T> write) throws IOException {
    boolean waits = false;
    try {
      while (true) {
        try {
          return write.make();
        } catch (IOException e) {
          if (wordsForNoRoom.stream().noneMatch(String.valueOf(e.getMessage())::contains)) {
            throw e;
          } else if (!waits) {
            waits = true;
            waiting.incrementAndGet();
            LOG.warn(
                "The disk or its quota is full, and a write waits. Make room: {}", e.getMessage());
          }
        }
        LockSupport.parkNanos(RECHECK_NANOS);
      }
    } finally {
      if (waits) {
        waiting.decrementAndGet();
      }
    }
  }
}
