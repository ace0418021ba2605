package dev.keelson.store.wal;

import dev.keelson.loop.Nanos;
import dev.keelson.store.packing.Compressor;
import dev.keelson.store.packing.PackingTries;
import java.nio.ByteBuffer;
import java.util.function.LongSupplier;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/**
 * Compresses the records of a frame, when that is worth its time. A packed frame holds the length
 * of its records, and then a Zstandard frame for each piece of them. See
 * journal/store-packed-log.md.
 *
 * <p>It is used under the writer's lock.
 */
final class FramePacker {
  /**
   * Frames grow with the load, and with any wait for the device. While they stay below this share
   * of a chunk the disk has bytes to spare, and packing would only cost CPU time.
   */
  private static final int SMALLEST_PER_CHUNK = 16;

  /** No batch is longer. This bounds the buffer, and the time for which the lock is held. */
  private static final int MAX_BYTES = 9 << 20;

  /** Frames are written one at a time, so packing may take only one part in so many of the time. */
  private static final int TIME_PER_PACKING = 2;

  private static final int SAMPLED_PLACES = 64;
  private static final int SAMPLED_BYTES = 16;

  private static final long BURST_NANOS = Nanos.millis(20);

  private final int chunkBytes;
  private final LongSupplier clock;
  private volatile boolean isAllowed;
  private final PackingTries tries;
  private ByteBuffer packed = ByteBuffer.allocate(0);
  private volatile int offHeapBytes;
  private ByteBuffer piece = ByteBuffer.allocate(0);

  /** One for all the log's threads. It lasts as long as the node. */
  private @Nullable Compressor compressor;

  private long paidUntilNanos;

  FramePacker(int chunkBytes, LongSupplier clock) {
    this.chunkBytes = chunkBytes;
    this.clock = clock;
    this.tries = new PackingTries(chunkBytes, 0);
    this.paidUntilNanos = clock.getAsLong();
  }

  /** Any thread may call. */
  void allow() {
    isAllowed = true;
  }

  /** The packed form of these records, valid until the next call; null to write them plain. */
  @Nullable ByteBuffer pack(WalMemory.View view, long position, int length) {
    if (!isAllowed || length < chunkBytes / SMALLEST_PER_CHUNK || length > MAX_BYTES) {
      return null;
    }
    long beganNanos = clock.getAsLong();
    if (beganNanos < paidUntilNanos
        || !tries.tries(() -> sample(view, position, length), position, length)) {
      return null;
    }
    ByteBuffer frame = packPieces(view, position, length);
    paidUntilNanos =
        Math.max(paidUntilNanos, beganNanos - BURST_NANOS)
            + TIME_PER_PACKING * (clock.getAsLong() - beganNanos);
    if (frame != null) {
      tries.shrank();
    }
    return frame;
  }

  /** Some bytes from all over the frame, since it mixes partitions. */
  private ByteBuffer sample(WalMemory.View view, long position, int length) {
    if (piece.capacity() == 0) {
      piece =
          ByteBuffer.allocate(
              Math.clamp(chunkBytes, SAMPLED_PLACES * SAMPLED_BYTES, Compressor.MAX_BYTES));
    }
    int stepBytes = Math.max(1, length / SAMPLED_PLACES);
    piece.clear();
    for (int i = 0; i < Math.min(length, SAMPLED_PLACES); i++) {
      view.copy(position + (long) i * stepBytes, Math.min(stepBytes, SAMPLED_BYTES), piece);
    }
    return piece.flip();
  }

  /** Null unless the records shrink by a quarter. */
  private @Nullable ByteBuffer packPieces(WalMemory.View view, long position, int length) {
    if (compressor == null) {
      compressor = new Compressor();
    }
    int mostBytes = length / 4 * 3;
    if (packed.capacity() < mostBytes) {
      packed = ByteBuffer.allocateDirect(BitUtil.findNextPositivePowerOfTwo(length) / 4 * 3);
      offHeapBytes = packed.capacity();
    }
    packed.clear().limit(mostBytes).putInt(length);
    for (int at = 0; at < length; at += piece.capacity()) {
      int bytes = Math.min(piece.capacity(), length - at);
      view.copy(position + at, bytes, piece.clear());
      ByteBuffer next = compressor.packPiece(piece.array(), 0, bytes, true);
      if (next == null || next.remaining() > packed.remaining()) {
        return null;
      }
      packed.put(next);
    }
    return packed.flip();
  }

  /** The buffer grows with the longest frame. Any thread may ask. */
  int offHeapBytes() {
    return offHeapBytes;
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
