package dev.keelson.store.log;

import dev.keelson.store.CleanerMarks;
import dev.keelson.store.segment.Segment;
import java.util.List;

/**
 * A partition's retained data: the records that compaction has kept of those before the Raft log's
 * base. It is the bulk of the state machine's snapshot, so replicas need not have the same bytes.
 *
 * @param segments oldest first, and ending at the base's offset. Their entries have term 0 and are
 *     numbered from 1 in each. An entry takes up the offsets of the records removed before it.
 * @param missingFromOffset where the retained data starts if this replica has yet to copy it from a
 *     peer, and otherwise -1
 * @param agingOffset tombstones below this offset have had no values before them since {@code
 *     agingSinceMillis}. It is 0 if there are no such tombstones.
 */
public record Retained(
    List<Segment> segments,
    long missingFromOffset,
    CleanerMarks marks,
    long agingOffset,
    long agingSinceMillis) {
  public static final Retained NONE = new Retained(List.of(), -1, CleanerMarks.UNCOMPACTED, 0, 0);

  public static Retained missingFrom(long offset) {
    return new Retained(List.of(), offset, CleanerMarks.UNCOMPACTED, 0, 0);
  }

  public boolean isMissing() {
    return missingFromOffset >= 0;
  }

  /** False for a log that holds nothing before its base, and lacks nothing there. */
  public boolean exists() {
    return isMissing() || !segments.isEmpty();
  }

  Retained agingSince(long millis) {
    return new Retained(segments, missingFromOffset, marks, agingOffset, millis);
  }

  /** Marks describe segments, so with no segment there are none. */
  Retained with(List<Segment> others) {
    return others.isEmpty()
        ? NONE
        : new Retained(List.copyOf(others), -1, marks, agingOffset, agingSinceMillis);
  }
}
