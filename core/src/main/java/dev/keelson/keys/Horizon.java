package dev.keelson.keys;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;

/**
 * How far the search of one partition must get, and what it has seen of the offsets up to there
 * that open transactions hold back. Without it, each call would chase a later end.
 *
 * @param goal where the log ended at the first call, 0 once the search has passed that, or -1 if
 *     the next call is a first one
 * @param stableOffset where the scan of the held offsets began. The scan passes over the oldest
 *     open transaction, so it counts only while this is the stable offset.
 * @param lastSeen the highest offset at which that scan met the key, or -1
 */
record Horizon(long goal, long stableOffset, long scannedTo, long lastSeen) {
  static final Horizon NONE = new Horizon(-1, -1, -1, -1);
  static final Horizon REACHED = NONE.towards(0);

  Horizon towards(long offset) {
    return new Horizon(offset, stableOffset, scannedTo, lastSeen);
  }

  Horizon scanningFrom(long stable) {
    return new Horizon(goal, stable, stable, -1);
  }

  /** {@code seen} is -1 if the key was not among the offsets that have been added. */
  Horizon scannedUpTo(long offset, long seen) {
    return new Horizon(goal, stableOffset, offset, Math.max(lastSeen, seen));
  }

  /** A cursor has one for each partition, so this is short. */
  Encoder write(Encoder out) {
    out.number(goal + 1).flag(stableOffset >= 0);
    return stableOffset < 0
        ? out
        : out.number(stableOffset)
            .number(scannedTo - stableOffset)
            .number(Math.max(0, lastSeen + 1 - stableOffset));
  }

  static Horizon read(Decoder in) {
    long goal = SearchProgress.offset(in) - 1;
    if (!in.flag()) {
      return NONE.towards(goal);
    }
    long stable = SearchProgress.offset(in);
    long scanned = SearchProgress.offset(in);
    long seen = SearchProgress.offset(in);
    Decoder.require(seen <= scanned, "a search's offsets are out of order");
    return new Horizon(goal, stable, stable + scanned, seen == 0 ? -1 : stable + seen - 1);
  }
}
