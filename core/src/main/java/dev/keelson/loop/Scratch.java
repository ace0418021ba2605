package dev.keelson.loop;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/** A buffer for each thread, for bytes that are needed only during one call. Any loop may call. */
public final class Scratch {
  private static final int MIN_BYTES = 4 << 10;
  private static final int MAX_KEPT_BYTES = 1 << 20;

  /** Keeps each thread's slot on a cache line of its own. */
  private static final int STRIDE = 32;

  private final Loops loops;
  private final @Nullable ByteBuffer[] buffers;
  private final int[] borrowers;
  private final KeptBuffers.Keeper keeper;
  private final List<OffHeap> offHeap;

  public Scratch(Loops loops) {
    this.loops = loops;
    keeper = loops.keptBuffers().new Keeper();
    buffers = new ByteBuffer[loops.count()];
    offHeap = Stream.generate(OffHeap::forOneThread).limit(loops.count()).toList();
    borrowers = new int[STRIDE * (loops.count() + 2)];
  }

  /** A buffer of this length. The caller must {@link #giveBack} before its task ends. */
  public ByteBuffer borrow(int bytes) {
    int thread = loops.thread();
    if (borrowers[STRIDE * (thread + 1)]++ > 0 || bytes > MAX_KEPT_BYTES) {
      return offHeap.get(thread).allocate(bytes);
    }
    ByteBuffer buffer = buffers[thread];
    if (buffer == null || buffer.capacity() <= bytes) {
      int capacity = MIN_BYTES + BitUtil.findNextPositivePowerOfTwo(bytes);
      if (!keeper.tryReplace(buffer == null ? 0 : buffer.capacity(), capacity)) {
        return ByteBuffer.allocate(bytes);
      }
      buffer = ByteBuffer.allocate(capacity);
      buffers[thread] = buffer;
    }
    return buffer.clear().limit(bytes);
  }

  public void giveBack() {
    int thread = loops.thread();
    ByteBuffer lent = buffers[thread];
    if (--borrowers[STRIDE * (thread + 1)] == 0) {
      offHeap.get(thread).free();
      if (lent != null) {
        spoil(lent, 0, lent.limit());
      }
    }
  }

  /**
   * In tests, has whoever keeps lent bytes find them changed at once. bin/keelson turns this
   * class's assertions off.
   */
  public static void spoil(ByteBuffer lent, int from, int to) {
    assert overwrite(lent, from, to);
  }

  @SuppressWarnings("ByteBufferBackingArray") // Lent buffers are allocated whole.
  private static boolean overwrite(ByteBuffer lent, int from, int to) {
    Arrays.fill(lent.array(), from, to, (byte) 0x5a);
    return true;
  }

  /**
   * The same bytes, for as long as they are wanted. They are copied unless they are a whole array,
   * which no part of a lent buffer ever is.
   */
  @SuppressWarnings("ByteBufferBackingArray") // Only its length is used.
  public static ByteBuffer keep(ByteBuffer bytes) {
    int length = bytes.remaining();
    return bytes.hasArray() && bytes.array().length == length
        ? bytes
        : ByteBuffer.allocate(length).put(0, bytes, bytes.position(), length);
  }
}
