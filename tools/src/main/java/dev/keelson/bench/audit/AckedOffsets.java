package dev.keelson.bench.audit;

/**
 * The offsets at which a producer's messages were acknowledged, in order, folded into one digest.
 *
 * @param offsetsKnown false once a message was acknowledged only as "a duplicate", with no offset
 */
public record AckedOffsets(int count, long digest, long highestOffset, boolean offsetsKnown) {
  /** How many messages a producer may have sent beyond those that are counted here. */
  public static final int MAX_IN_FLIGHT = 5;

  /** Stands for the offset of a message that was acknowledged without one. */
  public static final long OFFSET_UNKNOWN = Long.MIN_VALUE;

  public static final AckedOffsets NONE = new AckedOffsets(0, 0, -1, true);

  public AckedOffsets and(long offset) {
    return new AckedOffsets(
        count + 1,
        fold(digest, offset),
        Math.max(highestOffset, offset),
        offsetsKnown && offset != OFFSET_UNKNOWN);
  }

  static long fold(long digest, long offset) {
    return Payloads.mix(digest + offset + 1);
  }
}
