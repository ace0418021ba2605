package dev.keelson.loop;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Memory for the passing copies of a message of many megabytes. Several exist at once, and a heap
 * that is full of state has no room for them. Shorter ones stay on the heap, which is quicker.
 */
public final class OffHeap {
  public static final int MIN_BYTES = 2 << 20;

  private final Supplier<Arena> arenas;
  private @Nullable Arena arena;

  private OffHeap(Supplier<Arena> arenas) {
    this.arenas = arenas;
  }

  /** The thread that takes a buffer must be the one that uses and frees it. */
  public static OffHeap forOneThread() {
    return new OffHeap(Arena::ofConfined);
  }

  /** To free it takes a moment of every thread. */
  public static OffHeap forAnyThread() {
    return new OffHeap(Arena::ofShared);
  }

  /** A buffer that is valid until {@link #free}. */
  public ByteBuffer allocate(int bytes) {
    if (bytes < MIN_BYTES) {
      return ByteBuffer.allocate(bytes);
    } else if (arena == null) {
      arena = arenas.get();
    }
    return arena.allocate(bytes).asByteBuffer();
  }

  public void free() {
    if (arena != null) {
      arena.close();
      arena = null;
    }
  }
}
