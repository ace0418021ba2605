package dev.keelson.partition;

import java.util.Comparator;
import java.util.List;

/**
 * Offsets that no message has, because a recovery, a restore or an earlier stream of the same name
 * made the partition go on beyond them.
 *
 * @param toOffset the first that is not skipped
 */
public record OffsetJump(long fromOffset, long toOffset) {
  /** How many of the offsets from {@code from} to below {@code to} are in any of the jumps. */
  public static long skipped(List<OffsetJump> jumps, long from, long to) {
    long skipped = 0;
    long next = from;
    // Jumps overlap if a second restore lacked the first one's.
    for (OffsetJump jump :
        jumps.stream().sorted(Comparator.comparingLong(OffsetJump::fromOffset)).toList()) {
      long first = Math.max(next, jump.fromOffset);
      long end = Math.min(to, jump.toOffset);
      if (first < end) {
        skipped += end - first;
        next = end;
      }
    }
    return skipped;
  }

  /** The most messages that there can be from {@code from} to below {@code to}. */
  public static long messagesBetween(List<OffsetJump> jumps, long from, long to) {
    return Math.max(0, to - from) - skipped(jumps, from, to);
  }
}
