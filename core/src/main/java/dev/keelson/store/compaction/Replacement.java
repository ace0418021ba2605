package dev.keelson.store.compaction;

import dev.keelson.raft.Entry;
import dev.keelson.store.RecordFormat;
import dev.keelson.store.disk.FreeSpace;
import dev.keelson.store.log.DiskLog;
import dev.keelson.store.log.StoreContents;
import dev.keelson.store.segment.EntryBody;
import dev.keelson.store.segment.Segment;
import dev.keelson.store.segment.Segment.Point;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** New segments of retained data, for one range of offsets. */
final class Replacement extends NewSegments {
  /** An entry counts its offsets in 32 bits, so a longer gap is bridged by placeholders. */
  private static final long MAX_GAP = 1 << 30;

  /** Where replacements get their files, their space and their thread. */
  record Context(CleanerThread thread, StoreContents contents, FreeSpace space) {
    /** Retention deletes whole segments, so it limits how much one may span. */
    boolean mayMerge(DiskLog log, long bytes, long createdMillis, Segment next) {
      return log.retention()
          .mayMerge(
              bytes, thread.settings.segmentBytes() / 2, next.writtenMillis() - createdMillis);
    }
  }

  private final RecordFormat format;
  private final long fromOffset;

  Replacement(
      Context context, RecordFormat format, long logId, long fromOffset, long createdMillis) {
    super(context, logId, createdMillis);
    this.format = format;
    this.fromOffset = fromOffset;
  }

  private long endOffset() {
    return segments().isEmpty() ? fromOffset : segments().getLast().end().offset();
  }

  /** Writes payloads, in order. {@code done} is told false if the disk has no room for them. */
  void add(List<ByteBuffer> payloads, long writtenMillis, Consumer<Boolean> done) {
    if (payloads.isEmpty()) {
      done.accept(true);
    } else {
      write(payloads, false, writtenMillis, done);
    }
  }

  /**
   * Makes the segments reach {@code toOffset}, and syncs them. If the last records of the range are
   * gone, a placeholder stands for them, or a consumer could never get to the log's end.
   */
  void finish(long toOffset, long writtenMillis, Consumer<Boolean> done) {
    if (endOffset() < toOffset) {
      write(List.of(format.placeholder(toOffset)), true, writtenMillis, done);
    } else if (!areSynced()) {
      write(List.of(), true, writtenMillis, done);
    } else {
      done.accept(true);
    }
  }

  private void write(
      List<ByteBuffer> payloads, boolean isLast, long writtenMillis, Consumer<Boolean> done) {
    var start = new Point(0, 1, endOffset(), Long.MIN_VALUE);
    write(start, bytesOf(payloads), at -> encode(at, payloads), isLast, writtenMillis, done);
  }

  private List<ByteBuffer> encode(Point at, List<ByteBuffer> payloads) {
    var bodies = new ArrayList<ByteBuffer>(payloads.size());
    long offset = at.offset();
    for (ByteBuffer payload : payloads) {
      long endOffset = format.endOffset(payload);
      while (offset < endOffset) {
        long next = endOffset - offset > Integer.MAX_VALUE ? offset + MAX_GAP : endOffset;
        ByteBuffer stored = next == endOffset ? payload : format.placeholder(next);
        long index = at.index() + bodies.size();
        int records = (int) (next - offset);
        var entry =
            new Entry(index, 0, Entry.Kind.DATA, records, format.timeMillis(stored), stored);
        bodies.add(EntryBody.encode(entry, offset));
        offset = next;
      }
    }
    return bodies;
  }
}
