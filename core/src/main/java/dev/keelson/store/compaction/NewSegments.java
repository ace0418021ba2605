package dev.keelson.store.compaction;

import dev.keelson.store.disk.FreeSpace;
import dev.keelson.store.segment.EntryBody;
import dev.keelson.store.segment.Segment;
import dev.keelson.store.segment.Segment.Point;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Segments that the cleaner's thread writes beside a log. No checkpoint knows of them until the log
 * has taken them, so a start after a crash deletes them as strays.
 */
class NewSegments {
  private final Replacement.Context context;
  private final long logId;
  private final long createdMillis;
  private final List<Segment> segments = new ArrayList<>();
  private long unsyncedBytes;

  NewSegments(Replacement.Context context, long logId, long createdMillis) {
    this.context = context;
    this.logId = logId;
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

  boolean areSynced() {
    return unsyncedBytes == 0;
  }

  void abandon() {
    context.contents().discard(segments);
    segments.clear();
  }

  static long bytesOf(List<ByteBuffer> payloads) {
    long bytes = 0;
    for (ByteBuffer payload : payloads) {
      bytes += Segment.RECORD_HEADER_BYTES + EntryBody.HEADER_BYTES + payload.remaining();
    }
    return bytes;
  }

  /**
   * Syncs after each chunk, so that the write-ahead log's syncs never wait behind much.
   *
   * @param start where a new segment would begin
   * @param bodies encodes, on the cleaner's thread, the entries that follow a point
   * @param done is told false if the disk has no room
   */
  void write(
      Point start,
      long bytes,
      Function<Point, List<ByteBuffer>> bodies,
      boolean isLast,
      long writtenMillis,
      Consumer<Boolean> done) {
    CleanerThread thread = context.thread();
    FreeSpace space = context.space();
    long maxBytes = thread.settings.segmentBytes();
    boolean beginsSegment =
        segments.isEmpty() || (areSynced() && segments.getLast().bytes() >= maxBytes);
    // Only a checkpoint frees the old segments, so half of the reserve is left for checkpoints.
    if (space.freeBytes() - bytes < thread.settings.reserveBytes() / 2
        || !space.claimFiles(beginsSegment ? 2 : 0)
        || !space.claim(thread.files.mostFileBytes(bytes) + 2 * FreeSpace.BLOCK_BYTES)) {
      done.accept(false);
      return;
    }
    if (beginsSegment) {
      long serial = context.contents().takeSegmentSerial();
      segments.add(
          new Segment(
              logId,
              serial,
              start,
              start,
              createdMillis,
              writtenMillis,
              context.contents().packing()));
    }
    boolean syncs = isLast || unsyncedBytes + bytes >= thread.settings.chunkBytes();
    unsyncedBytes = syncs ? 0 : unsyncedBytes + bytes;
    Segment last = segments.getLast();
    thread.step(
        () -> {
          Segment grown = thread.append(last, bodies.apply(last.end()), writtenMillis);
          if (syncs) {
            thread.sync(grown);
          }
          return grown;
        },
        grown -> {
          segments.set(segments.size() - 1, grown);
          done.accept(true);
        });
  }
}
