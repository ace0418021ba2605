package dev.keelson.store.log;

import dev.keelson.loop.Nanos;
import dev.keelson.store.CompactionPolicy;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.StoredLog.Compaction;
import dev.keelson.store.segment.Segment;
import java.util.function.LongSupplier;

/** Says when a log is due to be compacted, and when its tombstones are old enough to go. */
public final class CompactionTiming {
  // Periods, in flush intervals. One interval is 2 s on a real disk.

  /**
   * A follower that lacks an entry which its leader has compacted must copy all the retained data.
   * So every replica leaves new segments alone for a moment, in case it is about to lead.
   */
  private static final int INTERVALS_FOR_ANY_SEGMENT = 5;

  /** And a leader leaves alone for much longer what one of its followers still lacks. */
  private static final int INTERVALS_FOR_A_FOLLOWER = 150;

  private final StoreSettings settings;
  private final StoreContents contents;

  public CompactionTiming(StoreSettings settings, StoreContents contents) {
    this.settings = settings;
    this.contents = contents;
  }

  /** The offset up to which the log is due, or 0. None is due until the last compaction is done. */
  long dueOffset(DiskLog log, Compaction compaction) {
    LogState state = log.state();
    CompactionPolicy policy = compaction.policy();
    long cleanedOffset = state.marks().cleanedOffset();
    if (state.cleaningEndOffset() < log.allowed().compactBelow()) {
      return 0;
    }
    long offset = 0;
    double bytes = 0;
    double dirtyBytes = 0;
    boolean isOverdue = false;
    long ripeOffset = state.learnedOffsetBefore(contents.serviceMillis() - policy.minLagMillis());
    for (Segment segment : state.allSegments()) {
      double dirtyShare = dirtyShare(segment, cleanedOffset);
      // A young segment may be a copy of messages that are old enough, or begin with some.
      boolean isYoung = dirtyShare > 0 && age(segment.writtenMillis()) < policy.minLagMillis();
      if ((isYoung && ripeOffset <= segment.firstOffset())
          || (dirtyShare > 0
              && (!isClosed(log, segment) || !mayLeaveRaftLog(state, compaction, segment)))) {
        break;
      }
      offset = isYoung ? Math.min(ripeOffset, segment.end().offset()) : segment.end().offset();
      bytes += (double) segment.bytes();
      dirtyBytes += dirtyShare * (double) segment.bytes();
      isOverdue |= dirtyShare > 0 && age(state.begunMillis(segment)) >= policy.maxLagMillis();
    }
    if (Retention.isCrowded(state, settings.segmentBytes())
        && offset < state.segments().getLast().end().offset()) {
      // The open segment cannot be closed until the others have been compacted, so it counts now.
      bytes += (double) state.segments().getLast().bytes();
      dirtyBytes += (double) state.segments().getLast().bytes();
    }
    return offset > cleanedOffset && (isOverdue || dirtyBytes >= policy.minDirtyRatio() * bytes)
        ? offset
        : 0;
  }

  private static double dirtyShare(Segment segment, long cleanedOffset) {
    long endOffset = segment.end().offset();
    return segment.firstOffset() >= cleanedOffset
        ? 1
        : Math.max(0, endOffset - cleanedOffset) / (double) (endOffset - segment.firstOffset());
  }

  private boolean isClosed(DiskLog log, Segment segment) {
    return !log.state().isLast(segment)
        || log.state().isSealed()
        || log.retention()
                .roomIn(log.state(), segment, settings.segmentBytes(), contents.serviceMillis())
            <= 0;
  }

  /** Whether followers have had their time to fetch the segment's entries. */
  public boolean mayLeaveRaftLog(LogState state, Compaction compaction, Segment segment) {
    return state.isRetained(segment) || mayLeaveRaftLog(segment, compaction.replicatedIndex());
  }

  /** The same, for a segment of the Raft log. */
  public boolean mayLeaveRaftLog(Segment segment, LongSupplier replicatedIndex) {
    long ageMillis = age(segment.writtenMillis());
    return ageMillis >= millis(INTERVALS_FOR_A_FOLLOWER)
        || (ageMillis >= millis(INTERVALS_FOR_ANY_SEGMENT)
            && segment.lastIndex() <= replicatedIndex.getAsLong());
  }

  /**
   * The offset below which every tombstone in this copy has had no value before it for the policy's
   * time, or 0.
   */
  long purgeableOffset(Retained retained, CompactionPolicy policy) {
    if (retained.agingOffset() == 0) {
      return retained.marks().cleanedOffset();
    }
    return age(retained.agingSinceMillis()) >= policy.tombstoneMillis()
        ? retained.agingOffset()
        : 0;
  }

  private long age(long sinceMillis) {
    return contents.serviceMillis() - sinceMillis;
  }

  private long millis(int intervals) {
    return Nanos.toMillis(intervals * settings.flushIntervalNanos());
  }
}
