package dev.keelson.archive;

import dev.keelson.loop.MemoryAccount;
import dev.keelson.loop.Nanos;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * What a node with {@code --archive} is told at start.
 *
 * @param url how the operator has named the bucket
 * @param otherBuckets opens the bucket of a backup by its URL, or throws {@link
 *     IllegalArgumentException}
 * @param threads runs each call to the bucket at once, on a thread that may block
 * @param memory heap, of which uploads may take one half and reads the other
 * @param intervalNanos the longest that a message waits for its upload to begin
 * @param graceNanos the least time for which an object outlives its messages
 */
public record ArchiveSettings(
    String url,
    Bucket bucket,
    Function<String, Bucket> otherBuckets,
    Executor threads,
    MemoryAccount.Share memory,
    long intervalNanos,
    long graceNanos) {
  /** This leaves an upload 15 s of the minute by which the bucket may be behind. */
  public static final long INTERVAL_NANOS = Nanos.seconds(45);

  /** A larger array would take a region of the heap to itself. */
  private static final int MAX_BLOCK_BYTES = 256 << 10;

  private static final int MAX_OBJECT_BYTES = 32 << 20;

  /** How far the backup may be behind: a minute, in production. */
  public long maxBehindNanos() {
    return intervalNanos * 4 / 3;
  }

  /** How much has one checksum. */
  public int blockBytes() {
    return Math.clamp(memory.ceilingBytes() / 64, 1, MAX_BLOCK_BYTES);
  }

  /** How much one request reads. */
  public int rangeBytes() {
    return 4 * blockBytes();
  }

  public int objectBytes() {
    return Math.clamp(roomBytes() / 4, blockBytes(), MAX_OBJECT_BYTES);
  }

  /** How much of a log that is not tiered goes in one object, which is read whole. */
  public int copyBytes() {
    return Math.min(objectBytes(), 4 * rangeBytes());
  }

  /** What uploads may hold just now, and so may reads. */
  public long roomBytes() {
    return memory.limitBytes() / 2;
  }

  /** How far behind the bucket counts as being, while it is not known what it has. */
  public long overdueMillis() {
    return Nanos.toMillis(maxBehindNanos()) + 1;
  }

  /** The pause before something that has failed is tried again: a second, in production. */
  public long retryNanos() {
    return intervalNanos / 45;
  }
}
