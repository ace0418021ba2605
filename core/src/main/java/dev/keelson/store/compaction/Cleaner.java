package dev.keelson.store.compaction;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Slices;
import dev.keelson.store.Rebuild;
import dev.keelson.store.RecordFormat;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.StoredLog;
import dev.keelson.store.compaction.CleaningPass.Bookmark;
import dev.keelson.store.disk.FreeSpace;
import dev.keelson.store.log.CompactionTiming;
import dev.keelson.store.log.DiskLog;
import dev.keelson.store.log.LogState;
import dev.keelson.store.log.StoreContents;
import dev.keelson.store.segment.Segment;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Compacts one shard's logs as far as they are allowed, or has them shed commands, one at a time,
 * and begins rebuilds. The shards take turns, since they share the {@link CleanerThread} and its
 * map of keys.
 *
 * <p>A few small batches can unpack to hours of work. A log that turns out to have such batches is
 * <i>heavy</i>. It is compacted in a side lane, with a small map of its own, and nobody waits for
 * it.
 */
public final class Cleaner {
  /** In flush intervals, of which one is 2 s on a real disk. */
  private static final int INTERVALS_AFTER_FAILURE = 15;

  /** Each pass writes such a batch's segment again, and will most likely fare no better. */
  private static final int INTERVALS_AFTER_UNFILTERABLE_BATCH = 150;

  /** Lets a log that waits for the lane have it first. */
  private static final int INTERVALS_AFTER_SIDE_LANE = 2;

  /** The oldest segments of a log, and the offset up to which they are to be compacted. */
  private record Plan(List<Segment> inputs, long toOffset) {}

  private final Loop loop;
  private final StoreSettings settings;
  private final StoreContents contents;
  private final CompactionTiming timing;
  private final Replacement.Context context;
  private final Consumer<Runnable> checkpoint;
  private final Queue<DiskLog> due = new ArrayDeque<>();

  /** The logs that have a pass under way, or rest after one. */
  private final Set<Long> busy = new HashSet<>();

  private final Set<Long> heavy = new HashSet<>();
  private final Map<Long, Bookmark> bookmarks = new HashMap<>();
  private final Set<Long> stuck = new HashSet<>();
  private volatile int stuckLogs;

  /** {@code checkpoint} takes one soon, and runs its argument once that is durable. */
  public Cleaner(
      Loop loop,
      StoreSettings settings,
      CleanerThread thread,
      StoreContents contents,
      CompactionTiming timing,
      FreeSpace space,
      Consumer<Runnable> checkpoint) {
    this.loop = loop;
    this.settings = settings;
    this.contents = contents;
    this.timing = timing;
    this.checkpoint = checkpoint;
    this.context = new Replacement.Context(thread, contents, space);
  }

  /** How many logs have a batch that keeps them from being compacted. Any loop may ask. */
  public int stuckLogs() {
    return stuckLogs;
  }

