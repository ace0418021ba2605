package dev.keelson.store.disk;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The entries that one disk thread has read, and that the loops have not yet dealt with. A read
 * brings a whole batch however little it asks for, and a disk can be far quicker than a shard. So a
 * read begins only while few bytes are held, and is otherwise tried again shortly. Any thread may
 * call.
 */
final class ReadMemory {
  private static final long LIMIT_BYTES = 4 << 20;

  private final AtomicLong heldBytes = new AtomicLong();

  boolean hasRoom() {
    return heldBytes.get() < LIMIT_BYTES;
  }

  boolean tryHold(long bytes) {
    return heldBytes.getAndUpdate(held -> held < LIMIT_BYTES ? held + bytes : held) < LIMIT_BYTES;
  }

  void hold(long bytes) {
    heldBytes.addAndGet(bytes);
  }

  void release(long bytes) {
    heldBytes.addAndGet(-bytes);
  }
}
