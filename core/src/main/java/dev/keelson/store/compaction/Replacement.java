package dev.keelson.store.compaction;

import dev.keelson.raft.Entry;
import dev.keelson.store.RecordFormat;
import dev.keelson.store.disk.FreeSpace;
import dev.keelson.store.log.StoreContents;
import dev.keelson.store.segment.EntryBody;
import dev.keelson.store.segment.Segment;
import dev.keelson.store.segment.Segment.Point;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * New segments of retained data, for one range of offsets. No checkpoint knows of them until a log
 * has taken them, so a start after a crash deletes them as strays.
 */
final class Replacement {
  /** An entry counts its offsets in 32 bits, so a longer gap is bridged by placeholders. */
  private static final long MAX_GAP = 1 << 30;

  /** Where replacements get their files, their space and their thread. */
  record Context(CleanerThread thread, StoreContents contents, FreeSpace space) {}

  private final Context context;
  private final RecordFormat format;
  private final long logId;
  private final long fromOffset;
  private final long createdMillis;
  private final List<Segment> segments = new ArrayList<>();
  private long unsyncedBytes;

  Replacement(
      Context context, RecordFormat format, long logId, long fromOffset, long createdMillis) {
    this.context = context;
    this.format = format;
    this.logId = logId;
    this.fromOffset = fromOffset;
    this.createdMillis = createdMillis;
  }

  List<Segment> segments() {
    return segments;
  }

  long bytes() {
    return segments.stream().mapToLong(Segment::bytes).sum();
  }

  long createdMillis() {
    return createdMillis;
  }

  private long endOffset() {
    return segments.isEmpty() ? fromOffset : segments.getLast().end().offset();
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
    } else if (unsyncedBytes > 0) {
      write(List.of(), true, writtenMillis, done);
    } else {
      done.accept(true);
    }
  }

  void abandon() {
    context.contents.discard(segments);
    segments.clear();
  }

  static long bytesOf(List<ByteBuffer> payloads) {
    long bytes = 0;
    for (ByteBuffer payload : payloads) {
      bytes += Segment.RECORD_HEADER_BYTES + EntryBody.HEADER_BYTES + payload.remaining();
    }
    return bytes;
  }

  /** Syncs after each chunk, so that the write-ahead log's syncs never wait behind much. */
  private void write(
      List<ByteBuffer> payloads, boolean isLast, long writtenMillis, Consumer<Boolean> done) {
    CleanerThread thread = context.thread;
    long bytes = bytesOf(payloads);
    long maxBytes = thread.settings.segmentBytes();
    boolean beginsSegment =
        segments.isEmpty() || (unsyncedBytes == 0 && segments.getLast().bytes() >= maxBytes);
    // Only a checkpoint frees the old segments, so half of the reserve is left for checkpoints.
    if (context.space.freeBytes() - bytes < thread.settings.reserveBytes() / 2
        || !context.space.claimFiles(beginsSegment ? 2 : 0)
        || !context.space.claim(bytes + 2 * FreeSpace.BLOCK_BYTES)) {
      done.accept(false);
      return;
    }
    if (beginsSegment) {
      Point start = new Point(0, 1, endOffset(), Long.MIN_VALUE);
      long serial = context.contents.takeSegmentSerial();
      segments.add(new Segment(logId, serial, start, start, createdMillis, writtenMillis));
    }
    boolean syncs = isLast || unsyncedBytes + bytes >= thread.settings.chunkBytes();
    unsyncedBytes = syncs ? 0 : unsyncedBytes + bytes;
    Segment last = segments.getLast();
    thread.step(
        () -> append(last, payloads, writtenMillis, syncs),
        grown -> {
          segments.set(segments.size() - 1, grown);
          done.accept(true);
        });
  }

  private Segment append(
      Segment segment, List<ByteBuffer> payloads, long writtenMillis, boolean syncs)
      throws IOException {
    var bodies = new ArrayList<ByteBuffer>(payloads.size());
    long offset = segment.end().offset();
    for (ByteBuffer payload : payloads) {
      long endOffset = format.endOffset(payload);
      while (offset < endOffset) {
        long next = endOffset - offset > Integer.MAX_VALUE ? offset + MAX_GAP : endOffset;
        ByteBuffer stored = next == endOffset ? payload : format.placeholder(next);
        long index = segment.end().index() + bodies.size();
        int records = (int) (next - offset);
        var entry =
            new Entry(index, 0, Entry.Kind.DATA, records, format.timeMillis(stored), stored);
        bodies.add(EntryBody.encode(entry, offset));
        offset = next;
      }
    }
    Segment grown = context.thread.append(segment, bodies, writtenMillis);
    if (syncs) {
      context.thread.sync(grown);
    }
    return grown;
  }
}
