package dev.keelson.bench.load;

/**
 * The offsets at which a producer's messages were acknowledged, in order, folded into one digest.
 *
 * @param offsetsKnown false once a message was acknowledged only as "a duplicate", with no offset
 */
record AckedOffsets(int count, long digest, long highestOffset, boolean offsetsKnown) {
  static final AckedOffsets NONE = new AckedOffsets(0, 0, -1, true);

  AckedOffsets and(long offset) {
    return new AckedOffsets(
        count + 1,
        fold(digest, offset),
        Math.max(highestOffset, offset),
        offsetsKnown && offset != LoadProducer.OFFSET_UNKNOWN);
  }

  static long fold(long digest, long offset) {
    return Payloads.mix(digest + offset + 1);
  }
}
