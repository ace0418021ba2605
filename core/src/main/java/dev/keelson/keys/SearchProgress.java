package dev.keelson.keys;

import dev.keelson.schema.Decoder;
import dev.keelson.schema.Encoder;

/**
 * How far the search of one partition has got. A search for the key's history uses only {@code
 * high}. A search for its latest message goes back from the end, a window at a time, and reads each
 * window forward:
 *
 * <pre>
 * start      from        at         low          high         end
 *   | to do  | searched  | to do    | searched   | to do      |
 * </pre>
 *
 * @param epoch with {@code historyId}, names the {@link dev.keelson.partition.ReadHistory} of these
 *     offsets. It is 0 if the search has not begun.
 * @param hit the highest offset at which the key was seen, or -1
 * @param horizon is written apart from the rest, as a field that 0.6.0 can ignore
 */
record SearchProgress(
    long historyId, int epoch, long from, long at, long low, long high, long hit, Horizon horizon) {
  static final SearchProgress NONE = upTo(0, 0, 0);

  private static final long MAX_OFFSET = Long.MAX_VALUE / 4;

  static SearchProgress upTo(long historyId, int epoch, long offset) {
    return new SearchProgress(historyId, epoch, offset, offset, offset, offset, -1, Horizon.NONE);
  }

  boolean hasBegun() {
    return epoch > 0;
  }

  SearchProgress backTo(long offset) {
    return upTo(historyId, epoch, offset).with(horizon);
  }

  SearchProgress with(Horizon other) {
    return new SearchProgress(historyId, epoch, from, at, low, high, hit, other);
  }

  /** For a search that is complete. A call that goes on from here has a new end to reach. */
  SearchProgress withoutGoal() {
    return with(horizon.towards(Horizon.NONE.goal()));
  }

  /** A cursor has one for each partition, so this is short. */
  Encoder write(Encoder out) {
    boolean hasWindow = from != high || hit >= 0;
    out.number(historyId).number(epoch).number(high).flag(hasWindow);
    return hasWindow ? out.number(from).number(at - from).number(low - at).number(hit) : out;
  }

  static SearchProgress read(Decoder in) {
    long historyId = in.number();
    int epoch = in.integer();
    long high = offset(in);
    if (!in.flag()) {
      return upTo(historyId, epoch, high);
    }
    long from = offset(in);
    long at = from + offset(in);
    long low = at + offset(in);
    long hit = in.number();
    Decoder.require(low <= high && hit >= -1 && hit < high, "a search's offsets are out of order");
    return new SearchProgress(historyId, epoch, from, at, low, high, hit, Horizon.NONE);
  }

  static long offset(Decoder in) {
    long offset = in.number();
    Decoder.require(offset >= 0 && offset <= MAX_OFFSET, "an offset is out of range");
    return offset;
  }
}
