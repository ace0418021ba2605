package dev.keelson.kafka.fetch;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Batches that a cursor holds from one cycle to the next: those that came from the disk, and those
 * that wait for {@code fetch.min.bytes} or for room in a response.
 */
final class KeptBatches {
  /** The heap that a buffer takes beside its bytes. */
  private static final int PIECE_BYTES = 64;

  /** Each piece is one batch or several, from its position to its limit. */
  private final List<ByteBuffer> pieces = new ArrayList<>();

  private int bytes;
  private long memoryBytes;

  List<ByteBuffer> pieces() {
    return pieces;
  }

  int bytes() {
    return bytes;
  }

  /** The memory that keeping them takes. */
  long memoryBytes() {
    return memoryBytes;
  }

  void addCopy(ByteBuffer copy) {
    pieces.add(copy);
    bytes += copy.remaining();
    memoryBytes += copy.remaining() + PIECE_BYTES;
  }

  /**
   * Keeps the batches of one read. They are kept in place if that is allowed, unless they are a
   * small part of the arrays that they would keep alive.
   */
  void add(List<ByteBuffer> batches, int batchBytes, boolean mayKeep) {
    long pinnedBytes = mayKeep ? pinnedBytes(batches) : Long.MAX_VALUE;
    if (pinnedBytes <= 2L * batchBytes) {
      pieces.addAll(batches);
      bytes += batchBytes;
      memoryBytes += pinnedBytes;
    } else {
      var copy = ByteBuffer.allocate(batchBytes);
      batches.forEach(batch -> copy.put(batch.duplicate()));
      addCopy(copy.flip());
    }
  }

  private static long pinnedBytes(List<ByteBuffer> batches) {
    long pinned = (long) PIECE_BYTES * batches.size();
    Object last = null;
    for (ByteBuffer batch : batches) {
      if (!batch.hasArray()) {
        return Long.MAX_VALUE;
      }
      @SuppressWarnings("ByteBufferBackingArray") // Only its identity and its length are used.
      byte[] array = batch.array();
      pinned += Objects.equals(last, array) ? 0 : array.length;
      last = array;
    }
    return pinned;
  }
}