  public void cleanDueLogs(Runnable whenOver) {
    if (!stuck.isEmpty() || !heavy.isEmpty()) {
      Set<Long> ids =
          contents.cleanedLogs().stream()
              .filter(log -> log.compaction() != null)
              .map(DiskLog::id)
              .collect(Collectors.toSet());
      stuck.retainAll(ids);
      heavy.retainAll(ids);
      bookmarks.keySet().retainAll(stuck);
      stuckLogs = stuck.size();
    }
    Slices.forEach(
        loop,
        contents.cleanedLogs(),
        log -> {
          if (plan(log) != null || !segmentsToShed(log).isEmpty()) {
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
    Runnable next = () -> cleanNext(whenOver);
    if (plan(log) == null) {
      if (beginShedding(log, next)) {
        return;
      }
    } else if (heavy.contains(log.id())) {
      beginInSideLane(log);
    } else if (begin(log, CleanerThread.MAIN_LANE, next)) {
      return;
    }
    loop.schedule(0, next);
  }

  private void beginInSideLane(DiskLog log) {
    Queue<Integer> lanes = context.thread().freeSideLanes;
    Integer lane = lanes.poll();
    if (lane != null && !begin(log, lane, () -> lanes.add(lane))) {
      lanes.add(lane);
    }
  }

  /** False if the log is no longer due. */
  private boolean begin(DiskLog log, int lane, Runnable whenOver) {
    Plan plan = plan(log);
    StoredLog.Compaction compaction = log.compaction();
    if (plan == null || compaction == null) {
      return false;
    }
    Consumer<CleaningPass> done =
        pass -> {
          noteEnd(log.id(), pass, lane);
          whenOver.run();
        };
    busy.add(log.id());
    Bookmark bookmark = bookmarks.remove(log.id());
    new CleaningPass(context, log, compaction, plan.inputs, plan.toOffset, bookmark, lane, done)
        .start(compaction.settler());
    return true;
  }

  /** False if the log is no longer due. */
  private boolean beginShedding(DiskLog log, Runnable whenOver) {
    List<Segment> inputs = segmentsToShed(log);
    if (inputs.isEmpty()) {
      return false;
    }
    busy.add(log.id());
    new SheddingPass(
            context,
            log,
            inputs,
            isComplete -> {
              rest(log.id(), isComplete ? 0 : INTERVALS_AFTER_FAILURE);
              whenOver.run();
            })
        .start();
    return true;
  }

  /** The oldest segments of the Raft log if they have too many commands, and otherwise none. */
  private List<Segment> segmentsToShed(DiskLog log) {
    StoredLog.Shedding shedding = log.shedding();
    LogState state = log.state();
    if (shedding == null || !isFree(log)) {
      return List.of();
    }
    List<Segment> old =
        state.segments().stream()
            .takeWhile(
                each ->
                    !state.isLast(each) && timing.mayLeaveRaftLog(each, shedding.replicatedIndex()))
            .toList();
    long commandBytes = old.stream().mapToLong(Segment::commandBytes).sum();
    return commandBytes > log.retention().keptCommandBytes(state, settings.segmentBytes())
        ? old
        : List.of();
  }

  private boolean isFree(DiskLog log) {
    return !log.lacksRetainedData() && !log.state().isRebuilding() && !busy.contains(log.id());
  }

  private void noteEnd(long logId, CleaningPass pass, int lane) {
    if (pass.isComplete()) {
      stuck.remove(logId);
    } else if (pass.isHeldBack()) {
      stuck.add(logId);
    }
    stuckLogs = stuck.size();
    if (pass.isHeavy()) {
      heavy.add(logId);
    } else {
      heavy.remove(logId);
    }
    Bookmark bookmark = pass.bookmark();
    if (bookmark != null) {
      bookmarks.put(logId, bookmark);
    }
    boolean isInMainLane = lane == CleanerThread.MAIN_LANE;
    if (!pass.isComplete() && bookmark == null && !(isInMainLane && pass.isHeavy())) {
      rest(logId, pass.isHeldBack() ? INTERVALS_AFTER_UNFILTERABLE_BATCH : INTERVALS_AFTER_FAILURE);
    } else if (isInMainLane) {
      busy.remove(logId);
    } else {
      rest(logId, INTERVALS_AFTER_SIDE_LANE);
    }
  }

  private void rest(long logId, int intervals) {
    loop.schedule(intervals * settings.flushIntervalNanos(), () -> busy.remove(logId));
  }

  /** Null unless the log is due. */
  private @Nullable Plan plan(DiskLog log) {
    StoredLog.Compaction compaction = log.compaction();
    LogState state = log.state();
    if (compaction == null || !isFree(log)) {
      return null;
    }
    long toOffset = state.aimCleaningAt(log.allowed().compactBelow());
    long agingOffset = state.retained().agingOffset();
    boolean purges = agingOffset > 0 && agingOffset <= log.allowed().purgeBelow();
    if (toOffset == state.marks().cleanedOffset() && !purges) {
      return null;
    }
    List<Segment> inputs =
        state.allSegments().stream().filter(segment -> segment.firstOffset() < toOffset).toList();
    // Each replica's segments end at other offsets, so the last input may still be open here.
    if (inputs.isEmpty()
        || inputs.getLast().end().offset() < toOffset
        || (state.isLast(inputs.getLast()) && !state.seal())) {
      return null;
    }
    return log.mayHoldDeletedValues() || timing.mayLeaveRaftLog(state, compaction, inputs.getLast())
        ? new Plan(inputs, toOffset)
        : null;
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
    return new RetainedCopy(context, checkpoint, log, format, replaced, -1, null);
  }

  /** See {@link dev.keelson.store.Store#refill}. */
  public @Nullable Rebuild refill(
      DiskLog log, long fromOffset, long expectedBytes, RecordFormat format) {
    LogState state = log.state();
    if (state.isRebuilding() || state.retained().isMissing() || fromOffset >= log.startOffset()) {
      return null;
    }
    FreeSpace.Promise room = context.space().promise(expectedBytes, loop.nanos());
    if (room == null) {
      return null;
    }
    state.setRebuilding(true);
    return new RetainedCopy(
        context, checkpoint, log, format, state.retained().segments(), fromOffset, room);
  }
}
