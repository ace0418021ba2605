package dev.keelson.store.log;

import dev.keelson.loop.Loop;
import dev.keelson.raft.Entry;
import dev.keelson.store.CleanerMarks;
import dev.keelson.store.Rebuild;
import dev.keelson.store.StoredLog.Priority;
import dev.keelson.store.StoredLog.Read;
import dev.keelson.store.disk.BinarySearch;
import dev.keelson.store.disk.DiskWorkers;
import dev.keelson.store.segment.EntryBody;
import dev.keelson.store.segment.Segment;
import dev.keelson.store.segment.Segment.Point;
import dev.keelson.store.segment.SegmentFiles;
import dev.keelson.store.segment.SegmentFiles.Found;
import dev.keelson.store.segment.SegmentFiles.Target;
import dev.keelson.store.wal.WalMemory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Reads committed entries: from memory if they are there, and otherwise on a read disk queue. */
public final class LogReader {
  private record AtIndex(long index) implements Target {
    @Override
    public boolean isAtOrAfter(Point point) {
      return point.index() <= index;
    }

    @Override
    public boolean matches(Entry entry, long firstOffset) {
      return entry.index() >= index;
    }
  }

  /** An entry with a record from {@code offset} on, and a time of {@code timeMillis} or later. */
  private record AtRecord(long offset, long timeMillis) implements Target {
    @Override
    public boolean isAtOrAfter(Point point) {
      return point.offset() <= offset || point.maxTimeMillis() < timeMillis;
    }

    @Override
    public boolean matches(Entry entry, long firstOffset) {
      return entry.records() > 0
          && firstOffset + entry.records() > offset
          && entry.timeMillis() >= timeMillis;
    }
  }

  private final Loop loop;
  private final DiskWorkers workers;
  private final SegmentFiles files;
  private final WalMemory memory;
  private final Scrubber scrubber;

  public LogReader(
      Loop loop, DiskWorkers workers, SegmentFiles files, WalMemory memory, Scrubber scrubber) {
    this.loop = loop;
    this.workers = workers;
    this.files = files;
    this.memory = memory;
    this.scrubber = scrubber;
  }

  void fromIndex(DiskLog log, long index, int maxBytes, Priority priority, Consumer<Read> done) {
    LogState state = log.state();
    Segment segment = index < state.tail().firstIndex() ? state.segmentAt(index) : null;
    if (log.isDeleted() || index <= state.base().index()) {
      loop.schedule(0, () -> done.accept(new Read.Gone()));
    } else if (segment == null) {
      fromMemory(
          log,
          index,
          maxBytes,
          priority,
          done,
          () -> fromIndex(log, index, maxBytes, priority, done));
    } else {
      fromDisk(log, segment, new AtIndex(index), maxBytes, priority, done);
    }
  }

  void fromOffset(DiskLog log, long offset, int maxBytes, Priority priority, Consumer<Read> done) {
    LogState state = log.state();
    long index = offset < state.endOffset() ? log.cachedIndexOf(offset) : state.lastIndex() + 1;
    if (log.isDeleted() || offset < state.startOffset()) {
      loop.schedule(0, () -> done.accept(new Read.Gone()));
    } else if (offset < state.base().offset() && state.retained().isMissing()) {
      loop.schedule(0, () -> done.accept(new Read.Damaged()));
    } else if (index >= 0) {
      fromMemory(
          log,
          index,
          maxBytes,
          priority,
          done,
          () -> fromOffset(log, offset, maxBytes, priority, done));
    } else {
      List<Segment> segments = state.segments();
      Segment segment =
          offset < state.base().offset()
              ? Objects.requireNonNull(state.retainedAt(offset))
              : segments.get(
                  BinarySearch.last(segments.size(), i -> segments.get(i).firstOffset() <= offset));
      Consumer<Read> orAgain =
          read -> {
            if (read instanceof Read.Gone
                && log.state() == state
                && offset >= state.startOffset()) {
              fromOffset(log, offset, maxBytes, priority, done); // Compaction replaced the segment.
            } else {
              done.accept(read);
            }
          };
      fromDisk(log, segment, new AtRecord(offset, Long.MIN_VALUE), maxBytes, priority, orAgain);
    }
  }

  /** The log may be compacted during the read, so the piece gets the marks of before and after. */
  void piece(DiskLog log, long offset, int maxBytes, Consumer<Rebuild.Piece> done) {
    LogState state = log.state();
    CleanerMarks before = state.marks();
    fromOffset(
        log,
        offset,
        maxBytes,
        Priority.BACKGROUND,
        read -> {
          List<Entry> entries = read instanceof Read.Entries found ? found.entries() : List.of();
          List<ByteBuffer> payloads =
              entries.stream().filter(entry -> entry.records() > 0).map(Entry::payload).toList();
          done.accept(new Rebuild.Piece(state.startOffset(), before.join(state.marks()), payloads));
        });
  }

