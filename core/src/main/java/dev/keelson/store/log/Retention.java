package dev.keelson.store.log;

import dev.keelson.store.CompactionPolicy;
import dev.keelson.store.LocalRetention;
import dev.keelson.store.segment.Segment;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a log must keep; see {@link StoredLog#retain}, {@link StoredLog#allow} and {@link
 * StoredLog#release}. -1 means no limit.
 */
public record Retention(
    long ageMillis,
    long bytes,
    long startOffset,
    @Nullable CompactionPolicy compaction,
    long releasedBelow,
    LocalRetention local) {
  static final Retention KEEP_ALL = new Retention(-1, -1, 0, null, 0, LocalRetention.ALL);

  /**
   * Only whole segments are deleted, so a segment is kept to a quarter of the age or size limit.
   */
  private static final int SEGMENTS_PER_LIMIT = 4;

  /** An open segment is never compacted, so a compacted log's are kept this many times smaller. */
  private static final int COMPACTED_SEGMENTS_PER_SEGMENT = 8;

  /**
   * Each segment takes heap and an inode, so a log may have only a few that are this much smaller.
   */
  private static final int SMALL_SEGMENTS_PER_SEGMENT = 32;

  private static final long SHORT_MILLIS = 3_600_000;

  /**
   * The end of the oldest messages that are beyond the limit on age or on size, or 0. Commands do
   * not count, or whoever may take a queue's jobs could delete its stream's messages.
   */
  long dueOffset(LogState log, long nowMillis) {
    return dueOffset(log, log.messageBytes(), Segment::messageBytes, nowMillis);
  }

  private long dueOffset(
      LogState log, long allBytes, ToLongFunction<Segment> bytesOf, long nowMillis) {
    long keptBytes = allBytes;
    long offset = 0;
    for (Segment segment : oldestFirst(log)) {
      keptBytes -= bytesOf.applyAsLong(segment);
      if (!isTooOld(segment, nowMillis) && (bytes < 0 || keptBytes < bytes)) {
        break;
      }
      offset = segment.end().offset();
    }
    return ageMillis < 0
        ? offset
        : Math.max(offset, log.learnedOffsetBefore(nowMillis - ageMillis));
  }

  /** Whether the minute of age that a crash can take from the newest messages would show. */
  public boolean hasShortLimit() {
    return (ageMillis >= 0 && ageMillis < SHORT_MILLIS)
        || (compaction != null
            && (compaction.maxLagMillis() < SHORT_MILLIS
                || (compaction.minLagMillis() > 0 && compaction.minLagMillis() < SHORT_MILLIS)));
  }

  Retention byAgeAlone() {
    return withLimits(ageMillis, -1, startOffset);
  }

  Retention withLimits(long newAgeMillis, long newBytes, long newStartOffset) {
    return new Retention(newAgeMillis, newBytes, newStartOffset, compaction, releasedBelow, local);
  }

  Retention with(@Nullable CompactionPolicy policy) {
    return new Retention(ageMillis, bytes, startOffset, policy, releasedBelow, local);
  }

  Retention releasing(long belowOffset, LocalRetention kept) {
    return belowOffset == releasedBelow && kept.equals(local)
        ? this
        : new Retention(ageMillis, bytes, startOffset, compaction, belowOffset, kept);
  }

  /**
   * How many of the oldest segments may go. A partition that has never had a message has segments
   * too, from its elections. They go by age, since no offset can name them.
   */
  public int droppable(LogState log, long nowMillis) {
    long belowOffset = Math.max(startOffset, releasedOffset(log, nowMillis));
    int count = 0;
    for (Segment segment : oldestFirst(log)) {
      if (segment.end().offset() > belowOffset
          || (belowOffset == 0 && !isTooOld(segment, nowMillis))) {
        break;
      }
      count++;
    }
    return count;
  }

  /** The end of the archived messages that are beyond the local limits. */
  private long releasedOffset(LogState log, long nowMillis) {
    return releasedBelow == 0
        ? 0
        : Math.min(
            releasedBelow,
            withLimits(local.ageMillis(), local.bytes(), 0)
                .dueOffset(log, log.sizeBytes(), Segment::bytes, nowMillis));
  }

  private static List<Segment> oldestFirst(LogState log) {
    return log.retained().isMissing() ? List.of() : log.allSegments();
  }

  private boolean isTooOld(Segment segment, long nowMillis) {
    return ageMillis >= 0 && nowMillis - segment.writtenMillis() > ageMillis;
  }

  /** Whether the log has so many small segments that its settings may not freely add more. */
  static boolean isCrowded(LogState log, long maxBytes) {
    return log.hasManySegments(maxBytes / SMALL_SEGMENTS_PER_SEGMENT);
  }

  /**
   * How much more {@code segment} should take before another is begun; 0 or less for none. Whatever
   * the settings, a crowded log closes only a few more small segments: one for each quarter of the
   * time that its oldest must be kept, and none once that time is up.
   */
  public long roomIn(LogState log, Segment segment, long maxBytes, long nowMillis) {
    boolean isCrowded = isCrowded(log, maxBytes);
    // In the middle of a catch-up, the messages' own age would close a segment after each write.
    boolean isCatchingUp = segment.end().offset() < log.learnedAges().endOffset();
    long begunMillis = isCatchingUp ? segment.createdMillis() : log.begunMillis(segment);
    long openMillis = segment.bytes() > 0 ? nowMillis - begunMillis : -1;
    long oldestMillis = isCrowded ? nowMillis - log.segments().getFirst().writtenMillis() : 0;
    LongPredicate spansItsShareOf =
        keptMillis -> openMillis > keptMillis / SEGMENTS_PER_LIMIT && oldestMillis <= keptMillis;
    long shortestMillis = LocalRetention.lower(ageMillis, local.ageMillis());
    long fewestBytes = LocalRetention.lower(bytes, local.bytes());
    if (shortestMillis >= 0 && spansItsShareOf.test(shortestMillis)) {
      return 0;
    }
    long smallBytes = maxBytes / SMALL_SEGMENTS_PER_SEGMENT;
    long limit = startOffset > segment.firstOffset() ? smallBytes : maxBytes;
    if (fewestBytes >= 0) {
      limit = Math.min(limit, Math.max(maxBytes / 1024, fewestBytes / SEGMENTS_PER_LIMIT));
    }
    if (compaction != null) {
      if (openMillis > Math.min(compaction.segmentMillis(), compaction.maxLagMillis())
          && (!isCrowded
              || segment.bytes() >= smallBytes
              || spansItsShareOf.test(compaction.minLagMillis()))) {
        return 0;
      }
      limit =
          Math.min(
              limit,
              Math.clamp(compaction.segmentBytes(), 1, maxBytes / COMPACTED_SEGMENTS_PER_SEGMENT));
    }
    return (isCrowded ? Math.max(limit, smallBytes) : limit) - segment.bytes();
  }

  /**
   * How many bytes of old commands a log keeps. It sheds no fewer than it has of messages, since it
   * must rewrite those, and a follower that is far behind must then copy them.
   */
  public long keptCommandBytes(LogState log, long maxBytes) {
    long allowedBytes =
        bytes < 0 ? maxBytes : Math.clamp(bytes, maxBytes / SMALL_SEGMENTS_PER_SEGMENT, maxBytes);
    return Math.max(allowedBytes, log.messageBytes());
  }

  /** Whether a segment of retained data may take in more, and so come to span that much time. */
  public boolean mayMerge(long segmentBytes, long maxBytes, long spanMillis) {
    return segmentBytes < maxBytes
        && (bytes < 0 || segmentBytes < bytes / SEGMENTS_PER_LIMIT)
        && (ageMillis < 0 || spanMillis <= ageMillis / SEGMENTS_PER_LIMIT);
  }
}
