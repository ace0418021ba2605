package dev.keelson.store.compaction;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.loop.Slices;
import dev.keelson.store.CompactionPolicy;
import dev.keelson.store.Rebuild;
import dev.keelson.store.RecordFormat;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.StoredLog;
import dev.keelson.store.disk.FreeSpace;
import dev.keelson.store.log.DiskLog;
import dev.keelson.store.log.LogState;
import dev.keelson.store.log.Retained;
import dev.keelson.store.log.StoreContents;
import dev.keelson.store.segment.Segment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Compacts one shard's logs that are due, one at a time, and begins rebuilds. The shards take
 * turns, since they share the {@link CleanerThread} and its map of keys.
 */
public final class Cleaner {
  // Periods, in flush intervals. One interval is 2 s on a real disk.

  /**
   * A follower that lacks an entry which its leader has compacted must copy all the retained data.
   * So every replica leaves new segments alone for a moment, in case it is about to lead.
   */
  private static final int INTERVALS_FOR_ANY_SEGMENT = 5;

  /** And a leader leaves alone for much longer what one of its followers still lacks. */
  private static final int INTERVALS_FOR_A_FOLLOWER = 150;

  /** A peer's copy would have to start again if tombstones went while it was being made. */
  private static final int INTERVALS_FOR_A_COPY = 15;

  private static final int INTERVALS_AFTER_FAILURE = 15;

  /** The oldest segments of a log, and the offset below which their tombstones may go. */
  private record Plan(List<Segment> inputs, long purgeBelowOffset) {}

  private final Loop loop;
  private final StoreSettings settings;
  private final StoreContents contents;
  private final Replacement.Context context;
  private final Consumer<Runnable> checkpoint;
  private final Queue<DiskLog> due = new ArrayDeque<>();
  private final Set<Long> resting = new HashSet<>();

  /** {@code checkpoint} takes one soon, and runs its argument once that is durable. */
  public Cleaner(
      Loop loop,
      StoreSettings settings,
      CleanerThread thread,
      StoreContents contents,
      FreeSpace space,
      Consumer<Runnable> checkpoint) {
    this.loop = loop;
    this.settings = settings;
    this.contents = contents;
    this.checkpoint = checkpoint;
    this.context = new Replacement.Context(thread, contents, space);
  }

  public void cleanDueLogs(Runnable whenOver) {
    Slices.forEach(
        loop,
        contents.compactedLogs(),
        log -> {
          if (plan(log) != null) {
            due.add(log);
          }
        },
        () -> cleanNext(whenOver));
  }

  private void cleanNext(Runnable whenOver) {
    DiskLog log = due.poll();
    if (log == null) {
      whenOver.run();
      return;
    }
    Plan plan = plan(log);
    StoredLog.Compaction compaction = log.compaction();
    if (plan == null || compaction == null) {
      loop.schedule(0, () -> cleanNext(whenOver));
      return;
    }
    Consumer<Boolean> done =
        finished -> {
          if (!finished && resting.add(log.id())) {
            long restNanos = INTERVALS_AFTER_FAILURE * settings.flushIntervalNanos();
            loop.schedule(restNanos, () -> resting.remove(log.id()));
          }
          cleanNext(whenOver);
        };
    new CleaningPass(context, log, compaction.format(), plan.inputs, plan.purgeBelowOffset, done)
        .start();
  }

