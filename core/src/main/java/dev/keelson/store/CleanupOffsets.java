package dev.keelson.store;

/**
 * How far retention and compaction may go in a partition. Each offset only ever rises.
 *
 * @param startOffset the records below it may go
 * @param compactBelow a record may go if a later one below this offset has its key
 * @param purgeBelow the tombstones below it may go
 */
public record CleanupOffsets(long startOffset, long compactBelow, long purgeBelow) {
  public static final CleanupOffsets NONE = new CleanupOffsets(0, 0, 0);

  /** Allows all that either allows. */
  public CleanupOffsets max(CleanupOffsets other) {
    return new CleanupOffsets(
        Math.max(startOffset, other.startOffset),
        Math.max(compactBelow, other.compactBelow),
        Math.max(purgeBelow, other.purgeBelow));
  }

  /** Whether this allows anything that {@code other} does not. */
  public boolean exceeds(CleanupOffsets other) {
    return startOffset > other.startOffset
        || compactBelow > other.compactBelow
        || purgeBelow > other.purgeBelow;
  }
}
