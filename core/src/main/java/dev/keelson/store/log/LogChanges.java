package dev.keelson.store.log;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Slices;
import dev.keelson.store.segment.Segment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Knows which of a shard's logs have changed, so that flushes and checkpoints pay nothing for the
 * others. A log is <i>awake</i> from any change until a checkpoint finds it at rest.
 */
public final class LogChanges<L extends LogChanges.Log<L>> {
  /** What this needs of a log. */
  public interface Log<L extends Log<L>> {
    long id();

    LogState state();

    LogState.Image image();

    LogChanges<L>.Watch watch();

    boolean isDeleted();

    /**
     * Whether flushes and checkpoints have nothing to do until the log or its retention changes.
     */
    boolean isAtRest();
  }

  /**
   * A smaller image is written whole, which costs less than keeping it to compare the next with.
   */
  private static final int LARGE_IMAGE_BYTES = 512;

  /** A larger image is written whole too, since a comparison takes six times its size of heap. */
  public static final int MAX_COMPARED_BYTES = 400 << 10;

  /** {@code previous} is what the last checkpoint to record the log had, if that has been kept. */
  public record Change(LogState.Image image, LogState.@Nullable Image previous) {}

  /** What has happened between two cuts. The deletions came first. */
  public record Captured(List<Long> deleted, List<Change> changed) {}

  /**
   * The entries of a captured image that are not in segments. The checkpoint would have to hold
   * them, twice, so a flush may still move them, and the image with them.
   */
  public final class CapturedTail {
    private final L log;
    private final LogState state;
    private final int rewinds;
    private final List<Change> changes;
    private final int place;

    private CapturedTail(L log, List<Change> changes) {
      this.log = log;
      this.state = log.state();
      this.rewinds = state.rewinds();
      this.changes = changes;
      this.place = changes.size() - 1;
    }

    public L log() {
      return log;
    }

    /**
     * The last entry that may be moved. The image's snapshot must cover its segments, and the log
     * must still have the same entries as the image.
     */
    public long flushableIndex() {
      LogState.Image image = changes.get(place).image();
      return log.state() == state && state.rewinds() == rewinds
          ? Math.min(image.commitIndex(), image.snapshot().index())
          : 0;
    }

    /** See {@link LogState#flushed}. */
    public void flushed(Segment segment) {
      Change change = changes.get(place);
      LogState.Image image = change.image().flushedTo(segment);
      changes.set(place, new Change(image, change.previous()));
      Watch watch = log.watch();
      watch.previous = watch.previous == null ? null : image.withoutTail();
    }
  }

  private final NavigableMap<Long, L> awake = new TreeMap<>();
  private List<Long> deleted = new ArrayList<>();
  private List<CapturedTail> tails = new ArrayList<>();
  private int cuts;
  private @Nullable Captured underWay;
  private boolean capturesAll;
  private long imageBytes;
  private volatile long historyHeapBytes;

  /** A live view, in order of ID. */
  public Collection<L> awakeLogs() {
    return Collections.unmodifiableCollection(awake.values());
  }

  /** About the size of all logs' images, as last measured. */
  public long imageBytes() {
    return imageBytes;
  }

  /** The heap that all logs' segments and terms take, as last measured. Any loop may ask. */
  public long historyHeapBytes() {
    return historyHeapBytes;
  }

  /** Brings the sizes up to date, and returns that of the log's image if the log has changed. */
  public long measure(L log) {
    Watch watch = log.watch();
    if (log.isDeleted() || watch.changedAfterCut < cuts - 1) {
      return 0;
    }
    watch.setSizes(log.state().imageBytes(), log.state().historyHeapBytes());
    return watch.changedAfterCut == cuts ? watch.ownImageBytes : 0;
  }

  /**
   * Captures the changed logs as they are now, or {@code all} if those are given. That is spread
   * over many cycles, and a log that is about to change meanwhile is captured first. This can be
   * called in the middle of an append, so it changes no log.
   */
  public void cut(Loop loop, @Nullable Collection<L> all, Consumer<Captured> done) {
    var captured = new Captured(deleted, new ArrayList<>());
    deleted = new ArrayList<>();
    underWay = captured;
    capturesAll = all != null;
    cuts++;
    Slices.forEach(
        loop,
        all != null ? all : awake.values(),
        log -> {
          log.watch().captureIfDue();
          if (log.watch().changedAfterCut < cuts - 1 && log.isAtRest()) {
            awake.remove(log.id(), log);
          }
        },
        () -> {
          underWay = null;
          done.accept(captured);
        });
  }

  /** Those of the latest cut, once it is done. No other flush may have run since that began. */
  public List<CapturedTail> takeCapturedTails() {
    List<CapturedTail> taken = tails;
    tails = new ArrayList<>();
    return taken;
  }

  /** What is known of one log, which begins as changed. */
  public final class Watch implements Runnable {
    private final L log;
    private int changedAfterCut = cuts;
    private int capturedAtCut = cuts;
    private LogState.@Nullable Image previous;
    private long ownImageBytes;
    private long ownHeapBytes;

    Watch(L log) {
      this.log = log;
    }

    /** Follows the change's record in the write-ahead log, since writing that may pass a cut. */
    void beforeChange() {
      if (changedAfterCut != cuts) {
        beforeFirstChange();
      }
    }

    /** As {@link #beforeChange}. A lambda would be one more cache miss for each append. */
    @Override
    public void run() {
      beforeChange();
    }

    private void beforeFirstChange() {
      captureIfDue();
      changedAfterCut = cuts;
      wake();
    }

    void wake() {
      if (!log.isDeleted()) {
        awake.put(log.id(), log);
      }
    }

    void beforeDeletion() {
      beforeChange();
      awake.remove(log.id());
      deleted.add(log.id());
      setSizes(0, 0);
    }

    private void captureIfDue() {
      if (underWay != null
          && capturedAtCut != cuts
          && (capturesAll || changedAfterCut == cuts - 1)
          && !log.isDeleted()) {
        LogState.Image image = log.image();
        underWay.changed.add(new Change(image, capturesAll ? null : previous));
        if (image.tail().count() > 0) {
          tails.add(new CapturedTail(log, underWay.changed));
        }
        previous =
            ownImageBytes >= LARGE_IMAGE_BYTES && ownImageBytes <= MAX_COMPARED_BYTES
                ? image.withoutTail()
                : null;
      }
      capturedAtCut = cuts;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only the shard writes it.
    private void setSizes(long newImageBytes, long newHeapBytes) {
      imageBytes += newImageBytes - ownImageBytes;
      historyHeapBytes += newHeapBytes - ownHeapBytes;
      ownImageBytes = newImageBytes;
      ownHeapBytes = newHeapBytes;
    }
  }
}
