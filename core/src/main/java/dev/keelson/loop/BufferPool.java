package dev.keelson.loop;

import java.nio.ByteBuffer;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The buffers in which long messages pass from one thread to another. A new array would be in no
 * cache, would be cleared first, and would bring the next collection nearer. Any thread may call.
 */
public final class BufferPool {
  private static final int LEAST_SHIFT = 14;
  private static final int SIZES = 7;

  /** Batches are often a power of two long, and their headers must not double the buffer. */
  private static final int SLACK_BYTES = 4 << 10;

  private final KeptBuffers.Keeper keeper;

  /** By size. The last to come back is first, since it may still be in a cache. */
  private final List<Deque<ByteBuffer>> free =
      Stream.<Deque<ByteBuffer>>generate(ConcurrentLinkedDeque::new).limit(SIZES).toList();

  public BufferPool(KeptBuffers kept) {
    keeper = kept.new Keeper(0.5);
  }

  /**
   * A buffer of this length, for {@link #giveBack}. Null if it is short or huge, or if there is no
   * room. As with a {@link Scratch}, the array is longer, so {@link Scratch#keep} makes a copy.
   */
  public @Nullable ByteBuffer tryTake(int bytes) {
    int size = sizeFor(bytes);
    if (bytes < capacityOf(0) / 2 || size >= SIZES) {
      return null;
    }
    ByteBuffer buffer = free.get(size).pollFirst();
    if (buffer != null) {
      return buffer.clear().limit(bytes);
    }
    return makeRoomFor(size) ? ByteBuffer.allocate(capacityOf(size)).limit(bytes) : null;
  }

  public void giveBack(ByteBuffer buffer) {
    free.get(sizeFor(buffer.capacity() - 1)).addFirst(buffer);
  }

  /** Idle buffers of other sizes go, or an earlier load would keep the room for good. */
  private boolean makeRoomFor(int size) {
    for (int other = SIZES - 1; !keeper.tryReplace(0, capacityOf(size)); ) {
      while (other >= 0 && free.get(other).pollLast() == null) {
        other--;
      }
      if (other < 0) {
        return false;
      }
      keeper.tryReplace(capacityOf(other), 0);
    }
    return true;
  }

  /** The least size whose capacity exceeds {@code bytes}. */
  private static int sizeFor(int bytes) {
    int units = Math.max(0, bytes - SLACK_BYTES) >> LEAST_SHIFT;
    return Integer.SIZE - Integer.numberOfLeadingZeros(units);
  }

  private static int capacityOf(int size) {
    return (1 << (LEAST_SHIFT + size)) + SLACK_BYTES;
  }
}
