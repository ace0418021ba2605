package dev.keelson.store.log;

import dev.keelson.loop.Loop;
import dev.keelson.loop.Nanos;
import dev.keelson.raft.Entry;
import dev.keelson.store.Store.SetAside;
import dev.keelson.store.StoreSettings;
import dev.keelson.store.StoredLog;
import dev.keelson.store.disk.Disk;
import dev.keelson.store.disk.DiskWorkers;
import dev.keelson.store.disk.FreeSpace;
import dev.keelson.store.segment.Bodies;
import dev.keelson.store.segment.EntryBody;
import dev.keelson.store.segment.Segment;
import dev.keelson.store.segment.Segment.Point;
import dev.keelson.store.segment.SegmentFiles;
import dev.keelson.store.segment.SetAsideFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets the end of a log aside, so that it can be cut off: see {@link StoredLog#setAsideAfter}.
 * Segments get a second name, which takes no space and leaves the log whole until a checkpoint
 * without them is durable. So after a crash the work is simply done again.
 */
public final class LogCutter {
  private static final Logger LOG = LoggerFactory.getLogger(LogCutter.class);
  private static final long LONGEST_KEPT_MILLIS = Duration.ofDays(7).toMillis();
  private static final long RETRY_NANOS = Nanos.millis(100);
  private static final long ROOM_RETRY_NANOS = Nanos.seconds(2);

  private final Loop loop;
  private final Disk disk;
  private final SegmentFiles files;
  private final int chunkBytes;
  private final DiskWorkers.Worker worker;
  private final StoreContents contents;
  private final FreeSpace space;
  private final SetAsideFolder folder;
  private final Consumer<Runnable> checkpoint;
  private boolean lackedRoom;

  /** Files that have been set aside and are not yet durable. Only the worker uses this. */
  private final List<String> unsynced = new ArrayList<>();

  /**
   * @param worker the thread that deletes segments
   * @param checkpoint runs its argument once a checkpoint of the store as it is now is durable
   */
  public LogCutter(
      Loop loop,
      Disk disk,
      StoreSettings settings,
      DiskWorkers.Worker worker,
      StoreContents contents,
      FreeSpace space,
      SetAsideFolder folder,
      Consumer<Runnable> checkpoint) {
    this.loop = loop;
    this.disk = disk;
    this.files = new SegmentFiles(disk, settings);
    this.chunkBytes = settings.chunkBytes();
    this.worker = worker;
    this.contents = contents;
    this.space = space;
    this.folder = folder;
    this.checkpoint = checkpoint;
  }

  /** A flush that is under way is waited for. If the cut is to be applied, no other may begin. */
  void setAsideAfter(
      DiskLog log,
      long index,
      long recoveryVersion,
      long savedOffset,
      Consumer<StoredLog.Cut> done) {
    whenPrepared(
        log, () -> setAside(log, new Cut(log, index, 0, recoveryVersion, savedOffset), done));
  }

  void setAsideBetween(DiskLog log, long fromOffset, long endOffset, Runnable done) {
    whenPrepared(
        log,
        () -> {
          var cut = new Cut(log, -1, fromOffset, 0, 0);
          cut.endAt(endOffset);
          setAside(log, cut, _ -> done.run());
        });
  }

  void setAsideFrom(DiskLog log, long offset, Runnable done) {
    whenPrepared(
        log,
        () -> {
          var cut = new Cut(log, -1, offset, 0, 0);
          cut.copyIfInMemory();
          setAside(log, cut, _ -> done.run());
        });
  }

  boolean keepCopyAfter(DiskLog log, long index, Consumer<Boolean> done) {
    long expiredOffset =
        log.retention().byAgeAlone().dueOffset(log.state(), contents.serviceMillis());
    var cut =
        new Cut(log, index, Math.max(log.startOffset(), expiredOffset), SetAsideFile.DISCARDED, 0);
    if (cut.offset() >= log.endOffset()) {
      return false;
    }
    long bytes = cut.bodies.stream().mapToLong(ByteBuffer::remaining).sum();
    boolean hasRoom = space.claimFiles(2) && space.claim(2 * (bytes + FreeSpace.BLOCK_BYTES));
    if (hasRoom || !lackedRoom) {
      LOG.warn(
          "The leader of partition {} lacks this node's messages from offset {} up to {}. None of them"
              + " was acknowledged, unless a machine was taken back together with its memory. {}",
          log.id(),
          cut.offset(),
          log.endOffset(),
          hasRoom
              ? "They are kept for a while as %s/stream%d-*.discarded-*.".formatted(disk, log.id())
              : "Such replicas stay behind until the disk has room for a copy.");
    }
    lackedRoom = !hasRoom;
    if (hasRoom) {
      writeDurably(
          cut,
          _ -> {
            folder.noteDiscarded();
            done.accept(true);
          });
    } else {
      loop.schedule(ROOM_RETRY_NANOS, () -> done.accept(false));
    }
    return true;
  }

  private void whenPrepared(DiskLog log, Runnable then) {
    if (log.isDeleted()) {
      return;
    }
    LogState state = log.state();
    if (state.seal() && space.claim(state.unflushedBytes() + 2 * FreeSpace.BLOCK_BYTES)) {
      then.run();
    } else {
      loop.schedule(RETRY_NANOS, () -> whenPrepared(log, then));
    }
  }

  private void setAside(DiskLog log, Cut cut, Consumer<StoredLog.Cut> done) {
    writeDurably(
        cut,
        point -> {
          cut.point = point;
          folder.noteAdded();
          if (!log.isDeleted()) {
            done.accept(cut);
          }
        });
  }

  /** The sync queues behind the other cuts' writes, so that the cuts of many logs share it. */
  private void writeDurably(Cut cut, Consumer<Point> done) {
    worker.call(cut::setAside, point -> worker.run(this::sync, () -> done.accept(point)));
  }

  private void sync() throws IOException {
    if (!unsynced.isEmpty()) {
      disk.syncAll(unsynced);
      disk.syncFolder();
      unsynced.clear();
    }
  }

  /** See {@link dev.keelson.store.Store#readSetAside}. */
  public void readSetAside(long logId, long index, int maxBytes, Consumer<List<Entry>> done) {
    worker.read(loop, () -> SetAsideFile.find(disk, logId, index, maxBytes), all -> all, done);
  }

  /** See {@link dev.keelson.store.Store#readSetAsideAt}. */
  public void readSetAsideAt(
      long logId, long recoveryVersion, long offset, int maxBytes, Consumer<SetAside> done) {
    worker.read(
        loop,
        () -> SetAsideFile.findByOffset(disk, logId, recoveryVersion, offset, maxBytes),
        SetAside::entries,
        done);
  }

  private final class Cut implements StoredLog.Cut {
    private final DiskLog log;
    private final long recoveryVersion;
    private final List<Segment> segments;

    /** The segments of compacted data, and how far they are cleaned in the saved messages. */
    private final List<Segment> retained;

    private final long cleanedOffset;
    private final long nowMillis = contents.serviceMillis();

    /** The age at which discarded messages go. */
    private final long keptMillis;

    /** The segment in which the cut falls, if it falls in one. */
    private final @Nullable Segment divided;

    /** Where the entries that are only in memory are written, and those entries. */
    private Segment unflushed;

    private final List<ByteBuffer> bodies = new ArrayList<>();

    /** The place of the cut. In a segment, only its index is known before the disk is read. */
    private Point point;

    /** {@code fromOffset} counts only if {@code index} is below the base. */
    Cut(DiskLog log, long index, long fromOffset, long recoveryVersion, long savedOffset) {
      LogState state = log.state();
      this.log = log;
      this.recoveryVersion = recoveryVersion;
      long ageMillis = log.retention().ageMillis();
      keptMillis = ageMillis < 0 ? LONGEST_KEPT_MILLIS : Math.min(ageMillis, LONGEST_KEPT_MILLIS);
      segments = new ArrayList<>(state.allAndSuperseded());
      retained = state.retained().segments();
      cleanedOffset = Math.min(state.marks().cleanedOffset(), savedOffset);
      divided = index < log.baseIndex() ? null : state.segmentAt(index + 1);
      unflushed = encodeFrom(Math.max(index, state.flushedIndex()) + 1);
      long offset = index < log.baseIndex() ? fromOffset : unflushed.firstOffset();
      point = new Point(0, index + 1, offset, Long.MIN_VALUE);
    }

    /** Fills {@link #bodies} from memory, and returns an empty segment for them. */
    private Segment encodeFrom(long first) {
      Tail tail = log.state().tail();
      long offset = first > log.lastIndex() ? log.endOffset() : tail.offset(first);
      bodies.clear();
      for (long at = first; at <= log.lastIndex() && offset < log.endOffset(); at++) {
        bodies.add(EntryBody.encode(Objects.requireNonNull(log.cached(at)), tail.offset(at)));
      }
      var start = new Point(0, first, offset, Long.MIN_VALUE);
      return new Segment(log.id(), contents.takeSegmentSerial(), start, start, 0, 0, null);
    }

    /** Keeps no segment, if memory has all that follows the cut and the disk has room for that. */
    void copyIfInMemory() {
      Tail tail = log.state().tail();
      long bytes = 0;
      for (long index = tail.lastIndex(); index >= tail.firstIndex(); index--) {
        bytes += Segment.RECORD_HEADER_BYTES + tail.length(index);
        if (tail.offset(index) <= point.offset()) {
          if (space.claim(bytes)) {
            segments.clear();
            unflushed = encodeFrom(index);
          }
          return;
        }
      }
    }

    /** Leaves out the segments that begin at this offset or later. */
    void endAt(long offset) {
      segments.removeIf(segment -> segment.firstOffset() >= offset);
      if (unflushed.firstOffset() >= offset) {
        bodies.clear();
      }
    }

    /** Runs on the disk thread, and returns the place of the cut. */
    Point setAside() throws IOException {
      Point at = divided == null ? point : files.pointBefore(divided, point.index());
      var names = new ArrayList<String>();
      // A migration may ask again while the segments go, and must not unlink their last names.
      List<String> kept = recoveryVersion == 0 ? disk.list() : List.of();
      for (Segment segment : segments) {
        if (segment.end().offset() > Math.max(at.offset(), segment.firstOffset())) {
          String name = nameFor(segment, at);
          try {
            if (!kept.contains(name)) {
              disk.delete(name);
              files.link(segment, name);
            }
            names.add(name);
          } catch (NoSuchFileException _) {
            // Damage or retention has left nothing of this segment to keep.
          }
        }
      }
      if (!bodies.isEmpty()) {
        files.append(unflushed, Bodies.of(bodies), ByteBuffer.allocate(chunkBytes), 0);
        names.add(nameFor(unflushed, at));
        disk.rename(unflushed.fileName(), names.getLast());
        disk.delete(unflushed.indexName());
      }
      unsynced.addAll(names);
      if (!names.isEmpty() && recoveryVersion != SetAsideFile.DISCARDED) {
        LOG.warn(
            "{} has given up this node's messages of partition {} from offset {} on. They"
                + " are set aside as {}/stream{}-*.set-aside-{}-*, and may be the only copy. Those"
                + " that its stream lacks will appear in STREAM.returned.",
            recoveryVersion > 0 ? "A recovery" : "A migration, or the deletion of a stream,",
            unflushed.log(),
            at.offset(),
            disk,
            unflushed.log(),
            recoveryVersion);
      }
      return at;
    }

    private String nameFor(Segment segment, Point at) {
      long fromOffset = Math.max(at.offset(), segment.firstOffset());
      long cleaned = retained.contains(segment) ? cleanedOffset : 0;
      var file =
          new SetAsideFile(segment.log(), segment.serial(), recoveryVersion, fromOffset, cleaned);
      long writtenMillis = segment.equals(unflushed) ? nowMillis : segment.writtenMillis();
      return recoveryVersion == SetAsideFile.DISCARDED
          ? file.nameUntil(Math.max(0, writtenMillis + keptMillis))
          : file.name();
    }

    @Override
    public long index() {
      return point.index() - 1;
    }

    @Override
    public long offset() {
      return point.offset();
    }

    @Override
    public boolean isStale() {
      return log.isDeleted() || !log.state().allAndSuperseded().equals(segments);
    }

    @Override
    public void apply(Runnable whenDurable) {
      log.cutAt(divided, point);
      checkpoint.accept(whenDurable);
    }
  }
}
