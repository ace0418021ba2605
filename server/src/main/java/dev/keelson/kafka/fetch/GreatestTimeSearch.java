package dev.keelson.kafka.fetch;

import java.util.OptionalLong;

/**
 * Finds a partition's greatest timestamp by repeated searches for the first message at or after a
 * time. The last message that such a search finds is the first that has the greatest timestamp.
 *
 * <p>Usually the last batch has it, and two searches show that. Otherwise searches for "anything
 * later?" alternate with ones that halve the range, so there are fewer than 130 in all.
 */
final class GreatestTimeSearch {
  private boolean begun;
  private boolean halvesNext;

  /** The greatest timestamp found so far, or -1. */
  private long foundMillis = -1;

  /** No message had a greater timestamp when it was looked for. */
  private long limitMillis = Long.MAX_VALUE;

  boolean hasBegun() {
    return begun;
  }

  /** Returns the first time to search for. The guess may be wrong either way. */
  long begin(long guessMillis) {
    begun = true;
    return Math.max(0, guessMillis);
  }

  /** Takes what the last search found, or -1, and gives the next time to search for, if any. */
  OptionalLong next(long soughtMillis, long resultMillis) {
    if (resultMillis < 0) {
      limitMillis = soughtMillis - 1;
    } else {
      foundMillis = resultMillis;
    }
    if (foundMillis >= limitMillis) {
      return OptionalLong.empty();
    }
    long leastMillis = foundMillis + 1;
    long stepMillis = halvesNext ? (limitMillis - leastMillis) / 2 : 0;
    halvesNext = !halvesNext;
    return OptionalLong.of(leastMillis + stepMillis);
  }
}
