package dev.keelson.kafka.fetch;

import dev.keelson.partition.PartitionReader;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Where the recent batches that one fetch has found lie in the log's memory. They are copied once,
 * straight into the response. The log may reuse that memory as soon as the present task ends, so
 * the list is emptied before then, and one list serves all of a loop's sessions.
 */
final class BorrowedBatches implements PartitionReader.BatchSink {
  private ByteBuffer[] memories = new ByteBuffer[16];
  private int[] positions = new int[16];
  private int[] lengths = new int[16];
  private int size;

  @Override
  public void add(ByteBuffer memory, int position, int length) {
    if (size == memories.length) {
      memories = Arrays.copyOf(memories, 2 * size);
      positions = Arrays.copyOf(positions, 2 * size);
      lengths = Arrays.copyOf(lengths, 2 * size);
    }
    memories[size] = memory;
    positions[size] = position;
    lengths[size] = length;
    size++;
  }

  int size() {
    return size;
  }

  int bytesFrom(int first) {
    int bytes = 0;
    for (int i = first; i < size; i++) {
      bytes += lengths[i];
    }
    return bytes;
  }

  boolean hasEmptyFrom(int first) {
    for (int i = first; i < size; i++) {
      if (lengths[i] == EmptyRange.BATCH_BYTES) {
        return true;
      }
    }
    return false;
  }

  void copy(int first, int count, ByteBuffer out) {
    int at = out.position();
    for (int i = first; i < first + count; i++) {
      out.put(at, memories[i], positions[i], lengths[i]);
      at += lengths[i];
    }
    out.position(at);
  }

  void truncate(int newSize) {
    Arrays.fill(memories, newSize, size, null);
    size = newSize;
  }
}
