package dev.keelson.store.wal;

import dev.keelson.loop.Nanos;
import dev.keelson.store.packing.Compressor;
import java.nio.ByteBuffer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Compresses the records of a frame, when that is worth its time. A packed frame holds the length
 * of its records, and then a Zstandard frame. See journal/store-packed-log.md.
 *
 * <p>It is used under the writer's lock.
 */
final class FramePacker {
  /**
   * Frames grow with the load, and with any wait for the device. While they stay below this share
   * of a chunk the disk has bytes to spare, and packing would only cost CPU time.
   */
  private static final int SMALLEST_PER_CHUNK = 16;

  /** After a frame that did not shrink, so many times its bytes are written as they are. */
  private static final int SKIPPED_PER_TRY = 64;

  /** Frames are written one at a time, so packing may take only one part in so many of the time. */
  private static final int TIME_PER_PACKING = 2;

  private static final long BURST_NANOS = Nanos.millis(20);

  private final int chunkBytes;
  private final LongSupplier clock;
  private volatile boolean isAllowed;
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private long nextTryPosition;
  private long paidUntilNanos;

  FramePacker(int chunkBytes, LongSupplier clock) {
    this.chunkBytes = chunkBytes;
    this.clock = clock;
    this.paidUntilNanos = clock.getAsLong();
  }

  /** Any thread may call. */
  void allow() {
    isAllowed = true;
  }

  /** The packed form of these records, valid until the next call; null to write them plain. */
  @Nullable ByteBuffer pack(WalMemory.View view, long position, int length) {
    if (!isAllowed
        || length < chunkBytes / SMALLEST_PER_CHUNK
        || length > chunkBytes
        || position < nextTryPosition) {
      return null;
    }
    long beganNanos = clock.getAsLong();
    if (beganNanos < paidUntilNanos) {
      return null;
    }
    buffer = buffer.capacity() == 0 ? ByteBuffer.allocate(chunkBytes) : buffer;
    view.copy(position, length, buffer.clear());
    ByteBuffer packed = Compressor.ofThisThread().packQuickly(buffer.array(), length);
    paidUntilNanos =
        Math.max(paidUntilNanos, beganNanos - BURST_NANOS)
            + TIME_PER_PACKING * (clock.getAsLong() - beganNanos);
    if (packed == null || packed.remaining() > length / 4 * 3) {
      nextTryPosition = position + (long) SKIPPED_PER_TRY * length;
      return null;
    }
    return buffer.clear().putInt(length).put(packed).flip();
  }

  /** The records of a packed frame, which is on the heap; null if it makes no sense. */
  static @Nullable ByteBuffer unpack(ByteBuffer stored) {
    int length = stored.limit() < Integer.BYTES ? 0 : stored.getInt(0);
    if (length <= stored.limit() || length > WalRecord.MAX_BYTES) {
      return null;
    }
    var records = new byte[length];
    int from = stored.arrayOffset() + Integer.BYTES;
    return Compressor.ofThisThread()
            .unpack(stored.array(), from, stored.limit() - Integer.BYTES, records, 0, length)
        ? ByteBuffer.wrap(records)
        : null;
  }
}
