package dev.keelson.store;

import dev.keelson.loop.Nanos;

/**
 * The sizes and periods of a store. They may change from one start to the next.
 *
 * @param memoryBytes the most that the newest entries of all logs take up
 * @param chunkBytes the size of a large write or read
 * @param indexStrideBytes how much of a segment lies between two points of its index
 * @param checkpointBytes how much the write-ahead log grows before a checkpoint is due, if
 *     checkpoints are cheap
 * @param reserveBytes the free space below which the disk counts as full
 * @param flushIntervalNanos the longest that entries wait to be flushed to segments, in a store of
 *     under 10,000 logs, of which few grow slowly. The other background work is timed in multiples
 *     of it.
 */
public record StoreSettings(
    int nodeId,
    long memoryBytes,
    int chunkBytes,
    long walFileBytes,
    long segmentBytes,
    int indexStrideBytes,
    long checkpointBytes,
    long reserveBytes,
    long flushIntervalNanos) {

  public StoreSettings {
    if (Integer.bitCount(chunkBytes) != 1 || chunkBytes < 256 || memoryBytes < 8L * chunkBytes) {
      throw new IllegalArgumentException(
          "the store needs 8 chunks or more, each a power of two from 256 bytes, but has %d bytes in chunks of %d"
              .formatted(memoryBytes, chunkBytes));
    }
  }

  /**
   * The unit in which memory is taken. An entry that spans two units is copied whenever it is read,
   * so they are as large as a small share of the memory allows.
   */
  public int memoryChunkBytes() {
    return Math.clamp(Long.highestOneBit(memoryBytes / 64), chunkBytes, 8 * chunkBytes);
  }

  /** How much of a segment is compressed together. See journal/store-packing.md. */
  public int blockBytes() {
    return Math.min(64 << 10, chunkBytes / 2);
  }

  /** The memory for the cleaner's map of keys, beside {@code memoryBytes}. */
  public int cleanerMapBytes() {
    return (int) Math.min(memoryBytes / 4, 128 << 20);
  }

  /** A log's newest entries cost less in a checkpoint than in a segment, up to this size. */
  public int smallTailBytes() {
    return chunkBytes / 256;
  }

  /** The settings for a real disk. */
  public static StoreSettings of(int nodeId, long memoryBytes) {
    return new StoreSettings(
        nodeId,
        memoryBytes,
        512 << 10,
        16 << 20,
        128 << 20,
        32 << 10,
        64 << 20,
        2 * memoryBytes + (128 << 20),
        Nanos.seconds(2));
  }
}