  /** Null unless the log is due. */
  private @Nullable Plan plan(DiskLog log) {
    StoredLog.Compaction compaction = log.compaction();
    LogState state = log.state();
    if (compaction == null
        || log.lacksRetainedData()
        || state.isRebuilding()
        || resting.contains(log.id())) {
      return null;
    }
    CompactionPolicy policy = compaction.policy();
    long cleanedOffset = state.marks().cleanedOffset();
    var inputs = new ArrayList<Segment>();
    double bytes = 0;
    double dirtyBytes = 0;
    boolean isOverdue = false;
    for (Segment segment : state.allSegments()) {
      double dirtyShare = dirtyShare(segment, cleanedOffset);
      if (dirtyShare > 0 && !isReady(log, compaction, segment)) {
        break;
      }
      inputs.add(segment);
      bytes += (double) segment.bytes();
      dirtyBytes += dirtyShare * (double) segment.bytes();
      isOverdue |= dirtyShare > 0 && age(segment.createdMillis()) >= policy.maxLagMillis();
    }
    long purgeBelowOffset = expiredTombstonesEnd(state, policy);
    if (dirtyBytes > 0 && (isOverdue || dirtyBytes >= policy.minDirtyRatio() * bytes)) {
      return new Plan(inputs, purgeBelowOffset);
    }
    // Taking new segments too would start more tombstones aging, and so make pass after pass due.
    inputs.removeIf(segment -> segment.firstOffset() >= cleanedOffset);
    return purgeBelowOffset > 0 && !inputs.isEmpty() && isAllOf(inputs, cleanedOffset)
        ? new Plan(inputs, purgeBelowOffset)
        : null;
  }

  private static boolean isAllOf(List<Segment> inputs, long cleanedOffset) {
    return inputs.getLast().end().offset() >= cleanedOffset;
  }

  private static double dirtyShare(Segment segment, long cleanedOffset) {
    long endOffset = segment.end().offset();
    return segment.firstOffset() >= cleanedOffset
        ? 1
        : Math.max(0, endOffset - cleanedOffset) / (double) (endOffset - segment.firstOffset());
  }

  private boolean isReady(DiskLog log, StoredLog.Compaction compaction, Segment segment) {
    LogState state = log.state();
    long ageMillis = age(segment.writtenMillis());
    if (ageMillis < compaction.policy().minLagMillis()) {
      return false;
    } else if (state.isRetained(segment)) {
      return true;
    }
    boolean isReplicated = segment.lastIndex() <= compaction.replicatedIndex().getAsLong();
    return ageMillis >= millis(isReplicated ? INTERVALS_FOR_ANY_SEGMENT : INTERVALS_FOR_A_FOLLOWER)
        && (segment.lastIndex() < state.flushedIndex() || (isFull(log, segment) && state.seal()));
  }

  private boolean isFull(DiskLog log, Segment last) {
    return !contents.isAppendable(last)
        || log.retention().roomIn(last, settings.segmentBytes(), contents.serviceMillis()) <= 0;
  }

  private long expiredTombstonesEnd(LogState state, CompactionPolicy policy) {
    Retained retained = state.retained();
    return age(retained.agingSinceMillis()) >= policy.tombstoneMillis()
            && state.copiedMillis() <= contents.serviceMillis() - millis(INTERVALS_FOR_A_COPY)
        ? retained.agingOffset()
        : 0;
  }

  private long age(long sinceMillis) {
    return contents.serviceMillis() - sinceMillis;
  }

  private long millis(int intervals) {
    return Nanos.toMillis(intervals * settings.flushIntervalNanos());
  }

  /** See {@link dev.keelson.store.Store#rebuild}. */
  public @Nullable Rebuild rebuild(DiskLog log, long damagedIndex, RecordFormat format) {
    LogState state = log.state();
    Segment inRaftLog = state.segmentAt(damagedIndex);
    Segment inRetained = state.damagedRetained();
    List<Segment> replaced;
    if (state.isRebuilding()) {
      return null;
    } else if (state.retained().isMissing()) {
      replaced = List.of();
    } else if (inRaftLog != null) {
      if (inRaftLog.lastIndex() == state.flushedIndex() && !state.seal()) {
        return null;
      }
      replaced = List.copyOf(state.segments().subList(0, state.segments().indexOf(inRaftLog) + 1));
    } else if (inRetained != null) {
      replaced = List.of(inRetained);
    } else {
      return null;
    }
    state.setRebuilding(true);
    return new RetainedCopy(context, checkpoint, log, format, replaced);
  }
}
