package dev.keelson.store;

/**
 * How far compaction has gone in some copy of a partition. Each replica compacts by itself, so
 * these marks decide whether pieces of different copies can be put together.
 *
 * @param cleanedOffset the copy holds no record that was replaced by one below this offset
 * @param purgedOffset the copy has lost no tombstone at this offset or above, except to a later
 *     record of its key
 */
public record CleanerMarks(long cleanedOffset, long purgedOffset) {
  public static final CleanerMarks UNCOMPACTED = new CleanerMarks(0, 0);

  /** Of a copy with nothing in it yet, which any piece may join. */
  public static final CleanerMarks EMPTY = new CleanerMarks(Long.MAX_VALUE, 0);

  /** The marks of a copy that is made of pieces of both. */
  public CleanerMarks join(CleanerMarks other) {
    return new CleanerMarks(
        Math.min(cleanedOffset, other.cleanedOffset), Math.max(purgedOffset, other.purgedOffset));
  }

  /** False if the copy might hold a value and lack the tombstone that deleted it. */
  public boolean areSafe() {
    return purgedOffset <= cleanedOffset;
  }
}