  void byTime(DiskLog log, long timeMillis, long fromOffset, Consumer<Read> done) {
    LogState state = log.state();
    if (state.retained().isMissing() && fromOffset < state.base().offset()) {
      loop.schedule(0, () -> done.accept(new Read.Damaged()));
      return;
    }
    Target target = new AtRecord(fromOffset, timeMillis);
    for (Segment segment : state.allSegments()) {
      long endOffset = segment.end().offset();
      if (!target.isAtOrAfter(segment.end())) {
        Consumer<Read> orFurther =
            read -> {
              boolean none = read instanceof Read.Entries found && found.entries().isEmpty();
              if (log.state() == state && (none || read instanceof Read.Gone)) {
                byTime(log, timeMillis, none ? endOffset : fromOffset, done);
              } else {
                done.accept(read);
              }
            };
        fromDisk(log, segment, target, 0, Priority.BACKGROUND, orFurther);
        return;
      }
    }
    long index = state.flushedIndex() + 1;
    while (index <= state.commitIndex()
        && !target.matches(inMemory(state, index), state.tail().offset(index))) {
      index++;
    }
    fromIndex(log, index, 0, Priority.BACKGROUND, done);
  }

  /** Blocks. Recovery has just written or checked all that this reads from segments. */
  void replay(LogState state, Consumer<Entry> visitor) {
    long from = state.snapshot().index() + 1;
    Segment resumed = state.takeResumed();
    try {
      for (Segment segment : state.segments()) {
        if (segment.lastIndex() < from) {
          continue;
        }
        SegmentFiles.Checked checked =
            resumed != null && resumed.serial() == segment.serial() && resumed.lastIndex() < from
                ? files.visitAdded(segment, resumed, from, visitor)
                : files.visit(segment, from, visitor);
        if (checked.damaged()) {
          throw new IOException(segment.fileName() + " was damaged during start-up. Start again.");
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    long lastIndex = state.lastIndex();
    for (long index = Math.max(from, state.flushedIndex() + 1); index <= lastIndex; index++) {
      visitor.accept(inMemory(state, index));
    }
  }

  private Entry inMemory(LogState state, long index) {
    return state.tail().entry(index, memory.view(), null);
  }

  private void fromMemory(
      DiskLog log,
      long firstIndex,
      int maxBytes,
      Priority priority,
      Consumer<Read> done,
      Runnable again) {
    LogState state = log.state();
    Tail tail = state.tail();
    int rewinds = state.rewinds();
    long endIndex = firstIndex;
    long bytes = 0;
    for (; endIndex <= state.commitIndex(); endIndex++) {
      long withNextBytes = bytes + tail.length(endIndex) - EntryBody.HEADER_BYTES;
      if (withNextBytes > maxBytes && endIndex > firstIndex) {
        break;
      }
      bytes = withNextBytes;
    }
    LongStream indexes = LongStream.range(firstIndex, endIndex);
    long offset = firstIndex <= state.lastIndex() ? tail.offset(firstIndex) : state.endOffset();
    workerFor(priority)
        .copy(
            loop,
            bytes,
            () -> indexes.mapToObj(index -> tail.entryToKeep(index, memory.view())).toList(),
            entries ->
                done.accept(
                    log.state() == state ? new Read.Entries(offset, entries) : new Read.Gone()),
            () -> {
              if (log.state() == state && state.rewinds() == rewinds) {
                again.run();
              } else {
                done.accept(new Read.Gone());
              }
            });
  }

  private void fromDisk(
      DiskLog log,
      Segment segment,
      Target target,
      int maxBytes,
      Priority priority,
      Consumer<Read> done) {
    workerFor(priority)
        .read(
            loop,
            () -> files.read(segment, target, maxBytes),
            Found::entries,
            found -> done.accept(toRead(log, segment, found)));
  }

  private DiskWorkers.Worker workerFor(Priority priority) {
    return switch (priority) {
      case URGENT -> workers.urgentReads;
      case CATCH_UP -> workers.pacedReads(loop.loops().headroom().sending.bytesPerSecond());
      case BACKGROUND -> workers.backgroundReads();
    };
  }

  private Read toRead(DiskLog log, Segment segment, Found found) {
    if (log.state().latest(segment) == null) {
      return new Read.Gone();
    }
    if (found.indexIsDamaged()) {
      scrubber.rebuildIndex(log, segment);
    }
    Point damage = found.damage();
    if (damage != null) {
      scrubber.foundDamage(log, segment, damage);
    }
    return damage != null && found.entries().isEmpty()
        ? new Read.Damaged()
        : new Read.Entries(found.firstOffset(), found.entries());
  }
}
