package dev.keelson.store.disk;

import dev.keelson.loop.Nanos;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a disk thread whose write has found the file system full. {@link FreeSpace} cannot rule
 * that out, since another program may take the room between a look and a write. To the rest of the
 * node the disk then is full, and seems frozen. Such a write has lost nothing, and can be made
 * again. That is not so of a sync, or of any other error.
 */
final class RoomWait {
  private static final Logger LOG = LoggerFactory.getLogger(RoomWait.class);
  private static final long RECHECK_NANOS = Nanos.millis(100);

  interface Call<T> {
    T make() throws IOException;
  }

  /** It never waits. */
  static final RoomWait NONE = new RoomWait(() -> false);

  private final Call<Boolean> isFull;
  private final AtomicInteger waiting = new AtomicInteger();

  RoomWait(Call<Boolean> isFull) {
    this.isFull = isFull;
  }

  boolean isWaiting() {
    return waiting.get() > 0;
  }

  <T> T persist(Call<T> write) throws IOException {
    while (true) {
      try {
        return write.make();
      } catch (IOException e) {
        if (!String.valueOf(e.getMessage()).contains("No space left") || !isFull.make()) {
          throw e;
        }
      }
      LOG.warn("The disk has no space left, and a write waits. Make room on it.");
      waiting.incrementAndGet();
      try {
        while (isFull.make()) {
          LockSupport.parkNanos(RECHECK_NANOS);
        }
      } finally {
        waiting.decrementAndGet();
      }
    }
  }
}
