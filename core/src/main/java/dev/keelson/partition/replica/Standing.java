package dev.keelson.partition.replica;

import dev.keelson.partition.replica.LogReport.End;

/**
 * How far a replica may take part in its Raft group.
 *
 * <pre>
 * Comparing → BelowFloor → Trusted    the steps of a {@link LogComparison}
 * any → Fenced → Comparing            a recovery, and the new member id that it brings
 * any → Deleted
 * </pre>
 */
sealed interface Standing {
  /** Its disk may have gone back. */
  sealed interface InDoubt extends Standing {
    LogComparison comparison();
  }

  /** It has yet to hear of enough other logs. */
  record Comparing(LogComparison comparison) implements InDoubt {}

  /** Its own disk does not yet have the best of those logs, which ends at {@code floor}. */
  record BelowFloor(LogComparison comparison, End floor) implements InDoubt {}

  /** It has all that it ever acknowledged. */
  record Trusted() implements Standing {}

  /** A recovery has given up its member id. */
  record Fenced() implements Standing {}

  record Deleted() implements Standing {}

  /** Whether it follows a leader, and votes. */
  default boolean takesPart() {
    return this instanceof Trusted || this instanceof BelowFloor;
  }

  /** Whether it may vote for a log with this end, or campaign with one. */
  default boolean mayElect(End candidate) {
    return switch (this) {
      case Trusted _ -> true;
      case BelowFloor below -> !candidate.isBefore(below.floor);
      case Comparing _, Fenced _, Deleted _ -> false;
    };
  }
}
